#pragma once

#include <openssl/types.h>

namespace fidelis {

/// Returns the OpenSSL library context of all RPC connections. It lives until the process exits.
/// Thread-safe.
///
/// It offers only what the connections use: P-256 certificates, X25519, SHA-256 and AES-128-GCM.
/// OpenSSL 3.0 tries every key decoder against every key type for each certificate that it parses,
/// so a short list makes a handshake several times cheaper (journal/transport.md). The algorithms
/// are OpenSSL's own, except for the cipher of rpc/vector_gcm.h.
OSSL_LIB_CTX* get_crypto_library();

}  // namespace fidelis
