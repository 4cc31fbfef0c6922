#pragma once

#include <vector>

#include "cli/deployment/server_process.h"
#include "executor/session.h"

namespace fidelis {

/// Succeeds when each of `servers` answers, each voter among them serves the catalog and has
/// heard from each node among them, maintenance has a leader that has too, and the catalog has
/// each node's configured rack.
/// Errors: kFailedPrecondition when the catalog awaits `admin recover-catalog`; any other error
/// says what is not ready yet.
Status check_cluster_readiness(Session& session, const std::vector<ServerProcess>& servers);

/// Returns `servers` without those whose key any server of the local cluster in `root` has saved as
/// revoked, and prints a warning for each. They never become ready.
std::vector<ServerProcess> exclude_revoked_servers(const std::filesystem::path& root,
                                                   const std::string& cluster_id,
                                                   std::vector<ServerProcess> servers);

/// Waits, for at most 5 s, until the running `servers` have reloaded a changed `listed_keys`.
void wait_for_listed_keys(const std::string& cluster_id, const std::vector<ServerProcess>& servers);

}  // namespace fidelis
