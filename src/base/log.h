#pragma once

#include <fmt/core.h>

#include <string_view>

namespace fidelis {

enum class LogLevel { kInfo, kWarning, kError };

/// Writes one line to stderr. $SPDLOG_LEVEL selects the least level; the default is `info`.
void write_log(LogLevel level, std::string_view message);

template <typename... Arguments>
void log_info(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kInfo, fmt::format(format, std::forward<Arguments>(arguments)...));
}
template <typename... Arguments>
void log_warning(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kWarning, fmt::format(format, std::forward<Arguments>(arguments)...));
}
template <typename... Arguments>
void log_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kError, fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace fidelis
