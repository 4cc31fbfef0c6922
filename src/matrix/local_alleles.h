#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "matrix/block_cells.h"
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

/// Returns the phase prefix of VCF 4.4, or "".
inline std::string_view get_phase_prefix(std::string_view genotype) {
  return genotype.substr(0, genotype.find_first_of("/|") == 0 ? 1 : 0);
}

/// Converts text such as "0|1" to the codes of GT, without its phase prefix. Returns nothing for
/// any other syntax.
std::optional<std::vector<int32_t>> parse_genotype_text(std::string_view text);

/// Returns the GT of a record; without GT, what its LGT says, in `arena`. In a FORMAT/LEN block, a
/// haploid or missing LGT replaces GT=0/0. Without either, the result has no integers. Errors:
/// kUnsupported for an LGT that is no call of its local alleles.
Result<FieldCells> read_unmasked_genotypes(const CellBlock& cells, uint32_t site_index,
                                           const CallFields& fields, ScratchArena& arena);

/// As read_unmasked_genotypes(), after the masks of `fields`.
inline Result<FieldCells> read_genotypes(const CellBlock& cells, uint32_t site_index,
                                         const CallFields& fields, ScratchArena& arena) {
  FieldCells genotypes = FIDELIS_TRY(read_unmasked_genotypes(cells, site_index, fields, arena));
  if (fields.masks_zero_depth_blocks) {
    genotypes =
        mask_zero_depths(genotypes, cells, site_index, fields, DepthScope::kLengthBlocks, arena);
  }
  return mask_genotypes(genotypes, cells, site_index, fields, arena);
}

}  // namespace fidelis
