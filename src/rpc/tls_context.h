#pragma once

#include <openssl/ssl.h>

#include <array>
#include <memory>

#include "base/metrics.h"
#include "base/mutex.h"
#include "base/result.h"
#include "rpc/identity.h"
#include "rpc/pem.h"

namespace fidelis {

using SslPointer = std::unique_ptr<SSL, decltype(&SSL_free)>;

/// Mutual TLS 1.3 against the roots of a CA file. Thread-safe.
class TlsContext {
 public:
  static Result<std::shared_ptr<TlsContext>> create_context(TlsFiles files);

  /// Reads the files again if they have changed. While they are invalid, as in the middle of a
  /// renewal, the previous certificate stays in use, and the reason is logged.
  SslPointer create_connection();
  /// Of the roots that the next connection trusts, the current one first.
  std::vector<std::string> list_root_fingerprints();
  /// Reads the changed files of every context of this process, as create_connection() does. Returns
  /// the earliest expiry of the certificates that are then in use, in Unix seconds.
  static int64_t reload_all_contexts();

 private:
  using ContextPointer = std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)>;
  using FileTimes = std::array<std::filesystem::file_time_type, 3>;

  explicit TlsContext(TlsFiles files) : files_(std::move(files)) {}
  Status reload_if_changed() FIDELIS_REQUIRES(mutex_);

  const TlsFiles files_;
  Mutex mutex_;
  FileTimes file_times_ FIDELIS_GUARDED_BY(mutex_){};
  std::vector<std::string> root_fingerprints_ FIDELIS_GUARDED_BY(mutex_);
  std::string logged_error_ FIDELIS_GUARDED_BY(mutex_);
  ContextPointer context_ FIDELIS_GUARDED_BY(mutex_){nullptr, SSL_CTX_free};
};

Metric& get_reload_failure_counter();

/// Returns the identity in a `chain` that has been verified against the roots of `context`.
Result<PeerIdentity> get_chain_identity(const STACK_OF(X509) * chain, const SSL_CTX& context);
/// Returns the identity in the certificate of a completed handshake.
Result<PeerIdentity> get_peer_identity(const SSL& connection);

}  // namespace fidelis
