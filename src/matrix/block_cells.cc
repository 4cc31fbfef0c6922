#include "matrix/block_cells.h"

#include <algorithm>
#include <cmath>

#include "matrix/call_mask.h"
#include "matrix/genotype_code.h"
#include "matrix/local_alleles.h"

namespace fidelis {
namespace {

bool has_alternate_allele(const FieldCells& genotypes, size_t sample_index) {
  if (!genotypes.has_integers()) return false;
  const TypedValue cell = genotypes.get_cell(sample_index);
  for (size_t index = 0; index < cell.shape.value_count; ++index) {
    if (decode_allele(cell.get_integer(index)) > 0) return true;
  }
  return false;
}

}  // namespace

uint32_t find_max_reference_length(const CellBlock& cells, uint32_t site_index, CallFields fields) {
  const FieldCells lengths = find_field_cells(cells, site_index, fields.block_length);
  if (find_max_block_length(lengths.get_cells(cells.sample_count)) == 0) return 0;
  ScratchArena arena;
  fields.skips_unreadable_calls = true;
  const FieldCells genotypes = *read_unmasked_genotypes(cells, site_index, fields, arena);
  int64_t max_length = 0;
  for (size_t sample = 0; sample < cells.sample_count && genotypes.has_integers(); ++sample) {
    const int64_t length = read_block_length(lengths, sample);
    if (length > max_length && !has_alternate_allele(genotypes, sample)) max_length = length;
  }
  return max_length;
}

FieldCells mask_zero_depths(const FieldCells& genotypes, const CellBlock& cells,
                            uint32_t site_index, const CallFields& fields, DepthScope scope,
                            ScratchArena& arena) {
  const FieldCells min_depths = find_field_cells(cells, site_index, fields.coverage_min_depth);
  const FieldCells depths = find_field_cells(cells, site_index, fields.coverage_depth);
  if (!genotypes.has_integers() || min_depths.shape.value_count + depths.shape.value_count == 0)
    return genotypes;
  const FieldCells lengths = find_field_cells(cells, site_index, fields.block_length);
  const bool checks_all = scope == DepthScope::kAllCalls;
  Bytes failures;
  for (size_t sample = 0; sample < cells.sample_count; ++sample) {
    if (!checks_all && read_block_length(lengths, sample) <= 0) continue;
    if (!has_zero_depth(min_depths, depths, sample)) continue;
    failures.resize(cells.sample_count);
    failures[sample] = checks_all || !has_alternate_allele(genotypes, sample);
  }
  return failures.empty() ? genotypes : mask_samples(genotypes, failures, arena);
}

}  // namespace fidelis
