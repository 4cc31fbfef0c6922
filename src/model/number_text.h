#pragma once

#include <charconv>
#include <cmath>
#include <optional>
#include <string_view>

namespace fidelis {

/// Reads one element of a value of Type String. Returns nothing unless it is a finite number.
inline std::optional<double> parse_number_text(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || !std::isfinite(value)) return std::nullopt;
  return value;
}

}  // namespace fidelis
