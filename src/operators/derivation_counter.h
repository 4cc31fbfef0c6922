#pragma once

#include <functional>
#include <span>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "matrix/derivation.h"
#include "operators/genotype_counts.h"

namespace fidelis {

struct SelectedTile;

/// Errors: kInvalidArgument for more than kMaxEvidenceCellCount cells.
Status check_evidence_size(size_t site_count, size_t sample_count);

/// Tallies the calls of derivations whose evidence arrives in several decoded blocks.
class DerivationCounter {
 public:
  /// `derivations` and `length_records` must outlive the counter.
  DerivationCounter(std::span<const Derivation> derivations,
                    std::span<const Evidence> length_records, const CallFields& fields);

  /// The number of different records among the evidence.
  size_t get_site_count() const { return cells_by_key_.size(); }

  /// Decodes and adds the selected sites of `tile` whose index is the key of an Evidence.
  Status add_tile_evidence(const SelectedTile& tile);

  /// Copies site `site_index` of `cells` if `site_key` is that of an Evidence.
  /// Errors: those of read_genotypes().
  Status add_site(uint64_t site_key, const CellBlock& cells, uint32_t site_index);

  /// `site_key` is that of an Evidence.
  const EvidenceCells& get_cells(uint64_t site_key) const { return cells_by_key_.at(site_key); }

  using CallVisitor = std::function<void(size_t derivation_index, std::span<const DerivedCall>)>;
  /// Evaluates the derivations in order. The first two arguments are as for compute_tallies().
  void visit_calls(uint32_t first_sample_index, uint32_t sample_count,
                   const CallVisitor& visit_derivation) const;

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
  std::unordered_set<uint64_t> monomorphic_keys_;
  ScratchArena arena_;
};

}  // namespace fidelis
