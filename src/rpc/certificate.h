#pragma once

#include <openssl/x509.h>

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>

#include "rpc/pem.h"

namespace fidelis {

struct CertificateSummary {
  std::string name;
  /// The organizational unit: a role, "issuer", or empty for a root.
  std::string role_name;
  /// Upper-case hexadecimal.
  std::string serial_number;
  /// Hexadecimal SHA-256 of the public key.
  std::string key_fingerprint;
  int64_t expiry_unix_seconds = 0;
  /// The first alternative name, a DNS name or an IP address. Only etcd's certificates have one.
  std::string host;
};

CertificateSummary summarize_certificate(const X509& certificate);

/// Both describe the first PEM certificate without verifying it.
Result<CertificateSummary> parse_certificate(std::string_view text);
Result<CertificateSummary> read_certificate(const std::filesystem::path& path);

/// Whether the PEM certificate and chain in `text` lead to one of `roots`, whatever their dates.
bool is_signed_under(std::string_view text, std::span<const CertificatePointer> roots);
/// The same check against `store`. Returns the chain up to its root, or null.
std::shared_ptr<STACK_OF(X509)> verify_certificate_chain(std::string_view text, X509_STORE& store);

/// Returns an RFC 3339 time in UTC.
std::string format_unix_time(int64_t unix_seconds);

}  // namespace fidelis
