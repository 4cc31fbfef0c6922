#pragma once

#include "matrix/field_cells.h"
#include "matrix/record_schema.h"
#include "matrix/scratch_arena.h"

/// What the FORMAT values of a call say about its reference block.
namespace fidelis {

/// Returns the FORMAT/LEN of a sample, or a value that is not positive if it has none.
inline int64_t read_block_length(const FieldCells& lengths, size_t sample_index) {
  if (lengths.shape.value_count == 0) return 0;
  const TypedValue cell = lengths.get_cell(sample_index);
  return cell.is_integer() ? int64_t{cell.get_integer(0)} : find_max_block_length(cell);
}

/// Returns the greatest FORMAT/LEN among the calls without an ALT allele, or 0.
uint32_t find_max_reference_length(const CellBlock& cells, uint32_t site_index, CallFields fields);

/// Whether the sample's MIN_DP, or else its DP, is 0.
inline bool has_zero_depth(const FieldCells& min_depths, const FieldCells& depths,
                           size_t sample_index) {
  const double min_depth = min_depths.read_number(sample_index);
  return (std::isnan(min_depth) ? depths.read_number(sample_index) : min_depth) == 0;
}

enum class DepthScope : uint8_t {
  kAllCalls,
  /// The calls without an ALT allele that have a FORMAT/LEN.
  kLengthBlocks,
};

/// Returns `genotypes`, those of site `site_index` of `cells`, in which the calls of `scope` are
/// missing if their coverage depth (see CallFields) is 0. The result may be in `arena`.
FieldCells mask_zero_depths(const FieldCells& genotypes, const CellBlock& cells,
                            uint32_t site_index, const CallFields& fields, DepthScope scope,
                            ScratchArena& arena);

}  // namespace fidelis
