#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace fidelis {

/// Parses `arguments`, which begin with the program's name. Unlike CLI::App::parse(), it refuses an
/// option whose value is empty or absent, and reads "010" as ten. Throws CLI::ParseError.
void parse_arguments(CLI::App& application, std::span<const char* const> arguments);

}  // namespace fidelis
