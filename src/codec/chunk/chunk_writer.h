#pragma once

#include "codec/chunk/chunk_header.h"
#include "codec/chunk/encoded_segment.h"
#include "codec/tile_encoder.h"

namespace fidelis::codec {

/// Joins encoded segments into one chunk of either layout. It loads one record at a time.
class ChunkWriter {
 public:
  /// `header` is the one that the segments were encoded with. Its site count and its cell sizes
  /// are replaced by theirs.
  explicit ChunkWriter(ChunkHeader header);

  /// Adds the next sites. Errors: kCorruption for a segment that does not fit the header, or that
  /// follows a short one; those of `segment`.
  Status add_segment(ByteSource segment);

  const ChunkHeader& get_header() const { return header_; }
  /// Of the cells that the segments were encoded from.
  Digest get_cell_digest() const { return cell_digest_.get_digest(); }
  /// The bytes of the cell streams of the fields that the position-major chunk holds.
  uint64_t get_position_field_bytes() const;

  /// Errors: kResourceExhausted if the index or a record exceeds 2 GiB; those of the segments and
  /// of `storage`.
  Result<EncodedChunk> finish_chunk(const ByteStorage& storage) &&;

 private:
  struct Stream {
    uint32_t segment_index;
    uint32_t checksum;
    ByteRange range;
  };
  using Extent = std::vector<Stream>;
  struct FramedIndex {
    Bytes bytes;
    uint64_t chunk_size_bytes;
  };

  static uint64_t sum_sizes(const Extent& streams);
  bool has_expected_stream_counts() const;
  void choose_record_sizes();
  /// Returns the streams of each record of `extent`.
  std::vector<std::span<const Stream>> list_records(size_t extent) const;
  /// Completes the header, and returns the sealed index.
  Result<FramedIndex> build_index();
  /// Passes the records of the extents before `end_extent` to `write`, continuing the last call.
  Status frame_records(size_t end_extent, const ByteSink& write);

  ChunkHeader header_;
  CellDigest cell_digest_;
  std::vector<ByteSource> segments_;
  std::vector<Extent> extents_;
  size_t framed_extent_count_ = 0;
  uint64_t framed_record_count_ = 0;
};

}  // namespace fidelis::codec
