#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"

namespace fidelis {

/// A certificate's organizational unit: "reader", "ingester", "admin" or "server".
enum class Role : uint8_t { kReader = 1, kIngester = 2, kAdmin = 4, kServer = 8 };

std::string_view get_role_name(Role role);
std::optional<Role> parse_role(std::string_view name);

/// The roles that may call a method.
enum class Access : uint8_t {
  kAnyRole = 1 | 2 | 4 | 8,
  kIngesterOrAbove = 2 | 4 | 8,
  kAdminOrServer = 4 | 8,
  kServerOnly = 8,
};

enum class Signer : uint8_t {
  /// The first root of the CA file.
  kCurrentRoot,
  /// A root that a rotation has replaced. Others may have its key.
  kFormerRoot,
  /// A coordinator's intermediate authority.
  kIssuer,
};

/// The verified certificate at the other end of a connection.
struct PeerIdentity {
  /// The common name.
  std::string name;
  Role role = Role::kReader;
  /// Upper-case hexadecimal.
  std::string serial_number;
  /// Hexadecimal SHA-256 of the public key.
  std::string key_fingerprint;
  int64_t expiry_unix_seconds = 0;
  Signer signer = Signer::kIssuer;
  TimePoint handshake_time;
  /// Of the key of the root that verified the certificate.
  std::string root_fingerprint;
};

/// PEM files. They are read again when they change, so renewal needs no restart.
struct TlsFiles {
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

}  // namespace fidelis
