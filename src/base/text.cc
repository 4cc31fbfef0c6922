#include "base/text.h"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <numeric>

namespace fidelis {
namespace {

constexpr size_t kMaxComparedLength = 128;

std::string normalize_name(std::string_view name) {
  std::string normalized(name.substr(0, kMaxComparedLength));
  for (char& character : normalized) {
    character = static_cast<char>(std::tolower(static_cast<unsigned char>(character)));
  }
  return normalized.starts_with("chr") ? normalized.substr(3) : normalized;
}

size_t compute_edit_distance(std::string_view left, std::string_view right) {
  size_t distances[kMaxComparedLength + 1];
  std::iota(distances, distances + right.size() + 1, 0);
  for (const char character : left) {
    size_t diagonal = distances[0]++;
    for (size_t column = 1; column <= right.size(); ++column) {
      const size_t substitution = diagonal + (character != right[column - 1]);
      diagonal = distances[column];
      distances[column] = std::min({substitution, diagonal + 1, distances[column - 1] + 1});
    }
  }
  return distances[right.size()];
}

}  // namespace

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
  const std::string normalized = normalize_name(name);
  const std::string* best_candidate = nullptr;
  size_t best_distance = normalized.size() < 4 ? 2 : 3;
  for (const std::string& candidate : candidates) {
    const size_t distance = compute_edit_distance(normalized, normalize_name(candidate));
    if (distance < best_distance) {
      best_distance = distance;
      best_candidate = &candidate;
    }
  }
  return best_candidate ? fmt::format("; did you mean \"{}\"?", *best_candidate) : "";
}

std::string format_byte_count(double byte_count) {
  constexpr const char* kUnits[] = {"B", "kB", "MB", "GB", "TB", "PB"};
  size_t unit_index = 0;
  for (; byte_count >= 999.5 && unit_index + 1 < std::size(kUnits); ++unit_index)
    byte_count /= 1000;
  return fmt::format("{:.3g} {}", byte_count, kUnits[unit_index]);
}

}  // namespace fidelis
