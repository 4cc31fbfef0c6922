#pragma once

#include <span>
#include <vector>

#include "codec/site_block.h"
#include "matrix/field_cells.h"

namespace fidelis {

/// One field of consecutive sites, with a shape per format instead of one per site.
struct FormatColumn {
  struct Layout {
    FieldShape shape;
    /// Of the cells, from the site's element of `rows`.
    size_t offset = 0;
  };

  FieldCells get_cells(size_t site_index) const {
    const Layout& layout = layouts[format_indexes[site_index]];
    return {layout.shape, rows[site_index] + layout.offset};
  }

  /// By format.
  std::vector<Layout> layouts;
  /// By site.
  std::span<const uint32_t> format_indexes;
  const uint8_t* const* rows = nullptr;
};

/// Returns one column per column of `cells`, which refers to all arguments. They are as in
/// BatchRows.
std::vector<FormatColumn> list_format_columns(const SiteBlock& sites, const CellBlock& cells,
                                              std::span<uint8_t* const> site_slots);

}  // namespace fidelis
