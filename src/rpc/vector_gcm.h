#pragma once

#include <openssl/core.h>

namespace fidelis {

/// Returns AES-128-GCM from Intel's IPsec Multi-Buffer library as the functions of an OpenSSL
/// cipher, or null when the CPU or the build lacks its VAES code, or FIDELIS_SIMD excludes AVX-512.
/// OpenSSL 3.0 uses 128-bit vectors, which take several times as long (journal/transport.md).
///
/// It has what TLS 1.3 needs: 12-byte nonces, associated data in one call, and 16-byte tags.
const OSSL_DISPATCH* get_vector_gcm_functions();

template <typename Function>
OSSL_DISPATCH make_dispatch_entry(int function_id, Function* function) {
  return {function_id, reinterpret_cast<void (*)()>(function)};
}

}  // namespace fidelis
