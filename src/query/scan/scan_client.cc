#include "query/scan/scan_client.h"

#include <algorithm>
#include <numeric>

#include "base/compression.h"
#include "base/text.h"
#include "executor/catalog_queries.h"
#include "query/scan/scan_execution.h"

namespace fidelis {
namespace {

/// Gaps between regions that the coordinator is told about. It only selects site groups by them.
constexpr size_t kMaxPlanGapCount = 4096;
constexpr size_t kMaxManifestBytes = size_t{1} << 30;

proto::PlanScanRequest make_plan_request(const ScanRequest& request,
                                         const ManifestCache::Manifests& cached_manifests) {
  proto::PlanScanRequest message;
  if (request.regions) {
    const auto intervals = request.regions->make_coarse_intervals(kMaxPlanGapCount);
    message.mutable_regions()->Add(intervals.begin(), intervals.end());
  }
  message.mutable_sample_names()->Add(request.sample_names.begin(), request.sample_names.end());
  message.set_excludes_samples(request.excludes_samples);
  message.mutable_batch_names()->Add(request.batch_names.begin(), request.batch_names.end());
  message.set_freeze_name(request.freeze_name);
  for (const auto& [digest, manifest] : cached_manifests)
    message.add_cached_manifest_digests(digest);
  message.set_omits_tiles(request.field_names && request.field_names->empty() &&
                          !request.lists_tile_slots);
  return message;
}

Result<std::shared_ptr<const proto::Manifest>> load_manifest(
    const proto::BatchPlan& plan, const ManifestCache::Manifests& cached_manifests) {
  const auto cached = cached_manifests.find(plan.manifest_digest());
  if (cached != cached_manifests.end()) return cached->second;
  const Buffer bytes =
      FIDELIS_TRY(decompress_zstd(view_as_bytes(plan.compressed_manifest()), kMaxManifestBytes));
  auto manifest = std::make_shared<proto::Manifest>();
  if (!manifest->ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::kCorruption, "invalid manifest: attempt_id={:016x}",
                      plan.attempt_id());
  }
  return manifest;
}

Status check_field_names(const ScanRequest& request, std::span<const proto::KeyDefinition> keys) {
  if (request.returns_alternate_counts && request.field_names != std::vector<std::string>{"GT"}) {
    return make_error(ErrorCode::kInvalidArgument,
                      "returns_alternate_counts needs field_names to be only GT");
  }
  if (!request.field_names) return {};
  std::vector<std::string> known_names;
  for (const proto::KeyDefinition& key : keys) known_names.push_back(key.name());
  for (const std::string& name : *request.field_names) {
    if (std::ranges::count(known_names, name) == 0) {
      return make_error(ErrorCode::kInvalidArgument, "unknown FORMAT field \"{}\"{}", name,
                        suggest_near_match(name, known_names));
    }
  }
  return {};
}

Result<std::vector<FieldId>> select_fields(const ScanRequest& request,
                                           const proto::Manifest& manifest) {
  std::vector<FieldId> field_ids;
  for (int field_id = 0; field_id < manifest.format_keys_size(); ++field_id) {
    const proto::KeyDefinition& key = manifest.format_keys(field_id);
    if (request.field_names && std::ranges::count(*request.field_names, key.name()) == 0) continue;
    if (request.layout == Layout::kPositionMajor && !key.is_position_major()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "batch \"{}\" has no position-major copy of field \"{}\"; select other "
                        "fields, or use layout auto",
                        manifest.batch_name(), key.name());
    }
    field_ids.push_back(static_cast<FieldId>(field_id));
  }
  return field_ids;
}

Result<ScanBatch> make_scan_batch(const ScanRequest& request, proto::BatchPlan& plan,
                                  const ManifestCache::Manifests& cached_manifests) {
  ScanBatch batch{.manifest = FIDELIS_TRY(load_manifest(plan, cached_manifests)),
                  .has_alternate_counts = request.returns_alternate_counts,
                  .has_unerased_samples = plan.has_unerased_samples()};
  batch.sample_indexes.assign(plan.sample_indexes().begin(), plan.sample_indexes().end());
  if (plan.selects_all_samples()) {
    batch.sample_indexes.resize(batch.manifest->sample_names_size());
    std::iota(batch.sample_indexes.begin(), batch.sample_indexes.end(), 0);
  }
  batch.field_ids = FIDELIS_TRY(select_fields(request, *batch.manifest));
  batch.slots.assign(std::make_move_iterator(plan.mutable_slots()->begin()),
                     std::make_move_iterator(plan.mutable_slots()->end()));
  return batch;
}

Result<ScanSnapshot> fetch_snapshot(ScanResources& resources, const ScanRequest& request) {
  const ManifestCache::Manifests cached_manifests = resources.manifests.copy_manifests();
  proto::PlanScanResponse response = FIDELIS_TRY(
      request_scan_plan(*resources.session, make_plan_request(request, cached_manifests),
                        resources.options.thread_pool.get()));
  ScanSnapshot snapshot{
      .revision = response.revision(),
      .batches = std::vector<ScanBatch>(response.batches_size()),
      .contigs = {std::make_move_iterator(response.mutable_contigs()->begin()),
                  std::make_move_iterator(response.mutable_contigs()->end())},
      .format_keys = {response.format_keys().begin(), response.format_keys().end()},
      .nodes = std::move(*response.mutable_nodes())};
  FIDELIS_TRY(check_field_names(request, snapshot.format_keys));

  const auto load_batch = [&](size_t index) -> Status {
    proto::BatchPlan& plan = *response.mutable_batches(static_cast<int>(index));
    snapshot.batches[index] = FIDELIS_TRY(make_scan_batch(request, plan, cached_manifests));
    resources.manifests.record_use(plan.manifest_digest(), snapshot.batches[index].manifest);
    return {};
  };
  // A manifest of 20,000 samples takes about a millisecond to parse.
  if (cached_manifests.empty()) {
    FIDELIS_TRY(resources.options.thread_pool->run_parallel(snapshot.batches.size(), load_batch));
  } else {
    for (size_t index = 0; index < snapshot.batches.size(); ++index) FIDELIS_TRY(load_batch(index));
  }
  return snapshot;
}

Result<std::unique_ptr<Scan>> create_scan(ScanResources& resources, ScanRequest request,
                                          ScanSnapshot snapshot, TimePoint start_time) {
  request.site_columns |= kSiteCore;
  if (snapshot.batches.size() > 1) request.site_columns |= kSiteAlleles | kSiteStructuralInfo;
  return std::make_unique<Scan>(FIDELIS_TRY(ScanExecution::create_execution(
      resources, std::move(request), std::move(snapshot), start_time)));
}

}  // namespace

ScanClient::ScanClient(std::shared_ptr<Session> session, ScanClientOptions options) {
  if (!options.thread_pool) options.thread_pool = std::make_shared<ThreadPool>(get_cpu_count());
  resources_ = std::make_unique<ScanResources>(std::move(session), std::move(options));
}

ScanClient::~ScanClient() = default;

Result<std::unique_ptr<Scan>> ScanClient::open_scan(ScanRequest request) {
  const TimePoint start_time = Clock::now();
  ScanSnapshot snapshot = FIDELIS_TRY(fetch_snapshot(*resources_, request));
  return create_scan(*resources_, std::move(request), std::move(snapshot), start_time);
}

Result<std::unique_ptr<Scan>> ScanClient::open_pinned_scan(ScanRequest request,
                                                           ScanSnapshot snapshot) {
  return create_scan(*resources_, std::move(request), std::move(snapshot), Clock::now());
}

}  // namespace fidelis
