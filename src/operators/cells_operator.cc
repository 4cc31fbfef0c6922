#include "operators/cells_operator.h"

#include <algorithm>
#include <bit>

#include "base/byte_io.h"
#include "codec/alternate_count.h"
#include "codec/short_copy.h"
#include "operators/cell_frame.h"

namespace fidelis {

Result<Bytes> run_cells_operator(const proto::CellsOperator& request, const SelectedTile& tile) {
  const uint32_t frame_site_count = request.frame_site_count();
  const uint32_t max_site_count = get_max_frame_site_count(tile.selection.sample_indexes.size());
  if (!std::has_single_bit(frame_site_count) || frame_site_count > max_site_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "frame_site_count={} must be a power of two of at most {}", frame_site_count,
                      max_site_count);
  }
  Bytes result;
  const auto append_frames = [&](std::span<const uint32_t> site_indexes, const CellBlock& cells) {
    for (uint32_t first_site = 0; !site_indexes.empty();) {
      const uint32_t site_count = take_unit_sites(site_indexes, frame_site_count).size();
      const Bytes frame = encode_cell_frame(cells, first_site, site_count);
      append_varint(result, frame.size());
      append_bytes(result, frame);
      first_site += site_count;
    }
    return Status();
  };
  FIDELIS_TRY(tile.decode_slices(append_frames, frame_site_count));
  return result;
}

Result<CellsResult> CellsResult::open_result(std::span<const uint32_t> site_indexes,
                                             uint32_t frame_site_count, Buffer bytes) {
  CellsResult result;
  result.frame_site_count_ = frame_site_count;
  result.bytes_ = std::move(bytes);
  ByteReader reader(result.bytes_.get_span());
  while (!site_indexes.empty()) {
    const auto sites = take_unit_sites(site_indexes, frame_site_count);
    result.frames_.push_back(
        {{sites.begin(), sites.end()}, reader.read_bytes(reader.read_varint())});
  }
  if (!reader.has_failed() && reader.get_remaining().empty()) return result;
  return make_error(ErrorCode::kCorruption,
                    "a result of size_bytes={} does not have frame_count={}", result.bytes_.size(),
                    result.frames_.size());
}

template <typename Visitor>
Status CellsResult::visit_sites(const TileSelection& selection, const Visitor& visit_site) const {
  size_t index = 0;
  for (auto remaining = selection.site_indexes; !remaining.empty();) {
    const auto sites = take_unit_sites(remaining, frame_site_count_);
    const auto frame = std::ranges::partition_point(frames_, [&](const Frame& candidate) {
      return candidate.site_indexes.back() < sites.front();
    });
    FIDELIS_CHECK(frame != frames_.end() && std::ranges::includes(frame->site_indexes, sites));
    const CellBlock cells =
        FIDELIS_TRY(decode_cell_frame(frame->bytes, frame->site_indexes.size(),
                                      selection.sample_indexes.size(), selection.field_ids));
    size_t row = 0;
    for (const uint32_t site_index : sites) {
      while (frame->site_indexes[row] != site_index) ++row;
      FIDELIS_TRY(visit_site(index++, cells, row));
    }
  }
  return {};
}

Status CellsResult::decode_cells(const TileSelection& selection, const CellBlock& output,
                                 uint32_t first_output_sample) const {
  return visit_sites(selection, [&](size_t index, const CellBlock& frame, size_t row) -> Status {
    for (size_t column = 0; column < frame.columns.size(); ++column) {
      const FieldColumn& source = frame.columns[column];
      const FieldColumn& target = output.columns[column];
      if (source.shapes[row] != target.shapes[index]) {
        return make_error(ErrorCode::kCorruption,
                          "stored shapes differ from the output's: field_id={} site_index={}",
                          source.field_id, selection.site_indexes[index]);
      }
      const size_t cell_size = source.shapes[row].get_cell_size();
      copy_bytes({source.rows[row], frame.sample_count * cell_size},
                 target.rows[index] + (first_output_sample * cell_size));
    }
    return {};
  });
}

Result<CellBlock> CellsResult::decode_block(const TileSelection& selection) const {
  CellBlock block{static_cast<uint32_t>(selection.site_indexes.size()),
                  static_cast<uint32_t>(selection.sample_indexes.size())};
  for (const FieldId field_id : selection.field_ids) block.columns.push_back({field_id});
  FIDELIS_TRY(visit_sites(selection, [&](size_t, const CellBlock& frame, size_t row) {
    block.allele_counts.push_back(frame.allele_counts[row]);
    for (size_t column = 0; column < frame.columns.size(); ++column) {
      block.columns[column].shapes.push_back(frame.columns[column].shapes[row]);
    }
    return Status();
  }));
  block.allocate_rows();
  FIDELIS_TRY(decode_cells(selection, block, 0));
  return block;
}

Status CellsResult::decode_alternate_counts(const TileSelection& selection, int8_t* output,
                                            size_t row_stride) const {
  return visit_sites(selection, [&](size_t index, const CellBlock& frame, size_t row) {
    const FieldColumn& genotypes = frame.columns[0];
    const FieldShape shape = genotypes.shapes[row];
    for (size_t sample = 0; sample < frame.sample_count; ++sample) {
      output[(index * row_stride) + sample] = codec::count_cell_alternates(
          {shape, {genotypes.rows[row] + (sample * shape.get_cell_size()), shape.get_cell_size()}});
    }
    return Status();
  });
}

}  // namespace fidelis
