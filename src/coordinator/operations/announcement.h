#pragma once

#include <span>
#include <string>

#include "rpc/rpc_client.h"

namespace fidelis {

/// Sends `request` to all `addresses` and waits for their calls to end: for `silent_timeout` if a
/// server sends nothing, and for `busy_timeout` while it sends keepalives, as when its disk is
/// slow.
void send_announcement(RpcClient& rpc_client, std::span<const std::string> addresses,
                       const google::protobuf::MessageLite& request, Duration silent_timeout,
                       Duration busy_timeout);

}  // namespace fidelis
