#include "storage/record_store.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <cstdio>
#include <tuple>

#include "base/byte_io.h"
#include "base/digest.h"
#include "base/files.h"
#include "base/log.h"
#include "model/machine_list_version.h"
#include "storage/directory_listing.h"

namespace fidelis {
namespace {

constexpr std::string_view kExtension = ".record";
constexpr std::string_view kDamagedExtension = ".damaged";
constexpr size_t kMaxNameLength = 200;
const std::string kFenceName = "epoch";

/// An empty `cluster_id` gives the checksum of release 0.1.0.
uint32_t compute_record_checksum(const std::string& cluster_id, const std::string& name,
                                 ByteSpan content) {
  return compute_crc32c(content, compute_crc32c(view_as_bytes(cluster_id + name)));
}

std::filesystem::path get_marker_path(const std::filesystem::path& directory) {
  return directory.string() + ".migrated";
}

/// Neither durable nor required to succeed: a damaged record is unlisted under either name.
void change_extension(const std::filesystem::path& path, std::string_view extension) {
  const auto new_path = std::filesystem::path(path).replace_extension(extension);
  if (std::rename(path.c_str(), new_path.c_str()) != 0) {
    log_warning("{}", make_errno_error("rename", path).message);
  }
}

/// Returns an empty record unless `name` is that of an event.
proto::EventRecord parse_event_record(const std::string& name, ByteSpan content) {
  proto::EventRecord record;
  if (!name.starts_with("event.") ||
      !record.ParseFromArray(content.data(), static_cast<int>(content.size()))) {
    record.Clear();
  }
  return record;
}

/// Omits the lists that grow with the cluster.
proto::MachineListRecord extract_record_set(ByteSpan machine_list) {
  proto::MachineListRecord record;
  if (!record.ParseFromArray(machine_list.data(), static_cast<int>(machine_list.size()))) return {};
  record.clear_other_chunk_holders();
  if (!record.is_exclusive()) {
    record.clear_machines();
    record.clear_machine_nodes();
  }
  return record;
}

}  // namespace

Status RecordStore::reset_migration(const std::filesystem::path& directory) {
  FIDELIS_TRY(remove_file(get_marker_path(directory)));
  return sync_directory(directory.parent_path());
}

Status RecordStore::load_records() {
  // The fault may have ended, or the migration may be due again.
  const std::vector<std::string> names = FIDELIS_TRY(list_files(kExtension));
  for (const std::string& name : FIDELIS_TRY(list_files(kDamagedExtension))) {
    const std::filesystem::path path = directory_ / (name + std::string(kDamagedExtension));
    if (std::ranges::count(names, name) != 0) {
      std::ignore = remove_file(path);
    } else {
      change_extension(path, kExtension);
    }
  }
  remove_temporary_files();
  if (const Status status = migrate_records(); !status) {
    log_warning("cannot migrate the records yet: {}", status.get_error().message);
  }
  FIDELIS_TRY(remove_corrupt_records());
  if (const Result<Buffer> content = get_record(kMachineListName)) {
    const MutexLock lock(mutex_);
    record_set_ = extract_record_set(content->get_span()).SerializeAsString();
  }
  if (const Result<Buffer> content = get_record(kFenceName)) {
    ByteReader reader(content->get_span());
    const MutexLock write_lock(write_mutex_);
    const MutexLock lock(mutex_);
    fence_ = stored_fence_ = {reader.read_fixed<uint32_t>(), reader.read_fixed<uint8_t>() != 0};
  }
  return {};
}

/// An interrupted write leaves one, whose manifest no erasure would find.
void RecordStore::remove_temporary_files() {
  const MutexLock lock(write_mutex_);
  const auto paths = list_directory(directory_);
  if (!paths) return;
  for (const std::filesystem::path& path : *paths) {
    if (path.extension() == ".tmp") std::ignore = remove_file(path);
  }
}

Status RecordStore::migrate_records() {
  const std::filesystem::path marker_path = get_marker_path(directory_);
  if (std::error_code error; std::filesystem::exists(marker_path, error)) return {};
  accepts_former_checksums_ = true;
  const MutexLock lock(write_mutex_);
  for (const std::string& name : FIDELIS_TRY(list_files(kExtension))) {
    if (const Result<Buffer> content = read_record(name)) {
      FIDELIS_TRY(write_record(name, content->get_span()));
    }
  }
  accepts_former_checksums_ = false;
  return write_file_atomically(marker_path, "");
}

Status RecordStore::put_record(const std::string& name, ByteSpan content, uint32_t epoch_number) {
  const MutexLock lock(write_mutex_);
  FIDELIS_TRY(raise_fence(apply_record_write(get_fence(), epoch_number), epoch_number));
  return replace_record(name, content);
}

Status RecordStore::merge_records(const RecordStore& later_store) {
  const MutexLock lock(write_mutex_);
  const EpochFence fence = std::max(get_fence(), later_store.get_fence());
  FIDELIS_TRY(raise_fence(fence, fence.epoch_number));
  for (const std::string& name : FIDELIS_TRY(later_store.list_records())) {
    if (name == kFenceName) continue;
    Status status = replace_record(name, FIDELIS_TRY(later_store.get_record(name)).get_span());
    if (!status && !status.has_code(ErrorCode::kConflict)) return status;
  }
  return {};
}

Status RecordStore::replace_record(const std::string& name, ByteSpan content) {
  if (name == kMachineListName) return replace_machine_list(content);
  if (name == kReservedVersionName) return replace_reserved_version(content);
  // Copies of an event's record differ only in that some lack its manifest or annotation.
  if (name.starts_with("event.")) {
    const Result<Buffer> stored = read_record(name);
    const auto get_rank = [&](ByteSpan copy) {
      return std::pair(get_content_rank(parse_event_record(name, copy)), copy.size());
    };
    if (stored && get_rank(stored->get_span()) > get_rank(content))
      return sync_directory(directory_);
  }
  return write_record(name, content);
}

Status RecordStore::replace_machine_list(ByteSpan content) {
  const proto::MachineListRecord offered = extract_record_set(content);
  const proto::MachineListRecord stored = extract_record_set(view_as_bytes(get_record_set()));
  if (stored.write_count() != 0 && get_list_version(offered) <= get_list_version(stored) &&
      !google::protobuf::util::MessageDifferencer::Equals(offered, stored)) {
    return make_error(ErrorCode::kConflict,
                      "the node has a later machine list: revision={} write_count={}",
                      stored.revision(), stored.write_count());
  }
  FIDELIS_TRY(write_record(kMachineListName, content));
  const MutexLock lock(mutex_);
  record_set_ = offered.SerializeAsString();
  return {};
}

Status RecordStore::replace_reserved_version(ByteSpan content) {
  if (const Result<Buffer> stored_content = read_record(kReservedVersionName)) {
    const proto::MachineListRecord stored = extract_record_set(stored_content->get_span());
    if (get_list_version(extract_record_set(content)) <= get_list_version(stored)) {
      return make_error(ErrorCode::kConflict,
                        "another change of the record set has reserved revision={}",
                        stored.revision());
    }
  }
  return write_record(kReservedVersionName, content);
}

std::string RecordStore::get_record_set() const {
  const MutexLock lock(mutex_);
  return record_set_;
}

Result<Buffer> RecordStore::get_record(const std::string& name) const {
  Result<Buffer> content = read_record(name);
  MutexLock lock(mutex_);
  if (!content) {
    verified_names_.erase(name);
  } else if (!verified_names_.contains(name)) {
    lock.unlock();
    const auto identity = identify_record_content(parse_event_record(name, content->get_span()));
    const MutexLock update_lock(mutex_);
    // A write may have followed the read. An outdated entry only causes a repeated erasure.
    if (identity) contents_[name] = *identity;
    verified_names_.insert(name);
  }
  return content;
}

std::set<RecordContent> RecordStore::list_contents() const {
  const MutexLock lock(mutex_);
  std::set<RecordContent> contents;
  for (const auto& [name, content] : contents_) contents.insert(content);
  return contents;
}

Status RecordStore::erase_contents(const std::set<RecordContent>& erased_contents,
                                   bool allows_deletion) {
  const auto edit = [](proto::EventRecord& record) {
    if (!record.paged_content().empty()) erase_record_content(record);
    return Status();
  };
  return edit_records(erased_contents, edit, allows_deletion);
}

Status RecordStore::replace_contents(const std::set<RecordContent>& replaced_contents,
                                     bool allows_deletion) {
  const auto edit = [](proto::EventRecord& record) {
    const std::optional<RecordContent> content = identify_record_content(record);
    return content && content->has_original_ends ? replace_record_content(record) : Status();
  };
  return edit_records(replaced_contents, edit, allows_deletion);
}

Status RecordStore::edit_records(const std::set<RecordContent>& contents, RecordEdit edit,
                                 bool allows_deletion) {
  if (contents.empty()) return {};
  const MutexLock write_lock(write_mutex_);
  MutexLock lock(mutex_);
  const std::map<std::string, RecordContent> stored_contents = contents_;
  lock.unlock();
  for (const auto& [name, content] : stored_contents) {
    if (contents.contains(content)) FIDELIS_TRY(edit_record(name, edit, allows_deletion));
  }
  return {};
}

Status RecordStore::edit_record(const std::string& name, RecordEdit edit, bool allows_deletion) {
  const Result<Buffer> stored = read_record(name);
  std::string edited;
  if (stored) {
    proto::EventRecord record = parse_event_record(name, stored->get_span());
    FIDELIS_TRY(edit(record));
    edited = record.SerializeAsString();
    Status status = write_record(name, view_as_bytes(edited));
    if (!allows_deletion || !status.has_code(ErrorCode::kResourceExhausted)) return status;
  } else if (!stored.has_code(ErrorCode::kNotFound) && !stored.has_code(ErrorCode::kCorruption)) {
    return stored.get_error();
  }
  std::filesystem::path path = FIDELIS_TRY(get_record_path(name));
  FIDELIS_TRY(remove_file(path));
  FIDELIS_TRY(remove_file(path.replace_extension(kDamagedExtension)));
  // The deletion may have freed enough space.
  if (stored && write_record(name, view_as_bytes(edited))) return {};
  FIDELIS_TRY(sync_directory(directory_));
  const MutexLock lock(mutex_);
  contents_.erase(name);
  return {};
}

Result<std::vector<std::string>> RecordStore::list_records() const {
  const auto is_verified = [this](const std::string& name) {
    const MutexLock lock(mutex_);
    return verified_names_.contains(name);
  };
  std::vector<std::string> names;
  for (std::string& name : FIDELIS_TRY(list_files(kExtension))) {
    if (is_verified(name) || get_record(name)) names.push_back(std::move(name));
  }
  return names;
}

Status RecordStore::remove_corrupt_records() {
  for (const std::string& name : FIDELIS_TRY(list_files(kExtension))) {
    const MutexLock lock(write_mutex_);
    const Result<Buffer> content = get_record(name);
    if (!content.has_code(ErrorCode::kCorruption) && !content.has_code(ErrorCode::kIoError)) {
      continue;
    }
    log_error("setting a damaged record aside: {}", content.get_error().message);
    if (name == kFenceName) stored_fence_ = {};
    change_extension(FIDELIS_TRY(get_record_path(name)), kDamagedExtension);
    const MutexLock update_lock(mutex_);
    if (name.starts_with("event."))
      contents_.try_emplace(name, RecordContent{.damaged_record_name = name});
  }
  return {};
}

EpochFence RecordStore::get_fence() const {
  const MutexLock lock(mutex_);
  return fence_;
}

Status RecordStore::claim_epoch(uint32_t epoch_number) {
  const MutexLock lock(write_mutex_);
  return raise_fence(apply_epoch_claim(get_fence(), epoch_number), epoch_number);
}

Status RecordStore::raise_fence(std::optional<EpochFence> fence, uint32_t epoch_number) {
  if (!fence) {
    return make_error(ErrorCode::kConflict, "epoch_number={} is refused: the node has reached {}",
                      epoch_number, get_fence().epoch_number);
  }
  {
    // First in memory, so that a node with a full disk refuses the former epoch too.
    const MutexLock lock(mutex_);
    fence_ = *fence;
  }
  if (*fence == stored_fence_) return {};
  Bytes content;
  append_fixed(content, fence->epoch_number);
  append_fixed(content, static_cast<uint8_t>(fence->is_open));
  FIDELIS_TRY(write_record(kFenceName, content));
  stored_fence_ = *fence;
  return {};
}

Result<std::filesystem::path> RecordStore::get_record_path(const std::string& name) const {
  if (name.empty() || name.size() > kMaxNameLength ||
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_.-") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "invalid record name=\"{:.200}\"", name);
  }
  return directory_ / (name + std::string(kExtension));
}

Result<std::vector<std::string>> RecordStore::list_files(std::string_view extension) const {
  std::vector<std::string> names;
  auto paths = list_directory(directory_);
  if (paths.has_code(ErrorCode::kNotFound)) return names;
  for (const std::filesystem::path& path : FIDELIS_TRY(paths)) {
    if (path.extension() == extension) names.push_back(path.stem());
  }
  return names;
}

Result<Buffer> RecordStore::read_record(const std::string& name) const {
  const std::filesystem::path path = FIDELIS_TRY(get_record_path(name));
  const std::string file_content = FIDELIS_TRY(read_file(path));
  ByteReader reader(view_as_bytes(file_content));
  const ByteSpan content = reader.read_bytes(file_content.size() - sizeof(uint32_t));
  const auto checksum = reader.read_fixed<uint32_t>();
  if (!reader.has_failed() &&
      (checksum == compute_record_checksum(cluster_id_, name, content) ||
       (accepts_former_checksums_ && checksum == compute_record_checksum("", name, content)))) {
    return Buffer::copy_from(content);
  }
  return make_error(ErrorCode::kCorruption, "checksum mismatch: path={} cluster_id={}",
                    path.string(), cluster_id_);
}

Status RecordStore::write_record(const std::string& name, ByteSpan content) {
  const std::filesystem::path path = FIDELIS_TRY(get_record_path(name));
  Bytes file_content(content.begin(), content.end());
  append_fixed(file_content, compute_record_checksum(cluster_id_, name, content));
  FIDELIS_TRY(fidelis::create_directories(directory_));
  // Before the write, which can fail after its rename.
  const auto identity = identify_record_content(parse_event_record(name, content));
  if (identity) {
    const MutexLock lock(mutex_);
    if (identity->has_original_ends || !contents_.contains(name)) contents_[name] = *identity;
  }
  FIDELIS_TRY(write_file_atomically(path, view_as_text(file_content)));
  std::ignore = remove_file(std::filesystem::path(path).replace_extension(kDamagedExtension));
  const MutexLock lock(mutex_);
  if (identity) {
    contents_[name] = *identity;
  } else {
    contents_.erase(name);
  }
  return {};
}

}  // namespace fidelis
