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

using MachineListVersion = std::tuple<uint32_t, int64_t, uint64_t>;

inline MachineListVersion get_list_version(const proto::MachineListRecord& record) {
  return {record.epoch_number(), record.revision(), record.write_count()};
}

}  // namespace fidelis
