#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "catalog/catalog_snapshot.h"
#include "catalog/epoch_policy.h"
#include "catalog/record_set.h"
#include "proto/coordinator.pb.h"
#include "rpc/rpc_client.h"

namespace fidelis {
namespace proto {
class PutRecordRequest;
}  // namespace proto

/// A write reads this many copies of the machine list, and not one from each of a thousand nodes.
inline constexpr size_t kMachineListSampleSize = 15;

/// Returns the nodes that would hold the record of event `sequence` if all of `machines` were live.
std::set<uint32_t> list_preferred_holders(const MachineList& machines, uint64_t sequence);

MachineList group_by_machine(std::span<const proto::HeartbeatRequest> nodes);

/// Which catalog records the live nodes held at one time, and access to them. Not thread-safe.
class RecordReplicas {
 public:
  /// Asks each of `live_nodes`, and leaves out those that do not answer.
  RecordReplicas(RpcClient& rpc_client, const std::vector<proto::HeartbeatRequest>& live_nodes);

  const std::vector<proto::HeartbeatRequest>& get_nodes() const { return nodes_; }
  /// Returns the nodes that have answered, which may be only some of a machine's.
  MachineList list_machines() const { return group_by_machine(nodes_); }
  /// Counts the distinct labels of those nodes.
  uint32_t count_racks() const { return policy_.get_topology().get_racks().size(); }
  Status check_coverage(const MachineList& expected) const {
    return fidelis::check_coverage(expected, list_machines());
  }

  /// From now on, copies on `machines` count only as those of members, unless fewer than 4 other
  /// machines are writable.
  void set_drained_machines(std::set<std::string> machines);
  /// Returns list_machines() without the drained ones.
  MachineList list_undrained_machines() const;
  /// Applies select_members() to list_undrained_machines(), with the labels of absent machines from
  /// `snapshot`.
  MachineList select_members(const RecordSet& set, const CatalogSnapshot& snapshot) const;

  /// Whether a node has an event or a machine list.
  bool has_records() const;
  /// Lacks the watermark.
  const RecordSummary& get_listing() const { return listing_; }
  /// Reads the watermarks too.
  RecordSummary read_summary() const;

  /// Claims `epoch_number` on every node. Errors: kUnavailable unless all grant it.
  Status claim_epoch(uint32_t epoch_number) const;

  // Each write fails with kUnavailable once a node refuses its epoch number.

  /// Stores a watermark on 7 members, as far as they accept it. Errors: kUnavailable when more
  /// than 3 machines have become unreachable since the listing, or `requires_quorum` is in vain.
  Status write_watermark(CatalogPosition position, bool is_paused, bool requires_quorum) const;

  /// Returns the latest of `max_copy_count` copies; it is empty when no node holds one.
  proto::MachineListRecord read_machine_record(size_t max_copy_count = SIZE_MAX) const;
  MachineList read_machine_list(size_t max_copy_count = SIZE_MAX) const {
    return list_record_holders(read_machine_record(max_copy_count));
  }
  /// Reads a sample of the copies. Errors: kUnavailable when none of them is readable.
  Result<RecordSet> read_record_set() const;
  /// Call when no copy of the list was read. Errors: kUnavailable if 4 machines have listed one.
  Status check_absence_of_list() const;
  /// Stores `record` on every node. Errors: the first writable node's that fails.
  Status write_machine_list(const proto::MachineListRecord& record) const;
  /// Applies select_change_position() to `previous` and to every node's reserved version.
  CatalogPosition read_change_position(CatalogPosition position,
                                       const proto::MachineListRecord& previous) const;
  /// Reserves the version of `position` on every node. Errors: kUnavailable unless a write quorum
  /// of `set` stores it, and no node has reserved it or a later one.
  Status reserve_version(CatalogPosition position, const RecordSet& set) const;
  /// Sends `record` to every node. Errors: kUnavailable unless a write quorum of its set stores it
  /// and no node has a later one.
  Status record_successor(const proto::MachineListRecord& record) const;

  /// Returns the names in all history records. Errors: kUnavailable.
  Result<std::set<std::string>> read_history_names() const;
  /// Replicates the history record of a catalog's `events` like an event's record. Does nothing if
  /// each of them has the digest of the previous one.
  Status replicate_history(uint32_t epoch_number,
                           std::span<const proto::CatalogEvent> events) const;

  /// Returns the most complete copy of an event's record, or an empty record if none is listed. A
  /// copy that is unreadable or lacks the paged content counts as missing from then on.
  /// Errors: kUnavailable when no copy is readable, or, unless `allows_incomplete`, when an
  /// unreadable one may be the only one with the content.
  Result<proto::EventRecord> read_event(const std::string& name, bool allows_incomplete = false);
  /// Reads each listed event record, and returns those with more copies first.
  Result<std::vector<proto::EventRecord>> read_events(bool allows_incomplete = false);
  /// Limits the time that replicate_events() spends on records other than the last, once they are
  /// on 4 members of the record set. These survive 3 losses already.
  void set_top_up_timeout(Duration timeout) { top_up_timeout_ = timeout; }
  /// Brings each event's record, in order, to 7 members, and to other machines if fewer accept it;
  /// `make_record` is called only if a copy is missing. Errors: kUnavailable when no write quorum
  /// then holds a record, or when more than 3 machines have become unreachable since the listing.
  Status replicate_events(
      uint32_t epoch_number, std::span<const proto::CatalogEvent> events,
      const std::function<proto::EventRecord(const proto::CatalogEvent&)>& make_record) const;

  MachineList list_holders(const std::string& name) const;

 private:
  using NodeList = std::vector<proto::HeartbeatRequest>;

  /// Nodes of which 7 machines are to hold each record.
  struct NodeGroup {
    MachineList machines;
    /// Those that have answered.
    std::vector<const proto::HeartbeatRequest*> nodes;
    /// The machines of those that are writable.
    MachineSet writable_machines;
  };

  /// What the writes of several records share.
  struct WriteState {
    RecordSet set;
    /// The members, the successor, and all nodes that are not drained.
    std::vector<NodeGroup> groups;
    /// They are not called again, since each call to one costs a timeout.
    MachineSet unreachable_machines;
    /// One of their disks has failed a write in a slow round. The others are tried only for a
    /// quorum.
    MachineSet slow_machines;
    /// After a round that has waited for a hung disk, the next ones tolerate the remaining faults.
    size_t spare_count = 0;
    /// Fails once a record is on 4 machines that are no write quorum. The later records are still
    /// written, because a forced recovery has only these copies.
    Status quorum_status;
  };

  /// Returns the copies that were read, by index into `nodes_`.
  template <typename Record>
  std::map<size_t, Record> read_copies(const std::string& name, size_t max_count = SIZE_MAX) const;
  template <typename Record>
  std::map<size_t, Record> fetch_copies(const std::string& name,
                                        const std::vector<size_t>& indexes) const;
  std::vector<Result<Reply<proto::Empty>>> broadcast_record(
      const std::string& name, const proto::MachineListRecord& record) const;
  Status write_to_quorum(const std::string& name, const proto::MachineListRecord& record,
                         const RecordSet& set) const;
  /// Applies find_crowded_rack() to the machines of `group`.
  std::string_view find_crowded_rack(const NodeGroup& group, const MachineList& holders) const;
  /// Reads the record set, which must follow the commit of the events to be written.
  Result<WriteState> begin_writes() const;
  Status replicate_record(const proto::PutRecordRequest& request, uint64_t seed,
                          const std::function<Buffer()>& make_content, WriteState& state) const;
  /// Adds nodes to `holders` until it has 7 machines of each group, and 3 outside any one rack.
  /// Errors: kUnavailable once the unreachable machines are more than the policy tolerates.
  Status spread_record(const proto::PutRecordRequest& request, uint64_t seed,
                       const std::function<Buffer()>& make_content, MachineList& holders,
                       WriteState& state) const;
  Status write_copies(const proto::PutRecordRequest& request, const Buffer& content,
                      const NodeList& targets, MachineList& holders, WriteState& state) const;

  RpcClient& rpc_client_;
  NodeList nodes_;
  FaultPolicy policy_;
  std::set<std::string> drained_machines_;
  Duration top_up_timeout_ = Duration::max();
  /// Indexes into `nodes_`. They have failed a read, and are asked only if no other copy suffices.
  std::set<size_t> unreliable_indexes_;
  RecordSummary listing_;
  /// Indexes into `nodes_` by record name.
  std::map<std::string, std::vector<size_t>> holders_;
};

}  // namespace fidelis
