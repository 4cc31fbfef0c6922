#include "query/exec/pipeline/batch_context.h"

#include <algorithm>

#include "base/random.h"
#include "executor/copy_choice.h"
#include "matrix/record_schema.h"
#include "model/info_keys.h"
#include "query/exec/pipeline/tuning.h"

namespace fidelis {
namespace {

InfoKeyFilter make_info_key_filter(const ScanRequest& request, const ScanBatch& batch) {
  // A withdrawal's hidden keys are not among the definitions.
  const proto::Manifest& manifest = *batch.manifest;
  InfoKeyFilter filter{.lists_kept_keys = request.info_key_names.has_value()};
  if (!filter.lists_kept_keys) {
    filter.key_indexes = {manifest.hidden_info_key_indexes().begin(),
                          manifest.hidden_info_key_indexes().end()};
  }
  for (const proto::KeyDefinition& key : manifest.info_keys()) {
    const bool is_listed =
        request.info_key_names && std::ranges::count(*request.info_key_names, key.name()) > 0;
    const bool is_valueless = !batch.reads_stored_counts && is_recomputed_info_key(key.name());
    if (!is_listed && !is_valueless) continue;
    const std::optional<int32_t> index = find_dictionary_index(manifest, "INFO", key.name());
    if (index && is_listed) filter.key_indexes.push_back(*index);
    if (index && is_valueless) filter.valueless_key_indexes.push_back(*index);
  }
  std::ranges::sort(filter.key_indexes);
  std::ranges::sort(filter.valueless_key_indexes);
  return filter;
}

std::shared_ptr<const SiteRequest> make_site_request(const ScanRequest& request,
                                                     const BatchPlan& plan) {
  SiteRequest site_request{{request.site_columns}, plan.has_unknown_ends};
  if (plan.batch->needs_span_redaction) site_request.masked_span = SiteRequest::kUnboundedSpan;
  if (request.traffic_class != proto::TRAFFIC_CLASS_SCAN) site_request.masked_span = 1;
  if (needs_span_correction(*plan.batch->manifest) || plan.batch->ignores_block_lengths) {
    site_request.span_keys = make_span_keys(*plan.batch->manifest);
    site_request.projection.columns |= SiteRequest::kSpanColumns;
  }
  if (plan.batch->ignores_block_lengths) site_request.span_keys->block_length.reset();
  if (site_request.projection.has_column(kSiteInfo))
    site_request.projection.info_keys = make_info_key_filter(request, *plan.batch);
  return std::make_shared<const SiteRequest>(std::move(site_request));
}

uint64_t estimate_site_count(const BatchPlan& plan) {
  uint64_t site_count = 0;
  for (const GroupPlan& group : plan.groups) site_count += group.estimated_site_count;
  return site_count;
}

std::map<uint32_t, bool> choose_site_replicas(const BatchPlan& plan) {
  std::map<uint32_t, bool> choices;
  std::vector<uint32_t> group_indexes;
  std::vector<CopyNodeIds> chunks;
  for (const GroupPlan& group : plan.groups) {
    const uint32_t group_index = group.spans.front().site_group_index;
    if (!choices.emplace(group_index, false).second) continue;
    const proto::Slot& slot = group.site_slot->slot();
    group_indexes.push_back(group_index);
    chunks.push_back({slot.primary().node_id(), slot.secondary().node_id()});
  }
  const std::vector<bool> uses_replica = choose_balanced_copies(chunks);
  for (size_t index = 0; index < chunks.size(); ++index)
    choices[group_indexes[index]] = uses_replica[index];
  return choices;
}

}  // namespace

BatchContext::BatchContext(FetchContext& fetch_context, const ScanRequest& scan_request,
                           const BatchPlan& batch_plan, const BatchLimits& batch_limits)
    : fetch(fetch_context),
      request(scan_request),
      plan(batch_plan),
      limits(batch_limits),
      site_request(make_site_request(request, plan)),
      estimated_site_count(estimate_site_count(plan)),
      caches_site_pages(estimated_site_count * tuning::kDecodedSiteBytes <=
                        fetch.resources.options.site_cache_bytes / 2) {
  if (estimated_site_count >= tuning::kMinFixedCopySiteCount)
    replica_choices_ = choose_site_replicas(plan);
}

bool BatchContext::prefers_site_replica(uint32_t site_group_index) const {
  const auto found = replica_choices_.find(site_group_index);
  return found != replica_choices_.end() ? found->second
                                         : (mix_bits(seed_ + site_group_index) & 1) != 0;
}

std::shared_ptr<SlotState> BatchContext::get_slot_state(const proto::LocatedSlot& located) {
  return share_slot_state(*plan.batch, located, slot_states_[&located]);
}

std::shared_ptr<SlotRead> BatchContext::start_index_read(
    const std::shared_ptr<const SlotSources>& sources) {
  std::weak_ptr<SlotRead>& weak_read = sources->state->index_reads[sources->ranking.front().source];
  if (auto read = weak_read.lock()) return read;
  auto read = SlotRead::start_read(fetch, sources);
  weak_read = read;
  return read;
}

}  // namespace fidelis
