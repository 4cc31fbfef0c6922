#include "rpc/tls_context.h"

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include "base/files.h"
#include "base/log.h"
#include "base/metrics.h"
#include "rpc/certificate.h"
#include "rpc/expired_servers.h"
#include "rpc/openssl_scope.h"
#include "rpc/wire_version.h"

namespace fidelis {
namespace {

/// Several records per recv(2).
constexpr size_t kReadBufferBytes = 128 << 10;

/// OpenSSL checks a certificate's signature before its dates, so the name is authentic.
int observe_verification(int is_valid, X509_STORE_CTX* store) {
  if (is_valid == 0 && X509_STORE_CTX_get_error(store) == X509_V_ERR_CERT_HAS_EXPIRED) {
    const auto summary = summarize_certificate(*X509_STORE_CTX_get_current_cert(store));
    if (parse_role(summary.role_name) == Role::kServer) report_expired_server(summary.name);
  }
  return is_valid;
}

void configure_protocol(SSL_CTX* context) {
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  // The cheapest suite and key exchange; P-384 would cost five times as much per handshake.
  // P-256 is for a FIPS provider without X25519.
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set1_groups_list(context, "X25519:P-256");
  ERR_clear_error();
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, kReadBufferBytes);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT,
                     observe_verification);
  configure_wire_version(*context);
}

/// OpenSSL parses a certificate's extensions on first use, which would be inside concurrent
/// handshakes.
void parse_extensions(SSL_CTX* context) {
  X509_check_purpose(SSL_CTX_get0_certificate(context), -1, 0);
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&chain));
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    X509_check_purpose(sk_X509_value(chain, index), -1, 0);
  }
}

/// The context's application data is the current root, which its store owns.
Result<std::vector<CertificatePointer>> load_roots(SSL_CTX* context,
                                                   const std::filesystem::path& ca_file) {
  const auto roots = read_certificates(ca_file);
  if (!roots) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load {}: {}", ca_file.string(),
                      roots.get_error().message);
  }
  for (const CertificatePointer& root : *roots) {
    X509_check_purpose(root.get(), -1, 0);
    FIDELIS_CHECK(X509_STORE_add_cert(SSL_CTX_get_cert_store(context), root.get()) == 1);
  }
  SSL_CTX_set_app_data(context, roots->front().get());
  return *roots;
}

Status check_loaded(int result, const std::filesystem::path& path) {
  if (result == 1) return {};
  return make_error(ErrorCode::kInvalidArgument, "cannot load {}: {}", path.string(),
                    take_openssl_error());
}

/// All roots of a cluster, and the certificates that link them, have one name.
Signer find_signer(const STACK_OF(X509) * chain, const SSL_CTX& context) {
  const X509* root = sk_X509_value(chain, sk_X509_num(chain) - 1);
  for (int index = 1; index < sk_X509_num(chain); ++index) {
    if (X509_subject_name_cmp(sk_X509_value(chain, index), root) != 0) return Signer::kIssuer;
  }
  const auto* current_root = static_cast<const X509*>(SSL_CTX_get_app_data(&context));
  return X509_cmp(root, current_root) == 0 ? Signer::kCurrentRoot : Signer::kFormerRoot;
}

/// Any thread may release the last reference, also while it ends.
template <typename Object, void (*kFree)(Object*)>
void free_object(Object* object) {
  const ForkGuard guard;
  kFree(object);
}

struct ContextRegistry {
  Mutex mutex;
  std::vector<std::weak_ptr<TlsContext>> contexts FIDELIS_GUARDED_BY(mutex);
};

/// It is never destroyed, since a scrape may run during the exit.
ContextRegistry& get_context_registry() {
  static auto* const registry = new ContextRegistry();
  return *registry;
}

}  // namespace

Metric& get_reload_failure_counter() {
  return get_counter("fidelis_certificate_reload_failures_total",
                     "Reloads that kept the previous certificate because its files are invalid.");
}

Result<std::shared_ptr<TlsContext>> TlsContext::create_context(TlsFiles files) {
  const OpenSslScope openssl_scope;
  initialize_openssl();
  get_reload_failure_counter();
  std::shared_ptr<TlsContext> context(new TlsContext(std::move(files)));
  {
    const MutexLock lock(context->mutex_);
    FIDELIS_TRY(context->reload_if_changed());
  }
  ContextRegistry& registry = get_context_registry();
  const ProcessLock lock(registry.mutex);
  std::erase_if(registry.contexts, [](const auto& other) { return other.expired(); });
  registry.contexts.push_back(context);
  return context;
}

int64_t TlsContext::reload_all_contexts() {
  std::vector<std::weak_ptr<TlsContext>> contexts;
  {
    ContextRegistry& registry = get_context_registry();
    const ProcessLock lock(registry.mutex);
    contexts = registry.contexts;
  }
  int64_t expiry_unix_seconds = INT64_MAX;
  for (const std::weak_ptr<TlsContext>& weak_context : contexts) {
    const std::shared_ptr<TlsContext> context = weak_context.lock();
    if (!context) continue;
    const SslPointer connection = context->create_connection();
    const CertificateSummary summary =
        summarize_certificate(*SSL_get_certificate(connection.get()));
    expiry_unix_seconds = std::min(expiry_unix_seconds, summary.expiry_unix_seconds);
  }
  return expiry_unix_seconds;
}

SslPointer TlsContext::create_connection() {
  const OpenSslScope openssl_scope;
  const MutexLock lock(mutex_);
  const Status status = reload_if_changed();
  const std::string error = status ? "" : status.get_error().message;
  if (!status) get_reload_failure_counter().add_value();
  if (std::exchange(logged_error_, error) != error && !status) {
    log_error("certificate reload failed, so the previous one stays in use: {}", error);
  }
  SslPointer connection(SSL_new(context_.get()), free_object<SSL, SSL_free>);
  FIDELIS_CHECK(connection != nullptr);
  return connection;
}

std::vector<std::string> TlsContext::list_root_fingerprints() {
  const OpenSslScope openssl_scope;
  const MutexLock lock(mutex_);
  // create_connection() reports a failure.
  static_cast<void>(reload_if_changed());
  return root_fingerprints_;
}

Status TlsContext::reload_if_changed() {
  std::error_code ignored;
  const FileTimes times = {std::filesystem::last_write_time(files_.ca_file, ignored),
                           std::filesystem::last_write_time(files_.certificate_file, ignored),
                           std::filesystem::last_write_time(files_.key_file, ignored)};
  if (context_ && times == file_times_) return {};

  ContextPointer context(SSL_CTX_new(TLS_method()), free_object<SSL_CTX, SSL_CTX_free>);
  if (!context) return make_openssl_error("create a TLS context");
  configure_protocol(context.get());
  const auto roots = FIDELIS_TRY(load_roots(context.get(), files_.ca_file));
  FIDELIS_TRY(check_loaded(
      SSL_CTX_use_certificate_chain_file(context.get(), files_.certificate_file.c_str()),
      files_.certificate_file));
  FIDELIS_TRY(check_loaded(
      SSL_CTX_use_PrivateKey_file(context.get(), files_.key_file.c_str(), SSL_FILETYPE_PEM),
      files_.key_file));
  // A key of another algorithm than the certificate's loads without an error.
  FIDELIS_TRY(check_loaded(SSL_CTX_check_private_key(context.get()), files_.key_file));
  if (context_ && !is_signed_under(FIDELIS_TRY(read_file(files_.certificate_file)), roots)) {
    return make_error(ErrorCode::kInvalidArgument, "no root of {} has signed {}",
                      files_.ca_file.string(), files_.certificate_file.string());
  }
  parse_extensions(context.get());
  root_fingerprints_.clear();
  for (const CertificatePointer& root : roots)
    root_fingerprints_.push_back(summarize_certificate(*root).key_fingerprint);
  context_ = std::move(context);
  file_times_ = times;
  return {};
}

Result<PeerIdentity> get_peer_identity(const SSL& connection) {
  return get_chain_identity(SSL_get0_verified_chain(&connection), *SSL_get_SSL_CTX(&connection));
}

Result<PeerIdentity> get_chain_identity(const STACK_OF(X509) * chain, const SSL_CTX& context) {
  const X509* certificate = sk_X509_value(chain, 0);
  FIDELIS_CHECK(certificate != nullptr);
  CertificateSummary summary = summarize_certificate(*certificate);
  const std::optional<Role> role = parse_role(summary.role_name);
  if (!role) {
    return make_error(ErrorCode::kPermissionDenied, "the certificate has the unknown role \"{}\"",
                      summary.role_name);
  }
  const X509* root = sk_X509_value(chain, sk_X509_num(chain) - 1);
  return PeerIdentity{.name = std::move(summary.name),
                      .role = *role,
                      .serial_number = std::move(summary.serial_number),
                      .key_fingerprint = std::move(summary.key_fingerprint),
                      .expiry_unix_seconds = summary.expiry_unix_seconds,
                      .signer = find_signer(chain, context),
                      .handshake_time = Clock::now(),
                      .root_fingerprint = summarize_certificate(*root).key_fingerprint};
}

}  // namespace fidelis
