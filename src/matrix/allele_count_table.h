#pragma once

#include <span>
#include <vector>

#include "codec/packed_genotypes.h"
#include "matrix/format_column.h"
#include "matrix/record_schema.h"

namespace fidelis {

/// The calls of each allele at each site of one batch. With a few samples most sites share an
/// entry, so that whatever follows from the counts is computed a few times per block.
struct AlleleCountTable {
  /// By site.
  std::vector<uint32_t> entry_indexes;
  /// Entry i is counts[offsets[i], offsets[i + 1]).
  std::vector<uint32_t> offsets = {0};
  std::vector<uint32_t> counts;
  /// By entry, whether a sample without a call may be inside its FORMAT/LEN block. Empty for a
  /// batch without that field.
  std::vector<bool> may_omit_samples;

  size_t get_entry_count() const { return offsets.size() - 1; }
  bool defines_frequency(size_t entry_index) const {
    return may_omit_samples.empty() || !may_omit_samples[entry_index];
  }
  /// One count per allele; empty for a record without genotypes.
  std::span<const uint32_t> get_entry(size_t entry_index) const {
    return {counts.data() + offsets[entry_index], counts.data() + offsets[entry_index + 1]};
  }
};

/// Buffer::kPaddingBytes after each row of `cells` must be readable.
/// Errors: those of read_genotypes().
Result<AlleleCountTable> count_site_alleles(const CellBlock& cells, const CallFields& fields);
/// The same for a stored GT. `allele_counts` has one element per site.
AlleleCountTable count_site_alleles(const FormatColumn& genotypes, size_t sample_count,
                                    std::span<const uint16_t> allele_counts);
/// Both arguments have one element per site.
AlleleCountTable count_site_alleles(std::span<const PackedRow> rows,
                                    std::span<const uint16_t> allele_counts);

/// Returns the sites for which may_have_carrier() holds. `allele_counts` has one element per site.
std::vector<uint32_t> find_carrier_sites(const AlleleCountTable& table,
                                         std::span<const uint16_t> allele_counts);

}  // namespace fidelis
