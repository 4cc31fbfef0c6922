#include "client/api/api_states.h"
#include "executor/batch_description.h"
#include "query/exec/memory_limit_check.h"
#include "query/plan/private_site_search.h"

namespace fidelis::api {
namespace {

/// Returns the size of the headers that Scan::get_snapshot() holds.
uint64_t measure_header_texts(const fidelis::ScanSnapshot& snapshot) {
  uint64_t size_bytes = 0;
  for (const fidelis::ScanBatch& batch : snapshot.batches) {
    size_bytes += batch.manifest->header_text().size() +
                  batch.description->get_contigs().message.header_text().size();
  }
  return size_bytes;
}

}  // namespace

fidelis::ScanRequest convert_request(const ScanRequest& request) {
  fidelis::ScanRequest result{.sample_names = request.sample_names,
                              .excludes_samples = request.excludes_samples,
                              .batch_names = request.batch_names,
                              .freeze_name = request.freeze_name,
                              .field_names = request.field_names,
                              .returns_alternate_counts = request.returns_alternate_counts,
                              .site_columns = (request.site_columns | kSiteCore) & kAllSiteColumns,
                              .info_key_names = request.info_key_names,
                              .loads_sample_names = request.loads_sample_names,
                              .is_ordered = request.is_ordered};
  if (request.regions) {
    const RegionSet::RangesByContig& ranges = request.regions->ranges;
    result.regions.emplace(fidelis::RegionSet::RangesByContig(ranges.begin(), ranges.end()));
  }
  result.layout = request.layout;
  if (request.memory_limit_bytes) result.memory_limit_bytes = *request.memory_limit_bytes;
  return result;
}

ScanClient::ScanClient(const std::shared_ptr<Session>& session, const ScanClientOptions& options) {
  fidelis::ScanClientOptions result{.hedges_slow_reads = options.hedges_slow_reads};
  if (options.thread_pool) result.thread_pool = options.thread_pool->state_->pool;
  if (options.manifest_cache_bytes) result.manifest_cache_bytes = *options.manifest_cache_bytes;
  if (options.index_cache_bytes) result.index_cache_bytes = *options.index_cache_bytes;
  if (options.site_cache_bytes) result.site_cache_bytes = *options.site_cache_bytes;
  if (options.retry_timeout) result.retry_timeout = *options.retry_timeout;
  state_ = std::make_shared<State>(session->state_->session, std::move(result));
}

Result<std::unique_ptr<Scan>> ScanClient::open_scan(const ScanRequest& request) {
  ScanPlan plan{.request = convert_request(request),
                .private_records = PrivateRecords::kOmitted,
                .needs_consecutive_numbers = true};
  plan.request.finds_private_records = true;
  FIDELIS_TRY(plan_with_private_sites(*state_, plan));
  auto scan = FIDELIS_TRY(state_->open_planned_scan(std::move(plan)));
  if (request.info_key_names)
    FIDELIS_TRY(check_info_key_names(scan->get_snapshot(), *request.info_key_names));
  if (request.memory_limit_bytes) {
    const MemoryTerm headers{measure_header_texts(scan->get_snapshot()),
                             scan->get_snapshot().batches.size(), "batch_count", "batches"};
    FIDELIS_TRY(apply_memory_limit(*scan, {.sample = kBlockSampleMemory, .plan = headers}));
  }
  auto scan_state = std::make_unique<Scan::State>(state_, std::move(scan));
  scan_state->scan->set_stop_token(scan_state->stop_source.get_token());
  return std::unique_ptr<Scan>(new Scan(std::move(scan_state)));
}

}  // namespace fidelis::api
