#pragma once

#include "catalog/catalog_snapshot.h"
#include "cluster/topology.h"
#include "maintenance/placement/stripe_table.h"
#include "proto/maintenance.pb.h"

/// The parts of `admin check-stop`.
namespace fidelis {

/// Errors: kNotFound for an unknown machine or rack; kInvalidArgument when `request` names none.
Result<MachineSet> resolve_stopped_machines(const proto::CheckStopRequest& request,
                                            const proto::ClusterStatus& status);

/// Describes how scans or ingests would lack chunks or disks without `machines`.
std::vector<std::string> list_storage_obstacles(const MachineSet& machines,
                                                const CatalogSnapshot& snapshot,
                                                const StripeTable& table);

/// Errors: kFailedPrecondition unless a quorum of healthy voters is outside `machines`.
Status check_remaining_voters(const MachineSet& machines, const proto::ClusterStatus& status);

/// Errors: kFailedPrecondition unless a write quorum of the record set is live outside `machines`.
Status check_remaining_members(const MachineSet& machines, const proto::ClusterStatus& status);

}  // namespace fidelis
