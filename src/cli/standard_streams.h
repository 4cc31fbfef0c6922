#pragma once

#include <fmt/core.h>

#include <cstdio>

#include "base/result.h"

namespace fidelis {

/// Binds each closed standard descriptor to /dev/null, so that no file or socket gets its number.
/// Reads of such a stdin and writes to such a stdout still fail. Call it before opening anything.
void reserve_standard_descriptors();

/// Prints to stderr. Unlike fmt::print() it does not throw when the terminal has hung up, which
/// must not end a command that has been running for hours.
template <typename... Arguments>
void print_diagnostic(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  std::fputs(fmt::format(format, std::forward<Arguments>(arguments)...).c_str(), stderr);
}

/// Fails if anything that was written to std::cout is lost.
Status flush_standard_output();

}  // namespace fidelis
