#pragma once

#include <cstdint>
#include <string>
#include <tuple>

#include "proto/catalog.pb.h"

namespace fidelis {

/// The name of the record that holds a proto::MachineListRecord.
inline const std::string kMachineListName = "machines";

using MachineListVersion = std::tuple<uint32_t, int64_t, uint64_t>;

inline MachineListVersion get_list_version(const proto::MachineListRecord& record) {
  return {record.epoch_number(), record.revision(), record.write_count()};
}

}  // namespace fidelis
