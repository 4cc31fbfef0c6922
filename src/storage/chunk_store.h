#pragma once

#include <future>
#include <map>
#include <set>
#include <span>

#include "base/mutex.h"
#include "storage/chunk_file.h"
#include "storage/chunk_reader.h"
#include "storage/directory_handle.h"
#include "storage/tombstone_log.h"

namespace fidelis {

struct ChunkStoreOptions {
  DiskOptions disk;
  ChunkReaderOptions reader;
  /// Chunks are refused when less space than this would remain, so that records, tombstones and
  /// an etcd member on the same disk can still be written.
  uint64_t reserved_bytes = 256 << 20;
};

struct ChunkStoreSummary {
  /// Changes with list_chunks(), list_partial_chunks(), refuses_deletions(), is_drained() or a
  /// chunk's health, and when check_directory() fails.
  uint64_t inventory_version = 0;
  uint64_t chunk_count = 0;
  uint64_t corrupt_chunk_count = 0;
  uint64_t used_bytes = 0;
};

/// What publishing does when the store already has the chunk.
enum class Overwrite : bool {
  /// Succeed if the stored chunk has the same digest and no known damage; it takes the higher
  /// generation. Otherwise fail with kAlreadyExists.
  kKeepExisting,
  kReplaceExisting,
};

/// The immutable chunk files of one directory. Thread-safe. Only find_chunk(), the list methods and
/// get_summary() never wait for the disk.
class ChunkStore {
 public:
  /// Loads the inventory from the file names, and removes partial files if it can. `owner` is that
  /// of the tombstone log.
  static Result<std::unique_ptr<ChunkStore>> open_store(const std::filesystem::path& directory,
                                                        const ChunkStoreOptions& options,
                                                        std::string_view owner = {});

  /// Errors: kNotFound.
  Result<StoredChunkPointer> find_chunk(const ChunkKey& key) const;
  /// Ascending by key.
  std::vector<StoredChunkPointer> list_chunks() const;
  /// The chunks of which the last scan_directory() found an unfinished file.
  std::set<ChunkKey> list_partial_chunks() const;
  ChunkStoreSummary get_summary() const;

  /// Errors: kUnavailable while the store's path does not lead to the directory that it opened.
  /// Nothing that is found at that path then says anything about the store's files.
  Status check_directory();
  /// Adds the chunk files that have appeared in the directory, and notes the unfinished ones.
  /// Returns the stored chunks whose files it did not find.
  Result<std::vector<StoredChunkPointer>> scan_directory();

  Result<std::unique_ptr<ChunkFileWriter>> create_writer(const ChunkKey& key, const DiskFlow& flow);
  /// Errors: kResourceExhausted when writing `size_bytes` would use the reserve.
  Status check_free_space(uint64_t size_bytes) const;
  /// Finishes the file and makes it visible; it is durable on success. Errors: those of
  /// finish_file(); kFailedPrecondition when a tombstone covers it; kAlreadyExists.
  Status publish_chunk(ChunkFileWriter& writer, ByteSpan last_pages,
                       const proto::ChunkDescriptor& descriptor, Overwrite overwrite);
  /// Writes and publishes a chunk of `stripe` in the maintenance class, replacing any other copy.
  Status store_chunk(const proto::Stripe& stripe, uint32_t slot_index, bool is_secondary,
                     uint64_t generation, const ByteSource& payload, bool is_demanded = false);
  /// The same with the chunk's unused `writer`. It fails if a deletion has removed that file.
  Status store_chunk(ChunkFileWriter& writer, const proto::Stripe& stripe, uint32_t slot_index,
                     bool is_secondary, uint64_t generation, const ByteSource& payload);

  /// Gives a stored chunk at least `generation`, without using disk space. Durable on success.
  /// Errors: kFailedPrecondition when it is damaged, replaced or covered by a tombstone.
  Status raise_generation(const StoredChunkPointer& chunk, uint64_t generation);

  /// Marks the chunks that `tombstones` cover. A restart or a replacement removes a mark.
  void mark_chunks(std::span<const ChunkFileName> tombstones, uint64_t deletion_id);
  /// Removes the chunk's mark. Errors: kNotFound; kCorruption when it is known to be damaged.
  Result<StoredChunkPointer> retain_chunk(const ChunkKey& key);
  /// Removes the marks of all chunks of the attempt.
  void retain_attempt(uint64_t attempt_id);
  /// These delete the covered chunks with their unfinished files and cached pages, and refuse them
  /// from now on. Durable on success. Errors: kConflict, with no change, when a covered chunk lacks
  /// the mark.
  Status delete_marked_chunks(std::span<const ChunkFileName> tombstones, uint64_t deletion_id);
  Status delete_attempt(uint64_t attempt_id);

  /// Durable on success. It has no effect on the attempts' chunks.
  Status record_aborts(std::span<const uint64_t> attempt_ids);
  std::vector<uint64_t> list_aborts();
  bool has_abort(uint64_t attempt_id);

  /// Returns the trailer's descriptor, with the current generation.
  Result<proto::ChunkDescriptor> read_descriptor(const StoredChunk& chunk);
  /// These do nothing to a chunk that has been removed or replaced. The health is durable unless
  /// the disk refuses the write, which the next call then repeats.
  void set_chunk_health(StoredChunk& chunk, ChunkHealth health);
  /// Returns whether the file is absent, and this call has removed the chunk.
  bool forget_missing_chunk(StoredChunk& chunk);

  /// Free space beyond the reserve.
  uint64_t get_available_bytes() const;
  /// False when the disk is full or refuses deletions. After a failed write it is false for a
  /// while, and until scan_directory() has written a file.
  bool is_writable() const;
  /// Whether is_writable() is false for a cause that time does not end, such as a failure of the
  /// latest write of scan_directory().
  bool refuses_writes() const;
  /// Passes `status` through, and notes a failure of the disk for is_writable().
  Status record_write_status(Status status);
  /// True from a deletion that fails with kIoError until scan_directory() can change the directory.
  bool refuses_deletions() const { return refuses_deletions_; }
  void record_deletion_failure() { set_inventory_flag(refuses_deletions_, true); }
  /// As the maintenance leader last said. Not durable.
  bool is_drained() const { return is_drained_; }
  void set_drained(bool is_drained) { set_inventory_flag(is_drained_, is_drained); }

  const std::filesystem::path& get_directory() const { return directory_; }
  Disk& get_disk() { return disk_; }
  ChunkReader& get_reader() { return reader_; }

 private:
  ChunkStore(std::filesystem::path directory, DirectoryHandle handle,
             const ChunkStoreOptions& options, TombstoneLog tombstones);

  void set_inventory_flag(std::atomic<bool>& flag, bool value);
  Status probe_deletion() const;
  Status probe_write() const;
  /// After a failed write. A slow probe continues in the background, and delays no inventory.
  void start_write_probe();
  Status load_inventory() FIDELIS_REQUIRES(mutation_mutex_);
  Status load_chunk_file(const ChunkFileName& name) FIDELIS_REQUIRES(mutation_mutex_);
  /// A file that a read-only disk keeps is found again by scan_directory().
  void remove_unused_file(const std::filesystem::path& path);
  Status write_health_marker(StoredChunk& chunk, ChunkHealth health)
      FIDELIS_REQUIRES(mutation_mutex_);
  Status remove_partial_files(const std::function<bool(const ChunkKey&)>& is_deleted)
      FIDELIS_REQUIRES(mutation_mutex_);
  Status check_same_content(const StoredChunk& existing, const proto::ChunkDescriptor& descriptor)
      FIDELIS_REQUIRES(mutation_mutex_);
  Status install_file(const std::filesystem::path& source, const ChunkFileName& name,
                      const StoredChunkPointer& existing) FIDELIS_REQUIRES(mutation_mutex_);
  Status add_to_inventory(const ChunkFileName& name, ChunkHealth health, bool is_verified)
      FIDELIS_REQUIRES(mutation_mutex_);
  std::vector<StoredChunkPointer> find_covered_chunks(
      std::span<const ChunkFileName> tombstones) const FIDELIS_REQUIRES(mutation_mutex_);
  Status remove_chunks(std::span<const StoredChunkPointer> chunks)
      FIDELIS_REQUIRES(mutation_mutex_);
  /// A null `chunk` removes the entry.
  void set_inventory_entry(const ChunkKey& key, const StoredChunkPointer& chunk)
      FIDELIS_REQUIRES(mutation_mutex_);

  const std::filesystem::path directory_;
  const DirectoryHandle handle_;
  const uint64_t reserved_bytes_;
  Disk disk_;
  ChunkReader reader_;
  std::atomic<TimePoint> unwritable_until_{};
  /// The value of `unwritable_until_` before the last successful probe_write().
  std::atomic<TimePoint> probed_failure_time_{};
  /// False while a probe_write() runs.
  std::atomic<bool> has_write_probe_failed_ = false;
  /// Set once a chunk has been damaged. Maintenance then reads back all that it writes.
  std::atomic<bool> has_found_damage_ = false;
  std::atomic<bool> refuses_deletions_ = false;
  std::atomic<bool> has_unsynced_tombstones_ = false;
  std::atomic<bool> is_drained_ = false;

  /// Held while the directory or the tombstones change, fsync included. Taken before `mutex_`.
  Mutex mutation_mutex_;
  TombstoneLog tombstones_ FIDELIS_GUARDED_BY(mutation_mutex_);
  uint64_t last_file_id_ FIDELIS_GUARDED_BY(mutation_mutex_) = 0;

  mutable Mutex mutex_;
  std::map<ChunkKey, StoredChunkPointer> chunks_ FIDELIS_GUARDED_BY(mutex_);
  std::set<ChunkKey> partial_chunks_ FIDELIS_GUARDED_BY(mutex_);
  /// Those that may have a marked chunk. For the others, retain_attempt() waits for no fsync.
  std::set<uint64_t> marked_attempt_ids_ FIDELIS_GUARDED_BY(mutex_);
  ChunkStoreSummary summary_ FIDELIS_GUARDED_BY(mutex_);

  Mutex write_probe_mutex_;
  /// Last, since its destructor waits for the probe.
  std::future<void> write_probe_ FIDELIS_GUARDED_BY(write_probe_mutex_);
};

}  // namespace fidelis
