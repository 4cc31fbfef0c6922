#include "ingest/batch_commit.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/failpoint.h"
#include "executor/catalog_queries.h"
#include "executor/chunk_recovery.h"
#include "ingest/part_merge.h"
#include "ingest/reference_index.h"
#include "ingest/repair_wait.h"
#include "model/manifest_encoding.h"
#include "proto/grant.pb.h"
#include "rpc/retry_policy.h"

namespace fidelis {
namespace {

Status send_commit(Session& session, const proto::CommitBatchRequest& request, Duration timeout) {
  const Status response = call_until_repaired(session, request, timeout);
  if (response) return {};
  if (!response.get_error().is_retryable()) return response.get_error();
  return response.get_error().add_context(
      "the commit was not acknowledged, so the batch does not count as saved; run the same "
      "command again");
}

Result<proto::GetPartsResponse> find_attempt(Session& session, const std::string& batch_name,
                                             bool includes_reservation = false) {
  proto::GetPartsRequest request;
  request.set_batch_name(batch_name);
  request.set_includes_reservation(includes_reservation);
  return session.call_coordinator<proto::GetPartsResponse>(request);
}

/// One commit of the parts of an ingesting attempt.
class PartCommit {
 public:
  PartCommit(const std::shared_ptr<Session>& session, const IngestOptions& options,
             proto::Manifest reservation)
      : session_(*session),
        options_(options),
        thread_pool_(std::make_shared<ThreadPool>(options.thread_count)),
        scan_client_(session, {.thread_pool = thread_pool_, .site_cache_bytes = 0}),
        manifest_(std::move(reservation)) {}

  Status run_commit(uint32_t part_count) {
    for (uint32_t index = 0; index < part_count; ++index) FIDELIS_TRY(fetch_part(index));
    FIDELIS_TRY(merge_part_headers(parts_, manifest_));
    FIDELIS_TRY(merge_part_records(parts_, manifest_));
    return commit_manifest(
        session_, manifest_, [this] { return check_references(); }, kMinCommitTimeout);
  }

 private:
  Status fetch_part(uint32_t part_index) {
    proto::GetPartsRequest request;
    request.set_batch_name(manifest_.batch_name());
    request.add_part_indexes(part_index);
    auto response = FIDELIS_TRY(session_.call_coordinator<proto::GetPartsResponse>(request));
    if (response.attempt_id() != manifest_.attempt_id() || response.descriptions().empty()) {
      return make_error(ErrorCode::kFailedPrecondition, "batch \"{}\" was aborted",
                        manifest_.batch_name());
    }
    const auto& part = parts_.emplace_back(std::move(*response.mutable_descriptions(0)));
    checked_attempt_ids_.emplace_back(part.checked_attempt_ids().begin(),
                                      part.checked_attempt_ids().end());
    return {};
  }

  /// A part's sites are read back only if a batch was committed after the part's own comparison.
  Result<std::vector<uint64_t>> check_references() {
    std::vector<uint64_t> attempt_ids;
    for (const proto::BatchSummary& batch : FIDELIS_TRY(list_batches(session_))) {
      attempt_ids.push_back(batch.attempt_id());
    }
    for (size_t index = 0; index < parts_.size(); ++index) {
      std::vector<uint64_t>& checked_ids = checked_attempt_ids_[index];
      const auto is_checked = [&](uint64_t id) { return std::ranges::count(checked_ids, id) > 0; };
      if (std::ranges::all_of(attempt_ids, is_checked)) continue;
      SpillStore store(options_.spill_directory, plan_memory(options_).reference_store_bytes);
      ReferenceIndex references(store);
      for (const uint32_t stripe_index : parts_[index].stripe_indexes()) {
        FIDELIS_TRY(load_sites(stripe_index, references));
      }
      if (const Status status = references.compare_batches(scan_client_, checked_ids); !status) {
        return status.get_error().add_context(fmt::format("part {}", index + 1));
      }
    }
    return attempt_ids;
  }

  Status load_sites(uint32_t stripe_index, ReferenceIndex& references) {
    proto::GetStripesRequest request;
    request.set_attempt_id(manifest_.attempt_id());
    request.add_stripe_indexes(stripe_index);
    const auto response =
        FIDELIS_TRY(session_.call_coordinator<proto::GetStripesResponse>(request));
    for (const proto::Stripe& stripe : response.stripes()) {
      for (int slot_index = 0; slot_index < stripe.slots_size(); ++slot_index) {
        if (stripe.slots(slot_index).kind() != proto::SLOT_KIND_SITE) continue;
        const ByteSource chunk = FIDELIS_TRY(
            repeat_on_conflict([&] { return read_sites(response.nodes(), stripe, slot_index); }));
        FIDELIS_TRY(references.add_site_chunk(manifest_, FIDELIS_TRY(chunk.load_all())));
      }
    }
    return {};
  }

  Result<ByteSource> read_sites(const NodeEndpoints& nodes, const proto::Stripe& stripe,
                                uint32_t slot_index) {
    proto::GetSiteGrantRequest request;
    request.set_attempt_id(stripe.attempt_id());
    request.set_stripe_index(stripe.stripe_index());
    const auto response = FIDELIS_TRY(session_.call_coordinator<proto::GetGrantsResponse>(request));
    TransferOptions options{.traffic_class = proto::TRAFFIC_CLASS_INGEST};
    if (!response.grants().empty()) {
      options.access.grant = std::make_shared<const std::string>(response.grants(0));
      options.access.is_grant_renewed = true;
    }
    return read_site_chunk(session_.get_rpc_client(), nodes, stripe, slot_index, options);
  }

  Session& session_;
  const IngestOptions& options_;
  const std::shared_ptr<ThreadPool> thread_pool_;
  ScanClient scan_client_;
  proto::Manifest manifest_;
  std::vector<proto::PartDescription> parts_;
  /// By part index.
  std::vector<std::vector<uint64_t>> checked_attempt_ids_;
};

}  // namespace

Result<IngestStats> commit_parts(const std::shared_ptr<Session>& session, IngestOptions options) {
  const TimePoint start_time = Clock::now();
  options = FIDELIS_TRY(complete_options(std::move(options)));
  const auto attempt =
      FIDELIS_TRY(find_attempt(*session, options.batch_name, /*includes_reservation=*/true));
  IngestStats stats{.was_already_stored = attempt.is_committed()};
  if (!attempt.is_committed()) {
    if (attempt.part_count() == 0) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "batch \"{}\" is being ingested without --part, and commits by itself",
                        options.batch_name);
    }
    const Status status =
        PartCommit(session, options, attempt.reservation()).run_commit(attempt.part_count());
    if (!status) {
      if (status.get_error().is_retryable()) return status.get_error();
      // A concurrent commit deletes the descriptions of the parts.
      const auto latest = find_attempt(*session, options.batch_name);
      // An abort deletes their stripes too.
      if (status.has_code(ErrorCode::kNotFound) && latest.has_code(ErrorCode::kNotFound))
        return status.get_error().add_context(latest.get_error().message);
      stats.was_already_stored =
          latest && latest->is_committed() && latest->attempt_id() == attempt.attempt_id();
      if (!stats.was_already_stored) return status.get_error();
    }
  }
  if (stats.was_already_stored) FIDELIS_TRY(confirm_commit(*session, attempt.attempt_id()));
  for (const proto::BatchSummary& batch : FIDELIS_TRY(list_batches(*session))) {
    if (batch.attempt_id() != attempt.attempt_id()) continue;
    stats.sample_count = batch.sample_count() + batch.withdrawn_sample_count();
    stats.site_count = batch.site_count();
    stats.input_bytes = batch.input_size_bytes();
  }
  stats.total_seconds = get_elapsed_seconds(start_time);
  return stats;
}

Result<bool> abort_parts(Session& session, const std::string& batch_name) {
  auto attempt = find_attempt(session, batch_name);
  if (attempt.has_code(ErrorCode::kNotFound)) return false;
  proto::AbortIngestRequest request;
  request.set_attempt_id(FIDELIS_TRY(std::move(attempt)).attempt_id());
  FIDELIS_TRY(session.call_coordinator<proto::Empty>(request));
  // The request does nothing to a committed attempt.
  attempt = find_attempt(session, batch_name);
  if (attempt.has_code(ErrorCode::kNotFound) || !FIDELIS_TRY(std::move(attempt)).is_committed()) {
    return true;
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "batch \"{}\" is committed and was not changed; `fidelis withdraw --batch` "
                    "removes it",
                    batch_name);
}

Status commit_manifest(Session& session, const proto::Manifest& manifest,
                       const ReferenceCheck& check_references, Duration timeout) {
  proto::CommitBatchRequest request;
  request.set_attempt_id(manifest.attempt_id());
  request.mutable_manifest()->set_batch_name(manifest.batch_name());
  request.mutable_manifest()->set_attempt_id(manifest.attempt_id());
  *request.mutable_manifest()->mutable_sample_names() = manifest.sample_names();
  request.set_manifest_frame(FIDELIS_TRY(compress_new_manifest(manifest)));
  // Each conflict means that another batch was committed, so their number has no limit.
  for (Backoff backoff(10ms, 100ms);;) {
    const std::vector<uint64_t> checked_ids = FIDELIS_TRY(check_references());
    request.mutable_checked_attempt_ids()->Assign(checked_ids.begin(), checked_ids.end());
    hit_failpoint("ingest.before_commit");
    Status status = send_commit(session, request, timeout);
    if (!status.has_code(ErrorCode::kConflict)) return status;
    std::this_thread::sleep_for(backoff.take_delay());
  }
}

Status confirm_commit(Session& session, uint64_t attempt_id) {
  proto::CommitBatchRequest request;
  request.set_attempt_id(attempt_id);
  return send_commit(session, request, kMinCommitTimeout);
}

}  // namespace fidelis
