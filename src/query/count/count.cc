#include "query/count/count.h"

#include <algorithm>
#include <deque>

#include "base/allocation_failure.h"
#include "query/count/allele_merger.h"
#include "query/count/node_counter.h"

namespace fidelis {
namespace {

/// A group of blocks is counted with one request per tile. Several groups are in flight, so that
/// the nodes work while this thread merges.
constexpr unsigned kMaxPendingGroupCount = 8;
constexpr uint64_t kMaxGroupRowCount = 16384;
/// These bound the memory of a group's counts, and of its carriers.
constexpr uint64_t kMaxGroupTileSiteCount = 1U << 23;
constexpr uint64_t kMaxGroupCarrierCellCount = 1U << 26;

uint64_t choose_group_row_count(const ScanSnapshot& snapshot, bool lists_carriers) {
  uint64_t sample_count = 1;
  uint64_t sample_group_count = 1;
  for (const ScanBatch& batch : snapshot.batches) {
    sample_count += batch.sample_indexes.size();
    sample_group_count += batch.manifest->sample_group_starts_size();
  }
  const uint64_t row_count =
      std::min(kMaxGroupRowCount, kMaxGroupTileSiteCount / sample_group_count);
  return lists_carriers ? std::min(row_count, kMaxGroupCarrierCellCount / sample_count) : row_count;
}

class CountPipeline {
 public:
  CountPipeline(NodeCounter& counter, AlleleMerger& merger, CountOptions options,
                uint64_t group_row_count, const AlleleConsumer& consume)
      : counter_(counter),
        merger_(merger),
        options_(options),
        group_row_count_(group_row_count),
        consume_(consume),
        pool_(kMaxPendingGroupCount) {}

  Status add_block(RowBlock block) {
    open_row_count_ += block.row_count;
    open_blocks_.push_back(std::move(block));
    if (open_row_count_ < group_row_count_) return {};
    start_group();
    return groups_.size() < kMaxPendingGroupCount ? Status() : finish_group();
  }

  /// Returns the number of alleles delivered in all.
  Result<uint64_t> finish_groups() {
    start_group();
    while (!groups_.empty()) FIDELIS_TRY(finish_group());
    merger_.flush_alleles(alleles_);
    FIDELIS_TRY(deliver_alleles());
    return allele_count_;
  }

 private:
  using GroupCounts = Result<std::vector<GenotypeCounts>>;
  struct Group {
    std::vector<RowBlock> blocks;
    std::promise<GroupCounts> promise;
  };

  void start_group() {
    open_row_count_ = 0;
    const auto group = std::make_shared<Group>(std::exchange(open_blocks_, {}));
    groups_.emplace_back(group, group->promise.get_future());
    pool_.submit_task([this, group] {
      group->promise.set_value(
          catch_allocation_failure([&] { return counter_.count_blocks(group->blocks); }));
    });
  }

  Status finish_group() {
    auto [group, future] = std::move(groups_.front());
    groups_.pop_front();
    merger_.add_blocks(group->blocks, FIDELIS_TRY(future.get()), alleles_);
    return deliver_alleles();
  }

  Status deliver_alleles() {
    if (options_.is_non_reference_only) {
      std::erase_if(alleles_, [](const AlleleCount& count) { return count.tally.copy_count == 0; });
    }
    allele_count_ += alleles_.size();
    FIDELIS_TRY(consume_(alleles_));
    alleles_.clear();
    return {};
  }

  NodeCounter& counter_;
  AlleleMerger& merger_;
  const CountOptions options_;
  const uint64_t group_row_count_;
  const AlleleConsumer& consume_;
  std::vector<RowBlock> open_blocks_;
  uint64_t open_row_count_ = 0;
  std::deque<std::pair<std::shared_ptr<Group>, std::future<GroupCounts>>> groups_;
  std::vector<AlleleCount> alleles_;
  uint64_t allele_count_ = 0;
  ThreadPool pool_;
};

}  // namespace

Result<CountStats> count_alleles(Session& session, ScanClient& client, ScanRequest request,
                                 CountOptions options, const AlleleConsumer& consume,
                                 const ProgressCallback& progress) {
  request.field_names.emplace();
  request.site_columns = kSiteCore | kSiteAlleles | kSiteStructuralInfo;
  request.lists_tile_slots = true;
  request.loads_sample_names = options.lists_carriers;
  request.is_ordered = true;
  const std::unique_ptr<Scan> scan = FIDELIS_TRY(client.open_scan(request));
  const ScanSnapshot& snapshot = scan->get_snapshot();
  NodeCounter counter(session.get_rpc_client(), client, request, snapshot, options.lists_carriers);
  AlleleMerger merger(snapshot, request.regions);
  CountPipeline pipeline(counter, merger, options,
                         choose_group_row_count(snapshot, options.lists_carriers), consume);
  FIDELIS_TRY(
      scan->consume_blocks(std::bind_front(&CountPipeline::add_block, &pipeline), progress));
  const uint64_t allele_count = FIDELIS_TRY(pipeline.finish_groups());

  CountStats stats = counter.get_stats();
  stats.site_bytes = scan->get_stats().bytes_read.get_total();
  stats.allele_count = allele_count;
  stats.has_withdrawn_samples |= scan->get_stats().has_withdrawn_samples;
  return stats;
}

}  // namespace fidelis
