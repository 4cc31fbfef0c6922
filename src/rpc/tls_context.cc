#include "rpc/tls_context.h"

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include "rpc/crypto_library.h"
#include "rpc/wire_version.h"

namespace fidelis {
namespace {

/// Several records per recv(2).
constexpr size_t kReadBufferBytes = 128 << 10;

void configure_protocol(SSL_CTX* context) {
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  // The cheapest suite and key exchange; P-384 would cost five times as much per handshake.
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set1_groups_list(context, "X25519");
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, kReadBufferBytes);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  configure_wire_version(*context);
}

/// OpenSSL parses a certificate's extensions on first use, which would be inside concurrent
/// handshakes.
void parse_extensions(SSL_CTX* context) {
  X509_check_purpose(SSL_CTX_get0_certificate(context), -1, 0);
  STACK_OF(X509)* authorities = X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(context));
  for (int index = 0; index < sk_X509_num(authorities); ++index) {
    X509_check_purpose(sk_X509_value(authorities, index), -1, 0);
  }
  sk_X509_pop_free(authorities, X509_free);
}

Status check_loaded(int result, const std::filesystem::path& path) {
  if (result == 1) return {};
  return make_error(ErrorCode::kInvalidArgument, "cannot load {}: {}", path.string(),
                    take_openssl_error());
}

std::string get_subject_entry(const X509* certificate, int identifier) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, identifier, -1);
  if (index < 0) return "";
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<size_t>(ASN1_STRING_length(value))};
}

std::string get_serial_number(const X509* certificate) {
  const ASN1_INTEGER* number = X509_get0_serialNumber(certificate);
  std::string text;
  for (int index = 0; index < ASN1_STRING_length(number); ++index) {
    text += fmt::format("{:02X}", ASN1_STRING_get0_data(number)[index]);
  }
  return text;
}

}  // namespace

Result<std::shared_ptr<TlsContext>> TlsContext::create_context(TlsFiles files) {
  std::shared_ptr<TlsContext> context(new TlsContext(std::move(files)));
  FIDELIS_TRY(context->reload_if_changed());
  return context;
}

SslPointer TlsContext::create_connection() {
  const std::lock_guard lock(mutex_);
  static_cast<void>(reload_if_changed());
  SslPointer connection(SSL_new(context_.get()), SSL_free);
  FIDELIS_CHECK(connection != nullptr);
  return connection;
}

Status TlsContext::reload_if_changed() {
  std::error_code ignored;
  const FileTimes times = {std::filesystem::last_write_time(files_.ca_file, ignored),
                           std::filesystem::last_write_time(files_.certificate_file, ignored),
                           std::filesystem::last_write_time(files_.key_file, ignored)};
  if (context_ && times == file_times_) return {};

  ContextPointer context(SSL_CTX_new_ex(get_crypto_library(), nullptr, TLS_method()), SSL_CTX_free);
  FIDELIS_CHECK(context != nullptr);
  configure_protocol(context.get());
  FIDELIS_TRY(check_loaded(SSL_CTX_load_verify_file(context.get(), files_.ca_file.c_str()),
                           files_.ca_file));
  FIDELIS_TRY(check_loaded(SSL_CTX_use_certificate_file(
                               context.get(), files_.certificate_file.c_str(), SSL_FILETYPE_PEM),
                           files_.certificate_file));
  FIDELIS_TRY(check_loaded(
      SSL_CTX_use_PrivateKey_file(context.get(), files_.key_file.c_str(), SSL_FILETYPE_PEM),
      files_.key_file));
  // A key of another algorithm than the certificate's loads without an error.
  FIDELIS_TRY(check_loaded(SSL_CTX_check_private_key(context.get()), files_.key_file));
  parse_extensions(context.get());
  context_ = std::move(context);
  file_times_ = times;
  return {};
}

Result<PeerIdentity> get_peer_identity(const SSL& connection) {
  const X509* certificate = SSL_get0_peer_certificate(&connection);
  FIDELIS_CHECK(certificate != nullptr);
  return get_certificate_identity(certificate);
}

Result<PeerIdentity> get_certificate_identity(const X509* certificate) {
  const std::string role_name = get_subject_entry(certificate, NID_organizationalUnitName);
  const std::optional<Role> role = parse_role(role_name);
  if (!role) {
    return make_error(ErrorCode::kPermissionDenied, "the certificate has the unknown role \"{}\"",
                      role_name);
  }
  return PeerIdentity{get_subject_entry(certificate, NID_commonName), *role,
                      get_serial_number(certificate)};
}

std::string take_openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* const reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "connection closed";
}

}  // namespace fidelis
