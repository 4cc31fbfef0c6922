#include "query/exec/located_sites.h"

#include <deque>
#include <future>

#include "base/allocation_failure.h"
#include "executor/coordinator_call.h"
#include "matrix/record_schema.h"
#include "operators/site_search.h"

namespace fidelis {
namespace {

/// The site groups of a batch that are searched at once.
constexpr size_t kOpenGroupCount = 2;
/// With more, some edge probably needs context, and the search would be repeated.
constexpr uint64_t kMaxLocatedRegionCount = 8;

using GroupVisitor = std::function<void(size_t, SiteLocator&)>;

bool has_few_sites(const BatchPlan& plan) {
  uint64_t site_count = 0;
  uint64_t region_count = 0;
  for (const GroupPlan& group : plan.groups) {
    site_count += group.estimated_site_count;
    region_count += group.region_count;
  }
  return plan.groups.size() <= kOpenGroupCount && site_count <= kMaxReturnedSiteCount &&
         region_count <= kMaxLocatedRegionCount;
}

class BatchSearch {
 public:
  BatchSearch(FetchContext& fetch, const ScanRequest& request, const BatchPlan& plan,
              const BatchLimits& limits)
      : context_(fetch, request, plan, limits), remaining_groups_(plan.groups) {}

  /// Returns true once every group has been visited.
  bool advance_search(size_t batch_index, const GroupVisitor& visit_group) {
    while (true) {
      while (locators_.size() < kOpenGroupCount && !remaining_groups_.empty()) {
        const GroupPlan& group = remaining_groups_.front();
        locators_.push_back(std::make_shared<SiteLocator>(
            context_, group, describe_group(*context_.plan.batch->manifest, group)));
        remaining_groups_ = remaining_groups_.subspan(1);
      }
      if (locators_.empty()) return true;
      if (locators_.size() > 1) locators_.back()->advance_search(/*is_blocking_output=*/true);
      if (!locators_.front()->advance_search(/*is_blocking_output=*/true)) return false;
      visit_group(batch_index, *locators_.front());
      locators_.pop_front();
    }
  }

 private:
  BatchContext context_;
  std::span<const GroupPlan> remaining_groups_;
  std::deque<std::shared_ptr<SiteLocator>> locators_;
};

Status run_searches(ScanResources& resources, const std::shared_ptr<EventLoop>& loop,
                    const ScanPlan& plan, std::span<const BatchPlan> batch_plans, ScanStats& stats,
                    const GroupVisitor& visit_group, const std::stop_token& stop_token) {
  const ScanLimits limits =
      choose_scan_limits(batch_plans, plan.request.memory_limit_bytes, plan.snapshot.nodes.size(),
                         resources.options.thread_pool->get_max_thread_count());
  FetchContext fetch(resources, loop, plan.request, limits.parity_size_bytes, stats);
  fetch.fetcher.update_nodes(plan.snapshot.nodes);
  std::deque<BatchSearch> searches;
  for (size_t index = 0; index < batch_plans.size(); ++index)
    searches.emplace_back(fetch, plan.request, batch_plans[index], limits.batches[index]);
  while (!stop_token.stop_requested()) {
    bool is_finished = true;
    for (size_t index = 0; index < searches.size(); ++index)
      is_finished &= searches[index].advance_search(index, visit_group);
    if (is_finished || !fetch.get_status()) return fetch.get_status();
    fetch.run_events(/*waits_for_event=*/true);
  }
  return Error{ErrorCode::kCancelled, "the search of the sites was cancelled"};
}

}  // namespace

void add_required_columns(const ScanSnapshot& snapshot, ScanRequest& request) {
  request.site_columns |= kSiteCore;
  if (std::ranges::any_of(snapshot.batches, &ScanBatch::needs_span_redaction))
    request.site_columns |= SiteRequest::kSpanColumns;
  if (std::ranges::any_of(snapshot.batches, &ScanBatch::needs_carrier_search))
    request.site_columns |= kSiteAlleles;
  if (snapshot.batches.size() < 2) return;
  request.needs_only_carrier_rows = false;
  // The columns of the row key.
  request.site_columns |= kSiteAlleles | kSiteStructuralInfo;
  const auto has_allele_keys = [](const ScanBatch& batch) {
    return make_record_schema(*batch.manifest).has_allele_keys();
  };
  if (std::ranges::any_of(snapshot.batches, has_allele_keys))
    request.add_info_keys(kAlleleKeyNames);
}

Result<std::vector<BatchPlan>> plan_batches(const ScanSnapshot& snapshot,
                                            const std::optional<RegionSet>& regions) {
  ContigIndexes contig_indexes;
  for (uint32_t index = 0; index < snapshot.contigs.size(); ++index) {
    const std::string& name = snapshot.contigs[index].name();
    if (!regions || !regions->get_ranges(name).empty()) contig_indexes.emplace(name, index);
  }
  std::vector<BatchPlan> batch_plans;
  for (const ScanBatch& batch : snapshot.batches) {
    auto batch_plan = plan_batch(batch, contig_indexes, regions);
    if (!batch_plan) {
      return batch_plan.get_error().add_context(
          fmt::format("batch \"{}\"", batch.manifest->batch_name()));
    }
    batch_plans.push_back(batch_plan.take_value());
  }
  return batch_plans;
}

Status visit_located_groups(ScanResources& resources, const ScanPlan& plan,
                            std::span<const BatchPlan> batch_plans, ScanStats& stats,
                            const GroupVisitor& visit_group) {
  const auto loop = std::make_shared<EventLoop>();
  ThreadPool& thread_pool = *resources.options.thread_pool;
  loop->register_waiting_thread(thread_pool);
  const auto promise = std::make_shared<std::promise<void>>();
  const std::future<void> future = promise->get_future();
  const std::stop_token stop_token = CoordinatorCallScope::get_stop_token();
  const std::stop_callback cancellation(stop_token, [&] { loop->wake_thread(); });
  Status status;
  resources.control_pool.submit_task([&, promise] {
    status = catch_allocation_failure([&] {
      return run_searches(resources, loop, plan, batch_plans, stats, visit_group, stop_token);
    });
    loop->close_queue();
    promise->set_value();
  });
  while (future.wait_until(loop->run_stalled_task(thread_pool)) != std::future_status::ready)
    continue;
  return status;
}

Status locate_sites(ScanResources& resources, ScanPlan& plan) {
  add_required_columns(plan.snapshot, plan.request);
  const std::vector<BatchPlan> batch_plans =
      FIDELIS_TRY(plan_batches(plan.snapshot, plan.request.regions));
  if (!std::ranges::all_of(batch_plans, has_few_sites)) return {};
  plan.located_sites = std::make_shared<LocatedSites>();
  plan.located_sites->batches.resize(batch_plans.size());
  return visit_located_groups(resources, plan, batch_plans, plan.probe_stats,
                              [&](size_t batch_index, SiteLocator& locator) {
                                LocatedBatch& batch = plan.located_sites->batches[batch_index];
                                batch.has_node_search |= locator.has_node_search();
                                batch.groups.push_back(locator.release_pages());
                              });
}

void discard_located_pages(ScanPlan& plan) {
  if (!plan.located_sites) return;
  for (LocatedBatch& batch : plan.located_sites->batches) batch.groups.clear();
  plan.probe_stats.useful_bytes = 0;
}

}  // namespace fidelis
