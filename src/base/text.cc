#include "base/text.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/near_match.h"

namespace fidelis {

std::vector<std::string_view> split_text(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (size_t end = text.find(separator); end != std::string_view::npos;
       end = text.find(separator)) {
    parts.push_back(text.substr(0, end));
    text.remove_prefix(end + 1);
  }
  parts.push_back(text);
  return parts;
}

std::string_view trim_whitespace(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\r\n\f\v";
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(kWhitespace)));
  return text.substr(0, text.find_last_not_of(kWhitespace) + 1);
}

std::string suggest_near_match(std::string_view name, std::span<const std::string> candidates) {
  NearMatchFinder finder(name);
  for (const std::string& candidate : candidates) finder.add_candidate(candidate);
  return finder.format_suggestion();
}

std::string format_byte_count(double byte_count) {
  constexpr const char* kUnits[] = {"B", "kB", "MB", "GB", "TB", "PB"};
  size_t unit_index = 0;
  for (; byte_count >= 999.5 && unit_index + 1 < std::size(kUnits); ++unit_index)
    byte_count /= 1000;
  return fmt::format("{:.3g} {}", byte_count, kUnits[unit_index]);
}

}  // namespace fidelis
