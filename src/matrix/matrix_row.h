#pragma once

#include <span>
#include <vector>

#include "matrix/field_cells.h"
#include "matrix/genotype_code.h"
#include "matrix/row_block.h"

namespace fidelis {

struct AlleleRow;
struct NormalizedAllele;

/// In an allele map, an ALT allele that a split row leaves out, or that only the private records of
/// a merged row list.
inline constexpr uint32_t kDroppedAllele = std::numeric_limits<uint32_t>::max();

/// A call of a dropped allele becomes REF, as in `bcftools norm -m-`.
constexpr uint32_t map_called_allele(uint32_t mapped_index) {
  return mapped_index == kDroppedAllele ? 0 : mapped_index;
}

/// Returns a GT code with the row's allele index. `allele_map` is not empty.
constexpr int32_t remap_genotype_code(int32_t code, std::span<const uint32_t> allele_map) {
  const int32_t allele = decode_allele(code);
  if (allele <= 0) return code;
  // A call of an allele that the record lacks must not become one of the row's.
  const int32_t new_allele = allele < std::ssize(allele_map)
                                 ? static_cast<int32_t>(map_called_allele(allele_map[allele]))
                                 : -1;
  return encode_allele(new_allele, (code & 1) != 0);
}

/// Returns the SiteSource::allele_map of the split row of ALT allele `allele_index`.
inline std::vector<uint32_t> make_split_allele_map(uint32_t allele_count, uint32_t allele_index) {
  if (allele_count == 2) return {};
  std::vector<uint32_t> allele_map(allele_count, kDroppedAllele);
  allele_map[0] = 0;
  allele_map[allele_index] = 1;
  return allele_map;
}

/// A batch's record in a RowBlock.
struct SiteSource {
  uint32_t batch_index = 0;
  uint32_t site_index = 0;
  /// The row's index of each of the record's alleles. Empty when the two lists are the same.
  std::vector<uint32_t> allele_map;
};

/// The records that form one row of any RowForm.
struct MatrixRow {
  /// At least one, ascending by batch.
  std::vector<SiteSource> sources;
  int64_t position = 0;
  uint32_t allele_count = 0;
  uint32_t reference_length = 0;
  /// Typed strings; empty when they are those of the first source.
  Bytes alleles;
  /// The only ALT allele of a split row, and otherwise null.
  const NormalizedAllele* split_allele = nullptr;
  /// Set for a split row whose allele has further rows.
  const AlleleRow* repeated_allele = nullptr;
  /// Ascending: the batches whose source in a merged row is private and lists none of its ALT
  /// alleles. It gives its cells, but no ID, QUAL, FILTER or INFO.
  std::vector<uint32_t> hidden_batch_indexes;
};

inline const SiteBlock& get_sites(const RowBlock& block, const SiteSource& source) {
  return *block.batches[source.batch_index].sites;
}

}  // namespace fidelis
