#pragma once

#include <span>

#include "codec/chunk/chunk_header.h"

namespace fidelis::codec {

/// The start of a chunk: its header, the size of every record, and the first records.
/// docs/format/tile-chunk.md gives the bytes. Opening does not parse the sizes.
class ChunkIndex {
 public:
  /// Errors: kCorruption; kUnsupported for a later format version.
  static Result<ChunkIndex> parse_index(Buffer bytes);
  /// As parse_index(), given the whole chunk.
  static Result<ChunkIndex> parse_chunk(const Buffer& chunk);

  /// Returns the bytes that precede the records. seal_index() completes them.
  static Bytes build_prefix(const ChunkHeader& header, std::span<const uint32_t> record_sizes);
  /// Writes the size and the checksum of `index` into it.
  static void seal_index(MutableByteSpan index);

  /// Appends the checksum that ends a sample-major record of cells, given the bytes before it.
  /// A range decoded from parity has no other: its pages were never written with one.
  static void append_cell_checksum(uint64_t record, ByteSpan payload, Bytes& output);

  const ChunkHeader& get_header() const { return header_; }
  size_t get_size() const { return bytes_.size(); }

  /// Returns the part of the chunk that holds `count` records from `first_record` on.
  ByteRange locate_records(uint64_t first_record, uint64_t count = 1) const;

  /// Returns a record from the index or from `fragments`. Errors: kCorruption.
  Result<BitReader> open_record(uint64_t record, const ChunkFragments& fragments) const;

 private:
  /// Returns the offset of `record`, and leaves `sizes` at its size.
  uint64_t seek_record(uint64_t record, ByteReader& sizes) const;

  Buffer bytes_;
  ChunkHeader header_;
  ByteSpan checkpoints_;
  ByteSpan record_sizes_;
  uint64_t first_record_offset_ = 0;
};

}  // namespace fidelis::codec
