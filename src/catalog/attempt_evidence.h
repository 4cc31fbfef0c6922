#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "catalog/coordinator_context.h"
#include "catalog/record_set.h"
#include "proto/deletion.pb.h"

namespace fidelis {

/// What the nodes have recorded about one ingest attempt, independently of the catalog.
///
/// An abort writes its record and then looks for the commit; a commit writes its records and then
/// looks for the abort. So when two catalogs disagree, at most one of the two succeeds.
class AttemptEvidence {
 public:
  using NodeList = std::vector<proto::HeartbeatRequest>;
  /// Succeeds when `nodes` are a read quorum of the record set.
  using CoverageCheck = std::function<Status(const NodeList& nodes)>;

  AttemptEvidence(RpcClient& rpc_client, NodeList live_nodes, CoverageCheck check_coverage,
                  uint64_t attempt_id)
      : rpc_client_(rpc_client),
        live_nodes_(std::move(live_nodes)),
        check_coverage_(std::move(check_coverage)),
        attempt_id_(attempt_id) {}
  AttemptEvidence(const CoordinatorContext& context, uint64_t attempt_id);

  /// Succeeds when 4 machines hold an event that wrote exactly `record`, or when `record` is an
  /// abort and a read quorum holds no event of the attempt; the live nodes then record the abort.
  /// Errors: kFailedPrecondition for an abort that an event contradicts; kUnavailable, also while
  /// the event is pending in the context's catalog, since readers still get its withdrawn cells.
  Status confirm_record(const proto::BatchRecord& record) const;

  /// For a commit, after its records are written and before its acknowledgment.
  /// Errors: kFailedPrecondition when a node has recorded the abort; kUnavailable.
  Status check_not_aborted() const;

  /// Succeeds when a read quorum holds no commit of the attempt.
  /// Errors: kFailedPrecondition when one does; kUnavailable.
  Status check_not_committed() const;

 private:
  struct Responses {
    NodeList nodes;
    /// Parallel to `nodes`.
    std::vector<proto::GetAttemptEvidenceResponse> messages;

    std::set<std::string> list_machines(
        const std::function<bool(const proto::GetAttemptEvidenceResponse&)>& predicate) const;
  };

  /// Leaves out the nodes that fail.
  Responses collect_responses(proto::GetAttemptEvidenceRequest request) const;
  Status check_absence_of_events(const Responses& responses) const;

  RpcClient& rpc_client_;
  const NodeList live_nodes_;
  const CoverageCheck check_coverage_;
  const uint64_t attempt_id_;
  /// May be null.
  const CoordinatorContext* context_ = nullptr;
};

/// Copies each abort that a member or a next member of `set` has recorded to the others in `nodes`.
/// Errors: kUnavailable unless a write quorum then has them all.
Status replicate_aborts(RpcClient& rpc_client, AttemptEvidence::NodeList nodes,
                        const RecordSet& set);

}  // namespace fidelis
