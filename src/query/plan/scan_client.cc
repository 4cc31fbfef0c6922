#include "query/plan/scan_client.h"

#include <algorithm>
#include <unordered_map>

#include "base/text.h"
#include "cluster/failover_mode.h"
#include "executor/catalog_queries.h"
#include "executor/removed_fields.h"
#include "executor/snapshot_token.h"
#include "matrix/private_records.h"
#include "matrix/record_schema.h"
#include "matrix/shape_narrowing.h"
#include "matrix/split_chromosome.h"
#include "model/contig_name.h"
#include "model/info_keys.h"
#include "model/profile_version.h"
#include "model/record_span.h"
#include "model/sample_runs.h"
#include "query/exec/scan_execution.h"
#include "query/plan/block_span_check.h"
#include "query/plan/renamed_keys.h"

namespace fidelis {
namespace {

/// Gaps between regions that the coordinator is told about. It only selects site groups by them.
constexpr size_t kMaxPlanGapCount = 4096;

/// Returns what must still hold when `request` is planned.
std::optional<proto::CheckSnapshotRequest> list_preconditions(const ScanRequest& request) {
  if (!request.snapshot_token && !request.shard && !request.query_snapshot) return std::nullopt;
  proto::CheckSnapshotRequest dependencies;
  if (request.snapshot_token) dependencies = request.snapshot_token->get_dependencies();
  dependencies.set_freeze_name(request.freeze_name);
  if (request.shard) dependencies.set_freeze_content_digest(request.shard->content_digest);
  if (request.query_snapshot) *dependencies.mutable_query_snapshot() = *request.query_snapshot;
  return dependencies;
}

Result<proto::PlanScanRequest> make_plan_request(Session& session, const ScanRequest& request) {
  proto::PlanScanRequest message;
  if (request.regions) {
    const auto intervals = request.regions->make_coarse_intervals(kMaxPlanGapCount);
    message.mutable_regions()->Add(intervals.begin(), intervals.end());
  }
  message.set_excludes_samples(request.excludes_samples);
  message.mutable_batch_names()->Add(request.batch_names.begin(), request.batch_names.end());
  message.set_freeze_name(request.freeze_name);
  message.set_includes_all_sites(request.includes_all_sites);
  if (request.field_names) {
    message.mutable_field_names()->Add(request.field_names->begin(), request.field_names->end());
    // No name means any field.
    for (const std::string& name : request.audited_field_names) {
      if (!request.field_names->empty() && std::ranges::count(message.field_names(), name) == 0)
        message.add_field_names(name);
    }
  }
  message.set_omits_tiles(request.field_names && request.field_names->empty() &&
                          !request.lists_tile_slots);
  if (auto preconditions = list_preconditions(request))
    *message.mutable_snapshot_token() = std::move(*preconditions);
  FIDELIS_TRY(add_sample_selection(session, request.sample_names, message));
  return message;
}

Result<std::vector<FieldId>> select_fields(const ScanRequest& request,
                                           const proto::Manifest& manifest) {
  if (request.returns_alternate_counts && find_field_id(manifest, "LGT") &&
      !find_field_id(manifest, kGenotypeFieldName)) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "returns_alternate_counts needs a stored GT, and batch \"{}\" has LGT instead",
        manifest.batch_name());
  }
  std::vector<FieldId> field_ids;
  for (int field_id = 0; field_id < manifest.format_keys_size(); ++field_id) {
    const proto::KeyDefinition& key = manifest.format_keys(field_id);
    if (key.name().empty()) continue;
    if (request.field_names && std::ranges::count(*request.field_names, key.name()) == 0) continue;
    field_ids.push_back(static_cast<FieldId>(field_id));
  }
  FIDELIS_TRY(check_field_layout(request, manifest, field_ids));
  return field_ids;
}

SampleNames take_sample_names(proto::BatchPlan& plan) {
  proto::Manifest manifest;
  manifest.mutable_sample_names()->Swap(plan.mutable_sample_names());
  const auto part = std::make_shared<const proto::Manifest>(std::move(manifest));
  SampleNames names;
  for (int index = 0; index < part->sample_names_size(); ++index) names.append_name(part, index);
  return names;
}

void choose_count_source(const ScanRequest& request, size_t batch_count, ScanBatch& batch) {
  using enum StoredCounts;
  const StoredCounts use = request.stored_counts;
  const bool is_whole_batch = (use == kForRemainingSamples && batch.selects_remaining_samples()) ||
                              (use == kForAllSamples && batch.selects_all_samples());
  batch.reads_stored_counts = use == kAlways || (batch_count == 1 && is_whole_batch) ||
                              (use == kWithoutGenotypes && batch.selects_all_samples() &&
                               !make_record_schema(*batch.manifest).fields.has_genotypes());
  // An earlier version's erasure stored an AF without the samples inside their FORMAT/LEN blocks.
  const bool may_have_biased_frequency =
      batch.withdrawn_sample_count > 0 && batch.manifest->profile_version() == 0 &&
      request.reads_info_key("AF") && find_field_id(*batch.manifest, "LEN");
  batch.needs_recount =
      batch.reads_stored_counts && (batch.has_unerased_samples || may_have_biased_frequency) &&
      std::ranges::any_of(batch.manifest->info_keys(), [&](const proto::KeyDefinition& key) {
        return is_recomputed_info_key(key.name()) && request.reads_info_key(key.name());
      });
}

void choose_redactions(const ScanRequest& request, ScanBatch& batch) {
  batch.key_withdrawal_count = batch.withdrawn_sample_count;
  batch.ignores_block_lengths = batch.sample_indexes.empty() &&
                                (request.has_split_rows || request.variant_query) &&
                                defines_block_length(*batch.manifest);
  // Ingest and erasure select records by POS alone, and return nothing to a user.
  if (batch.withdrawn_sample_count == 0 || request.traffic_class != proto::TRAFFIC_CLASS_SCAN)
    return;
  const CallFields fields = make_record_schema(*batch.manifest).fields;
  batch.needs_span_redaction =
      batch.has_unerased_samples && fields.block_length && !batch.ignores_block_lengths;
  bool has_omissible_field = false;
  bool has_omissible_vector = false;
  for (const FieldId field_id : batch.field_ids) {
    if (!is_omissible_field(fields, field_id)) continue;
    has_omissible_field = true;
    has_omissible_vector |= batch.manifest->format_keys(field_id).number() != "1";
  }
  std::vector<FieldId> mask_field_ids;
  for (const std::string& name : request.mask_field_names) {
    if (const auto field_id = find_field_id(*batch.manifest, name))
      mask_field_ids.push_back(*field_id);
  }
  const bool has_mask_field = !mask_field_ids.empty() && !batch.sample_indexes.empty();
  if (has_mask_field)
    batch.removed_fields = std::make_shared<RemovedFields>(std::move(mask_field_ids));
  bool has_unmarked_keys = batch.has_unerased_samples;
  // In an array, only a mask or the padding of a vector tells an omitted key from missing values.
  if (const auto version = request.key_versions.find(batch.manifest->batch_name());
      version != request.key_versions.end() && (has_omissible_vector || has_mask_field) &&
      version->second.first != batch.withdrawn_sample_count) {
    std::tie(batch.key_withdrawal_count, has_unmarked_keys) = version->second;
  }
  batch.needs_key_redaction =
      has_unmarked_keys &&
      (has_mask_field || (has_omissible_field && !batch.decides_unused_keys()));
}

void choose_private_records(const ScanRequest& request, ScanBatch& batch) {
  if (!request.finds_private_records || !may_have_private_records(*batch.manifest)) return;
  std::pair version(batch.withdrawn_sample_count, batch.has_unerased_samples);
  if (const auto earlier = request.key_versions.find(batch.manifest->batch_name());
      earlier != request.key_versions.end() && earlier->second.first != version.first)
    version = earlier->second;
  std::tie(batch.row_withdrawal_count, batch.needs_carrier_search) = version;
  if (const auto keys = request.private_site_keys.find(batch.manifest->batch_name());
      keys != request.private_site_keys.end()) {
    batch.private_site_keys = keys->second;
    batch.needs_carrier_search = false;
  }
}

Result<std::vector<ScanBatch>> load_batches(
    ScanResources& resources, const ScanRequest& request,
    google::protobuf::RepeatedPtrField<proto::BatchPlan>& plans) {
  std::vector<ScanBatch> batches(plans.size());
  std::vector<ManifestQuery> queries;
  for (proto::BatchPlan& plan : plans) {
    ScanBatch& batch = batches[queries.size()];
    batch.sample_indexes = FIDELIS_TRY(decode_sample_runs(plan.sample_runs()));
    batch.has_alternate_counts = request.returns_alternate_counts;
    batch.slots.assign(std::make_move_iterator(plan.mutable_slots()->begin()),
                       std::make_move_iterator(plan.mutable_slots()->end()));
    if (!request.layout) {
      batch.sparse_slots.assign(std::make_move_iterator(plan.mutable_sparse_slots()->begin()),
                                std::make_move_iterator(plan.mutable_sparse_slots()->end()));
    }
    batch.has_unerased_samples = plan.has_unerased_samples();
    batch.withdrawn_sample_count = plan.withdrawn_sample_count();
    queries.push_back({.attempt_id = plan.attempt_id(),
                       .manifest_digest = plan.manifest_digest(),
                       .loads_description = true,
                       .description_frame = plan.description_frame()});
    if (!request.loads_sample_names) continue;
    batch.sample_names = take_sample_names(plan);
    if (batch.sample_names.empty()) queries.back().sample_indexes = batch.sample_indexes;
  }
  std::vector<ManifestContent> contents = FIDELIS_TRY(resources.manifests.load_manifests(
      *resources.session, queries, *resources.options.thread_pool));
  for (size_t index = 0; index < batches.size(); ++index) {
    ScanBatch& batch = batches[index];
    batch.description = std::move(contents[index].description);
    batch.manifest = {batch.description, &batch.description->get_manifest()};
    if (batch.sample_names.empty()) batch.sample_names = std::move(contents[index].sample_names);
    if (!batch.sample_indexes.empty())
      batch.field_ids = FIDELIS_TRY(select_fields(request, *batch.manifest));
    choose_count_source(request, batches.size(), batch);
    choose_redactions(request, batch);
    choose_private_records(request, batch);
    if (batch.needs_carrier_search) {
      batch.remaining_sample_indexes =
          FIDELIS_TRY(decode_sample_runs(plans[static_cast<int>(index)].remaining_sample_runs()));
    }
    batch.requires_stored_ploidy =
        std::ranges::count(request.stored_ploidy_batch_names, batch.manifest->batch_name()) > 0;
  }
  return batches;
}

proto::BatchDependencies list_dependencies(const ScanRequest& request, const ScanBatch& batch,
                                           const proto::BatchPlan& plan) {
  proto::BatchDependencies dependencies;
  dependencies.set_attempt_id(plan.attempt_id());
  dependencies.set_batch_name(batch.manifest->batch_name());
  *dependencies.mutable_sample_runs() = plan.sample_runs();
  dependencies.set_withdrawn_sample_count(plan.withdrawn_sample_count());
  dependencies.set_reads_cells(!batch.grants->get_request()->omits_tiles());
  dependencies.set_ignores_spans(batch.ignores_block_lengths ||
                                 request.traffic_class != proto::TRAFFIC_CLASS_SCAN);
  for (const proto::KeyDefinition& key : batch.manifest->info_keys()) {
    if (request.reads_info_key(key.name()) &&
        (batch.reads_stored_counts || !is_recomputed_info_key(key.name()))) {
      dependencies.add_info_keys(key.name());
    }
  }
  return dependencies;
}

/// Errors: kConflict when a withdrawal that affects the scan came before its deferred slots.
Status capture_token(Transport& transport, const ScanRequest& request,
                     const proto::PlanScanResponse& response, ScanSnapshot& snapshot) {
  proto::CheckSnapshotRequest dependencies;
  uint64_t withdrawal_digest = 0;
  for (size_t index = 0; const proto::BatchPlan& plan : response.batches()) {
    const ScanBatch& batch = snapshot.batches[index++];
    // The scan reads nothing of it. `includes_all_sites` plans every batch.
    if (batch.sample_indexes.empty() && batch.slots.empty()) continue;
    *dependencies.add_batches() = list_dependencies(request, batch, plan);
    withdrawal_digest = std::max(withdrawal_digest, plan.withdrawal_digest());
  }
  const auto token = std::make_shared<SnapshotToken>(std::move(dependencies));
  for (ScanBatch& batch : snapshot.batches) batch.token = token;
  return token->check_withdrawals(transport, withdrawal_digest);
}

void order_contigs(std::span<const std::string> first_names, std::vector<proto::Contig>& contigs) {
  if (first_names.empty()) return;
  std::unordered_map<std::string, size_t> ranks;
  for (const std::string& name : first_names) ranks.emplace(name, ranks.size());
  for (const proto::Contig& contig : contigs) ranks.emplace(contig.name(), ranks.size());
  std::ranges::sort(contigs, {}, [&](const proto::Contig& contig) { return ranks[contig.name()]; });
}

/// Errors: kNotFound if a later batch has a sample that `request` names.
Status omit_later_batches(const ScanRequest& request, proto::PlanScanResponse& response) {
  if (!request.known_attempt_ids) return {};
  auto& batches = *response.mutable_batches();
  for (auto batch = batches.begin(); batch != batches.end();) {
    if (std::ranges::binary_search(*request.known_attempt_ids, batch->attempt_id())) {
      ++batch;
    } else if (request.names_samples() && !batch->sample_runs().empty()) {
      return make_error(ErrorCode::kNotFound, "a sample's name is now that of a later batch");
    } else {
      batch = batches.erase(batch);
    }
  }
  return {};
}

/// Makes the batches read 23 to 26 as autosomes if the store does. A letter alone proves that only
/// if an ingest has checked the batch beside it, or if another batch has records on both.
void apply_store_naming(ScanSnapshot& snapshot) {
  const ContigNaming naming(snapshot.contigs);
  const auto is_autosome = [&](const proto::Contig& contig) {
    return ContigNaming::may_be_code(naming.normalize_name(contig.name()));
  };
  if (std::ranges::none_of(snapshot.contigs, is_autosome)) return;
  std::vector<const proto::Manifest*> manifests;
  manifests.reserve(snapshot.batches.size());
  for (const ScanBatch& batch : snapshot.batches) manifests.push_back(batch.manifest.get());
  const bool is_proven = naming.has_more_autosomes() || has_autosome_beside_letter(manifests);
  for (ScanBatch& batch : snapshot.batches) {
    if (is_proven || batch.manifest->profile_version() >= kCheckedCodesProfileVersion)
      batch.manifest = add_store_autosomes(batch.manifest, snapshot.contigs);
  }
}

/// With `is_repeated` the plan includes the descriptions, which a series of withdrawals would
/// replace before every separate call.
Result<ScanSnapshot> fetch_plan(ScanResources& resources, const ScanRequest& request,
                                bool is_repeated) {
  proto::PlanScanRequest message = FIDELIS_TRY(make_plan_request(*resources.session, request));
  std::shared_ptr<const ContigList> contig_list = resources.manifests.get_contigs();
  message.set_cached_contigs_digest(contig_list->digest);
  message.set_max_description_bytes(is_repeated ? UINT32_MAX
                                                : resources.manifests.choose_max_description_bytes(
                                                      !message.sample_names().empty()));
  proto::PlanScanResponse response = FIDELIS_TRY(
      request_scan_plan(*resources.session, message, resources.options.thread_pool.get()));
  FIDELIS_TRY(omit_later_batches(request, response));
  size_t slot_count = 0;
  for (const proto::BatchPlan& plan : response.batches()) slot_count += plan.slots_size();
  // Handshakes with nodes then overlap with the loading of the manifests.
  resources.transport->update_nodes(response.nodes(), slot_count);
  if (response.contigs_digest() != contig_list->digest) {
    contig_list = std::make_shared<ContigList>(
        ContigList{response.contigs_digest(),
                   {std::make_move_iterator(response.mutable_contigs()->begin()),
                    std::make_move_iterator(response.mutable_contigs()->end())}});
    resources.manifests.set_contigs(contig_list);
  }
  ScanSnapshot snapshot{
      .revision = response.revision(),
      .contigs = contig_list->contigs,
      .format_keys = {response.format_keys().begin(), response.format_keys().end()},
      .nodes = std::move(*response.mutable_nodes())};
  FIDELIS_TRY(check_field_names(request, snapshot.format_keys));
  snapshot.batches = FIDELIS_TRY(load_batches(resources, request, *response.mutable_batches()));
  apply_store_naming(snapshot);
  // A dataset's chunk is checked against the keys of its opening.
  if (const auto& names = request.field_names; names && request.key_versions.empty())
    FIDELIS_TRY(check_renamed_keys(snapshot, KeyKind::kFormat, *names, *names));
  const auto plan_request = std::make_shared<const proto::PlanScanRequest>(std::move(message));
  for (int index = 0; ScanBatch & batch : snapshot.batches) {
    batch.grants = FIDELIS_TRY(BatchGrants::parse_grants(
        std::move(*response.mutable_batches(index++)->mutable_grants()), plan_request));
  }
  FIDELIS_TRY(capture_token(*resources.transport, request, response, snapshot));
  order_contigs(request.contig_order, snapshot.contigs);
  return snapshot;
}

/// Every name of a request with a token was valid, so an unknown one has been withdrawn since.
Result<ScanSnapshot> report_unknown_name(const ScanRequest& request, Result<ScanSnapshot> result) {
  if (!request.snapshot_token || !result.has_code(ErrorCode::kNotFound)) return result;
  return make_error(ErrorCode::kConflict,
                    "selected data has been withdrawn during the scan ({}); run the query again",
                    result.get_error().message);
}

/// Plans all remaining samples of the batches that need a recount, or else a redaction; null for
/// none. Only the latter may follow a further withdrawal, which UsageReader allows for.
/// Errors: kConflict for such a withdrawal, or that of a batch.
Result<std::shared_ptr<const ScanSnapshot>> plan_remaining_samples(ScanResources& resources,
                                                                   const ScanRequest& request,
                                                                   const ScanSnapshot& snapshot,
                                                                   bool is_recount) {
  proto::CheckSnapshotRequest dependencies;
  for (const ScanBatch& batch : snapshot.batches) {
    if (is_recount ? !batch.needs_recount
                   : !batch.needs_span_redaction && !batch.needs_key_redaction &&
                         !batch.needs_carrier_search)
      continue;
    proto::BatchDependencies& added = add_batch_dependency(
        batch.manifest->attempt_id(), batch.manifest->batch_name(), dependencies);
    added.set_withdrawn_sample_count(batch.withdrawn_sample_count);
    if (is_recount) added.add_info_keys("AC");
  }
  if (dependencies.batches().empty()) return std::shared_ptr<const ScanSnapshot>();
  ScanRequest tile_request = request.make_tile_request();
  for (const proto::BatchDependencies& batch : dependencies.batches())
    tile_request.batch_names.push_back(batch.batch_name());
  tile_request.snapshot_token = std::make_shared<SnapshotToken>(std::move(dependencies));
  // A further withdrawal may have replaced the description of `snapshot`.
  return std::make_shared<const ScanSnapshot>(FIDELIS_TRY(report_unknown_name(
      tile_request, fetch_plan(resources, tile_request, /*is_repeated=*/!is_recount))));
}

/// Errors: kConflict when a withdrawal comes between two of its calls, or fails a precondition.
Result<ScanSnapshot> fetch_all_plans(ScanResources& resources, const ScanRequest& request,
                                     bool is_repeated) {
  ScanSnapshot snapshot = FIDELIS_TRY(fetch_plan(resources, request, is_repeated));
  snapshot.recount_snapshot =
      FIDELIS_TRY(plan_remaining_samples(resources, request, snapshot, /*is_recount=*/true));
  snapshot.usage_snapshot =
      FIDELIS_TRY(plan_remaining_samples(resources, request, snapshot, /*is_recount=*/false));
  return snapshot;
}

Result<ScanSnapshot> fetch_consistent_plans(ScanResources& resources, const ScanRequest& request) {
  for (bool is_repeated = false;; is_repeated = true) {
    Result<ScanSnapshot> snapshot = fetch_all_plans(resources, request, is_repeated);
    if (!snapshot.has_code(ErrorCode::kConflict))
      return report_unknown_name(request, std::move(snapshot));
    // Unlike the other conflicts, a failed precondition is permanent.
    if (const auto preconditions = list_preconditions(request))
      FIDELIS_TRY(resources.transport->check_snapshot(*preconditions));
  }
}

Status check_hidden_info_keys(const proto::Manifest& manifest, std::span<const std::string> names) {
  const auto name = std::ranges::find_first_of(names, manifest.hidden_info_keys());
  if (name == names.end()) return {};
  const std::string remedy =
      std::ranges::count(manifest.undecided_info_keys(), *name) > 0
          ? fmt::format(
                "if it depends on no sample, an admin can restore it with `fidelis withdraw "
                "--keep-info {}`, "
                "which erases the hidden keys that it does not list. Otherwise",
                *name)
          : "it was not among the keys of --keep-info, and cannot be restored, so";
  return make_error(
      ErrorCode::kInvalidArgument,
      "a withdrawal has hidden INFO key \"{}\" of batch \"{}\"; {} do not name the key, or "
      "select other batches",
      *name, manifest.batch_name(), remedy);
}

}  // namespace

Status check_field_layout(const ScanRequest& request, const proto::Manifest& manifest,
                          std::span<const FieldId> field_ids) {
  for (const FieldId field_id : field_ids) {
    const proto::KeyDefinition& key = manifest.format_keys(field_id);
    if (request.layout == Layout::kPositionMajor && !key.is_position_major()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "batch \"{}\" has no position-major copy of field \"{}\"; select other "
                        "fields, or use layout auto",
                        manifest.batch_name(), key.name());
    }
  }
  return {};
}

Status check_field_names(const ScanRequest& request, std::span<const proto::KeyDefinition> keys) {
  if (request.returns_alternate_counts && request.field_names != std::vector<std::string>{"GT"}) {
    return make_error(ErrorCode::kInvalidArgument,
                      "returns_alternate_counts needs field_names to be only GT");
  }
  if (!request.field_names) return {};
  std::vector<std::string> known_names;
  for (const proto::KeyDefinition& key : keys) known_names.push_back(key.name());
  if (std::ranges::count(known_names, "LGT") > 0) known_names.emplace_back(kGenotypeFieldName);
  for (const std::string& name : *request.field_names) {
    if (std::ranges::count(known_names, name) == 0) {
      return make_error(ErrorCode::kInvalidArgument, "unknown FORMAT field \"{}\"{}", name,
                        suggest_near_match(name, known_names));
    }
  }
  return {};
}

Status check_info_key_names(const ScanSnapshot& snapshot, std::span<const std::string> names) {
  if (names.empty() || snapshot.batches.empty()) return {};
  std::vector<std::string> known_names;
  for (const ScanBatch& batch : snapshot.batches) {
    FIDELIS_TRY(check_hidden_info_keys(*batch.manifest, names));
    for (const proto::KeyDefinition& key : batch.manifest->info_keys())
      known_names.push_back(key.name());
  }
  for (const std::string& name : names) {
    if (std::ranges::count(known_names, name) > 0) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "unknown INFO key \"{}\" in the selected batches{}", name,
                      suggest_near_match(name, known_names));
  }
  return check_renamed_keys(snapshot, KeyKind::kInfo, names, names);
}

ScanClient::ScanClient(std::shared_ptr<Session> session, ScanClientOptions options) {
  if (!options.thread_pool) options.thread_pool = std::make_shared<ThreadPool>(get_cpu_count());
  options.hedges_slow_reads &= !is_failover_disabled();
  resources_ = std::make_unique<ScanResources>(std::move(session), std::move(options));
}

ScanClient::~ScanClient() = default;

Session& ScanClient::get_session() const { return *resources_->session; }

Result<ScanSnapshot> ScanClient::fetch_snapshot(const ScanRequest& request) {
  ScanSnapshot snapshot = FIDELIS_TRY(fetch_consistent_plans(*resources_, request));
  FIDELIS_TRY(check_block_spans(*this, request, snapshot));
  return snapshot;
}

Result<std::unique_ptr<Scan>> ScanClient::open_planned_scan(ScanPlan plan) {
  return std::make_unique<Scan>(
      FIDELIS_TRY(ScanExecution::create_execution(*resources_, std::move(plan))));
}

Result<std::unique_ptr<Scan>> ScanClient::open_scan(ScanRequest request) {
  ScanPlan plan{std::move(request)};
  plan.snapshot = FIDELIS_TRY(fetch_snapshot(plan.request));
  return open_planned_scan(std::move(plan));
}

}  // namespace fidelis
