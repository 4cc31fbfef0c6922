#include "catalog/attempt_evidence.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/digest.h"
#include "catalog/catalog_guard.h"
#include "catalog/catalog_keys.h"
#include "catalog/node_calls.h"
#include "catalog/pending_events.h"

namespace fidelis {
namespace {

constexpr Duration kEvidenceTimeout = 10s;

Status check_publication(const CoordinatorContext& context, const proto::BatchRecord& record) {
  const SnapshotPointer snapshot = FIDELIS_TRY(context.catalog.synchronize_snapshot());
  const std::string value = record.SerializeAsString();
  for (const proto::CatalogEvent& event : list_pending_events(*snapshot)) {
    if (std::ranges::count(event.writes(), value, &proto::CatalogWrite::value) == 0) continue;
    return make_error(ErrorCode::kUnavailable,
                      "the event of sequence={} in batch_name={} is pending", event.sequence(),
                      record.batch_name());
  }
  return context.quorum.confirm_revision(get_event_revision(*snapshot));
}

}  // namespace

AttemptEvidence::AttemptEvidence(const CoordinatorContext& context, uint64_t attempt_id)
    : AttemptEvidence(
          context.session.get_rpc_client(), context.registry.list_live_nodes(),
          [&context](const NodeList& nodes) {
            return check_replica_coverage(context,
                                          RecordReplicas(context.session.get_rpc_client(), nodes));
          },
          attempt_id) {
  context_ = &context;
}

Status AttemptEvidence::confirm_record(const proto::BatchRecord& record) const {
  if (context_ != nullptr && record.state() != proto::BATCH_STATE_ABORTED) {
    FIDELIS_TRY(check_publication(*context_, record));
  }
  proto::GetAttemptEvidenceRequest request;
  request.set_batch_key(make_batch_key(attempt_id_));
  const Responses responses = collect_responses(request);
  const std::string digest =
      compute_digest(view_as_bytes(record.SerializeAsString())).serialize_bytes();
  const std::set<std::string> holders = responses.list_machines([&](const auto& response) {
    return std::ranges::count(response.record_digests(), digest) != 0;
  });
  if (holders.size() > kToleratedLossCount) return {};
  if (record.state() != proto::BATCH_STATE_ABORTED) {
    return make_error(ErrorCode::kUnavailable,
                      "the withdrawal in batch_name={} is on machine_count={}, and needs {}",
                      record.batch_name(), holders.size(), kToleratedLossCount + 1);
  }
  FIDELIS_TRY(check_absence_of_events(responses));
  request.set_records_abort(true);
  return check_absence_of_events(collect_responses(request));
}

Status AttemptEvidence::check_not_aborted() const {
  const Responses responses = collect_responses({});
  if (std::ranges::any_of(responses.messages, &proto::GetAttemptEvidenceResponse::has_abort)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the nodes have recorded an abort of attempt_id={:016x}, so its chunks may "
                      "be deleted; withdraw the batch and ingest it again",
                      attempt_id_);
  }
  // An abort is on a read quorum of the record set.
  RecordSet set;
  for (const auto& response : responses.messages) adopt_later_set(response.record_set(), set);
  const MachineList nodes = group_by_machine(responses.nodes);
  if (has_write_quorum(set, nodes)) return {};
  return make_error(ErrorCode::kUnavailable,
                    "too few machines have reported no abort of attempt_id={:016x}: {}",
                    attempt_id_, describe_missing_quorum(set, nodes));
}

Status AttemptEvidence::check_not_committed() const {
  proto::GetAttemptEvidenceRequest request;
  request.set_batch_key(make_batch_key(attempt_id_));
  const Responses responses = collect_responses(request);
  if (std::ranges::none_of(responses.messages, &proto::GetAttemptEvidenceResponse::has_commit)) {
    return check_coverage_(responses.nodes);
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "a node holds the commit record of attempt_id={:016x}", attempt_id_);
}

std::set<std::string> AttemptEvidence::Responses::list_machines(
    const std::function<bool(const proto::GetAttemptEvidenceResponse&)>& predicate) const {
  std::set<std::string> machines;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (predicate(messages[index])) machines.insert(nodes[index].machine());
  }
  return machines;
}

AttemptEvidence::Responses AttemptEvidence::collect_responses(
    proto::GetAttemptEvidenceRequest request) const {
  request.set_attempt_id(attempt_id_);
  auto replies = call_nodes<proto::GetAttemptEvidenceResponse>(rpc_client_, live_nodes_, request,
                                                               {.timeout = kEvidenceTimeout});
  Responses responses;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index]) continue;
    responses.nodes.push_back(live_nodes_[index]);
    responses.messages.push_back(std::move(replies[index]->message));
  }
  return responses;
}

Status AttemptEvidence::check_absence_of_events(const Responses& responses) const {
  const std::set<std::string> holders = responses.list_machines(
      [](const auto& response) { return !response.record_digests().empty(); });
  if (holders.empty()) return check_coverage_(responses.nodes);
  return make_error(ErrorCode::kFailedPrecondition,
                    "the catalog lists attempt_id={:016x} as aborted, but its commit record is on "
                    "machines=[{}]",
                    attempt_id_, fmt::join(holders, ", "));
}

Status replicate_aborts(RpcClient& rpc_client, AttemptEvidence::NodeList nodes,
                        const RecordSet& set) {
  const MachineSet members = list_set_machines(set);
  std::erase_if(nodes, [&](const auto& node) {
    return set.is_exclusive && !members.contains(node.machine());
  });
  std::set<uint64_t> attempt_ids;
  const auto exchange_aborts = [&](const AttemptEvidence::NodeList& targets) {
    proto::ExchangeAbortsRequest request;
    request.mutable_attempt_ids()->Assign(attempt_ids.begin(), attempt_ids.end());
    return call_nodes<proto::ExchangeAbortsResponse>(rpc_client, targets, request,
                                                     {.timeout = kEvidenceTimeout});
  };
  const auto listings = exchange_aborts(nodes);
  for (const auto& listing : listings) {
    if (!listing) continue;
    attempt_ids.insert(listing->message.attempt_ids().begin(),
                       listing->message.attempt_ids().end());
  }
  AttemptEvidence::NodeList holders;
  AttemptEvidence::NodeList targets;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!listings[index]) continue;
    const bool has_all =
        std::cmp_equal(listings[index]->message.attempt_ids_size(), attempt_ids.size());
    (has_all ? holders : targets).push_back(nodes[index]);
  }
  const auto replies = exchange_aborts(targets);
  for (size_t index = 0; index < targets.size(); ++index) {
    if (replies[index]) holders.push_back(targets[index]);
  }
  const MachineList machines = group_by_machine(holders);
  if (has_write_quorum(set, machines)) return {};
  return make_error(ErrorCode::kUnavailable, "too few machines have recorded abort_count={}: {}",
                    attempt_ids.size(), describe_missing_quorum(set, machines));
}

}  // namespace fidelis
