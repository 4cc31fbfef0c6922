#include "query/output/samples/sample_sum_scan.h"

#include <algorithm>
#include <unordered_map>

#include "base/allocation_failure.h"
#include "base/scoped_cancellation.h"
#include "base/task_window.h"
#include "matrix/frequency_filter.h"
#include "query/exec/memory_limit_check.h"
#include "query/output/count/allele_group.h"
#include "query/output/count/allele_row_size.h"
#include "query/plan/variant_search.h"

namespace fidelis {
namespace {

/// Several groups are in flight, so that the nodes work while the client resolves absent cells.
constexpr unsigned kMaxPendingGroupCount = 4;
/// Each tile returns the sums of its samples once per group, so long groups save bytes.
constexpr uint64_t kMaxGroupRowCount = 1 << 16;
/// The rows and blocks of the pending groups get an eighth of the limit, and so do their queries.
constexpr uint64_t kGroupLimitDivisor = uint64_t{8} * kMaxPendingGroupCount;
constexpr uint64_t kMinGroupBytes = 1 << 20;
/// A sample's name, its sums and its entry in the output order.
constexpr SampleMemory kSummedSampleMemory = {260, 30, 0, true};

/// Consecutive rows of one block, and one weight for each.
struct WeightedRows {
  BlockAlleles alleles;
  std::vector<RowWeights> weights;
};

/// As `bcftools stats` classifies a biallelic record.
uint32_t classify_allele(const NormalizedAllele& allele) {
  if (allele.kind != AlleleKind::kSequence) return 0;
  const std::string& reference = allele.reference;
  const std::string& alternate = allele.alternate;
  if (reference.size() != alternate.size()) {
    const auto [shorter, longer] = std::minmax(
        reference, alternate, [](auto& left, auto& right) { return left.size() < right.size(); });
    // An allele that also replaces a base is complex.
    return longer.starts_with(shorter) || longer.ends_with(shorter) ? kIndelFlag : 0;
  }
  constexpr std::string_view kBases = "AGCT";
  const size_t reference_index = kBases.find(reference[0]);
  const size_t alternate_index = kBases.find(alternate[0]);
  if (reference.size() != 1 || std::max(reference_index, alternate_index) >= kBases.size() ||
      reference_index == alternate_index)
    return 0;
  return reference_index / 2 == alternate_index / 2 ? kTransitionFlag : kTransversionFlag;
}

std::vector<RowWeights> weigh_counted_rows(std::span<const AlleleRow> rows) {
  std::vector<RowWeights> weights;
  weights.reserve(rows.size());
  for (const AlleleRow& row : rows) weights.push_back({{1, classify_allele(row.allele)}});
  return weights;
}

class SumPipeline {
 public:
  SumPipeline(ScanClient& client, const ScanRequest& request, const MatrixScan& matrix,
              const SampleSumOptions& options)
      : plan_(*matrix.plan),
        snapshot_(matrix.scan->get_snapshot()),
        options_(options),
        max_group_bytes_(std::max(kMinGroupBytes, request.memory_limit_bytes / kGroupLimitDivisor)),
        no_groups_{.batches = std::vector<SampleSubsets>(snapshot_.batches.size())},
        summer_(client, request, snapshot_, plan_, static_cast<bool>(options.score_rows)) {
    if (options.score_rows && !options.matrix.depends_on_calls()) return;
    counter_.emplace(client, request, snapshot_, /*lists_carriers=*/false);
    for (size_t index = 0; const BatchRules& rules : plan_.batches)
      counter_->set_call_fields(index++, rules.schema.fields);
  }

  Status add_alleles(BlockAlleles alleles) {
    const std::vector<RowWeights> weights =
        options_.score_rows ? FIDELIS_TRY(options_.score_rows(
                                  plan_, *alleles.block, alleles.rows,
                                  std::bind_front(&SumPipeline::filter_rows, this, alleles.block)))
                            : weigh_counted_rows(alleles.rows);
    // The rows keep their block.
    const uint64_t row_site_bytes =
        measure_sites(*alleles.block) /
        std::max<size_t>(1, std::ranges::count_if(weights, &RowWeights::is_summed));
    for (size_t index = 0; index < weights.size(); ++index) {
      if (!weights[index].is_summed()) continue;
      if (open_parts_.empty() || open_parts_.back().alleles.block != alleles.block)
        open_parts_.push_back({{alleles.block}});
      open_bytes_ += measure_row(alleles.rows[index]) + row_site_bytes;
      open_parts_.back().alleles.rows.push_back(std::move(alleles.rows[index]));
      open_parts_.back().weights.push_back(weights[index]);
      if (++open_row_count_ == kMaxGroupRowCount || open_bytes_ >= max_group_bytes_)
        FIDELIS_TRY(start_group());
    }
    return groups_.consume_finished();
  }

  Status finish_groups() {
    FIDELIS_TRY(start_group());
    return groups_.consume_all();
  }

  void finish_tasks() {
    if (counter_) counter_->finish_counting();
    summer_.finish_tasks();
  }

  SampleSumTable take_table(const ScanRequest& request) {
    std::vector<SampleSums> sums;
    while (sums.size() < snapshot_.batches.size()) sums.push_back(summer_.take_sums(sums.size()));
    SampleSumTable table(request, snapshot_, std::move(sums));
    if (counter_) table.stats = counter_->finish_counting();
    summer_.add_task_stats(table.stats);
    table.stats.allele_count = summed_row_count_;
    return table;
  }

 private:
  Status start_group() {
    open_row_count_ = open_bytes_ = 0;
    return groups_.submit_task(
        1, [this, parts = std::exchange(open_parts_, {})]() mutable -> Result<uint64_t> {
          if (counter_) FIDELIS_TRY(apply_allele_counts(parts));
          return sum_rows(std::exchange(parts, {}));
        });
  }

  /// Visits the counts of the rows in order. The count also refuses a mask that cannot be applied.
  Status count_rows(std::vector<BlockAlleles> alleles,
                    const std::function<Status(const AlleleCount&)>& visit_count) {
    std::vector<AlleleGroup> groups = FIDELIS_TRY(
        AlleleGroup::count_alleles(plan_, snapshot_, no_groups_, *counter_,
                                   {.counts_absent_samples = options_.matrix.depends_on_calls(),
                                    .max_query_bytes = max_group_bytes_},
                                   std::move(alleles)));
    for (AlleleGroup& group : groups) {
      while (group.has_alleles()) {
        group.advance_allele();
        FIDELIS_TRY(visit_count(group.take_total_count()));
      }
    }
    return {};
  }

  /// A RowFilter for `block`.
  Result<std::vector<bool>> filter_rows(const std::shared_ptr<const RowBlock>& block,
                                        std::vector<AlleleRow> rows) {
    std::vector<bool> verdicts;
    FIDELIS_TRY(count_rows({{block, std::move(rows)}}, [&](const AlleleCount& count) -> Status {
      verdicts.push_back(FIDELIS_TRY(passes_frequency_filter(plan_, count.get_row_frequency())));
      return {};
    }));
    return verdicts;
  }

  /// Flags the singletons, and omits the rows that fail the frequency filter.
  Status apply_allele_counts(std::span<WeightedRows> parts) {
    std::vector<BlockAlleles> alleles;
    std::vector<RowWeights*> weights;
    for (WeightedRows& part : parts) {
      alleles.push_back(part.alleles);
      for (RowWeights& row_weights : part.weights) weights.push_back(&row_weights);
    }
    auto next_weights = weights.begin();
    return count_rows(std::move(alleles), [&](const AlleleCount& count) -> Status {
      RowWeights& row_weights = **next_weights++;
      if (count.tally.heterozygous_count + count.tally.homozygous_count == 1)
        row_weights.common.allele_flags |= kSingletonFlag;
      if (!row_weights.is_filtered &&
          !FIDELIS_TRY(passes_frequency_filter(plan_, count.get_row_frequency())))
        row_weights.common.call_weight = 0;
      return {};
    });
  }

  /// Returns the number of rows that it has summed.
  Result<uint64_t> sum_rows(std::vector<WeightedRows> parts) {
    std::optional<TermBuilder> builder;
    const auto add_terms = [&]() -> Status {
      if (!builder) return {};
      const std::vector<BatchTerms> terms = FIDELIS_TRY(builder->finish_terms());
      builder.reset();
      return summer_.add_terms(terms);
    };
    uint64_t row_count = 0;
    for (const auto& [alleles, weights] : parts) {
      if (builder) builder->start_block(*alleles.block);
      for (size_t index = 0; index < weights.size(); ++index) {
        if (!weights[index].is_summed()) continue;
        if (!builder) builder.emplace(plan_, snapshot_).start_block(*alleles.block);
        builder->add_row(alleles.rows[index], weights[index]);
        ++row_count;
        if (builder->get_size_bytes() > max_group_bytes_) FIDELIS_TRY(add_terms());
      }
    }
    parts.clear();
    FIDELIS_TRY(add_terms());
    return row_count;
  }

  const MatrixPlan& plan_;
  const ScanSnapshot& snapshot_;
  const SampleSumOptions& options_;
  const uint64_t max_group_bytes_;
  const CountedGroups no_groups_;
  /// Absent if no row depends on its allele counts.
  std::optional<NodeCounter> counter_;
  NodeSummer summer_;
  std::vector<WeightedRows> open_parts_;
  uint64_t open_row_count_ = 0;
  uint64_t open_bytes_ = 0;
  uint64_t summed_row_count_ = 0;
  ThreadPool pool_{kMaxPendingGroupCount};
  TaskWindow<uint64_t> groups_{pool_, kMaxPendingGroupCount, [this](uint64_t row_count) {
                                 summed_row_count_ += row_count;
                                 return Status();
                               }};
};

Status check_summed_fields(const ScanRequest& request, const MatrixScan& matrix, bool sums_depths) {
  for (size_t index = 0; const ScanBatch& batch : matrix.scan->get_snapshot().batches) {
    CallFields fields = matrix.plan->batches[index++].schema.fields;
    // A forced layout does not apply to them.
    fields.coverage_min_depth = fields.coverage_depth = std::nullopt;
    if (sums_depths) fields.depth = find_summed_depth(batch);
    FIDELIS_TRY(check_field_layout(request, *batch.manifest, fields.list_field_ids()));
  }
  return {};
}

}  // namespace

SampleSumTable::SampleSumTable(const ScanRequest& request, const ScanSnapshot& snapshot,
                               std::vector<SampleSums> batch_sums)
    : batch_sums_(std::move(batch_sums)) {
  for (uint32_t batch_index = 0; batch_index < snapshot.batches.size(); ++batch_index) {
    const SampleNames& names =
        batch_names_.emplace_back(snapshot.batches[batch_index].sample_names);
    for (uint32_t index = 0; index < names.size(); ++index)
      samples_.push_back({batch_index, index});
  }
  if (!request.names_samples()) return;
  std::unordered_map<std::string_view, Sample> samples_by_name;
  for (size_t index = 0; index < samples_.size(); ++index)
    samples_by_name.emplace(get_name(index), samples_[index]);
  samples_.clear();
  for (const std::string& name : request.sample_names) samples_.push_back(samples_by_name.at(name));
}

Result<SampleSumTable> sum_samples(ScanClient& client, ScanRequest request,
                                   const SampleSumOptions& options) {
  request.field_names.emplace();
  request.site_columns = kSiteCore;
  request.lists_tile_slots = true;
  request.loads_sample_names = true;
  request.is_ordered = true;
  FIDELIS_TRY(resolve_variants(client, request));
  const MatrixScan matrix = FIDELIS_TRY(
      open_matrix_scan(client, request, options.matrix, RowForm::kSplit, MatrixUse::kCalls));
  FIDELIS_TRY(check_summed_fields(request, matrix, /*sums_depths=*/!options.score_rows));
  Scan& scan = *matrix.scan;
  request.memory_limit_bytes = FIDELIS_TRY(apply_memory_limit(scan, {kSummedSampleMemory}));
  scan.set_stop_token(options.stop_token);
  SumPipeline pipeline(client, request, matrix, options);
  const ScopedCancellation cancellation(options.stop_token, [&] { pipeline.finish_tasks(); });
  const auto split_block = [&](RowBlock& block) -> Result<BlockAlleles> {
    const MatrixPlan& plan = *matrix.plan;
    BlockAlleles alleles = FIDELIS_TRY(list_block_alleles(plan, std::move(block)));
    if (!options.score_rows && !plan.variants && !plan.frequency_filter.is_active())
      add_monomorphic_rows(plan, *alleles.block, alleles.rows);
    return alleles;
  };
  FIDELIS_TRY(scan.run_scan<BlockAlleles>(
      split_block, std::bind_front(&SumPipeline::add_alleles, &pipeline), options.progress));
  return catch_allocation_failure([&]() -> Result<SampleSumTable> {
    FIDELIS_TRY(pipeline.finish_groups());
    SampleSumTable table = pipeline.take_table(request);
    table.shard = matrix.plan->shard;
    table.stats.site_bytes = scan.get_stats().bytes_read.get_total();
    table.stats.has_corrupt_reads |= scan.get_stats().corrupt_read_count > 0;
    table.stats.has_undeclared_cells = matrix.plan->has_undeclared_cells;
    return table;
  });
}

}  // namespace fidelis
