#pragma once

#include <span>

#include "codec/byte_source.h"
#include "codec/chunk/chunk_header.h"

namespace fidelis::codec {

/// The start of a chunk: its header, the size of every record, and the first extents. A record is
/// the least that can be read: the streams of a few consecutive blocks of one extent.
/// docs/internals/format/tile-chunk.md gives the bytes. Opening does not parse the sizes.
class ChunkIndex {
 public:
  /// A verified record, and where one block's streams begin among its streams.
  struct Record {
    uint64_t number = 0;
    ByteSpan payload;
    uint32_t first_stream = 0;
    uint32_t stream_count = 0;

    Result<BitReader> open_stream(uint32_t stream_index) const;
  };

  /// Errors: kCorruption; kUnsupported for a later format version.
  static Result<ChunkIndex> parse_index(Buffer bytes);
  /// As parse_index(), given the whole chunk. Loads only the index.
  static Result<ChunkIndex> load_index(const ByteSource& chunk);

  /// Returns the size that the start of `chunk` states, or 0 if that is impossible.
  static size_t get_index_size(const ByteSource& chunk);

  /// Appends record number `record` of a chunk with `header`.
  static void append_record(const ChunkHeader& header, uint64_t record,
                            std::span<const ByteSpan> streams, Bytes& output);
  /// Returns the number of bytes that append_record() appends.
  static uint64_t compute_record_size(const ChunkHeader& header,
                                      std::span<const uint64_t> stream_sizes);
  /// Returns the bytes that precede the records. seal_index() completes them.
  static Bytes build_prefix(const ChunkHeader& header, std::span<const uint64_t> record_sizes);
  /// Writes the size and the checksum of `index` into it.
  static void seal_index(MutableByteSpan index);

  const ChunkHeader& get_header() const { return header_; }
  size_t get_size() const { return bytes_.size(); }

  /// Returns the records of `extent` that hold `block_count` blocks from `first_block` on.
  ByteRange locate_blocks(size_t extent, uint32_t first_block, uint32_t block_count) const;

  /// Returns stream `stream_index` of `block` from the index or from `fragments`. Errors:
  /// kCorruption.
  Result<BitReader> open_stream(size_t extent, uint32_t block, uint32_t stream_index,
                                const ChunkFragments& fragments) const;
  /// The first half of open_stream(), for reading several streams with one checksum pass.
  Result<Record> open_record(size_t extent, uint32_t block, const ChunkFragments& fragments) const;
  /// As TileReader::verify_range().
  Status verify_range(ByteRange range, const ChunkFragments& fragments) const;

 private:
  void number_records();
  uint64_t get_first_record(size_t extent) const;
  ByteRange locate_records(uint64_t first_record, uint64_t count) const;
  /// Returns the offset of `record`, and leaves `sizes` at its size.
  uint64_t seek_record(uint64_t record, ByteReader& sizes) const;

  Buffer bytes_;
  ChunkHeader header_;
  /// Of the first two extents of each field, and of the next one.
  std::vector<uint64_t> first_records_;
  ByteSpan checkpoints_;
  ByteSpan record_sizes_;
  uint64_t first_record_offset_ = 0;
};

}  // namespace fidelis::codec
