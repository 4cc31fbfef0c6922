#pragma once

#include <cstdint>
#include <string>
#include <tuple>

#include "proto/catalog.pb.h"

namespace fidelis {

/// The name of the record that holds a proto::MachineListRecord.
inline const std::string kMachineListName = "machines";
/// The name of the record with the highest version that a change of the record set has reserved. It
/// holds a proto::MachineListRecord without machines.
inline const std::string kReservedVersionName = "reserved_version";

/// Ends each message about a record set without a write quorum.
inline const std::string kRecordQuorumRemedy =
    "start the record set's members or free their disks; if they are lost, run "
    "`fidelis admin recover-catalog --allow-incomplete`";

using MachineListVersion = std::tuple<uint32_t, int64_t, uint64_t>;

inline MachineListVersion get_list_version(const proto::MachineListRecord& record) {
  return {record.epoch_number(), record.revision(), record.write_count()};
}

}  // namespace fidelis
