#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace fidelis {

struct EncodedFilterLine {
  std::string text;
  std::string original_name;
};

/// htslib pairs the brackets of a name such as QD<2 with those of its ##FILTER line. Returns such a
/// line with the name's brackets percent-encoded, and nothing for any other `line`. The new name
/// differs from all of `used_names`.
std::optional<EncodedFilterLine> encode_filter_brackets(
    std::string_view line, std::span<const std::string> used_names = {});

}  // namespace fidelis
