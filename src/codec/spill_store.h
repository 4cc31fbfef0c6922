#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

#include "base/byte_budget.h"
#include "base/files.h"
#include "base/mutex.h"
#include "codec/byte_source.h"

namespace fidelis {

/// Errors: kCorruption unless `bytes` have the CRC32C that they were spilled with.
Status check_spilled_bytes(ByteSpan bytes, uint32_t expected_checksum);

/// Bytes in memory or in a temporary file, released with the last copy. Thread-safe.
class StoredBytes {
 public:
  size_t get_size() const { return size_bytes_; }
  /// Errors: kIoError; kCorruption when the file returns other bytes than were written.
  Result<Buffer> load_bytes() const;
  /// For a reader that verifies the bytes itself: ranges are loaded without a checksum.
  ByteSource get_source() const;

 private:
  friend class SpillStore;
  friend class SpillWriter;

  size_t size_bytes_ = 0;
  std::shared_ptr<const Buffer> memory_;
  std::shared_ptr<const File> file_;
  uint64_t offset_ = 0;
  uint32_t checksum_ = 0;
};

/// Fills StoredBytes of a known size in order. Not thread-safe.
class SpillWriter {
 public:
  /// These fail with the errors of File, with the directory named.
  Status append_bytes(ByteSpan bytes);
  /// All bytes have been appended.
  Result<StoredBytes> finish_bytes() &&;

 private:
  friend class SpillStore;

  SpillWriter(StoredBytes stored, const std::filesystem::path& directory)
      : stored_(std::move(stored)), directory_(&directory) {}
  Status write_part(ByteSpan part);

  StoredBytes stored_;
  const std::filesystem::path* directory_;
  uint64_t written_bytes_ = 0;
  Bytes pending_;
};

/// Keeps buffers in memory up to a limit, and the others in files without a name, which a crash
/// cannot leave behind. A file is deleted once none of its buffers is in use, so buffers with very
/// different lifetimes belong in different stores. Thread-safe. It must outlive its StoredBytes.
class SpillStore {
 public:
  SpillStore(std::filesystem::path directory, size_t memory_limit_bytes)
      : directory_(std::move(directory)), memory_limit_bytes_(memory_limit_bytes) {}

  /// These fail with the errors of File, with the directory named.
  Result<SpillWriter> create_writer(uint64_t size_bytes);
  Result<StoredBytes> store_bytes(Buffer bytes);
  /// Returns a storage that never holds all of a spilled output in memory. See get_source().
  ByteStorage get_storage();

  uint64_t get_spilled_bytes() const { return spilled_bytes_; }

 private:
  ByteBudget::Reservation try_reserve_memory(size_t size_bytes);
  static StoredBytes keep_in_memory(Buffer bytes, ByteBudget::Reservation reservation);
  Result<StoredBytes> reserve_file_range(uint64_t size_bytes);

  const std::filesystem::path directory_;
  const size_t memory_limit_bytes_;
  ByteBudget memory_budget_{memory_limit_bytes_};
  std::atomic<uint64_t> spilled_bytes_ = 0;

  /// A file system serializes the writes to one file, so threads spread over several.
  struct OpenFile {
    Mutex mutex;
    std::shared_ptr<const File> file FIDELIS_GUARDED_BY(mutex);
    uint64_t size_bytes FIDELIS_GUARDED_BY(mutex) = 0;
  };
  std::array<OpenFile, 4> open_files_;
  std::atomic<size_t> write_count_ = 0;
};

}  // namespace fidelis
