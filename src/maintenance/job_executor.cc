#include "maintenance/job_executor.h"

#include <algorithm>
#include <limits>
#include <list>

#include "base/failpoint.h"
#include "base/log.h"
#include "catalog/stripe_origins.h"
#include "maintenance/erasure_request.h"
#include "maintenance/placement/stripe_update.h"
#include "maintenance/sparse_request.h"
#include "proto/deletion.pb.h"

namespace fidelis {
namespace {

/// A dead or paused node fails a call much sooner; this only ends a transfer that is stuck.
constexpr Duration kTransferTimeout = 1h;
constexpr Duration kDiscardTimeout = 2s;
constexpr Duration kPublicationInterval = 2s;

class JobExecution {
 public:
  JobExecution(const CoordinatorContext& context, LeaderTerm term, CallGroup& calls,
               ChunkDeleter& deleter, ByteBudget& write_budget, const StripeJob& job)
      : catalog_(context.catalog),
        rpc_client_(context.session.get_rpc_client()),
        quorum_(context.quorum),
        event_log_(context.event_log),
        snapshot_(catalog_.get_snapshot()),
        term_(term),
        calls_(calls),
        deleter_(deleter),
        write_budget_(write_budget),
        job_(job),
        stripe_(make_started_record(job)),
        revision_(job.revision),
        builds_(rpc_client_) {}

  JobReport run_job() {
    const auto cancel_builds = [this] { builds_.cancel_calls(); };
    const std::stop_callback on_term_end(calls_.get_stop_token(), cancel_builds);
    const std::stop_callback on_preemption(job_.stop_source.get_token(), cancel_builds);
    const Status status = run_steps();
    if (!status) {
      log_failure("cannot update the stripe record", status.get_error());
      report_.unconfirmed_write = {stripe_.SerializeAsString(), revision_};
    }
    return std::move(report_);
  }

 private:
  Status run_steps() {
    hit_failpoint("maintenance_before_generation");
    FIDELIS_TRY(commit_record());
    hit_failpoint("maintenance_after_generation");
    if (job_.is_sparse()) {
      build_sparse_chunks();
      hit_failpoint("sparse_before_publish");
    } else if (!job_.transfers.empty()) {
      if (job_.transfers[0].reason == TransferReason::kErasure) {
        erase_stripe();
      } else if (job_.dependent_transfers.empty()) {
        FIDELIS_TRY(build_chunks());
      } else {
        move_chunk_group();
      }
      hit_failpoint("maintenance_before_publish");
    }
    delete_chunks();
    FIDELIS_TRY(commit_record());
    hit_failpoint("maintenance_after_publish");
    return {};
  }

  Status commit_record() {
    const ByteBudget::Reservation write_slot = write_budget_.wait_for_bytes(1);
    if (calls_.is_cancelled()) return make_error(ErrorCode::kCancelled, "the term has ended");
    revision_ =
        FIDELIS_TRY(catalog_.replace_stripe(stripe_, revision_, term_.make_fenced_transaction()));
    return {};
  }

  proto::Stripe make_readable_stripe() const {
    proto::Stripe stripe = job_.readable_stripe;
    stripe.set_generation(stripe_.generation());
    stripe.clear_tombstones();
    stripe.clear_sparse_slots();
    return stripe;
  }

  template <typename Response>
  std::future<Result<Response>> submit_node_call(uint32_t node_id,
                                                 const google::protobuf::MessageLite& request) {
    return builds_.submit_call<Response>(find_registered_address(*snapshot_, node_id), request,
                                         kTransferTimeout);
  }

  std::future<Result<proto::BuildChunkResponse>> submit_build(const proto::Stripe& source_stripe,
                                                              const Transfer& transfer) {
    proto::BuildChunkRequest request;
    *request.mutable_stripe() = source_stripe;
    request.set_generation(stripe_.generation());
    request.set_source_concurrency(kDecodeSourceConcurrency);
    add_stripe_endpoints(*snapshot_, source_stripe, *request.mutable_nodes());
    prepare_upgrade(transfer, *request.mutable_stripe());
    request.set_node_id(transfer.target_node_id);
    request.set_slot_index(transfer.position.slot_index);
    request.set_is_secondary(transfer.position.is_secondary);
    request.set_is_demanded(transfer.is_demanded);
    for (proto::NodeEndpoint& node : *request.mutable_nodes())
      node.set_is_live(!job_.avoided_node_ids.contains(node.node_id()));
    return submit_node_call<proto::BuildChunkResponse>(transfer.target_node_id, request);
  }

  /// A transfer that has finished is recorded without waiting long for the others.
  Status build_chunks() {
    const proto::Stripe source_stripe = make_readable_stripe();
    std::list<std::pair<Transfer, std::future<Result<proto::BuildChunkResponse>>>> pending_builds;
    for (const Transfer& transfer : exclude_overwriting_transfers(job_.transfers))
      pending_builds.emplace_back(transfer, submit_build(source_stripe, transfer));
    while (true) {
      const size_t published_count = report_.published_transfers.size();
      const TimePoint deadline = Clock::now() + kPublicationInterval;
      pending_builds.remove_if([&](auto& build) {
        if (build.second.wait_until(deadline) != std::future_status::ready) return false;
        finish_transfer(build.first, build.second.get());
        return true;
      });
      if (pending_builds.empty()) return {};
      if (report_.published_transfers.size() > published_count) FIDELIS_TRY(commit_record());
    }
  }

  /// Builds one chunk at a time. Returns nothing after the first failure.
  std::optional<std::vector<PublishedTransfer>> build_chunk_group(
      const proto::Stripe& source_stripe, std::span<const Transfer> transfers) {
    std::vector<PublishedTransfer> built_transfers;
    for (const Transfer& transfer : transfers) {
      auto response = submit_build(source_stripe, transfer).get();
      if (!response) {
        finish_transfer(transfer, std::move(response));
        return std::nullopt;
      }
      built_transfers.push_back({transfer, response.take_value()});
    }
    return built_transfers;
  }

  void publish_built_transfer(PublishedTransfer built) {
    publish_job_transfer(job_, built.transfer, built.response.content(), stripe_);
    report_.published_transfers.push_back(std::move(built));
  }

  void move_chunk_group() {
    std::vector<Transfer> transfers = job_.dependent_transfers;
    transfers.insert(transfers.begin(), job_.transfers[0]);
    if (exclude_overwriting_transfers(transfers).size() != transfers.size()) return;
    const auto built_transfers = build_chunk_group(make_readable_stripe(), transfers);
    if (!built_transfers) return;
    for (const PublishedTransfer& built : *built_transfers) publish_built_transfer(built);
  }

  void build_sparse_chunks() {
    const Batch* batch = snapshot_->find_batch(stripe_.attempt_id());
    if (batch == nullptr || !batch->is_committed()) return;
    std::vector<std::future<Result<proto::BuildChunkResponse>>> responses;
    for (const Transfer& transfer : job_.transfers) {
      const auto submit_request = [&](auto request) {
        request.set_node_id(transfer.target_node_id);
        responses.push_back(builds_.submit_call<proto::BuildChunkResponse>(
            find_registered_address(*snapshot_, transfer.target_node_id), request,
            kTransferTimeout));
      };
      proto::Stripe stripe;
      stripe.set_attempt_id(stripe_.attempt_id());
      stripe.set_stripe_index(stripe_.stripe_index());
      stripe.set_erased_sample_count(stripe_.erased_sample_count());
      *stripe.add_sparse_slots() =
          make_transferred_sparse_slot(job_, transfer, stripe_.generation());
      if (transfer.sparse_sources) {
        submit_request(make_sparse_request(*snapshot_, *batch->manifest, std::move(stripe),
                                           *transfer.sparse_sources));
        continue;
      }
      proto::BuildChunkRequest request;
      add_stripe_endpoints(*snapshot_, stripe, *request.mutable_nodes());
      *request.mutable_stripe() = std::move(stripe);
      request.set_slot_index(transfer.position.slot_index);
      request.set_is_secondary(transfer.position.is_secondary);
      request.set_generation(stripe_.generation());
      submit_request(std::move(request));
    }
    for (size_t index = 0; index < responses.size(); ++index)
      finish_transfer(job_.transfers[index], responses[index].get());
  }

  void finish_transfer(const Transfer& transfer, Result<proto::BuildChunkResponse> response) {
    if (response) return publish_built_transfer({transfer, response.take_value()});
    if (!job_.stop_source.stop_requested()) add_failed_transfer(transfer, response.get_error());
  }

  /// Returns `candidates`, and fails those whose target has another part writer's copy.
  std::vector<Transfer> exclude_overwriting_transfers(std::span<const Transfer> candidates) {
    std::vector<Transfer> transfers;
    for (const Transfer& transfer : candidates) {
      proto::Tombstone copy;
      *copy.mutable_chunk_id() =
          make_chunk_id(stripe_, transfer.position.slot_index, transfer.position.is_secondary);
      copy.set_node_id(transfer.target_node_id);
      copy.set_generation(std::numeric_limits<uint64_t>::max());
      const Result<bool> is_foreign = report_foreign_copy(copy);
      if (!is_foreign) {
        add_failed_transfer(transfer, is_foreign.get_error());
      } else if (*is_foreign) {
        report_.outcome.failed_target_node_ids.push_back(transfer.target_node_id);
      } else {
        transfers.push_back(transfer);
      }
    }
    return transfers;
  }

  void erase_stripe() {
    const Batch* batch = snapshot_->find_batch(stripe_.attempt_id());
    if (batch == nullptr || !batch->is_committed()) return;
    if (const Status status = deleter_.confirm_record(batch->record); !status) {
      return log_failure("cannot erase", status.get_error());
    }
    proto::Stripe stripe = make_readable_stripe();
    for (const uint32_t slot_index : job_.omitted_slot_indexes) {
      get_mutable_chunk(stripe, slot_index, false).set_node_id(0);
    }
    proto::EraseStripeRequest request =
        make_erasure_request(*batch, std::move(stripe), job_.erasure_limit);
    if (!request.slots().empty()) {
      if (const Status status = prepare_rewrite(*batch, *request.mutable_stripe()); !status) {
        return log_failure("cannot erase", status.get_error());
      }
      add_stripe_endpoints(*snapshot_, request.stripe(), *request.mutable_nodes());
      const Transfer& transfer = job_.transfers[0];
      const auto response =
          submit_node_call<proto::EraseStripeResponse>(transfer.target_node_id, request).get();
      if (!response) return finish_transfer(transfer, response.get_error());
      if (const uint32_t node_id = response->failed_node_id()) {
        report_.outcome.unwritable_node_id = node_id;
        return add_failed_transfer(
            transfer, make_error(ErrorCode::kUnavailable, "cannot write to node_id={}: {}", node_id,
                                 response->error_message()));
      }
      const auto secondaries = build_erased_secondaries(response->stripe());
      if (!secondaries) return;
      adopt_rewritten_slots(response->stripe());
      for (const PublishedTransfer& built : *secondaries) publish_built_transfer(built);
      hit_failpoint("erasure_before_publish");
    }
    remove_erased_sparse_slots(*batch, request.erased_sample_count(), stripe_);
    stripe_.set_erased_sample_count(request.erased_sample_count());
    stripe_.set_has_redacted_fields(true);
    stripe_.set_erased_info_key_count(request.stripe().erased_info_key_count());
  }

  /// The former version is deleted after the publication, so the new one needs its margins by then.
  std::optional<std::vector<PublishedTransfer>> build_erased_secondaries(
      const proto::Stripe& rewritten) {
    std::vector<Transfer> transfers = job_.dependent_transfers;
    std::erase_if(transfers, [&](const Transfer& transfer) {
      return get_slot(rewritten, transfer.position).primary().version() != rewritten.version();
    });
    auto built_transfers = build_chunk_group(rewritten, transfers);
    // The next job moves that node's secondary away.
    if (!built_transfers && !report_.outcome.failed_target_node_ids.empty()) {
      report_.outcome.unwritable_node_id = report_.outcome.failed_target_node_ids.back();
    }
    return built_transfers;
  }

  /// Stores what a recovery needs to identify the chunks that an erasure of `stripe` will write.
  Status prepare_rewrite(const Batch& batch, proto::Stripe& stripe) {
    // A copy of etcd from before this generation would issue it as a version again.
    FIDELIS_TRY(event_log_.write_watermark(revision_));
    if (stripe.writer_id() != 0 || batch.manifest->part_digests().empty()) return {};
    stripe.set_origin_id(compute_origin_id(stripe));
    return event_log_.add_missing_origins(stripe.attempt_id());
  }

  /// The other slots keep their recorded locations, which may differ from the readable ones.
  void adopt_rewritten_slots(const proto::Stripe& rewritten) {
    stripe_.set_version(rewritten.version());
    stripe_.set_origin_id(rewritten.origin_id());
    for (int index = 0; index < std::min(stripe_.slots_size(), rewritten.slots_size()); ++index) {
      if (rewritten.slots(index).primary().version() == rewritten.version()) {
        *stripe_.mutable_slots(index) = rewritten.slots(index);
      }
    }
  }

  void delete_chunks() {
    if (job_.tombstones.empty()) return;
    // A scan that misses a deleted copy must find the new location at any coordinator.
    if (const Status status = quorum_.confirm_revision(revision_); !status) {
      return log_failure("cannot delete chunks", status.get_error());
    }
    // A copy of etcd from before an erasure cannot read the stripe afterwards, so it must stop.
    if (const Status status =
            job_.stripe.version() != 0 ? event_log_.write_watermark(job_.revision) : Status();
        !status) {
      return log_failure("cannot delete chunks", status.get_error());
    }
    const Result<std::vector<proto::Tombstone>> tombstones = exclude_foreign_copies();
    if (!tombstones) return log_failure("cannot delete chunks", tombstones.get_error());
    if (tombstones->empty()) return;
    // `stripe_` may already have locations that are not published yet.
    if (const Status status =
            deleter_.delete_surplus_chunks(job_.stripe, *tombstones, job_.omitted_slot_indexes);
        !status) {
      return log_failure("cannot delete chunks", status.get_error());
    }
    if (job_.stripe.version() != 0) discard_decoded_chunks();
    for (const proto::Tombstone& tombstone : *tombstones) {
      remove_covered_tombstones(tombstone, stripe_);
    }
    report_.deleted_chunk_count = tombstones->size();
    hit_failpoint("maintenance_after_delete");
  }

  /// Returns the job's tombstones, without those of another part writer's copies.
  Result<std::vector<proto::Tombstone>> exclude_foreign_copies() {
    std::vector<proto::Tombstone> tombstones;
    for (const proto::Tombstone& tombstone : job_.tombstones) {
      if (!FIDELIS_TRY(report_foreign_copy(tombstone))) tombstones.push_back(tombstone);
    }
    return tombstones;
  }

  /// Returns whether `copy` is another part writer's and must stay, and reports that. Another
  /// history may have committed the batch with it. Once this one has committed it too, a recovery
  /// can take either commit.
  Result<bool> report_foreign_copy(const proto::Tombstone& copy) {
    const Batch* batch = snapshot_->find_batch(stripe_.attempt_id());
    // A commit deletes the plan.
    if (batch != nullptr && snapshot_->find_value(PartKeys(stripe_.attempt_id()).plan) == nullptr)
      return false;
    if (!FIDELIS_TRY(deleter_.is_foreign_copy(job_.stripe, copy))) return false;
    report_.outcome.foreign_copies.push_back(copy);
    log_failure("cannot delete or replace a chunk before the commit",
                make_error(ErrorCode::kFailedPrecondition, "{} on node_id={} is of another writer",
                           format_chunk_key(make_chunk_key(copy.chunk_id())), copy.node_id()));
    return true;
  }

  /// Readers have a lost chunk decoded by the nodes of its stripe's primaries. One that does not
  /// answer must not hold the erasure back, and its cache expires.
  void discard_decoded_chunks() {
    std::set<uint32_t> node_ids;
    for (const proto::Slot& slot : job_.readable_stripe.slots())
      node_ids.insert(slot.primary().node_id());
    for (const proto::Tombstone& tombstone : job_.tombstones) node_ids.insert(tombstone.node_id());
    node_ids.erase(0);
    std::vector<std::future<Result<proto::Empty>>> responses;
    responses.reserve(node_ids.size());
    for (const uint32_t node_id : node_ids) {
      responses.push_back(
          calls_.submit_call<proto::Empty>(find_registered_address(*snapshot_, node_id),
                                           proto::DiscardDecodedChunksRequest(), kDiscardTimeout));
    }
    for (const auto& response : responses) response.wait();
  }

  void add_failed_transfer(const Transfer& transfer, const Error& error) {
    log_failure(fmt::format("transfer failed: slot_index={} is_secondary={} target_node_id={}",
                            transfer.position.slot_index, transfer.position.is_secondary,
                            transfer.target_node_id),
                error);
    report_.outcome.failed_target_node_ids.push_back(transfer.target_node_id);
  }

  void log_failure(std::string_view description, const Error& error) {
    report_.outcome.has_failed = true;
    if (error.code == ErrorCode::kCancelled) return;
    log_warning("attempt_id={:016x} stripe_index={}: {}: {}", stripe_.attempt_id(),
                stripe_.stripe_index(), description, error.message);
  }

  Catalog& catalog_;
  RpcClient& rpc_client_;
  RevisionQuorum& quorum_;
  EventLog& event_log_;
  const SnapshotPointer snapshot_;
  const LeaderTerm term_;
  CallGroup& calls_;
  ChunkDeleter& deleter_;
  ByteBudget& write_budget_;
  const StripeJob& job_;
  /// The next record to commit, and the revision that it replaces.
  proto::Stripe stripe_;
  int64_t revision_;
  JobReport report_;
  CallGroup builds_;
};

}  // namespace

JobReport execute_job(const CoordinatorContext& context, LeaderTerm term, CallGroup& calls,
                      ChunkDeleter& deleter, ByteBudget& write_budget, const StripeJob& job) {
  return JobExecution(context, term, calls, deleter, write_budget, job).run_job();
}

std::string find_registered_address(const CatalogSnapshot& snapshot, uint32_t node_id) {
  const proto::NodeRecord* node = snapshot.find_node(node_id);
  return node != nullptr ? node->address() : "";
}

void add_stripe_endpoints(const CatalogSnapshot& snapshot, const proto::Stripe& stripe,
                          google::protobuf::RepeatedPtrField<proto::NodeEndpoint>& endpoints) {
  std::set<uint32_t> node_ids;
  for (const ChunkPosition position : list_located_positions(stripe)) {
    node_ids.insert(get_chunk(stripe, position).node_id());
  }
  add_node_endpoints(snapshot, node_ids, endpoints);
}

void add_node_endpoints(const CatalogSnapshot& snapshot, const std::set<uint32_t>& node_ids,
                        google::protobuf::RepeatedPtrField<proto::NodeEndpoint>& endpoints) {
  for (const uint32_t node_id : node_ids) {
    const proto::NodeRecord* node = snapshot.find_node(node_id);
    if (node == nullptr) continue;
    proto::NodeEndpoint& endpoint = *endpoints.Add();
    endpoint.set_node_id(node->node_id());
    endpoint.set_machine(node->machine());
    endpoint.set_rack(node->rack());
    endpoint.set_address(node->address());
    endpoint.set_is_live(true);
  }
}

}  // namespace fidelis
