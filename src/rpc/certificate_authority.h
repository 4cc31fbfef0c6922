#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "rpc/identity.h"

struct evp_pkey_st;
struct x509_st;

namespace fidelis {

struct CertificateSubject {
  /// The common name: 1 to 64 bytes.
  std::string name;
  Role role = Role::kReader;
  /// Host names and IP addresses. Only etcd checks them.
  std::vector<std::string> hosts;
  /// A negative value gives a certificate that has expired.
  std::chrono::hours validity = std::chrono::days(730);
};

struct CertificateSummary {
  PeerIdentity identity;
  int64_t expiry_unix_seconds = 0;
};

/// Signs P-256 certificates that are valid for both TLS servers and clients, from a week before
/// they are issued so that clock skew does not refuse them. Thread-safe.
class CertificateAuthority {
 public:
  /// Loads `directory`/ca.crt and ca.key, and creates them first when there is no ca.crt.
  static Result<CertificateAuthority> open_directory(const std::filesystem::path& directory);
  static Result<CertificateAuthority> load_files(const std::filesystem::path& certificate_file,
                                                 const std::filesystem::path& key_file);

  /// Returns a PEM certificate for the PEM `public_key`.
  Result<std::string> sign_public_key(const CertificateSubject& subject,
                                      std::string_view public_key) const;

  /// Writes the three `files` and their directories. An existing key is kept, so a renewal
  /// replaces one file atomically.
  Status issue_certificate(const CertificateSubject& subject, const TlsFiles& files) const;

  /// Both return PEM.
  std::string format_certificate() const;
  std::string format_private_key() const;

 private:
  CertificateAuthority(std::shared_ptr<x509_st> certificate, std::shared_ptr<evp_pkey_st> key)
      : certificate_(std::move(certificate)), key_(std::move(key)) {}

  std::shared_ptr<x509_st> certificate_;
  std::shared_ptr<evp_pkey_st> key_;
};

/// Returns the PEM public key of `key_file`, which is created with mode 0600 when it is absent.
Result<std::string> load_or_create_key(const std::filesystem::path& key_file);

/// Parses a PEM certificate without verifying it.
Result<CertificateSummary> parse_certificate(std::string_view certificate);

}  // namespace fidelis
