#include "query/output/count/count.h"

#include <algorithm>

#include "base/allocation_failure.h"
#include "base/scoped_cancellation.h"
#include "base/task_window.h"
#include "query/exec/memory_limit_check.h"
#include "query/output/count/allele_group.h"
#include "query/output/count/allele_row_size.h"
#include "query/plan/matrix_scan.h"
#include "query/plan/variant_search.h"
#include "query/selection/shard_selection.h"

namespace fidelis {
namespace {

/// Several groups are in flight, so that the nodes work while this thread delivers.
constexpr unsigned kMaxPendingGroupCount = 8;
constexpr uint64_t kMaxGroupRowCount = 16384;
/// The calls of a short first group are fetched while the next ones are counted.
constexpr uint64_t kFirstCallGroupRowCount = 1024;
/// A probe counts its first group alone, since the consumer may then end it.
constexpr uint64_t kFirstProbeGroupRowCount = 256;
/// This many alleles stay in the CPU's cache until they are formatted.
constexpr size_t kMaxDeliveredRowCount = 1024;
/// Bounds the memory of a group's counts.
constexpr uint64_t kMaxGroupTileSiteCount = 1U << 23;
/// The share of the memory limit that a carrier takes: as an index in each of the pending groups,
/// which get half of the limit, and with its name when it is delivered.
constexpr uint64_t kPendingCarrierBytes = uint64_t{2} * 8 * kMaxPendingGroupCount;
constexpr uint64_t kDeliveredCarrierBytes = 1024;
/// The tallies of a biallelic row in one batch's part of a sample group.
constexpr uint64_t kSubsetRowBytes = 2 * kAlleleTallyBytes;
/// Those of the pending groups get a quarter of the limit.
constexpr uint64_t kSubsetLimitDivisor = uint64_t{4} * kMaxPendingGroupCount;
/// The BatchCounts of such a part without its rows, and its 5 least allocations.
constexpr uint64_t kSubsetBytes = sizeof(BatchCounts) + (uint64_t{5} * 16);
/// A record's tallies are in its counts, in a tile's result, and in that result's parsed form.
constexpr uint64_t kTallyCopyCount = 3;
/// The rows and blocks of the pending groups get an eighth of the limit, and so do their queries.
constexpr uint64_t kGroupLimitDivisor = uint64_t{8} * kMaxPendingGroupCount;
constexpr uint64_t kMinGroupBytes = 1 << 20;

bool has_exact_counts(const CountOptions& options) {
  return !options.locates_calls || options.matrix.frequency_filter.is_active();
}

uint64_t choose_first_row_count(const CountOptions& options) {
  if (options.probes_rows) return kFirstProbeGroupRowCount;
  return options.locates_calls ? kFirstCallGroupRowCount : kMaxGroupRowCount;
}

SampleMemory get_sample_memory(const CountOptions& options) {
  if (options.locates_calls) return kCallSampleMemory;
  if (options.groups) return kGroupedSampleMemory;
  return options.lists_carriers ? kCarrierSampleMemory : kCountSampleMemory;
}

uint64_t choose_group_row_count(const ScanSnapshot& snapshot, const CountedGroups& groups,
                                bool lists_carriers, uint64_t memory_limit_bytes) {
  uint64_t sample_count = 1;
  uint64_t sample_group_count = 1;
  for (const ScanBatch& batch : snapshot.batches) {
    sample_count += batch.sample_indexes.size();
    sample_group_count += batch.manifest->sample_group_starts_size();
  }
  uint64_t row_count = kMaxGroupTileSiteCount / sample_group_count;
  for (const SampleSubsets& subsets : groups.batches) {
    for (const std::vector<uint32_t>& samples : subsets) sample_count += samples.size();
  }
  if (!groups.names.empty()) {
    const uint64_t row_bytes =
        (groups.count_subsets() * kSubsetRowBytes) + (groups.names.size() * sizeof(AbsentSamples));
    row_count = std::min(row_count, memory_limit_bytes / kSubsetLimitDivisor / row_bytes);
  }
  if (lists_carriers) {
    row_count = std::min(row_count, memory_limit_bytes / kPendingCarrierBytes / sample_count);
  }
  return std::clamp<uint64_t>(row_count, 1, kMaxGroupRowCount);
}

void add_read_stats(const ScanStats& added, ScanStats& total) {
  for (const auto member :
       {&ChunkKindBytes::sample_major, &ChunkKindBytes::position_major, &ChunkKindBytes::site,
        &ChunkKindBytes::parity, &ChunkKindBytes::sparse})
    total.bytes_read.*member += added.bytes_read.*member;
  for (const auto member : {&ScanStats::recovery_bytes_read, &ScanStats::node_task_count,
                            &ScanStats::task_result_bytes, &ScanStats::declined_task_count,
                            &ScanStats::hedged_read_count, &ScanStats::degraded_read_count,
                            &ScanStats::parity_read_count, &ScanStats::corrupt_read_count})
    total.*member += added.*member;
  for (const auto& [node_id, reads] : added.nodes) {
    NodeReadStats& node = total.nodes[node_id];
    node.machine = reads.machine;
    node.bytes_read += reads.bytes_read;
    node.request_count += reads.request_count;
    node.failed_request_count += reads.failed_request_count;
    node.request_seconds += reads.request_seconds;
  }
}

class CountPipeline {
 public:
  CountPipeline(const MatrixScan& matrix, const CountedGroups& sample_groups, NodeCounter& counter,
                const CountOptions& options, uint64_t memory_limit_bytes,
                const AlleleConsumer& consume, const CarrierEstimator& estimate_carriers)
      : plan_(*matrix.plan),
        snapshot_(matrix.scan->get_snapshot()),
        counter_(counter),
        sample_groups_(sample_groups),
        options_(options),
        max_group_bytes_(std::max(kMinGroupBytes, memory_limit_bytes / kGroupLimitDivisor)),
        max_group_row_count_(
            std::min(counter.find_tally_limit(sample_groups).get_max_row_count(),
                     choose_group_row_count(snapshot_, sample_groups, options.lists_carriers,
                                            memory_limit_bytes))),
        pending_group_count_(limit_thread_count(kMaxPendingGroupCount, memory_limit_bytes)),
        max_pending_bytes_(pending_group_count_ * max_group_bytes_),
        subset_count_(sample_groups.count_subsets()),
        group_row_count_(std::min(choose_first_row_count(options), max_group_row_count_)),
        max_delivered_carrier_count_(memory_limit_bytes / kDeliveredCarrierBytes),
        consume_(consume),
        estimate_carriers_(estimate_carriers) {}

  Status add_alleles(BlockAlleles alleles) {
    // The rows keep their block, which may have far more reference blocks than alleles.
    const uint64_t row_site_bytes =
        measure_sites(*alleles.block) / std::max<size_t>(alleles.rows.size(), 1);
    for (std::span<AlleleRow> remaining = alleles.rows; !remaining.empty();) {
      const size_t max_row_count =
          std::min<size_t>(remaining.size(), group_row_count_ - open_row_count_);
      size_t row_count = 0;
      do {
        const AlleleRow& row = remaining[row_count++];
        open_bytes_ += measure_row(row) + row_site_bytes;
        uint64_t tally_bytes = 0;
        for (const AlleleSource& source : row.sources) {
          tally_bytes += measure_tallies(sample_groups_, *alleles.block, source.batch_index,
                                         source.site_index);
        }
        max_row_tally_bytes_ = std::max(max_row_tally_bytes_, tally_bytes);
      } while (row_count < max_row_count && open_bytes_ < max_group_bytes_);
      const auto rows = remaining.first(row_count);
      remaining = remaining.subspan(rows.size());
      open_parts_.push_back(
          {alleles.block,
           {std::make_move_iterator(rows.begin()), std::make_move_iterator(rows.end())}});
      open_row_count_ += rows.size();
      if (open_row_count_ < group_row_count_ && open_bytes_ < max_group_bytes_) break;
      FIDELIS_TRY(start_group());
      if (options_.probes_rows && allele_count_ == 0) FIDELIS_TRY(groups_.consume_all());
    }
    return {};
  }

  /// Returns the number of alleles delivered in all.
  Result<uint64_t> finish_groups() {
    FIDELIS_TRY(start_group());
    FIDELIS_TRY(groups_.consume_all());
    return allele_count_;
  }

 private:
  Status start_group() {
    open_row_count_ = open_bytes_ = 0;
    group_row_count_ = std::min(2 * group_row_count_, max_group_row_count_);
    // What the group takes even with one row.
    const uint64_t min_bytes =
        (subset_count_ * kSubsetBytes) + (std::exchange(max_row_tally_bytes_, 0) * kTallyCopyCount);
    const bool runs_alone = min_bytes > max_pending_bytes_ / 2;
    if (runs_alone) FIDELIS_TRY(groups_.consume_all());
    const uint64_t max_query_bytes =
        max_group_bytes_ + (max_group_row_count_ * subset_count_ * kSubsetRowBytes);
    const auto count_group = [this, max_query_bytes](std::vector<BlockAlleles>& parts) {
      return AlleleGroup::count_alleles(plan_, snapshot_, sample_groups_, counter_,
                                        {has_exact_counts(options_), options_.locates_calls,
                                         max_query_bytes, estimate_carriers_, options_.probes_rows},
                                        std::move(parts));
    };
    FIDELIS_TRY(groups_.submit_task(std::max(max_group_bytes_, min_bytes),
                                    std::bind_front(count_group, std::exchange(open_parts_, {}))));
    return runs_alone ? groups_.consume_all() : Status();
  }

  Status deliver_groups(std::vector<AlleleGroup> groups) {
    if (groups.empty()) return consume_({});
    for (AlleleGroup& group : groups) FIDELIS_TRY(deliver_group(std::move(group)));
    return {};
  }

  Status deliver_group(AlleleGroup group) {
    do {
      alleles_.clear();
      uint64_t carrier_count = 0;
      while (group.has_alleles() && alleles_.size() < kMaxDeliveredRowCount &&
             carrier_count <= max_delivered_carrier_count_) {
        const size_t first_index = alleles_.size();
        FIDELIS_TRY(take_allele(group));
        for (const AlleleCount& count : std::span(alleles_).subspan(first_index)) {
          carrier_count += count.carriers.size();
        }
      }
      FIDELIS_TRY(consume_(alleles_));
    } while (group.has_alleles());
    return {};
  }

  Status take_allele(AlleleGroup& group) {
    group.advance_allele();
    AlleleCount total = group.take_total_count();
    // A record without genotypes rules out no carrier, but has no call to locate.
    const bool has_all_genotypes = total.ungenotyped_record_count == 0 || options_.locates_calls;
    if (options_.is_non_reference_only &&
        !may_have_carrier(2, std::array{0U, total.tally.copy_count}, has_all_genotypes))
      return {};
    if (!options_.probes_rows &&
        !FIDELIS_TRY(passes_frequency_filter(plan_, total.get_row_frequency())))
      return {};
    ++allele_count_;
    if (sample_groups_.names.empty()) alleles_.push_back(std::move(total));
    for (size_t index = 0; index < sample_groups_.names.size(); ++index) {
      alleles_.push_back(group.make_group_count(index));
    }
    return {};
  }

  const MatrixPlan& plan_;
  const ScanSnapshot& snapshot_;
  NodeCounter& counter_;
  const CountedGroups& sample_groups_;
  const CountOptions& options_;
  const uint64_t max_group_bytes_;
  const uint64_t max_group_row_count_;
  /// Each has a thread, and so a heap of its own.
  const unsigned pending_group_count_;
  const uint64_t max_pending_bytes_;
  const uint64_t subset_count_;
  uint64_t group_row_count_;
  const uint64_t max_delivered_carrier_count_;
  const AlleleConsumer& consume_;
  const CarrierEstimator& estimate_carriers_;
  std::vector<BlockAlleles> open_parts_;
  uint64_t open_row_count_ = 0;
  uint64_t open_bytes_ = 0;
  /// Of the open rows.
  uint64_t max_row_tally_bytes_ = 0;
  std::vector<AlleleCount> alleles_;
  uint64_t allele_count_ = 0;
  ThreadPool pool_{pending_group_count_};
  TaskWindow<std::vector<AlleleGroup>> groups_{
      pool_, max_pending_bytes_, std::bind_front(&CountPipeline::deliver_groups, this)};
};

}  // namespace

Result<CountScan> CountScan::open_scan(ScanClient& client, ScanRequest request,
                                       CountOptions options) {
  request.field_names.emplace();
  request.site_columns = kSiteCore;
  request.lists_tile_slots = true;
  request.loads_sample_names = options.lists_carriers || options.groups || options.locates_calls;
  request.is_ordered = true;
  FIDELIS_TRY(resolve_variants(client, request));
  if (options.is_non_reference_only && !options.locates_calls)
    add_shard_option("non_reference", "1", request);
  options.matrix.is_non_reference_only = options.is_non_reference_only;
  CountScan scan;
  scan.client_ = &client;
  scan.matrix_ = FIDELIS_TRY(
      open_matrix_scan(client, request, options.matrix, RowForm::kSplit,
                       has_exact_counts(options) ? MatrixUse::kCalls : MatrixUse::kSites));
  for (size_t index = 0; index < scan.get_plan().batches.size(); ++index) {
    CallFields fields = scan.get_plan().batches[index].schema.fields;
    // A forced layout does not apply to them.
    fields.coverage_min_depth = fields.coverage_depth = std::nullopt;
    FIDELIS_TRY(check_field_layout(request, *scan.get_snapshot().batches[index].manifest,
                                   fields.list_field_ids()));
  }
  scan.groups_ = FIDELIS_TRY(locate_groups(scan.get_snapshot(), options.groups.get()));
  ConsumerMemory memory{.sample = get_sample_memory(options)};
  if (options.locates_calls)
    memory.buffer_bytes = estimate_call_row_size(scan.get_snapshot(), options.call_field_names);
  if (options.groups) {
    memory.buffer_bytes = scan.groups_.count_subsets() * (kSubsetBytes + kSubsetRowBytes);
    memory.plan = {measure_groups(*options.groups, scan.groups_), options.groups->names.size(),
                   "membership_count", "groups"};
  }
  request.memory_limit_bytes = FIDELIS_TRY(apply_memory_limit(*scan.matrix_.scan, memory));
  scan.request_ = std::move(request);
  scan.options_ = std::move(options);
  return scan;
}

Result<CountScan> CountScan::open_row_probe(ScanClient& client, const Scan& scan,
                                            std::shared_ptr<const MatrixPlan> plan,
                                            const ScanStats& earlier_reads) {
  ScanPlan site_plan{.request = scan.get_request(),
                     .snapshot = scan.get_snapshot(),
                     .includes_context = plan->includes_context(),
                     .expects_split_rows = plan->row_form == RowForm::kSplit,
                     .private_records = PrivateRecords::kOmitted,
                     .probe_stats = earlier_reads};
  ScanRequest& request = site_plan.request;
  request.site_columns &= kSiteCore | kSiteAlleles | kSiteStructuralInfo | kSiteFilters;
  if (std::ranges::any_of(plan->batches,
                          [](const BatchRules& rules) { return rules.schema.has_allele_keys(); }))
    request.add_info_keys(kAlleleKeyNames);
  site_plan.select_only_sites();
  CountScan probe;
  probe.client_ = &client;
  probe.request_ = request;
  probe.options_.probes_rows = true;
  probe.matrix_ = {FIDELIS_TRY(client.open_planned_scan(std::move(site_plan))), std::move(plan)};
  probe.groups_ = FIDELIS_TRY(locate_groups(probe.get_snapshot(), /*groups=*/nullptr));
  return probe;
}

bool CountScan::needs_exact_counts() const { return has_exact_counts(options_); }

Result<CountStats> CountScan::run_scan(const AlleleConsumer& consume,
                                       const ProgressCallback& progress,
                                       const CarrierEstimator& estimate_carriers) {
  const std::unique_ptr<Scan>& scan = matrix_.scan;
  NodeCounter counter(*client_, request_, get_snapshot(), options_.lists_carriers);
  if (has_exact_counts(options_)) {
    for (size_t index = 0; const BatchRules& rules : get_plan().batches)
      counter.set_call_fields(index++, rules.schema.fields);
  }
  CountPipeline pipeline(matrix_, groups_, counter, options_, request_.memory_limit_bytes, consume,
                         estimate_carriers);
  const ScopedCancellation cancellation(stop_token_, [&] { counter.finish_counting(); });
  const Result<uint64_t> allele_count = catch_allocation_failure([&]() -> Result<uint64_t> {
    FIDELIS_TRY(scan->run_scan<BlockAlleles>(
        [&](RowBlock& block) { return list_block_alleles(get_plan(), std::move(block)); },
        std::bind_front(&CountPipeline::add_alleles, &pipeline), progress));
    return pipeline.finish_groups();
  });
  CountStats stats = counter.finish_counting();
  read_stats_ = scan->get_stats();
  add_read_stats(counter.finish_tasks().reads, read_stats_);
  if (!allele_count) return allele_count.get_error();
  stats.site_bytes = scan->get_stats().bytes_read.get_total();
  stats.allele_count = *allele_count;
  stats.has_corrupt_reads |= scan->get_stats().corrupt_read_count > 0;
  stats.has_undeclared_cells = get_plan().has_undeclared_cells;
  return stats;
}

}  // namespace fidelis
