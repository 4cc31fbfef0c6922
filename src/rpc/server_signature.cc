#include "rpc/server_signature.h"

#include <limits>

#include "base/bytes.h"
#include "rpc/certificate.h"
#include "rpc/server_trust.h"

namespace fidelis {
namespace {

std::shared_ptr<EVP_MD_CTX> create_digest_context() { return {EVP_MD_CTX_new(), EVP_MD_CTX_free}; }

}  // namespace

Result<proto::ServerSignature> sign_message(TlsContext& context, std::string_view message) {
  const SslPointer connection = context.create_connection();
  EVP_PKEY* const key = SSL_get_privatekey(connection.get());
  size_t size_bytes = EVP_PKEY_get_size(key);
  Bytes value(size_bytes);
  const auto digest = create_digest_context();
  if (EVP_DigestSignInit(digest.get(), nullptr, EVP_sha256(), nullptr, key) != 1 ||
      EVP_DigestSign(digest.get(), value.data(), &size_bytes, view_as_bytes(message).data(),
                     message.size()) != 1) {
    return make_openssl_error("sign a message");
  }
  proto::ServerSignature signature;
  signature.set_value(value.data(), size_bytes);
  signature.set_certificates(format_certificate(*SSL_get_certificate(connection.get())));
  STACK_OF(X509)* chain = nullptr;
  SSL_get0_chain_certs(connection.get(), static_cast<void*>(&chain));
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    signature.mutable_certificates()->append(format_certificate(*sk_X509_value(chain, index)));
  }
  return signature;
}

Result<std::string> verify_server_signature(TlsContext& context, std::string_view message,
                                            const proto::ServerSignature& signature) {
  const SslPointer connection = context.create_connection();
  const SSL_CTX* const configuration = SSL_get_SSL_CTX(connection.get());
  const auto chain =
      verify_certificate_chain(signature.certificates(), *SSL_CTX_get_cert_store(configuration));
  if (!chain) {
    return make_error(ErrorCode::kPermissionDenied, "no trusted root has signed the certificate");
  }
  const ByteSpan value = view_as_bytes(signature.value());
  const auto digest = create_digest_context();
  if (EVP_DigestVerifyInit(digest.get(), nullptr, EVP_sha256(), nullptr,
                           X509_get0_pubkey(sk_X509_value(chain.get(), 0))) != 1 ||
      EVP_DigestVerify(digest.get(), value.data(), value.size(), view_as_bytes(message).data(),
                       message.size()) != 1) {
    return make_openssl_error("verify a signature");
  }
  PeerIdentity signer = FIDELIS_TRY(get_chain_identity(chain.get(), *configuration));
  if (signer.role != Role::kServer) {
    return make_error(ErrorCode::kPermissionDenied, "\"{}\" is no server", signer.name);
  }
  signer.expiry_unix_seconds = std::numeric_limits<int64_t>::max();
  FIDELIS_TRY(check_connection_peer(signer));
  return signer.name;
}

}  // namespace fidelis
