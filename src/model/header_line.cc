#include "model/header_line.h"

#include <charconv>

#include "base/text.h"

namespace fidelis {
namespace {

/// Returns the offset of the comma or bracket that ends the attribute value at `offset`.
size_t find_value_end(std::string_view text, size_t offset) {
  // As in htslib, a quote or a square bracket encloses a value only at its start.
  if (text.substr(offset).starts_with('"')) {
    for (++offset; offset + 1 < text.size() && text[offset] != '"'; ++offset) {
      if (text[offset] == '\\') ++offset;
    }
  } else if (text.substr(offset).starts_with('[')) {
    if (const size_t end = text.find(']', offset); end != std::string_view::npos) offset = end;
  }
  // Angle brackets nest anywhere in an unquoted value. One that is not closed before the next
  // quoted value, as in ID=DP<10, encloses nothing.
  std::optional<size_t> enclosed_comma_offset;
  for (size_t depth = 0; offset + 1 < text.size(); ++offset) {
    if (enclosed_comma_offset && text.substr(offset).starts_with("=\"")) break;
    if (text[offset] == '<') ++depth;
    if (text[offset] == '>' && depth > 0) --depth;
    if (depth == 0) enclosed_comma_offset.reset();
    if (text[offset] != ',') continue;
    if (depth == 0) break;
    if (!enclosed_comma_offset) enclosed_comma_offset = offset;
  }
  return enclosed_comma_offset.value_or(offset);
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
    const size_t end = find_value_end(line, equals + 1);
    attributes.push_back(
        {line.substr(start, equals - start), line.substr(equals + 1, end - equals - 1)});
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

std::optional<int32_t> find_dictionary_index(std::string_view header_text, std::string_view kind,
                                             std::string_view name) {
  // A header may have thousands of lines, so only those with the attribute's text are parsed.
  const std::string attribute = "ID=" + std::string(name) + ",";
  for (size_t offset = 0; (offset = header_text.find(attribute, offset)) != std::string::npos;) {
    const size_t start = header_text.rfind('\n', offset) + 1;
    offset = header_text.find('\n', offset);
    const HeaderLine line = parse_header_line(header_text.substr(start, offset - start));
    if (line.get_kind() == kind && line.find_attribute("ID") == name &&
        line.dictionary_index != kNoKey) {
      return line.dictionary_index;
    }
  }
  return std::nullopt;
}

}  // namespace fidelis
