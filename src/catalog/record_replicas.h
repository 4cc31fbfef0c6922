#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "catalog/catalog_snapshot.h"
#include "catalog/epoch_policy.h"
#include "catalog/machine_list.h"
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

/// Which catalog records the live nodes held at one time, and access to them. Not thread-safe.
class RecordReplicas {
 public:
  /// Asks each of `live_nodes`, and leaves out those that do not answer.
  RecordReplicas(RpcClient& rpc_client, const std::vector<proto::HeartbeatRequest>& live_nodes);

  const std::vector<proto::HeartbeatRequest>& get_nodes() const { return nodes_; }
  /// Returns the nodes that have answered, which may be only some of a machine's.
  MachineList list_machines() const;
  /// Fails unless every node in `expected` has answered, on at least 4 machines and on all but 3.
  /// Errors: kUnavailable, naming the other machines and their nodes.
  Status check_coverage(const MachineList& expected) const;

  /// From now on, copies on `machines` are neither written nor counted, unless fewer than 4 other
  /// machines are writable.
  void set_drained_machines(std::set<std::string> machines);
  /// Returns list_machines() without the drained ones.
  MachineList list_undrained_machines() const;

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

  /// Returns the latest of `max_copy_count` copies; it is empty when no node holds one.
  proto::MachineListRecord read_machine_record(size_t max_copy_count = SIZE_MAX) const;
  MachineList read_machine_list(size_t max_copy_count = SIZE_MAX) const {
    return list_record_holders(read_machine_record(max_copy_count));
  }
  /// Stores `record` on every node. Errors: the first writable node's that fails.
  Status write_machine_list(const proto::MachineListRecord& record) const;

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
  /// on 4 machines of the machine list. These survive 3 losses already.
  void set_top_up_timeout(Duration timeout) { top_up_timeout_ = timeout; }
  /// Brings each event's record, in order, to 7 machines, or to all that accept it; `make_record`
  /// is called only if a copy is missing. Errors: kUnavailable when fewer than 4 machines then hold
  /// a record, or when more than 3 machines have become unreachable since the listing.
  Status replicate_events(
      uint32_t epoch_number, std::span<const proto::CatalogEvent> events,
      const std::function<proto::EventRecord(const proto::CatalogEvent&)>& make_record) const;

 private:
  using NodeList = std::vector<proto::HeartbeatRequest>;

  /// What the writes of several records share.
  struct WriteState {
    /// Read before the first write.
    std::optional<MachineList> machine_list;
    /// They are not called again, since each call to one costs a timeout.
    std::set<std::string> unreachable_machines;
  };

  /// Returns the copies that were read, by index into `nodes_`.
  template <typename Record>
  std::map<size_t, Record> read_copies(const std::string& name, size_t max_count = SIZE_MAX) const;
  template <typename Record>
  std::map<size_t, Record> fetch_copies(const std::string& name,
                                        const std::vector<size_t>& indexes) const;
  /// Returns the holders that are not drained, and if `machine_list` is given, are in it.
  std::set<std::string> list_holder_machines(const std::string& name,
                                             const MachineList* machine_list = nullptr) const;
  const MachineList& load_machine_list(WriteState& state) const;
  Status replicate_record(const proto::PutRecordRequest& request, uint64_t seed,
                          const std::function<Buffer()>& make_content, WriteState& state) const;
  /// Adds nodes' machines to `machines` until it has 7.
  /// Errors: kUnavailable once more than 3 machines are unreachable.
  Status spread_record(const proto::PutRecordRequest& request, const Buffer& content, uint64_t seed,
                       std::set<std::string>& machines, WriteState& state) const;

  RpcClient& rpc_client_;
  NodeList nodes_;
  std::set<std::string> drained_machines_;
  Duration top_up_timeout_ = Duration::max();
  /// Indexes into `nodes_`. They have failed a read, and are asked only if no other copy suffices.
  std::set<size_t> unreliable_indexes_;
  RecordSummary listing_;
  /// Indexes into `nodes_` by record name.
  std::map<std::string, std::vector<size_t>> holders_;
};

}  // namespace fidelis
