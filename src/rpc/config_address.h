#pragma once

#include "base/config_file.h"
#include "rpc/host_port.h"

namespace fidelis {

/// As ConfigFile::get_string(), for a value that is HOST:PORT or equal to `default_value`.
inline Result<std::string> get_address(const ConfigFile& file, std::string_view key,
                                       const std::optional<std::string>& default_value = {}) {
  std::string address = FIDELIS_TRY(file.get_string(key, default_value));
  const auto parts = parse_host_port(address);
  if (!parts && address != default_value) return parts.get_error().add_context(key);
  return address;
}

}  // namespace fidelis
