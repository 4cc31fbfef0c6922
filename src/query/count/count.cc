#include "query/count/count.h"

#include <algorithm>
#include <deque>

#include "base/allocation_failure.h"
#include "base/task_future.h"
#include "query/count/allele_group.h"
#include "query/scan/matrix_scan.h"

namespace fidelis {
namespace {

/// Several groups are in flight, so that the nodes work while this thread delivers.
constexpr unsigned kMaxPendingGroupCount = 8;
constexpr uint64_t kMaxGroupRowCount = 16384;
/// This many alleles stay in the CPU's cache until they are formatted.
constexpr size_t kMaxDeliveredRowCount = 1024;
/// Bounds the memory of a group's counts.
constexpr uint64_t kMaxGroupTileSiteCount = 1U << 23;
/// The share of the memory limit that a carrier takes: as an index in each of the pending groups,
/// which get half of the limit, and with its name when it is delivered.
constexpr uint64_t kPendingCarrierBytes = uint64_t{2} * 8 * kMaxPendingGroupCount;
constexpr uint64_t kDeliveredCarrierBytes = 1024;

uint64_t choose_group_row_count(const ScanSnapshot& snapshot, bool lists_carriers,
                                uint64_t memory_limit_bytes) {
  uint64_t sample_count = 1;
  uint64_t sample_group_count = 1;
  for (const ScanBatch& batch : snapshot.batches) {
    sample_count += batch.sample_indexes.size();
    sample_group_count += batch.manifest->sample_group_starts_size();
  }
  uint64_t row_count = kMaxGroupTileSiteCount / sample_group_count;
  if (lists_carriers) {
    row_count = std::min(row_count, memory_limit_bytes / kPendingCarrierBytes / sample_count);
  }
  return std::clamp<uint64_t>(row_count, 1, kMaxGroupRowCount);
}

class CountPipeline {
 public:
  CountPipeline(const MatrixScan& matrix, NodeCounter& counter, const CountOptions& options,
                uint64_t memory_limit_bytes, const AlleleConsumer& consume)
      : plan_(*matrix.plan),
        snapshot_(matrix.scan->get_snapshot()),
        counter_(counter),
        is_non_reference_only_(options.is_non_reference_only),
        group_row_count_(
            choose_group_row_count(snapshot_, options.lists_carriers, memory_limit_bytes)),
        max_delivered_carrier_count_(memory_limit_bytes / kDeliveredCarrierBytes),
        consume_(consume),
        pool_(kMaxPendingGroupCount) {}

  Status add_alleles(BlockAlleles alleles) {
    for (std::span<AlleleRow> remaining = alleles.rows; !remaining.empty();) {
      const auto rows =
          remaining.first(std::min<size_t>(remaining.size(), group_row_count_ - open_row_count_));
      remaining = remaining.subspan(rows.size());
      open_parts_.push_back(
          {alleles.block,
           {std::make_move_iterator(rows.begin()), std::make_move_iterator(rows.end())}});
      open_row_count_ += rows.size();
      if (open_row_count_ < group_row_count_) break;
      start_group();
      if (groups_.size() == kMaxPendingGroupCount) FIDELIS_TRY(finish_group());
    }
    return {};
  }

  /// Returns the number of alleles delivered in all.
  Result<uint64_t> finish_groups() {
    start_group();
    while (!groups_.empty()) FIDELIS_TRY(finish_group());
    return allele_count_;
  }

 private:
  void start_group() {
    open_row_count_ = 0;
    groups_.push_back(start_task<Result<AlleleGroup>>(
        pool_, [this, parts = std::exchange(open_parts_, {})]() mutable {
          return catch_allocation_failure(
              [&] { return AlleleGroup::count_alleles(plan_, counter_, std::move(parts)); });
        }));
  }

  Status finish_group() {
    AlleleGroup group = FIDELIS_TRY(groups_.front().get());
    groups_.pop_front();
    do {
      alleles_.clear();
      uint64_t carrier_count = 0;
      while (group.has_alleles() && alleles_.size() < kMaxDeliveredRowCount &&
             carrier_count <= max_delivered_carrier_count_) {
        group.take_allele(snapshot_, alleles_.emplace_back());
        carrier_count += alleles_.back().carriers.size();
        if (is_non_reference_only_ && alleles_.back().tally.copy_count == 0) alleles_.pop_back();
      }
      allele_count_ += alleles_.size();
      FIDELIS_TRY(consume_(alleles_));
    } while (group.has_alleles());
    return {};
  }

  const MatrixPlan& plan_;
  const ScanSnapshot& snapshot_;
  NodeCounter& counter_;
  const bool is_non_reference_only_;
  const uint64_t group_row_count_;
  const uint64_t max_delivered_carrier_count_;
  const AlleleConsumer& consume_;
  std::vector<BlockAlleles> open_parts_;
  uint64_t open_row_count_ = 0;
  std::deque<std::future<Result<AlleleGroup>>> groups_;
  std::vector<AlleleCount> alleles_;
  uint64_t allele_count_ = 0;
  ThreadPool pool_;
};

}  // namespace

Result<CountStats> count_alleles(Session& /*session*/, ScanClient& client, ScanRequest request,
                                 const CountOptions& options, const AlleleConsumer& consume,
                                 const ProgressCallback& progress) {
  request.field_names.emplace();
  request.site_columns = kSiteCore;
  request.lists_tile_slots = true;
  request.loads_sample_names = options.lists_carriers;
  request.is_ordered = true;
  const MatrixScan matrix = FIDELIS_TRY(
      open_matrix_scan(client, request, options.matrix, RowForm::kSplit, MatrixUse::kCalls));
  const std::unique_ptr<Scan>& scan = matrix.scan;
  NodeCounter counter(client, request, scan->get_snapshot(), options.lists_carriers);
  CountPipeline pipeline(matrix, counter, options, request.memory_limit_bytes, consume);
  const auto split_block = [&](RowBlock& block) -> Result<BlockAlleles> {
    std::vector<AlleleRow> rows = split_alleles(*matrix.plan, block);
    return BlockAlleles{std::make_shared<RowBlock>(std::move(block)), std::move(rows)};
  };
  FIDELIS_TRY(scan->run_scan<BlockAlleles>(
      split_block, std::bind_front(&CountPipeline::add_alleles, &pipeline), progress));
  const uint64_t allele_count = FIDELIS_TRY(pipeline.finish_groups());

  CountStats stats = counter.finish_counting();
  stats.site_bytes = scan->get_stats().bytes_read.get_total();
  stats.allele_count = allele_count;
  stats.has_withdrawn_samples |= scan->get_stats().has_withdrawn_samples;
  stats.has_undeclared_cells = matrix.plan->has_undeclared_cells;
  return stats;
}

}  // namespace fidelis
