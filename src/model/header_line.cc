#include "model/header_line.h"

#include <algorithm>
#include <charconv>

#include "base/text.h"

namespace fidelis {
namespace {

std::string_view skip_spaces(std::string_view text) {
  return text.substr(std::min(text.find_first_not_of(' '), text.size()));
}

std::string_view trim_spaces(std::string_view text) {
  text = skip_spaces(text);
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

/// As in htslib, a quote or a square bracket encloses a value only at its start.
bool is_enclosed_value(std::string_view text) {
  text = skip_spaces(text);
  return text.starts_with('"') || text.starts_with('[');
}

/// Whether `text` starts with the "=" of an enclosed value, or with the comma before a Description.
bool is_attribute_marker(std::string_view text) {
  constexpr std::string_view kName = "Description";
  if (text.starts_with('=')) return is_enclosed_value(text.substr(1));
  if (!text.starts_with(',')) return false;
  text = skip_spaces(text.substr(1));
  return text.starts_with(kName) && skip_spaces(text.substr(kName.size())).starts_with('=');
}

/// Returns the offset of the comma or bracket that ends the attribute value at `offset`.
size_t find_value_end(std::string_view text, size_t offset, bool is_id) {
  if (is_enclosed_value(text.substr(offset))) {
    offset = text.find_first_not_of(' ', offset);
    const char delimiter = text[offset] == '[' ? ']' : '"';
    for (++offset; offset + 1 < text.size() && text[offset] != delimiter; ++offset) {
      if (text[offset] == '\\') ++offset;
    }
  }
  // Angle brackets nest anywhere in an unquoted value. Unlike in htslib, one in an ID such as DP<10
  // encloses nothing unless it is closed before the next attribute marker.
  std::optional<size_t> enclosed_comma_offset;
  for (size_t depth = 0; offset + 1 < text.size(); ++offset) {
    if (text[offset] == '<') ++depth;
    if (text[offset] == '>' && depth > 0) --depth;
    if (depth == 0) enclosed_comma_offset.reset();
    if (text[offset] == ',') {
      if (depth == 0) break;
      if (is_id && !enclosed_comma_offset) enclosed_comma_offset = offset;
    }
    if (enclosed_comma_offset && is_attribute_marker(text.substr(offset))) break;
  }
  return enclosed_comma_offset.value_or(offset);
}

/// htslib reads the ID and the length of a contig in any letter case.
std::string_view normalize_contig_attribute(std::string_view name) {
  // Unlike std::tolower(), this does not depend on the locale.
  constexpr uint8_t kLowerCaseBit = 0x20;
  for (const std::string_view known_name : {"ID", "length"}) {
    const auto is_equal = [](uint8_t left, uint8_t right) {
      return (left | kLowerCaseBit) == (right | kLowerCaseBit);
    };
    if (name != known_name && std::ranges::equal(name, known_name, is_equal)) return known_name;
  }
  return name;
}

HeaderLine parse_header_line(std::string_view text) {
  constexpr std::string_view kIndexPrefix = ",IDX=";
  HeaderLine line{std::string(text)};
  const std::string_view kind = line.get_kind();
  const size_t offset = text.rfind(kIndexPrefix);
  if (offset != std::string_view::npos &&
      (kind == "contig" || kind == "FILTER" || kind == "INFO" || kind == "FORMAT")) {
    const auto result = std::from_chars(text.data() + offset + kIndexPrefix.size(), text.end(),
                                        line.dictionary_index);
    line.text.erase(offset, result.ptr - text.data() - offset);
  }
  return line;
}

}  // namespace

std::string_view HeaderLine::get_kind() const {
  return std::string_view(text).substr(2, text.find('=') - 2);
}

std::vector<HeaderAttribute> HeaderLine::list_attributes() const {
  std::vector<HeaderAttribute> attributes;
  const std::string_view line = text;
  if (!line.substr(2 + get_kind().size()).starts_with("=<")) return {};
  for (size_t start = 4 + get_kind().size(); start < line.size();) {
    const size_t equals = line.find('=', start);
    if (equals == std::string_view::npos) break;
    std::string_view name = trim_spaces(line.substr(start, equals - start));
    if (get_kind() == "contig") name = normalize_contig_attribute(name);
    const size_t end = find_value_end(line, equals + 1, name == "ID");
    attributes.push_back({name, trim_spaces(line.substr(equals + 1, end - equals - 1))});
    start = end + 1;
  }
  return attributes;
}

std::string_view HeaderLine::find_attribute(std::string_view name) const {
  for (const HeaderAttribute& attribute : list_attributes()) {
    if (attribute.name == name) return attribute.value;
  }
  return {};
}

std::vector<HeaderLine> parse_header_lines(std::string_view header_text) {
  std::vector<HeaderLine> lines;
  for (const std::string_view text : split_text(header_text, '\n')) {
    if (text.starts_with("##")) lines.push_back(parse_header_line(text));
  }
  return lines;
}

std::vector<int32_t> list_dictionary_indexes(std::string_view header_text, std::string_view kind,
                                             std::string_view name, size_t max_count) {
  // A header may have thousands of lines, so only those with the attribute's text are parsed.
  const std::string attribute = "ID=" + std::string(name) + ",";
  std::vector<int32_t> indexes;
  for (size_t offset = 0; (offset = header_text.find(attribute, offset)) != std::string::npos;) {
    const size_t start = header_text.rfind('\n', offset) + 1;
    offset = header_text.find('\n', offset);
    const HeaderLine line = parse_header_line(header_text.substr(start, offset - start));
    if (line.get_kind() == kind && line.find_attribute("ID") == name &&
        line.dictionary_index != kNoKey) {
      indexes.push_back(line.dictionary_index);
      if (indexes.size() == max_count) break;
    }
  }
  return indexes;
}

std::optional<int32_t> find_dictionary_index(std::string_view header_text, std::string_view kind,
                                             std::string_view name) {
  const std::vector<int32_t> indexes = list_dictionary_indexes(header_text, kind, name, 1);
  return indexes.empty() ? std::nullopt : std::optional(indexes[0]);
}

}  // namespace fidelis
