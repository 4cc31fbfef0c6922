#include "backup/backup_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <charconv>
#include <map>

#include "model/format_version.h"
#include "model/manifest_encoding.h"

namespace fidelis {
namespace {

using std::filesystem::path;

constexpr StoredFormat kBackupFormat{"backup", 1};
constexpr std::string_view kMagic = "FIDBKUP\n";
constexpr std::string_view kLockName = "fidelis.lock";
constexpr std::string_view kBatchesName = "batches";
constexpr std::string_view kManifestKind = "manifest";
constexpr std::string_view kChunkListKind = "chunks";
constexpr size_t kDigestDigitCount = 32;

/// In `pattern`, '#' stands for a decimal digit, and '?' for a lowercase hexadecimal one.
bool matches_pattern(std::string_view name, std::string_view pattern) {
  return std::ranges::equal(name, pattern, [](char actual, char expected) {
    const bool is_decimal = actual >= '0' && actual <= '9';
    if (expected == '?') return is_decimal || (actual >= 'a' && actual <= 'f');
    return expected == '#' ? is_decimal : actual == expected;
  });
}

bool is_content_name(std::string_view name, std::string_view kind_pattern) {
  return matches_pattern(name, fmt::format("{}.{:?<{}}", kind_pattern, "", kDigestDigitCount));
}

constexpr std::string_view kSnapshotPattern = "snapshot.##########";

bool is_snapshot_name(std::string_view name) { return matches_pattern(name, kSnapshotPattern); }

/// As write_file_atomically() names it.
bool is_temporary_snapshot_name(std::string_view name) {
  return is_snapshot_name(name.substr(0, kSnapshotPattern.size())) && name.ends_with(".tmp");
}

std::string make_snapshot_name(uint64_t run_number) {
  return fmt::format("snapshot.{:010}", run_number);
}

/// Whether the entry says nothing about the directory's use.
bool is_ignored_name(std::string_view name) { return name == kLockName || name == "lost+found"; }

/// Returns the sorted names; none for a missing directory.
Result<std::vector<std::string>> list_names(const path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    names.push_back(entry->path().filename().string());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_error(ErrorCode::kIoError, "cannot list {}: {}", directory.string(),
                      error.message());
  }
  std::ranges::sort(names);
  return names;
}

bool is_real_directory(const path& entry) {
  std::error_code ignored;
  return std::filesystem::is_directory(std::filesystem::symlink_status(entry, ignored));
}

Result<File> lock_directory(const path& directory, bool is_exclusive) {
  const path lock_path = directory / kLockName;
  File lock = FIDELIS_TRY(File::open_path(lock_path, is_exclusive ? O_RDWR | O_CREAT : O_RDONLY));
  if (flock(lock.get_descriptor(), (is_exclusive ? LOCK_EX : LOCK_SH) | LOCK_NB) == 0) return lock;
  if (errno != EWOULDBLOCK) return make_errno_error("lock", lock_path);
  return make_error(ErrorCode::kBusy, "another backup command is using {}", directory.string());
}

Result<proto::BackupSnapshot> read_snapshot(const path& file_path) {
  const std::string content = FIDELIS_TRY(read_file(file_path));
  constexpr size_t kHeaderBytes = kMagic.size() + sizeof(Digest);
  const std::string_view body =
      std::string_view(content).substr(std::min(content.size(), kHeaderBytes));
  proto::BackupSnapshot snapshot;
  if (!content.starts_with(std::string(kMagic) +
                           compute_digest(view_as_bytes(body)).serialize_bytes()) ||
      !snapshot.ParseFromArray(body.data(), static_cast<int>(body.size())) ||
      file_path.filename() != make_snapshot_name(snapshot.run_number())) {
    return make_error(ErrorCode::kCorruption, "{} is damaged or foreign", file_path.string());
  }
  FIDELIS_TRY(check_format_version(kBackupFormat, snapshot.format_version()));
  return snapshot;
}

}  // namespace

Result<BackupDirectory> BackupDirectory::open_for_writing(const path& path) {
  const std::vector<std::string> names = FIDELIS_TRY(list_names(path));
  if (std::ranges::none_of(names, is_snapshot_name)) {
    for (const std::string& name : names) {
      if (is_ignored_name(name) || is_temporary_snapshot_name(name)) continue;
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} has no snapshot file, and is not empty: it has \"{}\"", path.string(),
                        name);
    }
  }
  FIDELIS_TRY(fidelis::create_directories(path));
  return BackupDirectory(path, FIDELIS_TRY(lock_directory(path, /*is_exclusive=*/true)));
}

Result<BackupDirectory> BackupDirectory::open_for_reading(const path& path) {
  Result<File> lock = lock_directory(path, /*is_exclusive=*/false);
  if (lock.has_code(ErrorCode::kBusy)) return lock.get_error();
  // A copy may lack the lock file. Without the lock, a concurrent run can only cause an error.
  return BackupDirectory(path, lock ? std::optional(lock.take_value()) : std::nullopt);
}

Result<proto::BackupSnapshot> BackupDirectory::load_snapshot() const {
  std::vector<std::string> names = FIDELIS_TRY(list_names(path_));
  std::erase_if(names, std::not_fn(is_snapshot_name));
  if (names.empty()) {
    return make_error(ErrorCode::kNotFound, "{} holds no backup: the file snapshot.* is missing",
                      path_.string());
  }
  proto::BackupSnapshot latest = FIDELIS_TRY(read_snapshot(path_ / names.back()));
  for (const std::string& name : std::span(names).first(names.size() - 1)) {
    const Result<proto::BackupSnapshot> earlier = read_snapshot(path_ / name);
    if (!earlier || earlier->cluster_id() == latest.cluster_id()) continue;
    return make_error(ErrorCode::kCorruption,
                      "one snapshot in {} is foreign: {} has cluster_id={}, and {} has {}",
                      path_.string(), name, earlier->cluster_id(), names.back(),
                      latest.cluster_id());
  }
  return latest;
}

Result<proto::BackupSnapshot> BackupDirectory::load_committed_snapshot() const {
  proto::BackupSnapshot snapshot = FIDELIS_TRY(load_snapshot());
  if (snapshot.run_number() != 0) return snapshot;
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} holds no backup: its first `backup create` has not finished",
                    path_.string());
}

Status BackupDirectory::commit_snapshot(proto::BackupSnapshot snapshot) const {
  snapshot.set_format_version(kBackupFormat.version);
  const std::string body = snapshot.SerializeAsString();
  return write_file_atomically(
      path_ / make_snapshot_name(snapshot.run_number()),
      std::string(kMagic) + compute_digest(view_as_bytes(body)).serialize_bytes() + body);
}

path BackupDirectory::get_batch_path(uint64_t batch_id) const {
  return path_ / kBatchesName / fmt::format("{:016x}", batch_id);
}

BackupFile BackupDirectory::get_chunk_file(uint64_t batch_id, const BackupChunk& chunk) const {
  const std::string kind = chunk.is_site() ? "sites" : fmt::format("{:08}", chunk.column_index);
  return {get_batch_path(batch_id) /
              fmt::format("{:08}/{}.{}", chunk.site_group_index, kind, chunk.digest.format_hex()),
          chunk.size_bytes, chunk.digest};
}

BackupFile BackupDirectory::get_batch_file(uint64_t batch_id, std::string_view kind,
                                           const proto::BackupFile& file) const {
  const Digest digest = Digest::parse_bytes(file.digest());
  return {get_batch_path(batch_id) / fmt::format("{}.{}", kind, digest.format_hex()),
          file.size_bytes(), digest};
}

BackupFile BackupDirectory::get_manifest_file(const proto::BackupBatch& batch) const {
  return get_batch_file(batch.batch_id(), kManifestKind, batch.files().manifest());
}

Result<proto::Manifest> BackupDirectory::load_manifest(const proto::BackupBatch& batch) const {
  const Buffer frame = FIDELIS_TRY(get_manifest_file(batch).load_content());
  return decompress_manifest(view_as_text(frame));
}

Result<ChunkList> BackupDirectory::load_chunk_list(const proto::BackupBatch& batch) const {
  return parse_chunk_list(FIDELIS_TRY(
      get_batch_file(batch.batch_id(), kChunkListKind, batch.files().chunk_list()).load_content()));
}

Result<proto::BackupFile> BackupDirectory::store_batch_file(uint64_t batch_id,
                                                            std::string_view kind,
                                                            ByteSpan content) const {
  proto::BackupFile reference;
  reference.set_digest(compute_digest(content).serialize_bytes());
  reference.set_size_bytes(content.size());
  const BackupFile file = get_batch_file(batch_id, kind, reference);
  if (!file.adopt_content()) FIDELIS_TRY(file.store_content(content));
  return reference;
}

Result<proto::BackupFile> BackupDirectory::store_manifest(uint64_t batch_id, ByteSpan frame) const {
  return store_batch_file(batch_id, kManifestKind, frame);
}

Result<proto::BackupFile> BackupDirectory::store_chunk_list(uint64_t batch_id,
                                                            const ChunkList& chunks) const {
  return store_batch_file(batch_id, kChunkListKind, view_chunk_list(chunks));
}

Status BackupDirectory::add_unlisted_files(const proto::BackupBatch& batch,
                                           UnlistedFiles& files) const {
  const uint64_t batch_id = batch.batch_id();
  const Result<ChunkList> chunks = batch.has_files() ? load_chunk_list(batch) : ChunkList();
  const bool is_complete =
      chunks && batch.files().missing_chunk_count() == 0 &&
      (batch.has_files() || batch.record().state() != proto::BATCH_STATE_COMMITTED);
  const auto add_file = [&](const path& file_path, bool has_own_name, bool is_listed) {
    if (!has_own_name) files.foreign_paths.push_back(file_path);
    if (has_own_name && !is_listed && is_complete) files.obsolete_paths.push_back(file_path);
  };
  const path batch_path = get_batch_path(batch_id);
  const size_t foreign_count = files.foreign_paths.size();
  for (const std::string& name : FIDELIS_TRY(list_names(batch_path))) {
    const path entry = batch_path / name;
    if (!matches_pattern(name, "########") || !is_real_directory(entry)) {
      const path chunk_list_path =
          get_batch_file(batch_id, kChunkListKind, batch.files().chunk_list()).path;
      add_file(entry, is_content_name(name, kManifestKind) || is_content_name(name, kChunkListKind),
               entry == get_manifest_file(batch).path || entry == chunk_list_path);
      continue;
    }
    BackupChunk position;
    std::from_chars(name.data(), name.data() + name.size(), position.site_group_index);
    for (const std::string& file_name : FIDELIS_TRY(list_names(entry))) {
      // The name of a site chunk leaves this value.
      position.column_index = BackupChunk::kSiteColumn;
      std::from_chars(file_name.data(), file_name.data() + file_name.size(), position.column_index);
      const BackupChunk* listed = chunks ? find_chunk(*chunks, position) : nullptr;
      add_file(entry / file_name,
               is_content_name(file_name, "sites") || is_content_name(file_name, "########"),
               listed != nullptr && get_chunk_file(batch_id, *listed).path == entry / file_name);
    }
    if (!batch.has_files() && files.foreign_paths.size() == foreign_count)
      add_file(entry, true, false);
  }
  if (!batch.has_files() && files.foreign_paths.size() == foreign_count)
    add_file(batch_path, true, false);
  return {};
}

Result<UnlistedFiles> BackupDirectory::list_unlisted_files(
    const proto::BackupSnapshot& snapshot) const {
  UnlistedFiles files;
  for (const std::string& name : FIDELIS_TRY(list_names(path_))) {
    if (is_ignored_name(name) || name == kBatchesName ||
        name == make_snapshot_name(snapshot.run_number())) {
      continue;
    }
    const bool has_own_name = is_snapshot_name(name) || is_temporary_snapshot_name(name);
    (has_own_name ? files.obsolete_paths : files.foreign_paths).push_back(path_ / name);
  }
  std::map<path, proto::BackupBatch> pruned_batches;
  for (const uint64_t batch_id : snapshot.pruned_batch_ids()) {
    pruned_batches[get_batch_path(batch_id)].set_batch_id(batch_id);
  }
  std::map<path, const proto::BackupBatch*> batches;
  for (const auto& [batch_path, batch] : pruned_batches) batches[batch_path] = &batch;
  for (const proto::BackupBatch& batch : snapshot.batches()) {
    batches[get_batch_path(batch.batch_id())] = &batch;
  }
  for (const std::string& name : FIDELIS_TRY(list_names(path_ / kBatchesName))) {
    const path entry = path_ / kBatchesName / name;
    if (const auto batch = batches.find(entry); batch != batches.end()) {
      FIDELIS_TRY(add_unlisted_files(*batch->second, files));
    } else {
      const bool has_own_name = matches_pattern(name, std::string(16, '?'));
      (has_own_name ? files.unknown_batch_paths : files.foreign_paths).push_back(entry);
    }
  }
  return files;
}

}  // namespace fidelis
