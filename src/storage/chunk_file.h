#pragma once

#include <optional>
#include <stop_token>

#include "base/digest.h"
#include "proto/node.pb.h"
#include "storage/disk.h"

/// A chunk file is the chunk's pages, then a trailer with its ChunkDescriptor. See
/// docs/internals/format/chunk-file.md.
namespace fidelis {

struct ChunkFileName {
  ChunkKey key;
  uint64_t generation = 0;
};

std::string format_chunk_file_name(const ChunkFileName& name);
/// These return nothing for any other file's name.
std::optional<ChunkFileName> parse_chunk_file_name(const std::string& text);
std::optional<ChunkKey> parse_partial_file_name(std::filesystem::path name);

/// Returns the size and the digest that `descriptor` records for its own chunk.
const proto::Chunk& get_described_chunk(const proto::ChunkDescriptor& descriptor);
/// Returns how many leading pages queries of different samples or regions share: the index of a
/// tile, and all of a site, counts or sparse chunk.
uint64_t count_preferred_pages(const proto::ChunkDescriptor& descriptor);

enum class ReadBack : bool { kLastPage, kWholeFile };

/// Writes an unpublished chunk file from first page to last. The destructor removes the file
/// unless it was renamed. Not thread-safe. After an error, discard the writer.
class ChunkFileWriter {
 public:
  static constexpr std::string_view kExtension = ".partial";

  /// `disk` must outlive the writer.
  static Result<std::unique_ptr<ChunkFileWriter>> create_writer(
      Disk& disk, const std::filesystem::path& directory, const ChunkKey& key, DiskFlow flow);
  ~ChunkFileWriter();

  /// Verifies and writes pages that are not the chunk's last.
  Status append_pages(ByteSpan pages);
  /// Writes the remaining pages and the trailer, syncs the file, and reads it back. `descriptor`
  /// has a valid stripe. Errors: kCorruption when the size or the digest differs from it; kIoError
  /// when the disk does not return what was written.
  Status finish_file(ByteSpan last_pages, const proto::ChunkDescriptor& descriptor,
                     ReadBack read_back);

  uint64_t get_page_count() const { return page_count_; }
  const std::filesystem::path& get_path() const { return path_; }

 private:
  ChunkFileWriter(Disk& disk, std::filesystem::path path, File file, const ChunkKey& key,
                  DiskFlow flow);
  Status verify_file(ByteSpan last_page, const proto::ChunkDescriptor& descriptor,
                     ReadBack read_back);

  Disk& disk_;
  const std::filesystem::path path_;
  File file_;
  const ChunkKey key_;
  const DiskFlow flow_;
  DigestBuilder digest_;
  uint64_t page_count_ = 0;
};

/// Errors: kCorruption when the file is truncated or is another chunk's, or its trailer is
/// damaged; kUnsupported for a later format version; kIoError.
Result<proto::ChunkDescriptor> read_chunk_descriptor(Disk& disk, const File& file,
                                                     const ChunkKey& key);

/// Reads all pages in the maintenance class, and returns the digest of their payload.
/// Errors: kCorruption for an invalid page; kIoError; kCancelled after a stop.
Result<Digest> compute_chunk_file_digest(Disk& disk, const File& file,
                                         const proto::ChunkDescriptor& descriptor,
                                         const std::stop_token& stop_token);

}  // namespace fidelis
