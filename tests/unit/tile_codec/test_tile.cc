#include "tests/unit/tile_codec/test_tile.h"

#include <algorithm>
#include <numeric>

#include "codec/site_cells.h"

namespace fidelis {

OwnedSelection select_all(const CellBlock& cells) {
  OwnedSelection selection{std::vector<uint32_t>(cells.site_count),
                           std::vector<uint32_t>(cells.sample_count)};
  std::iota(selection.site_indexes.begin(), selection.site_indexes.end(), 0);
  std::iota(selection.sample_indexes.begin(), selection.sample_indexes.end(), 0);
  for (const FieldColumn& column : cells.columns) selection.field_ids.push_back(column.field_id);
  return selection;
}

CellBlock select_cells(const CellBlock& cells, const OwnedSelection& selection) {
  CellBlock result;
  result.site_count = selection.site_indexes.size();
  result.sample_count = selection.sample_indexes.size();
  for (const uint32_t site : selection.site_indexes)
    result.allele_counts.push_back(cells.allele_counts[site]);
  std::vector<const FieldColumn*> sources;
  for (const FieldId field_id : selection.field_ids) {
    sources.push_back(&*std::ranges::find(cells.columns, field_id, &FieldColumn::field_id));
    result.columns.push_back({field_id});
    for (const uint32_t site : selection.site_indexes)
      result.columns.back().shapes.push_back(sources.back()->shapes[site]);
  }
  result.allocate_rows();
  for (size_t column = 0; column < sources.size(); ++column) {
    for (uint32_t site = 0; site < result.site_count; ++site) {
      const size_t cell_size = result.columns[column].shapes[site].get_cell_size();
      uint8_t* output = result.columns[column].rows[site];
      for (const uint32_t sample : selection.sample_indexes) {
        output =
            std::copy_n(sources[column]->rows[selection.site_indexes[site]] + sample * cell_size,
                        cell_size, output);
      }
    }
  }
  return result;
}

CellBlock select_segment(const CellBlock& cells, uint32_t first_site) {
  OwnedSelection selection = select_all(cells);
  selection.site_indexes.resize(std::min(kSegmentSiteCount, cells.site_count - first_site));
  std::iota(selection.site_indexes.begin(), selection.site_indexes.end(), first_site);
  return select_cells(cells, selection);
}

TileSchema complete_schema(const TestTile& tile) {
  return {tile.schema.fields, select_all(tile.cells).field_ids};
}

EncodedTestTile::EncodedTestTile(const EncodedTile& tile)
    : sample_major_chunk(expect_value(tile.sample_major_chunk.load_all())),
      sample_major(tile.sample_major),
      position_major(
          expect_value(transpose_chunk(tile.sample_major_chunk, tile.cell_digest)).summary),
      estimated_position_major_bytes(tile.estimated_position_major_bytes),
      cell_digest(tile.cell_digest) {}

EncodedTestTile encode_test_tile(const TestTile& tile, ThreadPool* thread_pool) {
  const TileEncoder encoder = expect_value(
      TileEncoder::create_encoder(complete_schema(tile), select_segment(tile.cells, 0)));
  std::vector<ByteSource> segments;
  for (uint32_t site = 0; site < tile.cells.site_count; site += kSegmentSiteCount)
    segments.emplace_back(expect_value(encoder.encode_segment(select_segment(tile.cells, site))));
  return EncodedTestTile(
      expect_value(encoder.build_tile(std::move(segments), store_in_memory, thread_pool)));
}

Result<Buffer> transpose_buffer(const Buffer& chunk, const Digest& cell_digest) {
  return FIDELIS_TRY(transpose_chunk(ByteSource(chunk), cell_digest)).bytes.load_all();
}

Buffer transpose_tile(const EncodedTestTile& tile) {
  return expect_value(transpose_buffer(tile.sample_major_chunk, tile.cell_digest));
}

std::shared_ptr<const TileReader> open_reader(const Buffer& chunk, const ChunkSummary& summary) {
  return expect_value(
      TileReader::open_index(Buffer::copy_from(chunk.get_span().first(summary.index_size_bytes))));
}

CellBlock read_cells(const Buffer& chunk, const ChunkSummary& summary,
                     const OwnedSelection& selection) {
  const auto reader = open_reader(chunk, summary);
  ChunkFragments fragments;
  for (const ByteRange& range : expect_value(reader->plan_ranges(selection.get_view()))) {
    fragments.add_fragment(range.offset,
                           Buffer::copy_from(chunk.get_slice(range.offset, range.size).get_span()));
  }
  return expect_value(reader->decode_block(selection.get_view(), fragments));
}

Result<CellBlock> read_sample_slots(const TileReader& reader, const Buffer& chunk,
                                    const OwnedSelection& selection, const CellBlock& shaped) {
  std::vector<std::vector<FieldShape>> formats;
  std::vector<uint32_t> format_indexes;
  std::vector<size_t> offsets = {0};
  for (uint32_t site = 0; site < shaped.site_count; ++site) {
    std::vector<FieldShape> format;
    size_t size_bytes = 0;
    for (const FieldColumn& column : shaped.columns)
      size_bytes += format.emplace_back(column.shapes[site]).get_cell_size();
    format_indexes.push_back(std::ranges::find(formats, format) - formats.begin());
    if (format_indexes.back() == formats.size()) formats.push_back(format);
    offsets.push_back(offsets.back() + SiteCells::get_slot_size(size_bytes));
  }
  std::vector<FieldShape> shapes;
  for (size_t field = 0; field < shaped.columns.size(); ++field) {
    for (const std::vector<FieldShape>& format : formats) shapes.push_back(format[field]);
  }
  CellBlock cells{shaped.site_count, 1, shaped.allele_counts, {}, Buffer::allocate(offsets.back())};
  std::vector<uint8_t*> slots;
  for (uint32_t site = 0; site < shaped.site_count; ++site)
    slots.push_back(cells.storage.data() + offsets[site]);
  const SiteCells output{formats.size(), shapes, format_indexes, slots};
  FIDELIS_TRY(reader.decode_sample(selection.get_view(), ChunkFragments(chunk), output));
  cells.columns = output.list_columns(selection.field_ids, 1);
  return cells;
}

testing::AssertionResult has_same_cells(const CellBlock& expected, const CellBlock& actual) {
  if (expected.sample_count != actual.sample_count ||
      expected.allele_counts != actual.allele_counts ||
      expected.columns.size() != actual.columns.size()) {
    return testing::AssertionFailure() << "dimensions or allele counts differ";
  }
  for (size_t index = 0; index < expected.columns.size(); ++index) {
    const FieldColumn& column = expected.columns[index];
    if (column.shapes != actual.columns[index].shapes) {
      return testing::AssertionFailure() << "shapes differ: field_id=" << column.field_id;
    }
    for (uint32_t site = 0; site < expected.site_count; ++site) {
      const size_t size_bytes = column.shapes[site].get_cell_size() * expected.sample_count;
      if (!std::equal(column.rows[site], column.rows[site] + size_bytes,
                      actual.columns[index].rows[site])) {
        return testing::AssertionFailure()
               << "cells differ: field_id=" << column.field_id << " site=" << site;
      }
    }
  }
  return testing::AssertionSuccess();
}

}  // namespace fidelis
