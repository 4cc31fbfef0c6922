#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "formats/tables/cell_splitter.h"

/// The reader of every table that users supply. docs/reference/tables.md has its rules.
namespace fidelis {

/// The header names of a column, in lower case and without spaces and punctuation.
using ColumnNames = std::vector<std::string_view>;

class TableHeader {
 public:
  TableHeader() = default;
  TableHeader(const TableCells& cells, bool is_comment);

  /// Spelled as in ColumnNames. Empty for a table without a header row.
  const std::vector<std::string>& get_names() const { return names_; }
  /// As the file spells them.
  const TableCells& get_cells() const { return cells_; }
  /// Returns "GRCh37" for a column such as "hg19Start", or "".
  std::string_view get_assembly_name(size_t index) const { return assembly_names_[index]; }
  bool is_present() const { return !names_.empty(); }
  bool is_comment() const { return is_comment_; }
  size_t count_named_columns() const;
  bool has_column(const ColumnNames& column) const;
  /// Errors: kInvalidArgument unless exactly one column has one of these names.
  Result<size_t> find_column(const ColumnNames& column) const;

 private:
  TableCells cells_;
  std::vector<std::string> names_;
  std::vector<std::string_view> assembly_names_;
  bool is_comment_ = false;
};

struct TableRow {
  const TableHeader& header;
  TableCells cells;
  char separator = '\t';
  std::string_view line;
  /// The first cell of a row of R, for which the header has no column. It is not in `cells`.
  std::optional<std::string> row_name;
  /// The row may have either a name or a separator after its last cell.
  bool may_have_row_name = false;
  /// Spaces separate the header's words but not the row's cells, so the header may be a title.
  bool may_follow_title = false;
  /// An earlier comment that reads both as a sentence and as a header, or null.
  const TableHeader* possible_header = nullptr;

  /// Returns "" after the last cell.
  std::string_view get_cell(size_t index) const {
    return index < cells.size() ? cells[index] : std::string_view();
  }
  /// Returns the cell of `column`, or that at `default_index` in a table without a header row.
  /// Errors: those of TableHeader::find_column().
  Result<std::string_view> find_cell(const ColumnNames& column, size_t default_index) const;
};

/// Such as "#N/A", "#NV" or "#SPILL!".
bool starts_with_spreadsheet_error(std::string_view text);

/// Describes one kind of table, and receives its rows.
class TableParser {
 public:
  virtual ~TableParser() = default;

  /// Whether `header` names the columns that the table needs.
  virtual bool is_header(const TableHeader& header) const = 0;
  /// Whether `row`, which has no header, is certainly meant as data. The search for the header ends
  /// at such a row.
  virtual bool is_data(const TableRow& row) const = 0;
  /// Whether a title or a comment also parses as a row under its header. The file is then refused.
  virtual bool is_row(const TableRow& row) const = 0;
  /// Whether the header of `row`, a comment that may be a sentence, applies to it.
  /// `has_header_form` tells whether its punctuation and its word count suggest that.
  virtual bool is_header_of(const TableRow& /*row*/, bool has_header_form) const {
    return has_header_form;
  }
  /// Whether a row that was read without a header means the same under the header of `row`.
  virtual bool has_default_meaning(const TableRow& /*row*/) { return true; }
  /// Whether `line` is a comment. A comment before the data may also be the header.
  virtual bool is_comment(std::string_view line) const;
  /// Returns the separator of a line for which the header gives none.
  virtual char choose_separator(std::string_view line) const { return detect_separator(line); }
  /// Whether a row with more cells than the header is unambiguous.
  virtual bool allows_extra_cells(const TableRow& /*row*/, char /*separator*/) const {
    return false;
  }
  /// Whether a row whose cells after the header's last column are empty is unambiguous. The other
  /// reading has a separator inside a cell, and an empty last column. `row` lacks those cells.
  virtual bool allows_trailing_separators(const TableRow& row) const = 0;
  /// Whether the tabs that end all rows of the table, but not its header, are ignored.
  virtual bool allows_uniform_trailing_tabs() const { return true; }
  /// Whether a row with fewer cells than the header is unambiguous.
  virtual bool allows_missing_cells(const TableRow& /*row*/) const { return true; }

  virtual Status parse_row(const TableRow& row) = 0;
  /// Receives the comments, the titles and the header.
  virtual void parse_skipped_line(std::string_view /*line*/) {}
  /// Called at the end of the file if the last row has no line terminator.
  virtual void mark_unterminated_row() {}
};

/// Reads a plain or gzip file; "-" is stdin. Errors: those of visit_text_lines() and of `parser`,
/// with the path and the line number.
Status read_table(const std::filesystem::path& path, TableParser& parser);

/// Reads the tab-separated `text` of a data frame. Its first line is the header, and every other
/// line is a row. Errors: those of `parser`, with `name` and the row number.
Status read_frame_text(std::string_view name, std::string_view text, TableParser& parser);

}  // namespace fidelis
