#pragma once

#include <string_view>

namespace fidelis {

/// Whether the INFO key is one that the erasure of a sample recomputes.
inline bool is_count_key(std::string_view name) {
  return name == "AC" || name == "AN" || name == "AF";
}

}  // namespace fidelis
