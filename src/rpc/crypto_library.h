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

/// Keeps OpenSSL from reading openssl.cnf and from registering the legacy names of its ciphers.
/// RPC connections use neither, and they are a third of OpenSSL's set-up (journal/start-up.md). It
/// applies to the whole process, so only a program may call it, before its first use of OpenSSL.
void skip_openssl_defaults();

}  // namespace fidelis
