#include "formats/tables/table_reader.h"

#include <algorithm>
#include <cctype>
#include <utility>

#include "base/text.h"
#include "formats/tables/text_lines.h"

namespace fidelis {
namespace {

constexpr size_t kMaxTitleLineCount = 10;
constexpr size_t kNotFound = std::string_view::npos;

std::string normalize_column_name(std::string_view text) {
  std::string name = convert_to_lower_case(text);
  std::erase_if(name, [](unsigned char character) {
    return character < 0x80 && std::isalnum(character) == 0;
  });
  return name;
}

bool has_name(const ColumnNames& column, std::string_view name) {
  return std::ranges::find(column, name) != column.end();
}

bool is_empty_row(std::string_view line) { return line.find_first_not_of(" \t,;\"") == kNotFound; }

/// Excel reads and writes this line to name the separator.
bool is_separator_line(std::string_view line) {
  if (line.starts_with('"')) line.remove_prefix(1);
  return line.starts_with("sep=") && is_empty_row(line.substr(4));
}

/// Holds back the first lines until the header is found or ruled out.
class TableReader {
 public:
  TableReader(const std::filesystem::path& path, TableParser& parser)
      : path_(path), parser_(parser) {}

  Status read_line(std::string_view line, size_t line_number) {
    if (is_empty_row(line) || is_separator_line(line)) return {};
    if (parser_.is_comment(trim_whitespace(line))) {
      if (is_before_data_ && leading_lines_.empty()) match_header(line, /*is_comment=*/true);
      parser_.parse_skipped_line(line);
      return {};
    }
    if (!is_before_data_) return add_line_context(parse_row(line), path_, line_number);
    if (match_header(line, /*is_comment=*/false)) {
      for (const auto& [title, number] : std::exchange(leading_lines_, {}))
        parser_.parse_skipped_line(title);
      parser_.parse_skipped_line(line);
      is_before_data_ = false;
      return {};
    }
    leading_lines_.emplace_back(line, line_number);
    const Result<TableCells> cells = split_cells(line, choose_separator(line));
    const bool is_data = cells && parser_.is_data(*cells);
    return is_data || leading_lines_.size() > kMaxTitleLineCount ? parse_leading_lines() : Status();
  }

  Status parse_leading_lines() {
    is_before_data_ = false;
    for (const auto& [line, line_number] : std::exchange(leading_lines_, {})) {
      FIDELIS_TRY(add_line_context(parse_row(line), path_, line_number));
    }
    return {};
  }

 private:
  bool match_header(std::string_view line, bool is_comment) {
    const std::string_view names = is_comment ? line.substr(line.find('#') + 1) : line;
    for (const char separator : {'\t', ';', ',', parser_.choose_separator(names)}) {
      const Result<TableCells> cells = split_cells(names, separator);
      if (!cells || (cells->size() == 1 && cells->front().find_first_of("\t;,") != kNotFound))
        continue;
      // A comment is a sentence unless it has a table's separators or its first word follows the #.
      if (is_comment && (cells->size() == 1 || (separator != '\t' && names.starts_with(' '))))
        continue;
      TableHeader header(*cells, is_comment);
      if (!parser_.is_header(header)) continue;
      header_ = std::move(header);
      header_line_ = line;
      header_separator_ = cells->size() > 1 ? separator : '\t';
      return true;
    }
    return false;
  }

  char choose_separator(std::string_view line) const {
    const bool follows_header = header_separator_ != ' ' && header_.is_present() &&
                                line.find(header_separator_) != kNotFound;
    return follows_header ? header_separator_ : parser_.choose_separator(line);
  }

  Status parse_row(std::string_view line) {
    // Concatenated files repeat the header.
    if (line == header_line_) return {};
    const char separator = choose_separator(line);
    TableRow row{header_, FIDELIS_TRY(split_cells(line, separator))};
    if (!header_.is_present()) return parser_.parse_row(row);
    const size_t column_count = header_.get_names().size();
    while (row.cells.size() > column_count && row.cells.back().empty()) row.cells.pop_back();
    // R's write.table() starts each row with its quoted name, for which the header has no cell.
    if (!has_row_names_) {
      has_row_names_ = row.cells.size() == column_count + 1 && separator != ',' &&
                       line.starts_with('"') && header_line_.starts_with('"');
    }
    if (*has_row_names_) row.cells.erase(row.cells.begin());
    if (row.cells.size() > column_count && !parser_.allows_extra_cells(row, separator)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the row has {} columns, but the header names {}; name every column, and "
                        "quote a value that contains the separator",
                        row.cells.size(), column_count);
    }
    return parser_.parse_row(row);
  }

  const std::filesystem::path& path_;
  TableParser& parser_;
  bool is_before_data_ = true;
  std::vector<std::pair<std::string, size_t>> leading_lines_;
  TableHeader header_;
  std::string header_line_;
  char header_separator_ = '\t';
  std::optional<bool> has_row_names_;
};

}  // namespace

TableHeader::TableHeader(const TableCells& cells, bool is_comment) : is_comment_(is_comment) {
  for (const std::string& cell : cells) names_.push_back(normalize_column_name(cell));
}

bool TableHeader::has_column(const ColumnNames& column) const {
  return std::ranges::any_of(names_,
                             [&](const std::string& name) { return has_name(column, name); });
}

Result<size_t> TableHeader::find_column(const ColumnNames& column) const {
  std::optional<size_t> found_index;
  for (size_t index = 0; index < names_.size(); ++index) {
    if (!has_name(column, names_[index])) continue;
    if (found_index) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the header is ambiguous: columns {} and {} both mean \"{}\"; rename one",
                        *found_index + 1, index + 1, column[0]);
    }
    found_index = index;
  }
  if (found_index) return *found_index;
  return make_error(ErrorCode::kInvalidArgument, "the header has no column \"{}\"", column[0]);
}

Result<std::string_view> TableRow::find_cell(const ColumnNames& column,
                                             size_t default_index) const {
  return get_cell(header.is_present() ? FIDELIS_TRY(header.find_column(column)) : default_index);
}

bool TableParser::is_comment(std::string_view line) const {
  static constexpr std::string_view kSpreadsheetErrors[] = {"#DIV/0!", "#N/A",  "#NAME?", "#NULL!",
                                                            "#NUM!",   "#REF!", "#VALUE!"};
  if (line.starts_with('"')) line.remove_prefix(1);
  return line.starts_with('#') &&
         std::ranges::none_of(kSpreadsheetErrors,
                              [&](std::string_view error) { return line.starts_with(error); });
}

Status read_table(const std::filesystem::path& path, TableParser& parser) {
  TableReader reader(path, parser);
  FIDELIS_TRY(visit_text_lines(path, [&](std::string_view line, size_t line_number) {
    return reader.read_line(line, line_number);
  }));
  return reader.parse_leading_lines();
}

}  // namespace fidelis
