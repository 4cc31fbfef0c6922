#pragma once

#include <charconv>
#include <nlohmann/json.hpp>

#include "base/result.h"

/// Reads responses of etcd's JSON gateway. It omits fields with default values, so an absent field
/// is not an error, and it writes 64-bit integers as strings.
namespace fidelis::gateway {

inline const nlohmann::json& get_field(const nlohmann::json& object, std::string_view name) {
  static const nlohmann::json kNull;
  const auto found = object.find(name);
  return found == object.end() ? kNull : *found;
}

inline std::string_view get_text(const nlohmann::json& object, std::string_view name) {
  const auto* text = get_field(object, name).get_ptr<const std::string*>();
  return text != nullptr ? std::string_view(*text) : "";
}

template <typename Integer = int64_t>
Integer get_integer(const nlohmann::json& object, std::string_view name) {
  const std::string_view text = get_text(object, name);
  Integer value = 0;
  std::from_chars(text.begin(), text.end(), value);
  return value;
}

/// Parses the body of a unary call, or one line of a stream. Returns etcd's error as an Error.
Result<nlohmann::json> parse_response(std::string_view body);

}  // namespace fidelis::gateway
