#include "storage/chunk_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "base/failpoint.h"
#include "base/file_operation_monitor.h"
#include "base/log.h"
#include "model/sparse_slot.h"
#include "storage/directory_listing.h"

namespace fidelis {
namespace {

/// A later write uses a new file, so it is safe; the pause only steers placement elsewhere.
constexpr Duration kUnwritableDuration = 10s;
/// More than a file system stores in an inode.
constexpr size_t kWriteProbeBytes = 128 << 10;
constexpr Duration kWriteProbeTimeout = 500ms;
constexpr uint64_t kStorePartBytes = 512 * kPagePayloadBytes;

/// An empty file, named as a chunk's file followed by `extension`, records that chunk's health.
struct HealthMarker {
  ChunkHealth health;
  std::string_view extension;

  std::filesystem::path make_path(std::filesystem::path chunk_path) const {
    return chunk_path += extension;
  }
};
/// The first takes precedence.
constexpr std::array kHealthMarkers = {HealthMarker{ChunkHealth::kWrongContent, ".mismatched"},
                                       HealthMarker{ChunkHealth::kDamaged, ".damaged"}};

ChunkHealth read_health_marker(const std::filesystem::path& chunk_path) {
  for (const HealthMarker& marker : kHealthMarkers) {
    if (read_file_status(marker.make_path(chunk_path))) return marker.health;
  }
  return ChunkHealth::kIntact;
}

Metric& get_write_error_counter() {
  return get_counter("fidelis_disk_write_errors_total", "Failed writes and fsyncs.");
}

Status rename_chunk_file(const std::filesystem::path& source, const std::filesystem::path& target) {
  const FileOperationScope operation(FileOperationKind::kDirectoryChange, target);
  if (rename(source.c_str(), target.c_str()) != 0) return make_errno_error("rename", target);
  return {};
}

}  // namespace

ChunkStore::ChunkStore(std::filesystem::path directory, DirectoryHandle handle,
                       const ChunkStoreOptions& options, TombstoneLog tombstones)
    : directory_(std::move(directory)),
      handle_(std::move(handle)),
      reserved_bytes_(options.reserved_bytes),
      disk_(options.disk),
      reader_(disk_, options.reader),
      tombstones_(std::move(tombstones)) {
  // An alert on its increase needs the value 0 before the first error.
  get_write_error_counter();
}

Result<std::unique_ptr<ChunkStore>> ChunkStore::open_store(const std::filesystem::path& directory,
                                                           const ChunkStoreOptions& options,
                                                           std::string_view owner) {
  TombstoneLog tombstones =
      FIDELIS_TRY(TombstoneLog::load_log(directory / TombstoneLog::kFileName, owner));
  DirectoryHandle handle = FIDELIS_TRY(DirectoryHandle::open_directory(directory));
  std::unique_ptr<ChunkStore> store(
      new ChunkStore(directory, std::move(handle), options, std::move(tombstones)));
  const MutexLock lock(store->mutation_mutex_);
  FIDELIS_TRY(store->load_inventory());
  // The previous process may have ended between a rename and the directory's fsync.
  if (const Status status = sync_directory(directory); !status) {
    // No writer was told that such a chunk is durable, and a read-only disk must serve the others.
    if (!store->probe_deletion().has_code(ErrorCode::kIoError)) return status.get_error();
    store->record_deletion_failure();
  }
  return store;
}

Status ChunkStore::load_inventory() {
  const std::vector<std::filesystem::path> paths = FIDELIS_TRY(list_directory(directory_));
  for (const std::filesystem::path& path : paths) {
    const bool is_orphaned_marker = std::ranges::count(kHealthMarkers, path.extension().native(),
                                                       &HealthMarker::extension) != 0 &&
                                    !std::ranges::binary_search(paths, directory_ / path.stem());
    if (is_orphaned_marker || path.extension() == ChunkFileWriter::kExtension) {
      remove_unused_file(path);
    }
    if (const auto name = parse_chunk_file_name(path.filename()))
      FIDELIS_TRY(load_chunk_file(*name));
  }
  return {};
}

Status ChunkStore::load_chunk_file(const ChunkFileName& name) {
  const std::filesystem::path path = directory_ / format_chunk_file_name(name);
  // A replacement that was interrupted leaves two generations.
  const auto other = find_chunk(name.key);
  if (other && (*other)->generation == name.generation) return {};
  if (other && (*other)->generation > name.generation) {
    remove_unused_file(path);
    return {};
  }
  FIDELIS_TRY(add_to_inventory(name, read_health_marker(path), /*is_verified=*/false));
  if (other) remove_unused_file((*other)->path);
  return {};
}

void ChunkStore::remove_unused_file(const std::filesystem::path& path) {
  const Status status = remove_file(path);
  if (status || refuses_deletions_) return;
  log_warning("{}", status.get_error().message);
  record_deletion_failure();
}

Status ChunkStore::check_directory() {
  Status status = handle_.check_path();
  if (status) return {};
  // The next heartbeat makes the maintenance leader ask, and so learn of the error.
  const MutexLock lock(mutex_);
  ++summary_.inventory_version;
  return status;
}

void ChunkStore::set_inventory_flag(std::atomic<bool>& flag, bool value) {
  if (flag.exchange(value) == value) return;
  const MutexLock lock(mutex_);
  ++summary_.inventory_version;
}

Status ChunkStore::probe_deletion() const {
  const std::filesystem::path path = directory_ / "deletion_probe";
  FIDELIS_TRY(File::open_path(path, O_WRONLY | O_CREAT));
  FIDELIS_TRY(remove_file(path));
  return sync_directory(directory_);
}

Status ChunkStore::probe_write() const {
  const std::filesystem::path path = directory_ / "write_probe";
  FIDELIS_TRY(write_file_atomically(path, std::string(kWriteProbeBytes, 'x')));
  return remove_file(path);
}

void ChunkStore::start_write_probe() {
  const MutexLock lock(write_probe_mutex_);
  const TimePoint failure_time = unwritable_until_;
  if (failure_time == probed_failure_time_.load() ||
      (write_probe_.valid() && write_probe_.wait_for(0s) == std::future_status::timeout)) {
    return;
  }
  has_write_probe_failed_ = false;
  write_probe_ = std::async(std::launch::async, [this, failure_time] {
    if (probe_write()) {
      probed_failure_time_ = failure_time;
    } else {
      has_write_probe_failed_ = true;
    }
  });
  write_probe_.wait_for(kWriteProbeTimeout);
}

Result<std::vector<StoredChunkPointer>> ChunkStore::scan_directory() {
  FIDELIS_TRY(check_directory());
  start_write_probe();
  if (refuses_deletions_ && !probe_deletion().has_code(ErrorCode::kIoError)) {
    set_inventory_flag(refuses_deletions_, false);
  }
  if (has_unsynced_tombstones_) {
    const MutexLock lock(mutation_mutex_);
    has_unsynced_tombstones_ = !tombstones_.sync_entries();
  }
  std::map<std::string, StoredChunkPointer> absent_chunks;
  for (const StoredChunkPointer& chunk : list_chunks()) absent_chunks[chunk->path] = chunk;
  std::set<ChunkKey> partial_chunks;
  for (const std::filesystem::path& path : FIDELIS_TRY(list_directory(directory_))) {
    if (absent_chunks.erase(path) != 0) continue;
    if (const auto key = parse_partial_file_name(path.filename())) partial_chunks.insert(*key);
    const auto name = parse_chunk_file_name(path.filename());
    if (!name) continue;
    const MutexLock lock(mutation_mutex_);
    const auto chunk = find_chunk(name->key);
    if (chunk && (*chunk)->path == path) continue;
    // A disk that refuses to delete a former generation may refuse the fsync too.
    if (chunk && (*chunk)->generation > name->generation && refuses_deletions_) continue;
    FIDELIS_TRY(sync_directory(directory_));
    // The file may have been deleted since the listing.
    if (const Status status = load_chunk_file(*name); !status.has_code(ErrorCode::kNotFound)) {
      FIDELIS_TRY(status);
    }
  }
  FIDELIS_TRY(check_directory());
  const MutexLock lock(mutex_);
  if (partial_chunks != partial_chunks_) ++summary_.inventory_version;
  partial_chunks_ = std::move(partial_chunks);
  const auto chunks = std::views::values(absent_chunks);
  return std::vector(chunks.begin(), chunks.end());
}

std::set<ChunkKey> ChunkStore::list_partial_chunks() const {
  const MutexLock lock(mutex_);
  return partial_chunks_;
}

Result<StoredChunkPointer> ChunkStore::find_chunk(const ChunkKey& key) const {
  const MutexLock lock(mutex_);
  if (const auto found = chunks_.find(key); found != chunks_.end()) return found->second;
  return make_error(ErrorCode::kNotFound, "no such chunk: {}", format_chunk_key(key));
}

std::vector<StoredChunkPointer> ChunkStore::list_chunks() const {
  const MutexLock lock(mutex_);
  std::vector<StoredChunkPointer> chunks;
  chunks.reserve(chunks_.size());
  for (const auto& [key, chunk] : chunks_) chunks.push_back(chunk);
  return chunks;
}

ChunkStoreSummary ChunkStore::get_summary() const {
  const MutexLock lock(mutex_);
  return summary_;
}

uint64_t ChunkStore::get_available_bytes() const {
  const FileOperationScope operation(FileOperationKind::kStatus, directory_);
  struct statvfs file_system{};
  if (statvfs(directory_.c_str(), &file_system) != 0) return 0;
  const uint64_t free_bytes = uint64_t{file_system.f_bavail} * file_system.f_frsize;
  return free_bytes - std::min(free_bytes, reserved_bytes_);
}

Status ChunkStore::check_free_space(uint64_t size_bytes) const {
  const uint64_t available_bytes = get_available_bytes();
  if (size_bytes < available_bytes) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "disk full: data_directory={} size_bytes={} available_bytes={} "
                    "reserved_bytes={}",
                    directory_.string(), size_bytes, available_bytes, reserved_bytes_);
}

bool ChunkStore::is_writable() const {
  const TimePoint end_time = unwritable_until_;
  return Clock::now() >= end_time && end_time == probed_failure_time_.load() && !refuses_writes();
}

bool ChunkStore::refuses_writes() const {
  return has_write_probe_failed_ || get_available_bytes() == 0 || refuses_deletions_ ||
         !handle_.check_path();
}

Status ChunkStore::record_write_status(Status status) {
  if (status.has_code(ErrorCode::kIoError) || status.has_code(ErrorCode::kResourceExhausted)) {
    log_error("write failed: {}", status.get_error().message);
    get_write_error_counter().add_value();
    unwritable_until_ = Clock::now() + kUnwritableDuration;
  }
  return status;
}

Result<std::unique_ptr<ChunkFileWriter>> ChunkStore::create_writer(const ChunkKey& key,
                                                                   const DiskFlow& flow) {
  return ChunkFileWriter::create_writer(disk_, directory_, key, flow);
}

Status ChunkStore::store_chunk(const proto::Stripe& stripe, uint32_t slot_index, bool is_secondary,
                               uint64_t generation, const ByteSource& payload, bool is_demanded) {
  FIDELIS_TRY(validate_stored_chunk(stripe, slot_index, is_secondary));
  const auto writer =
      create_writer(make_chunk_key(stripe, slot_index, is_secondary), {.is_demanded = is_demanded});
  if (!writer) return record_write_status(writer.get_error());
  return store_chunk(**writer, stripe, slot_index, is_secondary, generation, payload);
}

Status ChunkStore::store_chunk(ChunkFileWriter& writer, const proto::Stripe& stripe,
                               uint32_t slot_index, bool is_secondary, uint64_t generation,
                               const ByteSource& payload) {
  FIDELIS_TRY(validate_stored_chunk(stripe, slot_index, is_secondary));
  const ChunkKey key = make_chunk_key(stripe, slot_index, is_secondary);
  proto::ChunkDescriptor descriptor;
  *descriptor.mutable_chunk_id() = make_chunk_id(key);
  descriptor.set_generation(generation);
  *descriptor.mutable_stripe() = stripe;

  return record_write_status([&]() -> Status {
    FIDELIS_TRY(check_free_space(payload.get_size()));
    const auto seal_part = [&](uint64_t offset) -> Result<Buffer> {
      const uint64_t size_bytes = std::min<uint64_t>(kStorePartBytes, payload.get_size() - offset);
      return seal_pages(key, writer.get_page_count(),
                        FIDELIS_TRY(payload.load_range({offset, size_bytes})).get_span());
    };
    uint64_t offset = 0;
    for (; payload.get_size() - offset > kStorePartBytes; offset += kStorePartBytes)
      FIDELIS_TRY(writer.append_pages(FIDELIS_TRY(seal_part(offset)).get_span()));
    return publish_chunk(writer, FIDELIS_TRY(seal_part(offset)).get_span(), descriptor,
                         Overwrite::kReplaceExisting);
  }());
}

Status ChunkStore::publish_chunk(ChunkFileWriter& writer, ByteSpan last_pages,
                                 const proto::ChunkDescriptor& descriptor, Overwrite overwrite) {
  const bool reads_whole_file = has_found_damage_ && overwrite == Overwrite::kReplaceExisting;
  FIDELIS_TRY(writer.finish_file(last_pages, descriptor,
                                 reads_whole_file ? ReadBack::kWholeFile : ReadBack::kLastPage));
  ChunkFileName name{make_chunk_key(descriptor.chunk_id()), descriptor.generation()};

  const MutexLock lock(mutation_mutex_);
  if (tombstones_.is_deleted(name.key, name.generation)) {
    return make_error(ErrorCode::kFailedPrecondition, "chunk was deleted: {} generation={}",
                      format_chunk_key(name.key), name.generation);
  }
  const auto found = find_chunk(name.key);
  const StoredChunkPointer existing = found ? *found : nullptr;
  // A delayed write must not expose a later placement to an earlier placement's tombstone.
  if (existing) name.generation = std::max(name.generation, existing->generation);
  if (existing && overwrite == Overwrite::kKeepExisting) {
    FIDELIS_TRY(check_same_content(*existing, descriptor));
    return install_file(existing->path, name, existing);
  }
  FIDELIS_TRY(install_file(writer.get_path(), name, existing));
  FIDELIS_TRY(find_chunk(name.key))->preferred_page_count = count_preferred_pages(descriptor);
  return {};
}

Status ChunkStore::raise_generation(const StoredChunkPointer& chunk, uint64_t generation) {
  const ChunkFileName name{chunk->key, std::max(generation, chunk->generation)};
  const MutexLock lock(mutation_mutex_);
  if (chunk->is_removed || chunk->health != ChunkHealth::kIntact ||
      tombstones_.is_deleted(name.key, name.generation)) {
    return make_error(ErrorCode::kFailedPrecondition, "chunk was deleted or damaged: {}",
                      format_chunk_key(name.key));
  }
  Status status = install_file(chunk->path, name, chunk);
  if (status.has_code(ErrorCode::kIoError)) record_deletion_failure();
  return status;
}

Status ChunkStore::check_same_content(const StoredChunk& existing,
                                      const proto::ChunkDescriptor& descriptor) {
  const auto stored = read_descriptor(existing);
  if (stored && existing.health == ChunkHealth::kIntact &&
      get_described_chunk(*stored).digest() == get_described_chunk(descriptor).digest()) {
    return {};
  }
  return make_error(ErrorCode::kAlreadyExists, "a different or damaged chunk exists: {}",
                    format_chunk_key(existing.key));
}

Status ChunkStore::install_file(const std::filesystem::path& source, const ChunkFileName& name,
                                const StoredChunkPointer& existing) {
  const std::filesystem::path path = directory_ / format_chunk_file_name(name);
  hit_failpoint("write_before_rename");
  FIDELIS_TRY(rename_chunk_file(source, path));
  hit_failpoint("write_before_directory_sync");
  if (Status status = sync_directory(directory_); !status) {
    // A new name may not be durable, so it is never listed. A stored chunk keeps its old name.
    if (!existing || existing->path != path) static_cast<void>(rename_chunk_file(path, source));
    return status;
  }
  hit_failpoint("write_after_directory_sync");
  FIDELIS_TRY(add_to_inventory(name, ChunkHealth::kIntact, /*is_verified=*/true));
  return existing && existing->path != path ? remove_file(existing->path) : Status();
}

Status ChunkStore::add_to_inventory(const ChunkFileName& name, ChunkHealth health,
                                    bool is_verified) {
  const auto chunk = std::make_shared<StoredChunk>();
  chunk->key = name.key;
  chunk->generation = name.generation;
  chunk->path = directory_ / format_chunk_file_name(name);
  chunk->file_id = ++last_file_id_;
  struct stat file_status{};
  chunk->health = chunk->durable_health = health;
  if (const auto result = read_file_status(chunk->path)) {
    file_status = *result;
  } else {
    if (is_verified || result.has_code(ErrorCode::kNotFound)) return result.get_error();
    // One unreadable inode must not keep the node from serving its other chunks.
    chunk->health = ChunkHealth::kDamaged;
  }
  if (chunk->health != ChunkHealth::kIntact) has_found_damage_ = true;
  if (is_verified) chunk->checked_inode = file_status.st_ino;
  chunk->file_size_bytes = static_cast<uint64_t>(file_status.st_size);
  set_inventory_entry(name.key, chunk);
  return {};
}

void ChunkStore::set_inventory_entry(const ChunkKey& key, const StoredChunkPointer& chunk) {
  MutexLock lock(mutex_);
  const StoredChunkPointer previous = std::exchange(chunks_[key], chunk);
  if (chunk) {
    summary_.used_bytes += chunk->file_size_bytes;
    if (chunk->health != ChunkHealth::kIntact) ++summary_.corrupt_chunk_count;
  } else {
    chunks_.erase(key);
  }
  summary_.chunk_count = chunks_.size();
  ++summary_.inventory_version;
  if (!previous) return;
  previous->is_removed = true;
  summary_.used_bytes -= previous->file_size_bytes;
  if (previous->health != ChunkHealth::kIntact) --summary_.corrupt_chunk_count;
  lock.unlock();
  reader_.evict_file(previous->file_id);
  // A marker that remains costs at most one verification after a restart.
  static_cast<void>(write_health_marker(*previous, ChunkHealth::kIntact));
}

Status ChunkStore::write_health_marker(StoredChunk& chunk, ChunkHealth health) {
  if (chunk.durable_health == health) return {};
  for (const HealthMarker& marker : kHealthMarkers) {
    const std::filesystem::path path = marker.make_path(chunk.path);
    if (marker.health == health) {
      FIDELIS_TRY(File::open_path(path, O_WRONLY | O_CREAT));
    } else {
      FIDELIS_TRY(remove_file(path));
    }
  }
  if (health != ChunkHealth::kIntact) FIDELIS_TRY(sync_directory(directory_));
  chunk.durable_health = health;
  return {};
}

Status ChunkStore::remove_partial_files(const std::function<bool(const ChunkKey&)>& is_deleted) {
  // Any that are not known yet appear in the next inventory.
  if (std::ranges::none_of(list_partial_chunks(), is_deleted)) return {};
  for (const std::filesystem::path& path : FIDELIS_TRY(list_directory(directory_))) {
    const std::optional<ChunkKey> key = parse_partial_file_name(path.filename());
    if (key && is_deleted(*key)) FIDELIS_TRY(remove_file(path));
  }
  const MutexLock lock(mutex_);
  std::erase_if(partial_chunks_, is_deleted);
  ++summary_.inventory_version;
  return {};
}

std::vector<StoredChunkPointer> ChunkStore::find_covered_chunks(
    std::span<const ChunkFileName> tombstones) const {
  std::vector<StoredChunkPointer> chunks;
  for (const auto& [key, generation] : tombstones) {
    const auto chunk = find_chunk(key);
    if (chunk && (*chunk)->generation <= generation) chunks.push_back(*chunk);
  }
  return chunks;
}

void ChunkStore::mark_chunks(std::span<const ChunkFileName> tombstones, uint64_t deletion_id) {
  const MutexLock lock(mutation_mutex_);
  for (const StoredChunkPointer& chunk : find_covered_chunks(tombstones)) {
    chunk->deletion_id = deletion_id;
    const MutexLock inventory_lock(mutex_);
    marked_attempt_ids_.insert(chunk->key.attempt_id);
  }
}

void ChunkStore::retain_attempt(uint64_t attempt_id) {
  if (const MutexLock lock(mutex_); !marked_attempt_ids_.contains(attempt_id)) return;
  const MutexLock mutation_lock(mutation_mutex_);
  const MutexLock lock(mutex_);
  for (const auto& [key, chunk] : chunks_) {
    if (key.attempt_id == attempt_id) chunk->deletion_id.reset();
  }
  marked_attempt_ids_.erase(attempt_id);
}

Result<StoredChunkPointer> ChunkStore::retain_chunk(const ChunkKey& key) {
  const MutexLock lock(mutation_mutex_);
  StoredChunkPointer chunk = FIDELIS_TRY(find_chunk(key));
  if (chunk->health != ChunkHealth::kIntact) {
    return make_error(ErrorCode::kCorruption, "damaged chunk: {}", format_chunk_key(key));
  }
  chunk->deletion_id.reset();
  return chunk;
}

Status ChunkStore::delete_marked_chunks(std::span<const ChunkFileName> tombstones,
                                        uint64_t deletion_id) {
  const MutexLock lock(mutation_mutex_);
  const std::vector<StoredChunkPointer> chunks = find_covered_chunks(tombstones);
  for (const StoredChunkPointer& chunk : chunks) {
    if (chunk->deletion_id == deletion_id) continue;
    return make_error(ErrorCode::kConflict, "a stripe may need the unmarked chunk {}",
                      format_chunk_key(chunk->key));
  }
  for (const auto& [key, generation] : tombstones) tombstones_.add_tombstone(key, generation);
  FIDELIS_TRY(remove_partial_files([&](const ChunkKey& key) {
    return std::ranges::count(tombstones, key, &ChunkFileName::key) != 0;
  }));
  return remove_chunks(chunks);
}

Status ChunkStore::delete_attempt(uint64_t attempt_id) {
  const MutexLock lock(mutation_mutex_);
  tombstones_.add_removed_attempt(attempt_id);
  FIDELIS_TRY(
      remove_partial_files([&](const ChunkKey& key) { return key.attempt_id == attempt_id; }));
  std::vector<StoredChunkPointer> chunks = list_chunks();
  std::erase_if(chunks, [&](const auto& chunk) { return chunk->key.attempt_id != attempt_id; });
  return remove_chunks(chunks);
}

Status ChunkStore::record_aborts(std::span<const uint64_t> attempt_ids) {
  const MutexLock lock(mutation_mutex_);
  for (const uint64_t attempt_id : attempt_ids) tombstones_.add_abort(attempt_id);
  return tombstones_.sync_entries();
}

std::vector<uint64_t> ChunkStore::list_aborts() {
  const MutexLock lock(mutation_mutex_);
  return tombstones_.list_aborts();
}

bool ChunkStore::has_abort(uint64_t attempt_id) {
  const MutexLock lock(mutation_mutex_);
  return tombstones_.has_abort(attempt_id);
}

Status ChunkStore::remove_chunks(std::span<const StoredChunkPointer> chunks) {
  // The files go first, which makes room for the log on a full disk.
  for (const StoredChunkPointer& chunk : chunks) {
    if (chunk->is_removed) continue;
    FIDELIS_TRY(remove_file(chunk->path));
    set_inventory_entry(chunk->key, nullptr);
  }
  hit_failpoint("delete_before_sync");
  // If the disk stays full, the tombstones hold in memory until scan_directory() can store them.
  const Status status = tombstones_.sync_entries();
  has_unsynced_tombstones_ = !status;
  if (!status.has_code(ErrorCode::kResourceExhausted)) FIDELIS_TRY(status);
  static_cast<void>(record_write_status(status));
  return sync_directory(directory_);
}

Result<proto::ChunkDescriptor> ChunkStore::read_descriptor(const StoredChunk& chunk) {
  const File file = FIDELIS_TRY(open_direct_file(chunk.path, O_RDONLY));
  proto::ChunkDescriptor descriptor = FIDELIS_TRY(read_chunk_descriptor(disk_, file, chunk.key));
  descriptor.set_generation(chunk.generation);
  chunk.preferred_page_count = count_preferred_pages(descriptor);
  return descriptor;
}

void ChunkStore::set_chunk_health(StoredChunk& chunk, ChunkHealth health) {
  // With this lock, no replacement is between its rename and its inventory entry.
  const MutexLock mutation_lock(mutation_mutex_);
  if (chunk.is_removed) return;
  if (chunk.health != health) {
    const MutexLock lock(mutex_);
    if (chunk.health == ChunkHealth::kIntact) ++summary_.corrupt_chunk_count;
    if (health == ChunkHealth::kIntact) --summary_.corrupt_chunk_count;
    chunk.health = health;
    has_found_damage_ = true;
    ++summary_.inventory_version;
  }
  static_cast<void>(record_write_status(write_health_marker(chunk, health)));
}

bool ChunkStore::forget_missing_chunk(StoredChunk& chunk) {
  const MutexLock lock(mutation_mutex_);
  if (chunk.is_removed || read_file_status(chunk.path)) return false;
  set_inventory_entry(chunk.key, nullptr);
  return true;
}

}  // namespace fidelis
