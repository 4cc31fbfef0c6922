#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "operators/task_selection.h"

namespace fidelis {

inline constexpr uint32_t kMaxFrameSiteCount = 4096;

/// A few samples may have longer frames, since each has a fixed cost.
constexpr uint32_t get_max_frame_site_count(size_t sample_count) {
  return std::max<size_t>(kMaxFrameSiteCount,
                          std::bit_floor((size_t{1} << 16) / std::max<size_t>(sample_count, 1)));
}

/// Returns the selected cells as frames (operators/cell_frame.h), each after its size as a varint.
Result<Bytes> run_cells_operator(const proto::CellsOperator& request, const SelectedTile& tile);

/// Divides a Cells task between its frames into about `part_count` tasks, whose results concatenate
/// to its own.
std::vector<proto::TileTask> split_cells_task(proto::TileTask task, size_t part_count);

/// Decodes the result of run_cells_operator(). Immutable and thread-safe.
class CellsResult {
 public:
  /// The first two arguments are those of the task. Errors: kCorruption.
  static Result<CellsResult> open_result(std::span<const uint32_t> site_indexes,
                                         uint32_t frame_site_count, Buffer bytes);

  /// As TileReader's. `selection` has some of the task's sites, and all of its samples and fields.
  /// Each frame with such a site is decoded whole.
  Status decode_cells(const TileSelection& selection, const CellBlock& output,
                      uint32_t first_output_sample) const;
  Result<CellBlock> decode_block(const TileSelection& selection) const;
  Status decode_alternate_counts(const TileSelection& selection, int8_t* output,
                                 size_t row_stride) const;

 private:
  struct Frame {
    std::vector<uint32_t> site_indexes;
    ByteSpan bytes;
  };

  /// Calls `visit_frame` with the index in `selection` of a frame's first selected site, the frame,
  /// and its selected rows.
  template <typename Visitor>
  Status visit_frames(const TileSelection& selection, const Visitor& visit_frame) const;
  /// Calls `visit_site` with each site's index in `selection`, its frame and its row in that.
  template <typename Visitor>
  Status visit_sites(const TileSelection& selection, const Visitor& visit_site) const;

  uint32_t frame_site_count_ = 1;
  Buffer bytes_;
  std::vector<Frame> frames_;
};

}  // namespace fidelis
