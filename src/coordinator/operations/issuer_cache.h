#pragma once

#include <optional>
#include <string>

#include "base/mutex.h"
#include "base/periodic_task.h"
#include "coordinator/operations/issuer_config.h"

namespace fidelis {

/// The latest valid issuer in the files of an IssuerConfig. It checks them every second, and logs
/// and counts a failed reload as TlsContext does. Thread-safe.
class IssuerCache {
 public:
  explicit IssuerCache(IssuerConfig config) : config_(std::move(config)) {}

  /// Reads the files. While they are invalid, it returns the previous issuer if a root of the CA
  /// file has signed that. A root's key is never cached, so deleting its file takes effect at once.
  Result<CertificateAuthority> load_authority();

 private:
  Status reload_if_changed() FIDELIS_REQUIRES(mutex_);
  Status verify_certificate(const std::string& certificate) const;

  const IssuerConfig config_;
  Mutex mutex_;
  std::optional<CertificateAuthority> authority_ FIDELIS_GUARDED_BY(mutex_);
  /// The certificate file of `authority_`, and the concatenation of all of its three files.
  std::string certificate_ FIDELIS_GUARDED_BY(mutex_);
  std::string file_contents_ FIDELIS_GUARDED_BY(mutex_);
  std::string logged_error_ FIDELIS_GUARDED_BY(mutex_);
  PeriodicTask task_{1s, [this] { static_cast<void>(load_authority()); }};
};

}  // namespace fidelis
