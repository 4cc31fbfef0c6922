#pragma once

#include <cstddef>
#include <string>

#include "base/result.h"
#include "catalog/machine_list.h"
#include "cluster/fault_policy.h"
#include "model/machine_list_version.h"

// The quorums and the changes of the record set, as pure functions.
// docs/internals/catalog-protocol.md has the invariants.

namespace fidelis {

/// The copies of each record, and the least size of an exclusive set.
inline constexpr size_t kRecordCopyCount = 2 * kToleratedLossCount + 1;
/// With more members a running catalog tolerates more failures, and a cold start awaits more.
inline constexpr size_t kMaxRecordSetSize = 12;

/// The machines that hold the commit records. Any 4 members are a write quorum, and all but 3 are a
/// read quorum.
struct RecordSet {
  MachineListVersion version;
  MachineList members;
  /// False for a list of an earlier release, or of a cluster that has not had 7 machines yet. Any 4
  /// machines are then a write quorum.
  bool is_exclusive = false;
  /// The next members while the set changes. Each quorum then needs one of these too.
  MachineList successor;

  bool operator==(const RecordSet&) const = default;
};

RecordSet parse_record_set(const proto::MachineListRecord& record);
/// Replaces `set` if `reported`, a node's RecordStore::get_record_set(), has a later version.
void adopt_later_set(const std::string& reported, RecordSet& set);
/// As make_machine_list(). `data_holders` may include members.
proto::MachineListRecord make_set_record(const proto::MachineListRecord& previous,
                                         CatalogPosition position, const RecordSet& set,
                                         const MachineList& data_holders);

/// Returns the machines of the members and of the successor.
MachineSet list_set_machines(const RecordSet& set);
/// Counts the machines of `members` that have one of their listed nodes in `nodes`.
size_t count_members(const MachineList& members, const MachineList& nodes);
/// Counts the machines of `nodes` that contribute to a write quorum.
size_t count_witnesses(const RecordSet& set, const MachineList& nodes);
bool has_write_quorum(const RecordSet& set, const MachineList& nodes);
/// For an error about `nodes` that are no write quorum. It names the other members and the remedy.
std::string describe_missing_quorum(const RecordSet& set, const MachineList& nodes);

/// Fails unless `nodes` has 4 machines, and every node of all but 3 machines of `expected`.
/// Errors: kUnavailable, naming the other machines and their nodes.
Status check_coverage(const MachineList& expected, const MachineList& nodes);
/// Applies check_coverage() to the members and to the successor.
Status check_read_quorum(const RecordSet& set, const MachineList& nodes);

/// Returns the rack that has most of `holders`, if fewer than 3 of them are outside it although
/// `candidates` has another machine there. Otherwise the view is empty.
std::string_view find_crowded_rack(const MachineSet& holders, const MachineSet& candidates,
                                   const Topology& topology);

/// Returns the members that `set` should have: 7 that are spread over the racks, and up to 12 while
/// a cold start depends on no further rack. Writable machines come first, and then those with the
/// lowest node IDs. If `candidates` are fewer than 7, present members stay, so that a write quorum
/// never needs a larger share of the machines. `policy` has the labels of the undrained machines,
/// also of absent ones. If those are 7 racks, an absent member stays before a rack gets a fourth.
MachineList select_members(const RecordSet& set, const MachineList& candidates,
                           const MachineSet& writable_machines, const FaultPolicy& policy);
/// Returns `set` with `target` as its successor, unless it has those members or another successor.
RecordSet begin_set_change(RecordSet set, const MachineList& target);
/// Returns the position for the lists of a change. It exceeds `known`, the latest version that a
/// node has stored or reserved, even if old copies of etcd have lowered the catalog's `position`.
CatalogPosition select_change_position(CatalogPosition position, MachineListVersion known);
/// Returns the set that replaces `set`, once a write quorum has recorded `set` and its successor
/// holds every event.
RecordSet finish_set_change(const RecordSet& set);

}  // namespace fidelis
