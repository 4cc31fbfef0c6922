#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace fidelis {

/// Keeps empty parts; an empty `text` gives one empty part.
std::vector<std::string_view> split_text(std::string_view text, char separator);

std::string_view trim_whitespace(std::string_view text);

/// Returns `; did you mean "X"?` for the candidate nearest to `name`, or "" when none is near.
/// Case and a "chr" prefix do not count as differences.
std::string suggest_near_match(std::string_view name, std::span<const std::string> candidates);

/// Returns a size with a decimal unit, such as "1.25 GB".
std::string format_byte_count(double byte_count);

}  // namespace fidelis
