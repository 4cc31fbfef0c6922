#pragma once

#include <functional>

#include "fidelis/data_types.h"
#include "matrix/field_cells.h"
#include "matrix/record_schema.h"
#include "matrix/row_block.h"
#include "matrix/scratch_arena.h"

namespace fidelis {

/// Gives each field of each record the shortest vector length and integer type that hold its
/// selected cells. A stored shape is the largest over all input samples, so it can reveal the
/// ploidy or the magnitude of the values of a withdrawn one. A record that has no base
/// in `own_positions` is only context, and keeps the vectors that decide no cell.
void narrow_shapes(BatchRows& rows, const CallFields& fields, PositionRange own_positions);

/// Whether one of the first `sample_count` cells differs from a single missing value. A field
/// without bytes, whose key is its only content, counts as having one.
bool has_any_value(const FieldCells& cells, uint32_t sample_count);

/// False for a field whose presence changes the meaning of its record.
bool is_omissible_field(const CallFields& fields, FieldId field_id);

/// Whether an erasure has marked `field` for one of the first `withdrawal_count` withdrawn samples.
inline bool is_removed_field(const RecordField& field, uint32_t withdrawal_count) {
  return field.omission_withdrawal_count != 0 &&
         field.omission_withdrawal_count <= withdrawal_count;
}

/// Removes from each record the fields for which `is_unused` holds, given its site index.
void omit_fields(BatchRows& rows, const CallFields& fields,
                 const std::function<bool(uint32_t, const RecordField&)>& is_unused);

/// Removes the fields that only withdrawn samples may have had: those with an
/// `omission_withdrawal_count` of 1 to `withdrawal_count`, and, if `rows` has all remaining
/// samples, those without a value.
void omit_unused_fields(BatchRows& rows, const CallFields& fields, uint32_t withdrawal_count,
                        bool has_all_samples);

/// Returns the integer `cells` in the narrowest type that holds them, which may be in `arena`.
FieldCells narrow_integer_type(const FieldCells& cells, uint32_t sample_count, ScratchArena& arena);

}  // namespace fidelis
