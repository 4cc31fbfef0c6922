#pragma once

#include <gtest/gtest.h>

#include <vector>

#include "codec/tile_encoder.h"
#include "codec/tile_reader.h"

namespace fidelis {

/// Returns the value of `result`, or fails the test.
template <typename T>
T expect_value(Result<T> result) {
  if (!result.is_ok()) throw std::runtime_error(result.get_error().message);
  return result.take_value();
}

struct TestTile {
  TileSchema schema;
  CellBlock cells;
};

/// Plausible calls with every predicted field, and a few generic ones. Depends only on its
/// arguments, on every platform.
TestTile generate_realistic_tile(uint64_t seed, uint32_t site_count, uint32_t sample_count);

/// Random subsets of those fields with arbitrary shapes, sentinels and bit patterns.
TestTile generate_irregular_tile(uint64_t seed, uint32_t site_count, uint32_t sample_count);

struct OwnedSelection {
  std::vector<uint32_t> site_indexes;
  std::vector<uint32_t> sample_indexes;
  std::vector<FieldId> field_ids;

  TileSelection get_view() const { return {site_indexes, sample_indexes, field_ids}; }
};

OwnedSelection select_all(const CellBlock& cells);
/// Returns a copy of the selected cells.
CellBlock select_cells(const CellBlock& cells, const OwnedSelection& selection);

/// Returns a copy of up to kSegmentSiteCount sites.
CellBlock select_segment(const CellBlock& cells, uint32_t first_site);
/// Returns the schema with the fields that `tile.cells` has columns for.
TileSchema complete_schema(const TestTile& tile);

/// An EncodedTile in memory, with the summary of its other layout.
struct EncodedTestTile {
  explicit EncodedTestTile(const EncodedTile& tile);

  Buffer sample_major_chunk;
  ChunkSummary sample_major;
  ChunkSummary position_major;
  uint64_t estimated_position_major_bytes;
  Digest cell_digest;
};

EncodedTestTile encode_test_tile(const TestTile& tile, ThreadPool* thread_pool = nullptr);
Result<Buffer> transpose_buffer(const Buffer& chunk, const Digest& cell_digest);
Buffer transpose_tile(const EncodedTestTile& tile);
std::shared_ptr<const TileReader> open_reader(const Buffer& chunk, const ChunkSummary& summary);
/// Decodes from copies of just the planned ranges.
CellBlock read_cells(const Buffer& chunk, const ChunkSummary& summary,
                     const OwnedSelection& selection);

/// Decodes one sample with TileReader::decode_sample(), into slots for the shapes of `shaped`.
Result<CellBlock> read_sample_slots(const TileReader& reader, const Buffer& chunk,
                                    const OwnedSelection& selection, const CellBlock& shaped);

testing::AssertionResult has_same_cells(const CellBlock& expected, const CellBlock& actual);

}  // namespace fidelis
