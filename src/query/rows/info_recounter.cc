#include "query/rows/info_recounter.h"

#include "executor/scan_resources.h"

namespace fidelis {
namespace {

constexpr size_t kThreadCount = 2;

BatchQuery make_batch_query(const BatchRows& rows) {
  BatchQuery query;
  for (const SiteRun& run : rows.site_runs) {
    for (uint32_t offset = 0; offset < run.site_count; ++offset) {
      query.sites.push_back({make_site_key(run.site_group_index, run.first_site_index + offset),
                             rows.sites->allele_counts[query.sites.size()]});
    }
  }
  return query;
}

}  // namespace

InfoRecounter::InfoRecounter(const ScanResources& resources, const ScanRequest& request,
                             const ScanSnapshot& snapshot)
    : client_(resources.session, {.thread_pool = std::make_shared<ThreadPool>(kThreadCount),
                                  .index_cache_bytes = 0,
                                  .retry_timeout = resources.options.retry_timeout}),
      request_{.memory_limit_bytes = request.memory_limit_bytes,
               .traffic_class = request.traffic_class},
      counter_(client_, request_, *snapshot.recount_snapshot, /*lists_carriers=*/false) {
  counter_.skip_unreadable_calls();
  for (size_t index = 0; index < snapshot.batches.size(); ++index) {
    const ScanBatch& batch = snapshot.batches[index];
    if (!batch.needs_recount) continue;
    const uint32_t sample_count = batch.get_stored_sample_count() - batch.withdrawn_sample_count;
    batches_.push_back({index, find_count_keys(*batch.manifest),
                        count_required_calls(*batch.manifest, sample_count)});
  }
}

Status InfoRecounter::recount_block(RowBlock& block) {
  std::vector<BatchQuery> queries(batches_.size());
  std::ranges::transform(batches_, queries.begin(), [&](const RecountedBatch& batch) {
    return make_batch_query(block.batches[batch.batch_index]);
  });
  const std::vector<BatchQuery> row_order_queries = queries;
  // The files of a batch, and so its stored sites, need not be in the order of their positions.
  for (BatchQuery& query : queries) std::ranges::sort(query.sites, {}, &CountedSite::key);
  std::vector<BatchCounts> counts = FIDELIS_TRY(counter_.count_batches(queries));
  for (size_t index = 0; index < batches_.size(); ++index) {
    BatchRows& rows = block.batches[batches_[index].batch_index];
    if (rows.sites->info.pair_counts.empty()) continue;
    std::vector<size_t> site_indexes;
    for (const CountedSite& site : row_order_queries[index].sites)
      site_indexes.push_back(queries[index].find_site_index(site.key));
    counts[index].sites.select_sites(site_indexes);
    // The stored sites may be in the client's cache.
    const auto sites = std::make_shared<SiteBlock>(*rows.sites);
    interleave_info(sites->info);
    recount_info(batches_[index].keys, counts[index].sites, 0, batches_[index].required_call_count,
                 *sites);
    rows.sites = sites;
  }
  return {};
}

}  // namespace fidelis
