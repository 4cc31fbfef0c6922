#pragma once

#include <span>
#include <vector>

#include "codec/packed_genotypes.h"
#include "matrix/allele_counts.h"
#include "matrix/field_cells.h"
#include "matrix/record_schema.h"

namespace fidelis {

/// Lists of ascending sample indexes, which are counted separately.
using SampleSubsets = std::vector<std::vector<uint32_t>>;
inline constexpr size_t kMaxGroupCount = 1024;

/// A carrier is hemizygous with one called allele, homozygous with several that are all this one,
/// and otherwise heterozygous.
struct AlleleTally {
  /// AC.
  uint32_t copy_count = 0;
  uint32_t heterozygous_count = 0;
  uint32_t homozygous_count = 0;
  uint32_t hemizygous_count = 0;

  uint32_t count_carriers() const {
    return heterozygous_count + homozygous_count + hemizygous_count;
  }
  void add_tally(const AlleleTally& other) {
    copy_count += other.copy_count;
    heterozygous_count += other.heterozygous_count;
    homozygous_count += other.homozygous_count;
    hemizygous_count += other.hemizygous_count;
  }
  bool operator==(const AlleleTally&) const = default;
};

/// Tallies of GT for a list of sites. They start at zero.
struct GenotypeCounts {
  /// `allele_counts` has one element per site, and counts REF too.
  GenotypeCounts(std::span<const uint16_t> allele_counts, bool lists_carriers);

  /// Adds `sample_count` cells from read_genotypes() to site `site_index`. Their samples are
  /// numbered from `first_sample_index`.
  void add_genotypes(uint32_t site_index, const FieldCells& genotypes, uint32_t sample_count,
                     uint32_t first_sample_index);
  /// The same for packed cells, numbered from 0.
  void add_genotypes(uint32_t site_index, const PackedRow& row);
  /// Adds `call_count` calls of `allele_indexes`, which are negative where missing, but no carrier.
  void add_equal_calls(uint32_t site_index, std::span<const int32_t> allele_indexes,
                       uint32_t call_count);

  /// Keeps only the sites `site_indexes`, which are distinct, in that order.
  void select_sites(std::span<const size_t> site_indexes);

  bool operator==(const GenotypeCounts&) const = default;

  std::vector<SiteTally> sites;
  /// The ALT alleles of site i are elements [allele_offsets[i], allele_offsets[i + 1]) of `alleles`
  /// and `carriers`.
  std::vector<uint32_t> allele_offsets;
  std::vector<AlleleTally> alleles;
  /// Sample indexes, in the order in which they were added. Empty unless carriers are listed.
  std::vector<std::vector<uint32_t>> carriers;
};

/// Appends the samples of `row` that carry its ALT allele `allele_index`, in ascending order and
/// numbered from `first_sample_index`.
void append_carriers(const PackedRow& row, uint32_t allele_index, uint32_t first_sample_index,
                     std::vector<uint32_t>& carriers);

}  // namespace fidelis
