#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "catalog/catalog_snapshot.h"
#include "proto/coordinator.pb.h"
#include "rpc/rpc_client.h"

namespace fidelis {

/// The cluster tolerates this many lost machines.
inline constexpr size_t kToleratedLossCount = 3;

/// Returns "event.SEQUENCE.DIGEST". The digest tells apart two events with one sequence, which an
/// event that was lost before its acknowledgment can cause.
std::string make_record_name(const proto::CatalogEvent& event);

/// Orders states of the catalog, also across recoveries.
struct CatalogPosition {
  uint64_t sequence = 0;
  int64_t revision = 0;

  static CatalogPosition from_snapshot(const CatalogSnapshot& snapshot) {
    return {snapshot.get_last_sequence(), snapshot.get_revision()};
  }
  auto operator<=>(const CatalogPosition&) const = default;
};

/// Which catalog records the live nodes held at one time, and access to them. Not thread-safe.
class RecordSurvey {
 public:
  /// Asks each of `live_nodes`, and leaves out those that do not answer.
  RecordSurvey(RpcClient& rpc_client, const std::vector<proto::HeartbeatRequest>& live_nodes);

  const std::vector<proto::HeartbeatRequest>& get_nodes() const { return nodes_; }
  std::set<std::string> list_machines() const;

  /// Returns the latest position that an event's record or a watermark proves.
  CatalogPosition read_position() const;
  /// Stores a watermark on 7 machines, as far as they accept it. Errors: kUnavailable when more
  /// than 3 machines have become unreachable since the survey.
  Status write_watermark(CatalogPosition position) const;

  /// Returns the machine list that most nodes hold; it is empty when none holds one.
  std::set<std::string> read_machine_list() const;
  /// Stores list_machines() on every node. Errors: the first node's that fails.
  Status write_machine_list() const;

  /// Errors: kNotFound when no node holds a valid record of `sequence`.
  Result<proto::EventRecord> read_event(uint64_t sequence) const;
  /// Brings each event's record, in order, to 7 machines, or to all that accept it; `make_record`
  /// is called only if a copy is missing. Errors: kUnavailable when fewer than 4 machines then hold
  /// a record, or when more than 3 machines have become unreachable since the survey.
  Status replicate_events(
      std::span<const proto::CatalogEvent> events,
      const std::function<proto::EventRecord(const proto::CatalogEvent&)>& make_record) const;

 private:
  using NodeList = std::vector<proto::HeartbeatRequest>;

  template <typename Record>
  std::vector<Record> read_copies(const std::string& name) const;
  /// Adds nodes' machines to `machines` until it has 7. Skips `unreachable_machines` and extends
  /// it, since each call to one costs a timeout. Errors: kUnavailable once it has more than 3.
  Status spread_record(const std::string& name, const Buffer& content, uint64_t seed,
                       std::set<std::string>& machines,
                       std::set<std::string>& unreachable_machines) const;
  std::vector<Result<Reply<proto::Empty>>> put_record(const NodeList& nodes,
                                                      const std::string& name,
                                                      const Buffer& content) const;

  RpcClient& rpc_client_;
  NodeList nodes_;
  /// Indexes into `nodes_` by record name.
  std::map<std::string, std::vector<size_t>> holders_;
};

}  // namespace fidelis
