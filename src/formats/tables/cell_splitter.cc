#include "formats/tables/cell_splitter.h"

#include <algorithm>

#include "base/text.h"

namespace fidelis {
namespace {

constexpr size_t kNotFound = std::string_view::npos;

void skip_spaces(std::string_view& text) {
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
}

/// Consumes `text` up to its closing quote.
Result<std::string> take_quoted_cell(std::string_view& text) {
  std::string cell;
  while (true) {
    const size_t end = text.find('"', 1);
    if (end == kNotFound) {
      return make_error(ErrorCode::kInvalidArgument, "a quote is not closed on this line");
    }
    cell += text.substr(1, end - 1);
    text.remove_prefix(end + 1);
    if (!text.starts_with('"')) return std::string(trim_whitespace(cell));
    cell += '"';
  }
}

}  // namespace

Result<TableCells> split_cells(std::string_view line, char separator) {
  if (separator == ' ') line = trim_whitespace(line);
  TableCells cells;
  while (true) {
    skip_spaces(line);
    const bool is_quoted = line.starts_with('"');
    if (is_quoted) cells.push_back(FIDELIS_TRY(take_quoted_cell(line)));
    const size_t end = line.find(separator);
    const std::string_view text = trim_whitespace(line.substr(0, end));
    if (is_quoted && !text.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "column {} has \"{:.60}\" after its closing quote", cells.size(), text);
    }
    if (!is_quoted) cells.emplace_back(text);
    if (end == kNotFound) return cells;
    line.remove_prefix(end + 1);
  }
}

char detect_separator(std::string_view line) {
  line = trim_whitespace(line);
  if (line.find('\t') != kNotFound) return '\t';
  bool is_quoted = false;
  bool has_colon = false;
  for (; !line.empty(); line.remove_prefix(1)) {
    if (line[0] == '"') is_quoted = !is_quoted;
    if (is_quoted) continue;
    has_colon = has_colon || line[0] == ':';
    const bool follows_space = line[0] == ' ';
    skip_spaces(line);
    if (line[0] == ';' || (line[0] == ',' && !(has_colon && starts_with_digit_group(line)))) {
      return line[0];
    }
    if (follows_space) return ' ';
  }
  return '\t';
}

bool starts_with_digit_group(std::string_view text) {
  return text.starts_with(',') &&
         std::min(text.find_first_not_of("0123456789", 1), text.size()) == 4;
}

}  // namespace fidelis
