#pragma once

#include <vector>

#include "codec/byte_source.h"
#include "codec/chunk/cell_digest.h"

/// A segment is kSegmentSiteCount sites of a tile, or its last ones. Once encoded, it waits for
/// the rest of its chunk as: its streams, a SegmentTable with its CRC32C, and the table's size in 4
/// bytes. Nodes never store this form. It may be spilled, and the cell digest does not cover every
/// bit of a chunk, so each part has a checksum.
namespace fidelis::codec {

struct SegmentStream {
  uint64_t extent = 0;
  uint64_t size_bytes = 0;
  /// CRC32C.
  uint32_t checksum = 0;
};

struct SegmentTable {
  uint32_t site_count = 0;
  /// Of the cells that were encoded.
  Digest cell_digest;
  /// By field of the chunk.
  std::vector<uint32_t> max_cell_sizes;
  /// In the order of their bytes.
  std::vector<SegmentStream> streams;

  /// Completes `segment`, which holds the streams.
  void append_table(Bytes& segment) const;
  /// Returns the number of bytes that append_table() has added to `segment`.
  static size_t get_table_size(ByteSpan segment);
  /// Errors: kCorruption; those of `segment`.
  static Result<SegmentTable> load_table(const ByteSource& segment);
};

}  // namespace fidelis::codec
