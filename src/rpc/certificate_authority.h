#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "rpc/certificate.h"
#include "rpc/identity.h"
#include "rpc/pem.h"

namespace fidelis {

struct CertificateSubject {
  /// The common name: 1 to 64 bytes.
  std::string name;
  Role role = Role::kReader;
  /// Host names and IP addresses. Only etcd checks them.
  std::vector<std::string> hosts;
  /// A negative value gives a certificate that has expired.
  std::chrono::seconds validity = std::chrono::days(730);
};

/// Signs P-256 certificates that are valid for both TLS servers and clients, from a week before
/// they are issued so that clock skew does not refuse them. Thread-safe.
class CertificateAuthority {
 public:
  /// Loads the root in `directory`/ca.crt and ca.key, and creates it first when there is no ca.crt.
  static Result<CertificateAuthority> open_directory(const std::filesystem::path& directory);
  /// Signs as the first certificate of `certificate_file` that has this key.
  static Result<CertificateAuthority> load_files(const std::filesystem::path& certificate_file,
                                                 const std::filesystem::path& key_file);

  /// Replaces the root's key. The former root stays trusted, and signs a link to the new one, so a
  /// peer that knows only the former root accepts the new root's certificates too.
  static Status rotate_root(const std::filesystem::path& directory);
  static Status remove_former_roots(const std::filesystem::path& directory);

  bool allows_issuers() const;
  CertificateSummary get_summary() const { return summarize_certificate(*certificate_); }

  /// Returns a PEM certificate for the PEM `public_key`, followed by its chain.
  Result<std::string> sign_public_key(const CertificateSubject& subject,
                                      std::string_view public_key) const;

  /// Writes the three `files` and their directories. An existing key is kept, so a renewal
  /// replaces one file atomically.
  Status issue_certificate(const CertificateSubject& subject, const TlsFiles& files) const;
  /// Writes the certificate and the key with which `machine` signs users' certificates.
  Status issue_intermediate(const std::string& machine, const TlsFiles& files) const;
  /// Whether all of `files` exist, with the present roots and chain.
  bool has_issued(const TlsFiles& files) const;

 private:
  CertificateAuthority(const std::vector<CertificatePointer>& certificates, KeyPointer key);

  CertificatePointer certificate_;
  KeyPointer key_;
  /// The self-signed certificates of the file, and the others, as PEM.
  std::string roots_;
  std::string chain_;
};

/// Returns the PEM public key of `key_file`, which is created with mode 0600 when it is absent.
Result<std::string> load_or_create_key(const std::filesystem::path& key_file);

}  // namespace fidelis
