#include "executor/catalog_queries.h"

#include <algorithm>
#include <map>

#include "executor/manifest_cache.h"
#include "executor/tuning.h"
#include "model/sample_runs.h"

namespace fidelis {
namespace {

Status fetch_deferred_slots(Session& session, const proto::PlanScanRequest& plan_request,
                            proto::BatchPlan& plan) {
  proto::GetSlotsRequest request;
  request.set_attempt_id(plan.attempt_id());
  *request.mutable_regions() = plan_request.regions();
  *request.mutable_sample_runs() = plan.sample_runs();
  request.set_omits_tiles(plan_request.omits_tiles());
  while (plan.has_deferred_slots()) {
    request.set_skipped_slot_count(plan.slots_size());
    auto page = FIDELIS_TRY(session.call_coordinator<proto::BatchPlan>(request));
    for (proto::LocatedSlot& slot : *page.mutable_slots()) *plan.add_slots() = std::move(slot);
    plan.mutable_sparse_slots()->MergeFrom(page.sparse_slots());
    plan.mutable_grants()->MergeFrom(page.grants());
    plan.set_has_deferred_slots(page.has_deferred_slots());
    plan.set_withdrawal_digest(page.withdrawal_digest());
  }
  return {};
}

using NamePage = std::span<const std::string>;

std::vector<NamePage> split_name_pages(std::span<const std::string> names) {
  constexpr size_t kFieldOverheadBytes = 2;
  std::vector<NamePage> pages;
  while (!names.empty()) {
    size_t name_count = 0;
    for (size_t size_bytes = 0; name_count < names.size() && size_bytes < tuning::kNamePageBytes;) {
      size_bytes += names[name_count++].size() + kFieldOverheadBytes;
    }
    pages.push_back(names.first(name_count));
    names = names.subspan(name_count);
  }
  return pages;
}

Result<proto::LocatedSamples> locate_samples(Session& session, std::span<const NamePage> pages,
                                             bool excludes_samples) {
  proto::LocatedSamples located;
  located.set_sequence(UINT64_MAX);
  std::map<uint64_t, std::vector<uint32_t>> indexes_by_attempt;
  for (const NamePage page : pages) {
    proto::FindSamplesRequest request;
    request.mutable_sample_names()->Assign(page.begin(), page.end());
    request.set_excludes_samples(excludes_samples);
    const auto response = FIDELIS_TRY(session.call_coordinator<proto::LocatedSamples>(request));
    located.set_sequence(std::min(located.sequence(), response.sequence()));
    for (const proto::BatchSamples& batch : response.batches()) {
      const std::vector<uint32_t> indexes = FIDELIS_TRY(decode_sample_runs(batch.sample_runs()));
      std::ranges::copy(indexes, std::back_inserter(indexes_by_attempt[batch.attempt_id()]));
    }
  }
  for (auto& [attempt_id, indexes] : indexes_by_attempt) {
    sort_sample_indexes(indexes);
    proto::BatchSamples& batch = *located.add_batches();
    batch.set_attempt_id(attempt_id);
    *batch.mutable_sample_runs() = encode_sample_runs(indexes);
  }
  return located;
}

Result<std::vector<std::string>> fetch_sample_names(Session& session,
                                                    const proto::ListBatchesRequest& request,
                                                    ManifestCache& manifests) {
  const auto listing = FIDELIS_TRY(session.call_coordinator<proto::ListBatchesResponse>(request));
  std::vector<std::vector<uint32_t>> sample_indexes;
  sample_indexes.reserve(listing.batches_size());
  std::vector<ManifestQuery> queries;
  for (const proto::BatchSummary& batch : listing.batches()) {
    sample_indexes.push_back(FIDELIS_TRY(decode_sample_runs(batch.sample_runs())));
    queries.push_back({.attempt_id = batch.attempt_id(),
                       .manifest_digest = batch.manifest_digest(),
                       .sample_indexes = sample_indexes.back()});
  }
  ThreadPool thread_pool(get_cpu_count());
  const auto contents = FIDELIS_TRY(manifests.load_manifests(session, queries, thread_pool));
  std::vector<std::string> names;
  for (const ManifestContent& content : contents) {
    for (const std::string_view name : content.sample_names) names.emplace_back(name);
  }
  return names;
}

}  // namespace

Result<proto::PlanScanResponse> parse_scan_plan(const proto::SerializedPlan& serialized_plan,
                                                ThreadPool* thread_pool) {
  proto::PlanScanResponse plan;
  const auto& serialized_batches = serialized_plan.batches();
  std::vector<proto::BatchPlan> batches(serialized_batches.size());
  const size_t task_count =
      thread_pool != nullptr ? 1 + (serialized_plan.ByteSizeLong() / tuning::kParseTaskBytes) : 1;
  const auto parse_share = [&](size_t task_index) -> Status {
    bool is_valid = true;
    if (task_index == 0) {
      for (const std::string& part : serialized_plan.parts())
        is_valid &= plan.MergeFromString(part);
    }
    // Counting from the last task spares the first, which has the parts, an odd batch.
    for (size_t index = task_count - 1 - task_index; index < batches.size(); index += task_count) {
      is_valid &= batches[index].ParseFromString(serialized_batches[static_cast<int>(index)]);
    }
    return is_valid ? Status() : make_error(ErrorCode::kCorruption, "invalid scan plan");
  };
  FIDELIS_TRY(task_count > 1 ? thread_pool->run_parallel(task_count, parse_share) : parse_share(0));
  for (proto::BatchPlan& batch : batches) *plan.add_batches() = std::move(batch);
  return plan;
}

Result<proto::PlanScanResponse> request_scan_plan(Session& session,
                                                  const proto::PlanScanRequest& request,
                                                  ThreadPool* thread_pool) {
  const auto serialized_plan =
      FIDELIS_TRY(session.call_coordinator<proto::SerializedPlan>(request));
  auto response = FIDELIS_TRY(parse_scan_plan(serialized_plan, thread_pool));
  for (proto::BatchPlan& plan : *response.mutable_batches()) {
    if (plan.has_deferred_slots()) FIDELIS_TRY(fetch_deferred_slots(session, request, plan));
  }
  return response;
}

Status add_sample_selection(Session& session, std::span<const std::string> sample_names,
                            proto::PlanScanRequest& request) {
  const std::vector<NamePage> pages = split_name_pages(sample_names);
  if (pages.size() <= 1) {
    request.mutable_sample_names()->Assign(sample_names.begin(), sample_names.end());
    return {};
  }
  // A batch that is committed between the pages may reuse an excluded name.
  if (request.excludes_samples() && !request.snapshot_token().has_query_snapshot()) {
    proto::CheckSnapshotRequest& token = *request.mutable_snapshot_token();
    token.set_freeze_name(request.freeze_name());
    *token.mutable_query_snapshot() =
        get_query_snapshot(FIDELIS_TRY(fetch_store_state(session, request.freeze_name())));
  }
  *request.mutable_located_samples() =
      FIDELIS_TRY(locate_samples(session, pages, request.excludes_samples()));
  return {};
}

Status check_excluded_samples(Session& session, std::span<const std::string> sample_names) {
  proto::FindSamplesRequest request;
  request.set_excludes_samples(true);
  for (const NamePage page : split_name_pages(sample_names)) {
    request.mutable_sample_names()->Assign(page.begin(), page.end());
    FIDELIS_TRY(session.call_coordinator<proto::LocatedSamples>(request));
  }
  return {};
}

Result<std::vector<size_t>> find_unknown_samples(Session& session,
                                                 std::span<const std::string> sample_names,
                                                 const std::vector<std::string>& batch_names,
                                                 const std::string& freeze_name,
                                                 const proto::QuerySnapshot* query_snapshot) {
  proto::FindUnknownSamplesRequest request;
  if (query_snapshot != nullptr) *request.mutable_query_snapshot() = *query_snapshot;
  request.mutable_batch_names()->Assign(batch_names.begin(), batch_names.end());
  request.set_freeze_name(freeze_name);
  std::vector<size_t> name_indexes;
  for (const NamePage page : split_name_pages(sample_names)) {
    request.mutable_sample_names()->Assign(page.begin(), page.end());
    const auto response =
        FIDELIS_TRY(session.call_coordinator<proto::FindUnknownSamplesResponse>(request));
    for (const uint32_t index : response.name_indexes()) {
      if (index >= page.size()) {
        return make_error(ErrorCode::kCorruption, "received name_index={} for name_count={}", index,
                          page.size());
      }
      name_indexes.push_back(page.data() - sample_names.data() + index);
    }
  }
  return name_indexes;
}

Result<proto::ListContigsResponse> fetch_store_state(Session& session,
                                                     const std::string& freeze_name) {
  proto::ListContigsRequest request;
  request.set_freeze_name(freeze_name);
  return session.call_coordinator<proto::ListContigsResponse>(request);
}

proto::QuerySnapshot get_query_snapshot(const proto::ListContigsResponse& state, bool uses_genes) {
  proto::QuerySnapshot query_snapshot = state.query_snapshot();
  if (!uses_genes) query_snapshot.clear_annotation_digest();
  return query_snapshot;
}

Result<std::vector<proto::Contig>> list_contigs(Session& session, const std::string& freeze_name) {
  const auto response = FIDELIS_TRY(fetch_store_state(session, freeze_name));
  return std::vector(response.contigs().begin(), response.contigs().end());
}

Result<std::vector<proto::BatchSummary>> list_batches(Session& session,
                                                      const std::string& freeze_name) {
  proto::ListBatchesRequest request;
  request.set_freeze_name(freeze_name);
  const auto response = FIDELIS_TRY(session.call_coordinator<proto::ListBatchesResponse>(request));
  return std::vector(response.batches().begin(), response.batches().end());
}

Result<std::vector<std::string>> list_samples(Session& session,
                                              const std::vector<std::string>& batch_names,
                                              const std::string& freeze_name) {
  proto::ListBatchesRequest request;
  request.mutable_batch_names()->Assign(batch_names.begin(), batch_names.end());
  request.set_freeze_name(freeze_name);
  ManifestCache manifests(SIZE_MAX);
  return repeat_on_conflict([&] { return fetch_sample_names(session, request, manifests); });
}

}  // namespace fidelis
