#include "query/output/samples/score.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/digest.h"
#include "base/log.h"
#include "query/output/count/count_format.h"
#include "query/plan/variant_search.h"
#include "query/selection/query_start.h"
#include "query/selection/shard_selection.h"
#include "query/selection/variant_selection.h"

namespace fidelis {
namespace {

using EntryState = EntryScorer::EntryState;

/// Returns "" if no entry has `state`. `cause` is a predicate in the plural.
std::string describe_entries(const EntryScorer& scorer, const VariantList& list, EntryState state,
                             std::string_view cause) {
  const std::span<const EntryState> states = scorer.get_states();
  const auto first = std::ranges::find(states, state);
  if (first == states.end()) return "";
  return fmt::format("{} of {} weights {}, such as {}", std::ranges::count(states, state),
                     states.size(), cause, list.describe_entry(first - states.begin()));
}

std::vector<std::string> describe_refused_entries(const EntryScorer& scorer,
                                                  const VariantList& list) {
  std::vector<std::string> messages = {
      describe_entries(scorer, list, EntryState::kRepeated,
                       "have the variant and the effect allele of another"),
      describe_entries(scorer, list, EntryState::kAmbiguous,
                       "match several variants, which CHROM:POS:REF:ALT or a column other_allele "
                       "may tell apart")};
  std::erase(messages, "");
  return messages;
}

Status check_refused_entries(const EntryScorer& scorer, const VariantQuery& query) {
  if (!scorer.has_refused_entry() || query.ignores_unknown_variants) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{}; --force-variants (force_variants=True) skips them",
                    fmt::join(describe_refused_entries(scorer, query.list), "; "));
}

void log_skipped_entries(const EntryScorer& scorer, const VariantList& list,
                         uint64_t filtered_row_count) {
  std::vector<std::string> messages = describe_refused_entries(scorer, list);
  messages.push_back(describe_entries(scorer, list, EntryState::kMatched,
                                      "have no record that passes --apply-filters"));
  if (filtered_row_count > 0)
    messages.push_back(fmt::format("{} variants fail the frequency filter", filtered_row_count));
  for (const std::string& message : messages) {
    if (!message.empty()) log_warning("{}; they are not scored", message);
  }
}

Result<ScoreTable> score_request(ScanClient& client, ScanRequest request,
                                 std::span<const double> entry_weights, SampleSumOptions options) {
  const Digest digest = compute_digest(
      {reinterpret_cast<const uint8_t*>(entry_weights.data()), entry_weights.size_bytes()});
  add_shard_option("weights", digest.format_hex(), request);
  const std::shared_ptr<const VariantQuery> query = request.variant_query;
  FIDELIS_CHECK(query != nullptr && query->list.get_entry_count() == entry_weights.size());
  FIDELIS_TRY(resolve_variants(client, request));
  const std::shared_ptr<const VariantMatches> matches = request.variants;
  EntryScorer scorer(entry_weights, *matches, options.matrix.frequency_filter.is_active());
  FIDELIS_TRY(check_refused_entries(scorer, *query));
  uint64_t row_count = 0;
  options.score_rows = [&](const MatrixPlan& plan, const RowBlock& block,
                           std::span<const AlleleRow> rows,
                           const RowFilter& filter_rows) -> Result<std::vector<RowWeights>> {
    std::vector<RowWeights> weights =
        FIDELIS_TRY(scorer.score_rows(plan, block, rows, filter_rows));
    FIDELIS_TRY(check_refused_entries(scorer, *query));
    row_count += std::ranges::count_if(weights, &RowWeights::is_summed);
    return weights;
  };
  SampleSumTable sums = FIDELIS_TRY(sum_samples(client, std::move(request), options));
  log_skipped_entries(scorer, query->list,
                      scorer.get_filtered_row_count() + row_count - sums.stats.allele_count);
  return ScoreTable{
      std::move(sums), scorer.get_scale(), entry_weights.size(),
      static_cast<uint64_t>(std::ranges::count(scorer.get_states(), EntryState::kScored))};
}

}  // namespace

Result<ScoreTable> compute_scores(ScanClient& client, Selection selection,
                                  const std::function<Status(ScanRequest&)>& configure_request,
                                  const SampleSumOptions& options) {
  std::vector<double> weights;
  selection.variant_weights = &weights;
  return start_query(client.get_session(), selection,
                     [&](ScanRequest request) -> Result<ScoreTable> {
                       FIDELIS_TRY(configure_request(request));
                       return score_request(client, std::move(request), weights, options);
                     });
}

void append_score_row(const ScoreTable& table, size_t sample_index, std::string& text) {
  fmt::format_to(std::back_inserter(text), "{}\t{}\t{}\n", table.sums.get_name(sample_index),
                 table.get_allele_count(sample_index), table.compute_score(sample_index));
}

std::string format_score_stats_json(const ScoreTable& table) {
  nlohmann::ordered_json object = {{"weight_count", table.weight_count},
                                   {"scored_weight_count", table.scored_weight_count}};
  object.update(nlohmann::ordered_json::parse(format_count_stats_json(table.sums.stats)));
  return object.dump(2) + "\n";
}

}  // namespace fidelis
