#pragma once

#include <span>

#include "matrix/cell_selection.h"
#include "matrix/matrix_row.h"

/// Copies of BCF cells between shapes and sample orders. No output overlaps its input.
namespace fidelis {

/// Writes `sample_count` missing cells: "./." at full ploidy for GT, and "." for other fields.
void fill_missing_cells(FieldShape shape, bool is_genotype, size_t sample_count, uint8_t* output);

/// Writes `value_count` missing values, or ends of vector, of a numeric `type`.
void fill_missing_values(ValueType type, size_t value_count, uint8_t* output);
void fill_vector_ends(ValueType type, size_t value_count, uint8_t* output);

/// Converts to `shape`, which is at least as long and has the same type or a wider integer type.
void widen_cells(const FieldCells& cells, FieldShape shape, size_t sample_count, uint8_t* output);

/// For `output` from widen_cells() of numeric `cells`, overwrites the values that follow the end of
/// a vector. `bcftools view --trim-alt-alleles` leaves such values, and htslib ignores them.
void clear_stale_values(const FieldCells& cells, FieldShape shape, size_t sample_count,
                        uint8_t* output);

}  // namespace fidelis
