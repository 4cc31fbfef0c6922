#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

namespace fidelis {

/// Adds any number of positional arguments, each taken as typed. A default CLI11 list would read
/// the one argument "[A,B]" as A and B.
inline CLI::Option* add_literal_arguments(CLI::App& command, const std::string& name,
                                          std::vector<std::string>& values,
                                          const std::string& description) {
  constexpr int kUnlimited = CLI::detail::expected_max_vector_size;
  return command.add_option(name, values, description)
      ->expected(kUnlimited, kUnlimited)
      ->allow_extra_args(false)
      ->take_all();
}

}  // namespace fidelis
