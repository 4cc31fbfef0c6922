#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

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

/// The verified certificate at the other end of a connection.
struct PeerIdentity {
  /// The common name.
  std::string name;
  Role role = Role::kReader;
  /// Upper-case hexadecimal.
  std::string serial_number;
};

/// PEM files. They are read again when they change, so renewal needs no restart.
struct TlsFiles {
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

}  // namespace fidelis
