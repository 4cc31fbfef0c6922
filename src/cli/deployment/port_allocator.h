#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "base/result.h"

namespace fidelis {

/// Whether no process listens on this loopback port.
bool can_bind_port(unsigned port);

/// Returns `port_count` free loopback ports below the ephemeral range, where no outgoing
/// connection takes them. They are reserved for `cluster_directory` against this user's other
/// clusters, also while it is down: until it is deleted, or all newer blocks are taken too.
Result<std::vector<uint16_t>> reserve_ports(size_t port_count,
                                            const std::filesystem::path& cluster_directory);

}  // namespace fidelis
