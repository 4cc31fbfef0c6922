#pragma once

#include "operators/sparse_chunk.h"
#include "proto/manifest.pb.h"
#include "tests/unit/tile_codec/test_tile.h"

namespace fidelis {

/// One site group of a batch, cut into tiles.
struct SparseTestBatch {
  SparseTestBatch(TestTile whole_tile, uint32_t samples_per_tile) : whole(std::move(whole_tile)) {
    for (const FieldSpec& field : whole.schema.fields)
      manifest.add_format_keys()->set_name(field.name);
    manifest.add_site_groups()->set_site_count(whole.cells.site_count);
    for (uint32_t first = 0; first < whole.cells.sample_count; first += samples_per_tile) {
      manifest.add_sample_group_starts(first);
      const uint32_t sample_count = std::min(samples_per_tile, whole.cells.sample_count - first);
      tiles.push_back(
          encode_test_tile({whole.schema, slice_samples(whole.cells, first, sample_count)}));
    }
    manifest.add_sample_group_starts(whole.cells.sample_count);
  }

  std::vector<ByteSource> encode_parts(Layout layout = Layout::kSampleMajor) const {
    std::vector<ByteSource> parts;
    for (uint32_t index = 0; index < tiles.size(); ++index) {
      const ByteSource tile(layout == Layout::kSampleMajor ? tiles[index].sample_major_chunk
                                                           : transpose_tile(tiles[index]));
      const SparsePartInput input{tile, declared_tile_bytes, {}, manifest, 0, index};
      parts.push_back(expect_value(encode_sparse_part(input, kSparseChunkSections)).bytes);
    }
    return parts;
  }

  static Buffer merge_parts(std::span<const ByteSource> parts) {
    return expect_value(
        expect_value(merge_sparse_chunks(parts, kSparseChunkSections)).bytes.load_all());
  }

  TestTile whole;
  proto::Manifest manifest;
  std::vector<EncodedTestTile> tiles;
  /// By default no section is omitted for its size.
  uint64_t declared_tile_bytes = uint64_t{1} << 40;
};

}  // namespace fidelis
