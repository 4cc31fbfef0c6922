#pragma once

#include <string>
#include <string_view>

#include "proto/node.pb.h"
#include "rpc/tls_context.h"

/// Lets a server vouch for a message to one that it has no connection to. Both functions use the
/// certificate and the roots of `context`'s next connection.
namespace fidelis {

Result<proto::ServerSignature> sign_message(TlsContext& context, std::string_view message);

/// Returns the signer's name. Fails unless check_connection_peer() accepts it as a server, whatever
/// its certificate's dates, so that no clock matters.
Result<std::string> verify_server_signature(TlsContext& context, std::string_view message,
                                            const proto::ServerSignature& signature);

}  // namespace fidelis
