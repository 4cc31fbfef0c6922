#pragma once

#include <functional>
#include <string>

#include "query/output/samples/entry_scorer.h"
#include "query/output/samples/sample_sum_scan.h"
#include "query/selection/selection.h"

/// The table of `fidelis score`.
namespace fidelis {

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
/// `selection.variants_file` or `selection.variants_frame` has the weights, and `configure_request`
/// sets how the scan runs. `options.score_rows` is ignored.
/// Errors: those of start_query(), resolve_variants() and sum_samples();
/// kInvalidArgument for a repeated or ambiguous entry, unless unknown variants are ignored.
Result<ScoreTable> compute_scores(ScanClient& client, Selection selection,
                                  const std::function<Status(ScanRequest&)>& configure_request,
                                  const SampleSumOptions& options);

inline constexpr const char* kScoreHeader = "#SAMPLE\tALLELE_CT\tSCORE_SUM\n";
void append_score_row(const ScoreTable& table, size_t sample_index, std::string& text);
std::string format_score_stats_json(const ScoreTable& table);

}  // namespace fidelis
