#include "catalog/header_redaction.h"

#include <algorithm>
#include <cctype>
#include <unordered_set>

#include "base/text.h"
#include "model/header_line.h"

namespace fidelis {
namespace {

constexpr std::string_view kRedactedDescription = "\"Hidden after a withdrawal\"";

bool is_definition(const HeaderLine& line) {
  constexpr auto kKinds =
      std::to_array<std::string_view>({"contig", "INFO", "FORMAT", "FILTER", "ALT", "fileformat"});
  return std::ranges::count(kKinds, line.get_kind()) > 0;
}

/// Returns the part of `line.text` that is searched, and hidden if it has a name.
std::string_view find_searched_text(const HeaderLine& line) {
  return is_definition(line) ? line.find_attribute("Description") : line.text;
}

/// Returns the offsets in `text`, a part of `line.text`, of the characters that may delimit a name,
/// and its size. The ID of a SAMPLE line and the unquoted values of a PEDIGREE line are whole
/// names, so "child_2" is not "child" there. Elsewhere a name may be part of a file name.
std::vector<size_t> list_delimiters(const HeaderLine& line, std::string_view text) {
  const bool is_pedigree = line.get_kind() == "PEDIGREE";
  const std::string_view id = line.get_kind() == "SAMPLE" ? line.find_attribute("ID") : "";
  const size_t id_offset = id.empty() ? 0 : id.data() - text.data();
  std::vector<size_t> offsets;
  bool is_quoted = false;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    if (std::isalnum(static_cast<uint8_t>(text[offset])) != 0) continue;
    is_quoted ^= text[offset] == '"';
    const bool is_in_whole_name =
        (is_pedigree && !is_quoted) || (offset >= id_offset && offset < id_offset + id.size());
    if (!is_in_whole_name || std::string_view("=,;<>\" ").find(text[offset]) != text.npos) {
      offsets.push_back(offset);
    }
  }
  offsets.push_back(text.size());
  return offsets;
}

bool has_matching_name(const HeaderLine& line, size_t max_name_bytes, const auto& is_match) {
  const std::string_view text = find_searched_text(line);
  const std::vector<size_t> offsets = list_delimiters(line, text);
  for (auto left = offsets.begin(); left != offsets.end(); ++left) {
    const size_t start = *left + 1;
    for (auto right = left + 1; right != offsets.end() && *right - start <= max_name_bytes;
         ++right) {
      if (is_match(text.substr(start, *right - start))) return true;
    }
  }
  return false;
}

std::unordered_set<std::string_view> list_remaining_names(const Batch& batch) {
  const auto& names = batch.manifest->sample_names();
  std::unordered_set<std::string_view> remaining(names.begin(), names.end());
  for (const uint32_t index : batch.record.withdrawn_sample_indexes()) {
    remaining.erase(names[static_cast<int>(index)]);
  }
  return remaining;
}

}  // namespace

std::vector<uint32_t> find_naming_lines(const Batch& batch, const WithdrawnNames& names) {
  std::vector<uint32_t> line_indexes;
  if (names.get_max_name_size() == 0) return line_indexes;
  std::optional<std::unordered_set<std::string_view>> remaining_names;
  const auto is_withdrawn = [&](std::string_view name) {
    if (names.find_batch(name) == nullptr) return false;
    if (!remaining_names) remaining_names = list_remaining_names(batch);
    return !remaining_names->contains(name);
  };
  HeaderLine line;
  uint32_t line_index = 0;
  for (const std::string_view text : split_text(batch.manifest->header_text(), '\n')) {
    line.text = text;
    if (text.starts_with("##") &&
        has_matching_name(line, names.get_max_name_size(), is_withdrawn)) {
      line_indexes.push_back(line_index);
    }
    ++line_index;
  }
  return line_indexes;
}

std::string redact_header_lines(std::string_view header_text,
                                std::span<const uint32_t> line_indexes) {
  if (line_indexes.empty()) return std::string(header_text);
  std::string redacted;
  uint32_t line_index = 0;
  for (const std::string_view text : split_text(header_text, '\n')) {
    HeaderLine line{std::string(text)};
    if (std::ranges::binary_search(line_indexes, line_index++)) {
      if (!is_definition(line)) continue;
      const std::string_view description = find_searched_text(line);
      line.text.replace(description.data() - line.text.data(), description.size(),
                        kRedactedDescription);
    }
    if (!text.empty()) redacted.append(line.text).push_back('\n');
  }
  return redacted;
}

}  // namespace fidelis
