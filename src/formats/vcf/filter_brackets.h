#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace fidelis {

struct EncodedFilterLine {
  std::string text;
  std::string original_name;
};

/// htslib pairs the brackets of a name such as QD<2 with those of its ##FILTER line. Returns such a
/// line with the name's brackets percent-encoded, and nothing for any other `line`.
std::optional<EncodedFilterLine> encode_filter_brackets(std::string_view line);

}  // namespace fidelis
