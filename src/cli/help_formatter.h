#pragma once

#include <CLI/CLI.hpp>
#include <string>

namespace fidelis {

/// Sorts the names after "Needs:" and "Excludes:", which CLI11 orders by heap address.
class HelpFormatter final : public CLI::Formatter {
 public:
  std::string make_option_opts(const CLI::Option* option) const override;
};

}  // namespace fidelis
