#pragma once

#include "matrix/field_cells.h"
#include "matrix/record_schema.h"
#include "matrix/scratch_arena.h"

namespace fidelis {

/// Returns one byte in `arena` per sample of site `site_index` of `cells`, which is not zero if its
/// call fails `fields.mask`. Errors: those of mask_genotypes().
Result<ByteSpan> flag_masked_samples(const CellBlock& cells, uint32_t site_index,
                                     const CallFields& fields, ScratchArena& arena);

/// Returns a copy of `genotypes` in `arena`, in which a sample with a nonzero element of `failures`
/// is missing and keeps its ploidy.
FieldCells mask_samples(const FieldCells& genotypes, ByteSpan failures, ScratchArena& arena);

/// Returns `genotypes`, those of site `site_index` of `cells`, in which the calls that fail
/// `fields.mask` are missing and keep their ploidy. The result may be in `arena`.
/// Errors: kUnsupported for a value of Type String that is neither a number nor ".".
Result<FieldCells> mask_genotypes(const FieldCells& genotypes, const CellBlock& cells,
                                  uint32_t site_index, const CallFields& fields,
                                  ScratchArena& arena);

}  // namespace fidelis
