#pragma once

#include <string>

#include "proto/maintenance.pb.h"

/// The lines of `fidelis status` on free space.
namespace fidelis {

std::string format_node_disks(const proto::ClusterStatus& status);
std::string format_catalog_disks(const proto::ClusterStatus& status);
/// Describes the database that is nearest to its quota, and the alarms.
std::string format_catalog_quota(const proto::ClusterStatus& status);

}  // namespace fidelis
