#pragma once

#include <memory>
#include <string>

#include "base/config_file.h"

namespace fidelis {

/// Errors: kInvalidArgument for over 63 bytes, a control character, or a space at either end.
Status check_rack_label(std::string_view label);

/// Returns a form that is equal for the spellings of one rack, such as "R01", "r1" and "R-1".
std::string normalize_rack_label(std::string_view label);

/// The key `rack` of a server's configuration file. It follows changes of the file, so that a
/// running cluster can be labelled. Thread-safe.
class RackLabel {
 public:
  /// Stays empty.
  RackLabel() = default;
  static Result<RackLabel> parse_config(const ConfigFile& file);

  /// Empty without the key. While the file is invalid, it returns the previous label.
  std::string read_label() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace fidelis
