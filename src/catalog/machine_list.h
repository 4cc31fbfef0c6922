#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "catalog/epoch_policy.h"
#include "proto/catalog.pb.h"

// The encoding and the order of the record `machines`, as pure functions.

namespace fidelis {

/// Node IDs by machine.
using MachineList = std::map<std::string, std::set<uint32_t>>;

/// One node's copy.
struct MachineListCopy {
  std::string machine;
  bool is_writable = true;
  proto::MachineListRecord record;
};

bool has_node(const MachineList& machines, const std::string& machine, uint32_t node_id);

/// Returns the nodes that hold the records. A list of an earlier release has no node IDs.
MachineList list_record_holders(const proto::MachineListRecord& record);
/// Adds the other holders of chunks to list_record_holders().
MachineList list_data_holders(const proto::MachineListRecord& record);

/// Returns a record that replaces `previous`, and any that an earlier `position` has written.
proto::MachineListRecord make_machine_list(const proto::MachineListRecord& previous,
                                           CatalogPosition position, const MachineList& machines,
                                           const MachineList& other_chunk_holders = {});

/// Returns the latest list, or an empty one without `copies`. Among lists of one version, such as
/// those of earlier releases, it is the one that most machines hold, unless more than 3 of the
/// machines that it names have replaced it. If more than 3 of them lack it, it yields to a list
/// that all but 3 of its own machines hold, at least 4 on writable disks.
proto::MachineListRecord select_machine_list(const std::vector<MachineListCopy>& copies);

}  // namespace fidelis
