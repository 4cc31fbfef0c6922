#pragma once

#include <fmt/core.h>

#include <charconv>
#include <string>

#include "base/result.h"

namespace fidelis {

struct HostPort {
  /// An IPv6 address has no brackets here.
  std::string host;
  uint16_t port = 0;

  std::string format_address() const {
    return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                               : fmt::format("[{}]:{}", host, port);
  }
};

/// Parses "host:port" or "[IPv6 address]:port".
inline Result<HostPort> parse_host_port(std::string_view address) {
  const size_t colon_index = address.rfind(':');
  std::string_view host = address.substr(0, colon_index);
  const std::string_view digits = address.substr(colon_index + 1);
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
  if (colon_index == std::string_view::npos || host.empty() || error != std::errc() ||
      end != digits.end()) {
    return make_error(ErrorCode::kInvalidArgument, "expected HOST:PORT: address=\"{}\"", address);
  }
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return HostPort{std::string(host), port};
}

}  // namespace fidelis
