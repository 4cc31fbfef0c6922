#pragma once

#include <openssl/ssl.h>

#include <cstdint>

#include "base/result.h"

/// Lets programs refuse other wire versions by name (docs/internals/format/wire.md).
namespace fidelis {

/// Makes the clients of `context` offer this wire version by ALPN, and its servers select it.
void configure_wire_version(SSL_CTX& context);

/// For a client after its handshake. Errors: kUnavailable, so that one server of another version
/// counts as a machine that is down.
Status check_server_wire_version(const SSL& connection);

/// For a server, with the version of a request's frame. Errors: kUnsupported.
Status check_client_wire_version(uint8_t wire_version);

}  // namespace fidelis
