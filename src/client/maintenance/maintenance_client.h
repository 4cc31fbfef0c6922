#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/progress.h"
#include "executor/session.h"
#include "proto/maintenance.pb.h"

/// Calls to the maintenance leader, through any coordinator. All block. Those that change
/// anything need the admin role.
namespace fidelis {

/// Reflects every node that has died, and every change that was acknowledged, before the call.
Result<proto::ClusterStatus> fetch_cluster_status(Session& session);

/// Returns once every chunk exists on a live machine and no other maintenance is due. Meanwhile,
/// repairs do not wait for machines to return. `progress` counts chunks.
/// Errors: kTimeout, which says what remains.
Status wait_until_settled(Session& session, std::optional<Duration> timeout,
                          const ProgressCallback& progress = {});

/// Returns the machines that `request` names, if stopping them now fails no scan or ingest.
/// Errors: kFailedPrecondition, which says what would fail; kNotFound for an unknown name.
Result<std::vector<std::string>> check_stop(Session& session,
                                            const proto::CheckStopRequest& request);

/// The setting survives restarts. After a pause has returned, no chunk is built or moved.
Status request_maintenance_pause(Session& session, bool is_paused);

/// Returns once a full pass that started after the call has ended; repairs may still be running.
Result<proto::ScrubStatus> scrub_cluster(Session& session, const ProgressCallback& progress = {});

/// Moves every chunk off `machine`, and returns once the cluster has settled. The machine receives
/// no chunks from then on, even if this call is interrupted. `progress` counts chunks. Errors:
/// kNotFound; kFailedPrecondition when too few machines would remain, or while maintenance is
/// paused.
Status drain_machine(Session& session, const std::string& machine,
                     const ProgressCallback& progress = {});

/// Lets a drained machine receive chunks again.
Status undrain_machine(Session& session, const std::string& machine);

}  // namespace fidelis
