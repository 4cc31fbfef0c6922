#pragma once

#include <functional>
#include <vector>

#include "matrix/allele_relation.h"
#include "matrix/matrix_plan.h"

namespace fidelis {

/// Searches one batch, with MatrixPlan::span_reader, for the records that may spell an allele
/// beyond the context of its row. Only the REF bases of the batch's records in between end a
/// repeat. A function that returns false has left an error in MatrixPlan::get_status().
class DistantShiftSearch {
 public:
  /// `plan` and `block` must outlive the search.
  DistantShiftSearch(const MatrixPlan& plan, const RowBlock& block, uint32_t batch_index)
      : plan_(plan), block_(block), batch_index_(batch_index) {}

  /// For a batch that lacks `allele`. `has_part` tells whether it has an overlapping allele that
  /// may complete an earlier indel to `allele`.
  bool search_absent_allele(const NormalizedAllele& allele, bool has_part);
  /// For a batch that lists `allele`: finds its other spellings that pass the filters, at any
  /// distance.
  bool search_listed_allele(const NormalizedAllele& allele);

  bool has_matches() const { return !matches_.empty(); }
  /// Whether a match is the indel itself, so that its carriers may add to AC.
  bool has_respelled_match() const { return std::ranges::any_of(matches_, &Match::is_respelled); }
  /// Sets, per selected sample, whether it may carry a match.
  bool find_carriers(std::vector<bool>& is_carrier) const;
  /// Evaluates a derivation without a `length_range` whose evidence is in the block, which need not
  /// have its cells.
  bool evaluate_derivation(const Derivation& derivation, std::vector<DerivedCall>& calls) const;

 private:
  /// Identifies a record in every scan.
  struct StoredSite {
    int64_t position = 0;
    uint32_t site_group_index = 0;
    uint32_t site_index = 0;

    auto operator<=>(const StoredSite&) const = default;
  };
  struct ScannedRecord {
    StoredSite site;
    std::string reference;
    std::vector<NormalizedAllele> alleles;
    bool passes_filters = false;
  };
  struct ListedAllele {
    StoredSite site;
    /// REF is 0.
    uint32_t allele_index = 0;
  };
  /// A sample matches if it carries `allele` and, unless `parts` is empty, one of those.
  struct Match {
    ListedAllele allele;
    std::vector<ListedAllele> parts;
    bool is_respelled = false;
  };
  using CellVisitor = std::function<void(size_t index, const EvidenceCells&)>;

  static StoredSite locate_site(const BatchRows& rows, uint32_t site_index);

  const std::string& get_contig() const { return plan_.contigs[block_.contig_index].name(); }
  /// Whether the block's records end each of `repeats` inside `range`.
  bool ends_repeats_in_block(std::vector<Indel> repeats, PositionRange range) const;
  /// Sets `records_` to those that overlap `range`. `trim_records` runs after each is appended.
  bool scan_records(PositionRange range, const std::function<void()>& trim_records);
  /// These set `records_` to at least those of `allele` and of its repeat on that side.
  bool scan_later_records(const NormalizedAllele& allele, int64_t max_end);
  bool scan_earlier_records(const NormalizedAllele& allele);
  /// Adds those of `records_` that match `allele`, and whose allele starts in `positions`.
  void add_matches(const NormalizedAllele& allele, PositionRange positions, bool is_listed);
  std::optional<Match> match_alleles(const NormalizedAllele& allele, const NormalizedAllele& other,
                                     bool is_listed) const;
  std::vector<ListedAllele> find_alleles(
      const std::function<bool(const NormalizedAllele&)>& is_match) const;
  /// Calls `visit_cells` with the index of each of `sites`, and cells that last until it returns.
  bool read_cells(std::span<const StoredSite> sites, const CellVisitor& visit_cells) const;

  const MatrixPlan& plan_;
  const RowBlock& block_;
  const uint32_t batch_index_;
  std::vector<ScannedRecord> records_;
  std::vector<Match> matches_;
};

}  // namespace fidelis
