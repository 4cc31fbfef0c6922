#pragma once

#include <string>

#include "query/output/samples/entry_scorer.h"
#include "query/output/samples/sample_sum_scan.h"
#include "query/selection/selection.h"

/// The table of `fidelis score`.
namespace fidelis {

/// A request for the rows of a weights file, and the weight of each of its entries.
struct ScoreRequest {
  ScanRequest request;
  std::vector<double> weights;
};

/// `selection.variants_file` or `selection.variants_frame` has the weights.
/// Errors: those of resolve_selection().
Result<ScoreRequest> resolve_score_selection(Session& session, Selection selection);

struct ScoreTable {
  int64_t get_allele_count(size_t index) const {
    return sums.get_sum(SampleColumn::kCalled, index);
  }
  double compute_score(size_t index) const {
    return scale.convert_sum(sums.get_sum(SampleColumn::kScore, index));
  }

  SampleSumTable sums;
  ScoreScale scale;
  /// The entries of the file, and those that gave a row its weight.
  uint64_t weight_count = 0;
  uint64_t scored_weight_count = 0;
};

/// Sums the weights on the nodes, and logs a warning for every kind of entry that it skips.
/// `options.score_rows` is ignored. Errors: those of resolve_variants() and sum_samples();
/// kInvalidArgument for a repeated or ambiguous entry, unless unknown variants are ignored.
Result<ScoreTable> compute_scores(ScanClient& client, ScoreRequest score, SampleSumOptions options);

inline constexpr const char* kScoreHeader = "#SAMPLE\tALLELE_CT\tSCORE_SUM\n";
void append_score_row(const ScoreTable& table, size_t sample_index, std::string& text);
std::string format_score_stats_json(const ScoreTable& table);

}  // namespace fidelis
