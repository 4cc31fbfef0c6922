#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "catalog/catalog_snapshot.h"
#include "catalog/epoch_policy.h"
#include "proto/coordinator.pb.h"
#include "rpc/rpc_client.h"

namespace fidelis {
namespace proto {
class PutRecordRequest;
}  // namespace proto

/// Which catalog records the live nodes held at one time, and access to them. Not thread-safe.
class RecordReplicas {
 public:
  /// Asks each of `live_nodes`, and leaves out those that do not answer.
  RecordReplicas(RpcClient& rpc_client, const std::vector<proto::HeartbeatRequest>& live_nodes);

  const std::vector<proto::HeartbeatRequest>& get_nodes() const { return nodes_; }
  std::set<std::string> list_machines() const;

  /// Lacks the watermark.
  const RecordSummary& get_listing() const { return listing_; }
  /// Reads the watermarks too.
  RecordSummary read_summary() const;

  /// Claims `epoch_number` on every node. Errors: kUnavailable unless all grant it.
  Status claim_epoch(uint32_t epoch_number) const;

  // Each write fails with kUnavailable once a node refuses its epoch number.

  /// Stores a watermark on 7 machines, as far as they accept it. Errors: kUnavailable when more
  /// than 3 machines have become unreachable since the listing.
  Status write_watermark(CatalogPosition position) const;

  /// Returns the machine list that most nodes hold; it is empty when none holds one.
  std::set<std::string> read_machine_list() const;
  /// Stores list_machines() on every node. Errors: the first node's that fails.
  Status write_machine_list(uint32_t epoch_number) const;

  /// Returns each listed event record, those with more copies first. Errors: kUnavailable.
  Result<std::vector<proto::EventRecord>> read_events() const;
  /// Brings each event's record, in order, to 7 machines, or to all that accept it; `make_record`
  /// is called only if a copy is missing. Errors: kUnavailable when fewer than 4 machines then hold
  /// a record, or when more than 3 machines have become unreachable since the listing.
  Status replicate_events(
      uint32_t epoch_number, std::span<const proto::CatalogEvent> events,
      const std::function<proto::EventRecord(const proto::CatalogEvent&)>& make_record) const;

 private:
  using NodeList = std::vector<proto::HeartbeatRequest>;

  template <typename Record>
  std::vector<Record> read_copies(const std::string& name, size_t max_count = SIZE_MAX) const;
  /// Adds nodes' machines to `machines` until it has 7. Skips `unreachable_machines` and extends
  /// it, since each call to one costs a timeout. Errors: kUnavailable once it has more than 3.
  Status spread_record(const proto::PutRecordRequest& request, const Buffer& content, uint64_t seed,
                       std::set<std::string>& machines,
                       std::set<std::string>& unreachable_machines) const;

  RpcClient& rpc_client_;
  NodeList nodes_;
  RecordSummary listing_;
  /// Indexes into `nodes_` by record name.
  std::map<std::string, std::vector<size_t>> holders_;
};

}  // namespace fidelis
