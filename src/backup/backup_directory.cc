#include "backup/backup_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <map>

#include "backup/snapshot_merge.h"
#include "base/failpoint.h"
#include "model/format_version.h"
#include "model/manifest_encoding.h"
#include "model/sample_name_hash.h"

namespace fidelis {
namespace {

using std::filesystem::path;

constexpr StoredFormat kBackupFormat{"backup", 2};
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

constexpr std::string_view kReplicaSuffix = ".replica";

std::string_view remove_suffix(std::string_view name, std::string_view suffix) {
  return name.ends_with(suffix) ? name.substr(0, name.size() - suffix.size()) : name;
}

bool is_snapshot_name(std::string_view name) {
  return matches_pattern(remove_suffix(name, kReplicaSuffix), kSnapshotPattern);
}

/// Earlier releases put a random number before the suffix.
bool is_temporary_snapshot_name(std::string_view name) {
  return is_snapshot_name(name.substr(0, kSnapshotPattern.size())) &&
         name.ends_with(kTemporarySuffix);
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

Result<std::vector<std::string>> list_snapshot_names(const path& directory) {
  std::vector<std::string> names = FIDELIS_TRY(list_names(directory));
  std::erase_if(names, std::not_fn(is_snapshot_name));
  return names;
}

/// Returns whether `entry` is a directory or a link to one. Two names of one directory are an
/// error, because each would make the other's files obsolete.
Result<bool> visit_directory(const path& entry, std::set<path>& visited_directories) {
  struct stat attributes{};
  if (stat(entry.c_str(), &attributes) != 0) return make_errno_error("stat", entry);
  if (!S_ISDIR(attributes.st_mode)) return false;
  std::error_code error;
  const path target = std::filesystem::canonical(entry, error);
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot resolve {}: {}", entry.string(),
                      error.message());
  }
  if (visited_directories.insert(target).second) return true;
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} and another directory of the backup are both {}; give each its own",
                    entry.string(), target.string());
}

/// The deletion of a link would leave the content, and its target may belong to another backup.
Status add_obsolete_file(const path& file_path, UnlistedFiles& files) {
  struct stat attributes{};
  if (lstat(file_path.c_str(), &attributes) != 0) return make_errno_error("stat", file_path);
  if (S_ISLNK(attributes.st_mode)) {
    files.failures.push_back(
        fmt::format("{} is a symbolic link to a file that may hold withdrawn values; delete both",
                    file_path.string()));
  } else {
    files.obsolete_paths.push_back(file_path);
  }
  return {};
}

/// A run copies the manifest before any chunk, so the manifest names the samples of `batch_path`.
Result<bool> may_have_withdrawn_sample(const path& batch_path,
                                       const proto::BackupSnapshot& snapshot) {
  const NameHashes hashes = find_added_withdrawals(snapshot, {});
  if (hashes.empty()) return false;
  for (const std::string& name : FIDELIS_TRY(list_names(batch_path))) {
    if (!is_content_name(name, kManifestKind)) continue;
    const auto manifest = decompress_manifest(FIDELIS_TRY(read_file(batch_path / name)));
    if (!manifest ||
        std::ranges::any_of(manifest->sample_names(), [&](const std::string& sample_name) {
          return hashes.contains(hash_sample_name(sample_name));
        })) {
      return true;
    }
  }
  return false;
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
      remove_suffix(file_path.filename().native(), kReplicaSuffix) !=
          make_snapshot_name(snapshot.run_number())) {
    return make_error(ErrorCode::kCorruption, "{} is damaged or foreign", file_path.string());
  }
  FIDELIS_TRY(check_format_version(kBackupFormat, snapshot.format_version()));
  if (!snapshot.has_replica()) reorder_omitted_batches(snapshot);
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
  const std::vector<std::string> names = FIDELIS_TRY(list_snapshot_names(path_));
  if (names.empty()) {
    return make_error(ErrorCode::kNotFound, "{} holds no backup: the file snapshot.* is missing",
                      path_.string());
  }
  const auto first_latest =
      std::ranges::lower_bound(names, remove_suffix(names.back(), kReplicaSuffix));
  Result<proto::BackupSnapshot> latest = read_snapshot(path_ / *first_latest);
  if (!latest && !latest.has_code(ErrorCode::kUnsupported) && *first_latest != names.back()) {
    const Error error = latest.get_error();
    latest = read_snapshot(path_ / names.back());
    if (!latest)
      latest = latest.get_error().add_context(error.message + ", and its replica fails too");
  }
  // kNotFound would let a run claim the directory again.
  if (latest.has_code(ErrorCode::kNotFound))
    return Error{ErrorCode::kIoError, latest.get_error().message};
  if (!latest) return latest;
  for (const std::string& name : std::span(names.begin(), first_latest)) {
    const Result<proto::BackupSnapshot> earlier = read_snapshot(path_ / name);
    if (!earlier || earlier->cluster_id() == latest->cluster_id()) continue;
    return make_error(ErrorCode::kCorruption,
                      "one snapshot in {} is foreign: {} has cluster_id={}, and {} has {}",
                      path_.string(), name, earlier->cluster_id(), *first_latest,
                      latest->cluster_id());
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

Result<std::vector<Error>> BackupDirectory::list_snapshot_errors(
    const proto::BackupSnapshot& snapshot) const {
  std::vector<Error> errors;
  if (!snapshot.has_replica()) return errors;
  const std::string name = make_snapshot_name(snapshot.run_number());
  // A run that ends between the two files leaves the earlier snapshot.
  const bool is_interrupted =
      std::ranges::any_of(FIDELIS_TRY(list_snapshot_names(path_)),
                          [&](const std::string& other) { return other < name; });
  for (const std::string& file_name : {name, name + std::string(kReplicaSuffix)}) {
    const Result<proto::BackupSnapshot> copy = read_snapshot(path_ / file_name);
    if (!copy && !(is_interrupted && copy.has_code(ErrorCode::kNotFound)))
      errors.push_back(copy.get_error());
  }
  return errors;
}

Status BackupDirectory::commit_snapshot(proto::BackupSnapshot snapshot) const {
  snapshot.set_format_version(kBackupFormat.version);
  snapshot.set_has_replica(true);
  const std::string body = snapshot.SerializeAsString();
  const std::string content =
      std::string(kMagic) + compute_digest(view_as_bytes(body)).serialize_bytes() + body;
  const std::string name = make_snapshot_name(snapshot.run_number());
  for (const std::string& file_name : {name, name + std::string(kReplicaSuffix)}) {
    const BackupFile file{path_ / file_name, content.size(),
                          compute_digest(view_as_bytes(content))};
    FIDELIS_TRY(file.replace_content(view_as_bytes(content)));
    FIDELIS_TRY(sync_directory(path_));
    FIDELIS_TRY(file.verify_content());
    if (snapshot.run_number() != 0) hit_failpoint("backup.snapshot_written");
  }
  return {};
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
  if (!FIDELIS_TRY(file.adopt_content())) FIDELIS_TRY(file.store_content(content));
  return reference;
}

Result<proto::BackupFile> BackupDirectory::store_manifest(uint64_t batch_id, ByteSpan frame) const {
  return store_batch_file(batch_id, kManifestKind, frame);
}

Result<proto::BackupFile> BackupDirectory::store_chunk_list(uint64_t batch_id,
                                                            const ChunkList& chunks) const {
  return store_batch_file(batch_id, kChunkListKind, view_chunk_list(chunks));
}

Status BackupDirectory::add_unlisted_files(const proto::BackupSnapshot& snapshot,
                                           const proto::BackupBatch& batch,
                                           std::set<path>& visited_directories,
                                           UnlistedFiles& files) const {
  const uint64_t batch_id = batch.batch_id();
  const Result<ChunkList> chunks = batch.has_files() ? load_chunk_list(batch) : ChunkList();
  if (!chunks) {
    files.failures.push_back(
        fmt::format("the replaced files of {} are kept, because {}; {}",
                    describe_batch(snapshot, batch), chunks.get_error().message,
                    follows_cluster(batch) ? "run `fidelis backup create` again"
                                           : "repair that file, or pass --prune-batch"));
  }
  // No later run lists another file of a withdrawn batch.
  const bool has_final_list =
      chunks &&
      (!is_committed(batch) || (batch.has_files() && batch.files().missing_chunk_count() == 0));
  // A directory with such a file cannot be deleted.
  const auto count_kept_files = [&] { return files.foreign_paths.size() + files.failures.size(); };
  const size_t kept_count = count_kept_files();
  const auto add_file = [&](const path& file_path, std::array<std::string_view, 2> kind_patterns,
                            bool is_listed) -> Status {
    const std::string name = file_path.filename();
    if (std::ranges::none_of(kind_patterns, [&](std::string_view pattern) {
          return is_content_name(remove_suffix(name, kTemporarySuffix), pattern);
        })) {
      files.foreign_paths.push_back(file_path);
    } else if (name.ends_with(kTemporarySuffix) || (has_final_list && !is_listed)) {
      return add_obsolete_file(file_path, files);
    }
    return {};
  };
  const auto add_directory = [&](const path& directory) {
    if (has_final_list && !batch.has_files() && count_kept_files() == kept_count)
      files.obsolete_paths.push_back(directory);
  };
  const path batch_path = get_batch_path(batch_id);
  const path chunk_list_path =
      get_batch_file(batch_id, kChunkListKind, batch.files().chunk_list()).path;
  for (const std::string& name : FIDELIS_TRY(list_names(batch_path))) {
    const path entry = batch_path / name;
    if (!matches_pattern(name, "########") ||
        !FIDELIS_TRY(visit_directory(entry, visited_directories))) {
      FIDELIS_TRY(add_file(entry, {kManifestKind, kChunkListKind},
                           entry == get_manifest_file(batch).path || entry == chunk_list_path));
      continue;
    }
    BackupChunk position;
    std::from_chars(name.data(), name.data() + name.size(), position.site_group_index);
    for (const std::string& file_name : FIDELIS_TRY(list_names(entry))) {
      // The name of a site chunk leaves this value.
      position.column_index = BackupChunk::kSiteColumn;
      std::from_chars(file_name.data(), file_name.data() + file_name.size(), position.column_index);
      const BackupChunk* listed = chunks ? find_chunk(*chunks, position) : nullptr;
      FIDELIS_TRY(add_file(
          entry / file_name, {"sites", "########"},
          listed != nullptr && get_chunk_file(batch_id, *listed).path == entry / file_name));
    }
    add_directory(entry);
  }
  add_directory(batch_path);
  return {};
}

Result<UnlistedFiles> BackupDirectory::list_unlisted_files(
    const proto::BackupSnapshot& snapshot) const {
  UnlistedFiles files;
  for (const std::string& name : FIDELIS_TRY(list_names(path_))) {
    if (is_ignored_name(name) || name == kBatchesName ||
        remove_suffix(name, kReplicaSuffix) == make_snapshot_name(snapshot.run_number())) {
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
  std::set<path> visited_directories;
  for (const std::string& name : FIDELIS_TRY(list_names(path_ / kBatchesName))) {
    const path entry = path_ / kBatchesName / name;
    if (!matches_pattern(name, std::string(16, '?')) ||
        !FIDELIS_TRY(visit_directory(entry, visited_directories))) {
      files.foreign_paths.push_back(entry);
    } else if (const auto batch = batches.find(entry); batch != batches.end()) {
      FIDELIS_TRY(add_unlisted_files(snapshot, *batch->second, visited_directories, files));
    } else if (FIDELIS_TRY(may_have_withdrawn_sample(entry, snapshot))) {
      files.failures.push_back(
          fmt::format("{} is of a batch that neither the cluster nor the snapshot has, and may "
                      "hold values of withdrawn samples; delete it",
                      entry.string()));
    } else {
      files.unknown_batch_paths.push_back(entry);
    }
  }
  return files;
}

}  // namespace fidelis
