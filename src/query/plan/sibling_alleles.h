#pragma once

#include "matrix/record.h"
#include "matrix/row_block.h"
#include "query/plan/found_rows.h"

namespace fidelis {

/// Whether `allele` is specified, and its ALT has another length than its REF.
bool is_indel(const NormalizedAllele& allele);

/// Finds the ALT alleles of other batches' records that replace the REF of a weight, as if all
/// batches had been called jointly. An allele that some batch lists in a separate record, beside
/// the weight's own, is another variant (docs/reference/score.md).
class SiblingSearch {
 public:
  struct Findings {
    /// With MatchRole::kSibling.
    std::vector<FoundRow> siblings;
    std::vector<FoundRow> separate_rows;
    /// A batch lists a row of MatchRole::kShifted, or a sibling of one, apart from the entry's
    /// first position.
    std::vector<uint32_t> ambiguous_entries;
  };

  /// `found` is from select_found_rows(). It must not change until finish_search().
  explicit SiblingSearch(FoundRows& found);

  /// Returns the positions to search. It has no contig if no weight counts REF.
  RegionSet list_positions() const;
  /// Thread-safe. `block` has its context, and `schemas` is by batch.
  Findings search_block(const std::string& contig, const RowBlock& block,
                        std::span<const RecordSchema> schemas) const;
  void add_findings(const Findings& findings);
  /// Adds the siblings to the rows, and marks the ambiguous entries and removes their rows.
  void finish_search();

 private:
  FoundRows& found_;
  /// The rows of the weights that count REF, ascending by contig and position.
  std::vector<const FoundRow*> rows_;
  Findings findings_;
};

}  // namespace fidelis
