#pragma once

#include <fmt/core.h>

#include <utility>

#include "fidelis/result.h"  // IWYU pragma: export

namespace fidelis {

template <typename... Arguments>
Error make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

}  // namespace fidelis
