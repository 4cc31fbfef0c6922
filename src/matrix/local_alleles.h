#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "matrix/call_mask.h"
#include "matrix/field_cells.h"
#include "matrix/record_schema.h"
#include "matrix/scratch_arena.h"

namespace fidelis {

/// The field of a record that lists each sample's local alleles: LAA of VCF 4.5 and DRAGEN, as
/// integers or as text, or LA of Hail, which lists REF too.
struct LocalAlleles {
  FieldCells cells;
  bool includes_reference = false;

  bool is_present() const { return cells.shape.type != ValueType::kAbsent; }
  /// Returns the record's index of each local allele of the sample, REF first; nothing when an
  /// element is not an index.
  std::optional<std::vector<uint32_t>> read_indexes(size_t sample_index) const;
};

/// Converts text such as "0|1" to the codes of GT. Returns nothing for any other syntax.
std::optional<std::vector<int32_t>> parse_genotype_text(std::string_view text);

/// Returns the GT of a record; without GT, what its LGT says, in `arena`. An LGT cell that its
/// local alleles do not explain is missing. Without either, the result has no integers.
FieldCells read_unmasked_genotypes(const CellBlock& cells, uint32_t site_index,
                                   const CallFields& fields, ScratchArena& arena);

/// As read_unmasked_genotypes(), after `fields.mask`.
inline FieldCells read_genotypes(const CellBlock& cells, uint32_t site_index,
                                 const CallFields& fields, ScratchArena& arena) {
  return mask_genotypes(read_unmasked_genotypes(cells, site_index, fields, arena), cells,
                        site_index, fields, arena);
}

}  // namespace fidelis
