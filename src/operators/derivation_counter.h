#pragma once

#include <span>
#include <unordered_map>
#include <vector>

#include "matrix/derivation.h"
#include "operators/genotype_counts.h"

namespace fidelis {

/// Tallies the calls of derivations whose evidence arrives in several decoded blocks.
class DerivationCounter {
 public:
  /// `derivations` and `length_records` must outlive the counter.
  DerivationCounter(std::span<const Derivation> derivations,
                    std::span<const Evidence> length_records, const CallFields& fields);

  /// The number of different records among the evidence.
  size_t get_site_count() const { return cells_by_key_.size(); }

  /// Returns those of `site_indexes` that are the key of an Evidence.
  std::vector<uint32_t> select_evidence_sites(std::span<const uint32_t> site_indexes) const;

  /// Copies site `site_index` of `cells` if `site_key` is that of an Evidence.
  /// Errors: those of read_genotypes().
  Status add_site(uint64_t site_key, const CellBlock& cells, uint32_t site_index);

  /// One element per derivation.
  struct Tallies {
    std::vector<SiteTally> total;
    std::vector<std::vector<SiteTally>> groups;
  };
  /// A record that was not added counts as not called. The first argument is as for derive_calls(),
  /// and `groups` index the added cells.
  Tallies compute_tallies(uint32_t first_sample_index, uint32_t sample_count,
                          const SampleSubsets& groups) const;

 private:
  std::span<const Derivation> derivations_;
  std::span<const Evidence> length_records_;
  CallFields fields_;
  std::unordered_map<uint64_t, EvidenceCells> cells_by_key_;
  ScratchArena arena_;
};

}  // namespace fidelis
