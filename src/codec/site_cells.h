#pragma once

#include <algorithm>
#include <span>

#include "codec/cell_block.h"

namespace fidelis {

/// The cells of a few samples by site: the selected fields of a site follow each other in its
/// **slot**, and have the shapes of its format. Unlike a CellBlock, it has no shape and no address
/// per site and field, which for one sample are several times as large as the cells.
struct SiteCells {
  /// A slot is a positive multiple of this size, so that whole vectors can be stored in it.
  static constexpr size_t kSlotStepBytes = 16;
  static constexpr size_t get_slot_size(size_t cell_bytes) {
    return std::max<size_t>(1, (cell_bytes + kSlotStepBytes - 1) / kSlotStepBytes) * kSlotStepBytes;
  }

  size_t format_count = 0;
  /// Element field_index * format_count + format_index is the shape of a selected field.
  std::span<const FieldShape> format_shapes;
  /// By site.
  std::span<const uint32_t> format_indexes;
  std::span<uint8_t* const> slots;

  size_t get_field_count() const { return format_shapes.size() / format_count; }
  FieldShape get_shape(size_t field_index, size_t format_index) const {
    return format_shapes[(field_index * format_count) + format_index];
  }
  SiteCells slice_sites(size_t first_site, size_t site_count) const {
    return {format_count, format_shapes, format_indexes.subspan(first_site, site_count),
            slots.subspan(first_site, site_count)};
  }
  /// Returns, by format, the bytes of one sample in the first `field_count` fields.
  std::vector<size_t> sum_cell_sizes(size_t field_count) const;
  /// Returns the columns of `field_ids`, which are the selected fields.
  std::vector<FieldColumn> list_columns(std::span<const FieldId> field_ids,
                                        size_t sample_count) const;
};

}  // namespace fidelis
