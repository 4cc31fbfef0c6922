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

std::vector<proto::TileTask> split_cells_task(proto::TileTask task, size_t part_count) {
  const std::vector<uint32_t> site_indexes =
      TaskSelection::expand_task(task, 0).take_value().site_indexes;
  task.clear_first_site_indexes();
  task.clear_site_counts();
  std::vector<proto::TileTask> parts;
  for (std::span<const uint32_t> remaining = site_indexes; !remaining.empty();) {
    const uint32_t* const first = remaining.data();
    size_t site_count = 0;
    while (!remaining.empty() && site_count * part_count < site_indexes.size()) {
      site_count += take_unit_sites(remaining, task.cells().frame_site_count()).size();
    }
    set_task_sites({first, site_count}, parts.emplace_back(task));
  }
  return parts;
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
Status CellsResult::visit_frames(const TileSelection& selection, const Visitor& visit_frame) const {
  size_t first_index = 0;
  std::vector<uint32_t> rows;
  for (auto remaining = selection.site_indexes; !remaining.empty();) {
    const auto sites = take_unit_sites(remaining, frame_site_count_);
    const auto frame = std::ranges::partition_point(frames_, [&](const Frame& candidate) {
      return candidate.site_indexes.back() < sites.front();
    });
    FIDELIS_CHECK(frame != frames_.end());
    const CellBlock cells =
        FIDELIS_TRY(decode_cell_frame(frame->bytes, frame->site_indexes.size(),
                                      selection.sample_indexes.size(), selection.field_ids));
    rows.resize(sites.size());
    auto site = frame->site_indexes.begin();
    for (size_t index = 0; index < sites.size(); ++index) {
      while (site != frame->site_indexes.end() && *site != sites[index]) ++site;
      FIDELIS_CHECK(site != frame->site_indexes.end());
      rows[index] = site++ - frame->site_indexes.begin();
    }
    FIDELIS_TRY(visit_frame(first_index, cells, std::span<const uint32_t>(rows)));
    first_index += rows.size();
  }
  return {};
}

template <typename Visitor>
Status CellsResult::visit_sites(const TileSelection& selection, const Visitor& visit_site) const {
  return visit_frames(selection,
                      [&](size_t index, const CellBlock& frame, std::span<const uint32_t> rows) {
                        for (const uint32_t row : rows) visit_site(index++, frame, row);
                        return Status();
                      });
}

Status CellsResult::decode_cells(const TileSelection& selection, const CellBlock& output,
                                 uint32_t first_output_sample) const {
  return visit_frames(
      selection,
      [&](size_t first_index, const CellBlock& frame, std::span<const uint32_t> rows) -> Status {
        const size_t sample_count = frame.sample_count;
        // By column, so that consecutive copies have similar sizes.
        for (size_t column = 0; column < frame.columns.size(); ++column) {
          const FieldShape* const shapes = frame.columns[column].shapes.data();
          uint8_t* const* const sources = frame.columns[column].rows.data();
          const FieldShape* target_shape = &output.columns[column].shapes[first_index];
          uint8_t* const* target = &output.columns[column].rows[first_index];
          for (const uint32_t& row : rows) {
            if (shapes[row] != *target_shape++) {
              return make_error(ErrorCode::kCorruption,
                                "stored shapes differ from the output's: field_id={} site_index={}",
                                frame.columns[column].field_id,
                                selection.site_indexes[first_index + (&row - rows.data())]);
            }
            const size_t cell_size = shapes[row].get_cell_size();
            copy_bytes({sources[row], sample_count * cell_size},
                       *target++ + (first_output_sample * cell_size));
          }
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
  });
}

}  // namespace fidelis
