#pragma once

#include <iostream>
#include <string>

#include "base/text.h"
#include "cli/standard_streams.h"

namespace fidelis {

/// Asks on stderr whether to continue, and reads the answer from stdin.
inline bool read_confirmation() {
  print_diagnostic("Continue? [y/N] ");
  std::string line;
  std::getline(std::cin, line);
  const std::string_view answer = trim_whitespace(line);
  return answer == "y" || answer == "Y" || answer == "yes";
}

}  // namespace fidelis
