#include "formats/tables/table_reader.h"

#include <algorithm>
#include <cctype>
#include <span>
#include <utility>

#include "base/text.h"
#include "formats/tables/text_lines.h"
#include "matrix/allele.h"
#include "model/assembly_names.h"

namespace fidelis {
namespace {

constexpr size_t kMaxTitleLineCount = 10;
constexpr size_t kMaxLeadingCommentCount = 256;
constexpr size_t kNotFound = std::string_view::npos;

std::string normalize_column_name(std::string_view text) {
  // `bcftools query -H` numbers its columns, as in "# [1]CHROM".
  const size_t number_end = text.find_first_not_of("# [0123456789");
  if (number_end != kNotFound && text[number_end] == ']') text.remove_prefix(number_end);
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

/// Excel reads and writes a line such as "sep=;" to name the separator.
std::optional<char> parse_separator_line(std::string_view line) {
  constexpr std::string_view kPrefix = "sep=";
  if (line.starts_with('"')) line.remove_prefix(1);
  if (!line.starts_with(kPrefix)) return std::nullopt;
  line.remove_prefix(kPrefix.size());
  if (!line.empty() && !is_empty_row(line.substr(1))) return std::nullopt;
  return line.empty() || line[0] == '"' ? '\t' : line[0];
}

/// R's write.table() quotes the name of each row and all text. It does not quote a date and its
/// time, although a space separates them, so a row with an unquoted time or word has no known cell
/// count.
bool may_start_with_row_name(std::string_view line, char separator) {
  if (!line.starts_with('"') || separator == ',') return false;
  if (separator != ' ') return true;
  static constexpr std::string_view kConstants[] = {"NA", "NaN", "Inf", "-Inf", "TRUE", "FALSE"};
  const auto is_single_value = [](std::string_view word) {
    return word.find_first_not_of("0123456789+-.,e") == kNotFound ||
           std::ranges::count(kConstants, word) != 0;
  };
  const std::vector<std::string_view> pieces = split_text(line, '"');
  for (size_t index = 0; index < pieces.size(); index += 2) {
    if (!std::ranges::all_of(split_text(pieces[index], ' '), is_single_value)) return false;
  }
  return true;
}

struct HeaderRow {
  TableHeader header;
  std::string line;
  char separator = '\t';
  /// Whether a comment's first word does not directly follow its first #.
  bool starts_as_sentence = false;

  bool may_be_sentence() const {
    return separator == ' ' || (separator != '\t' && starts_as_sentence);
  }
  /// Such as "Regions" and "Lead SNPs for height".
  bool may_be_title() const { return separator == ' ' || header.count_named_columns() == 1; }
};

struct NumberedLine {
  std::string text;
  size_t number = 0;
};

/// Holds back the first lines until the header is found or ruled out.
class TableReader {
 public:
  TableReader(const std::filesystem::path& path, TableParser& parser)
      : path_(path), parser_(parser) {}

  Status read_line(std::string_view line, size_t line_number) {
    if (is_empty_row(line)) return {};
    if (const std::optional<char> separator = parse_separator_line(line)) {
      declared_separator_ = *separator;
      return {};
    }
    if (parser_.is_comment(trim_whitespace(line))) return read_comment(line, line_number);
    if (!is_before_data_) return add_line_context(parse_row(line, line_number), path_, line_number);
    std::optional<HeaderRow> header = match_header(line, /*is_comment=*/false);
    if (header && (!provisional_header_ || replaces_provisional_header(*header))) {
      if (provisional_header_) parser_.parse_skipped_line(provisional_header_->line);
      provisional_header_ = std::move(header);
      title_count_ = leading_lines_.size();
      return provisional_header_->may_be_title() ? Status() : parse_leading_lines();
    }
    leading_lines_.push_back({std::string(line), line_number});
    const bool ends_search = is_data(line) || leading_lines_.size() > kMaxTitleLineCount ||
                             (provisional_header_ && is_row(*provisional_header_, line));
    return ends_search ? parse_leading_lines() : Status();
  }

  Status parse_leading_lines() {
    is_before_data_ = false;
    if (provisional_header_) FIDELIS_TRY(adopt_leading_header(*provisional_header_, title_count_));
    for (const auto& [line, line_number] : std::exchange(leading_lines_, {})) {
      FIDELIS_TRY(add_line_context(parse_row(line, line_number), path_, line_number));
    }
    return {};
  }

  /// A truncated name can be that of another sample or contig.
  Status check_unterminated_line(size_t line_number) const {
    if (line_number == row_line_number_) parser_.mark_unterminated_row();
    if (line_number != short_line_number_) return {};
    return add_line_context(
        make_error(ErrorCode::kInvalidArgument,
                   "the file may be truncated: its last row lacks some of the table's "
                   "columns, and has no line terminator; add one if the row is complete"),
        path_, line_number);
  }

 private:
  bool is_data(std::string_view line) const {
    const char separator = choose_separator(line);
    const Result<TableCells> cells = split_cells(line, separator);
    return cells && parser_.is_data({TableHeader(), *cells, separator, line});
  }

  bool is_row(const HeaderRow& header, std::string_view line) const {
    const bool has_separator = line.find(header.separator) != kNotFound &&
                               (header.separator != ' ' || line.find('\t') == kNotFound);
    const char separator = has_separator ? header.separator : choose_separator(line);
    Result<TableCells> cells = split_cells(line, separator);
    if (!cells) return false;
    TableRow row{header.header, cells.take_value(), separator, line};
    if (parser_.is_row(row)) return true;
    if (row.cells.size() != header.header.get_names().size() + 1 || !line.starts_with('"'))
      return false;
    // It may be the name of the row.
    row.cells.erase(row.cells.begin());
    return parser_.is_row(row);
  }

  /// A title that has the name of a column reads as the header until the true one follows.
  bool replaces_provisional_header(const HeaderRow& row) const {
    const HeaderRow& former = *provisional_header_;
    const bool follows_one_column = former.header.count_named_columns() == 1;
    if (row.line == former.line || (follows_one_column && row.header.count_named_columns() == 1))
      return false;
    if (parser_.is_header(TableHeader({row.header.get_names()[0]}, /*is_comment=*/false)))
      return true;
    if (is_data(row.line)) return false;
    return follows_one_column || row.separator != ' ' || !is_row(former, row.line);
  }

  /// Each of several concatenated files may have its own columns.
  Status read_comment(std::string_view line, size_t line_number) {
    std::optional<HeaderRow> header = match_header(line, /*is_comment=*/true);
    if (header && !header->may_be_sentence()) {
      FIDELIS_TRY(add_line_context(check_earlier_rows(*header), path_, line_number));
      if (provisional_header_) parser_.parse_skipped_line(provisional_header_->line);
      return adopt_leading_header(std::move(*header), leading_lines_.size());
    }
    if (header) possible_header_ = std::move(header);
    parser_.parse_skipped_line(line);
    if (line.starts_with("##")) return {};
    if (is_before_data_ && leading_comments_.size() < kMaxLeadingCommentCount)
      leading_comments_.push_back({std::string(line), line_number});
    return check_comment(line, line_number);
  }

  /// `sort` may have moved `header` below some of its rows.
  Status check_earlier_rows(const HeaderRow& header) {
    if (!has_rows_ || header_.header.is_present()) return {};
    const Result<TableCells> cells = split_cells(first_row_, header.separator);
    if (!cells || cells->size() != header.header.get_names().size() ||
        !is_row(header, first_row_) ||
        parser_.has_default_meaning({header.header, *cells, header.separator, first_row_}))
      return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "the rows above this header have another meaning under it; move it to the "
                      "top, or give them their own header");
  }

  Status check_comment(std::string_view line, size_t line_number) const {
    if (!header_.header.is_present() || !is_row(header_, line)) return {};
    return add_line_context(
        make_error(ErrorCode::kInvalidArgument,
                   "the line may be a comment, or a row whose first cell begins with #; remove the "
                   "# from a row, or begin a comment with ##"),
        path_, line_number);
  }

  std::optional<HeaderRow> match_header(std::string_view line, bool is_comment) const {
    if (is_comment && line.find('#') == kNotFound) return std::nullopt;
    const std::string_view names = is_comment ? line.substr(line.find('#') + 1) : line;
    for (const char separator :
         {declared_separator_, '\t', ';', ',', parser_.choose_separator(names)}) {
      Result<TableCells> cells = split_cells(names, separator);
      if (!cells) continue;
      // As in "# Columns: chrom pos depth".
      if (is_comment && separator == ' ' && cells->size() > 1 && cells->front().ends_with(':'))
        cells->erase(cells->begin());
      if (cells->size() == 1 && (is_comment || cells->front().find_first_of("\t;,") != kNotFound))
        continue;
      TableHeader header(*cells, is_comment);
      if (!parser_.is_header(header)) continue;
      return HeaderRow{std::move(header), std::string(line), cells->size() > 1 ? separator : '\t',
                       is_comment && names.find_first_of(" #") == 0};
    }
    return std::nullopt;
  }

  /// The first `title_count` of `leading_lines_` precede `header`.
  Status adopt_leading_header(HeaderRow header, size_t title_count) {
    provisional_header_.reset();
    for (const auto& [title, line_number] : std::span(leading_lines_).first(title_count)) {
      if (is_row(header, title)) {
        return add_line_context(
            make_error(ErrorCode::kInvalidArgument,
                       "the line precedes the header \"{:.60}\", but reads as one of its rows; "
                       "move the header to the top, or remove the title",
                       header.line),
            path_, line_number);
      }
      parser_.parse_skipped_line(title);
    }
    leading_lines_.erase(leading_lines_.begin(),
                         leading_lines_.begin() + static_cast<ptrdiff_t>(title_count));
    adopt_header(std::move(header));
    for (const auto& [comment, line_number] : std::exchange(leading_comments_, {}))
      FIDELIS_TRY(check_comment(comment, line_number));
    return {};
  }

  void adopt_header(HeaderRow header) {
    parser_.parse_skipped_line(header.line);
    header_ = std::move(header);
    possible_header_.reset();
    has_rows_ = has_trailing_tabs_ = has_unequal_rows_ = false;
  }

  char choose_separator(std::string_view line) const {
    if (header_.separator != ' ' && header_.header.is_present() &&
        line.find(header_.separator) != kNotFound) {
      return header_.separator;
    }
    const bool has_declared_separator =
        trim_whitespace(line).find(declared_separator_) != kNotFound;
    return has_declared_separator ? declared_separator_ : parser_.choose_separator(line);
  }

  /// Adopts or discards a comment that a row shows to be a header or a sentence.
  void resolve_possible_header(char separator, const TableCells& cells) {
    if (!possible_header_) return;
    const size_t cell_count = cells.size();
    const HeaderRow& comment = *possible_header_;
    const size_t column_count = comment.header.get_names().size();
    // A sentence does not have the commas or semicolons of a row. NumPy writes such headers.
    const bool has_header_form =
        comment.separator == ' '
            ? !comment.starts_as_sentence && !has_rows_ && column_count <= cell_count
            : comment.separator == separator && column_count == cell_count;
    const bool may_be_header = has_header_form || (!has_rows_ && !header_.header.is_present());
    if (may_be_header &&
        parser_.is_header_of({comment.header, cells, separator}, has_header_form)) {
      adopt_header(comment);
    } else if (comment.starts_as_sentence && column_count > cell_count + 1) {
      // One more word may be a label, as in "# Columns chrom pos depth".
      possible_header_.reset();
    }
  }

  void track_cell_count(size_t cell_count, char separator, size_t line_number) {
    // After CONTIG, START and END, spaces may separate the words of a label.
    if (separator == ' ') cell_count = std::min<size_t>(cell_count, 3);
    has_several_columns_ |= cell_count > 1 || header_.header.count_named_columns() > 1;
    if ((cell_count == 1 && has_several_columns_) || (has_rows_ && cell_count < min_cell_count_))
      short_line_number_ = line_number;
    min_cell_count_ = has_rows_ ? std::min(min_cell_count_, cell_count) : cell_count;
    row_line_number_ = line_number;
  }

  Status parse_row(std::string_view line, size_t line_number) {
    // Concatenated files repeat the header.
    if (line == header_.line) return {};
    const char separator = choose_separator(line);
    TableCells cells = FIDELIS_TRY(split_cells(line, separator));
    resolve_possible_header(separator, cells);
    track_cell_count(cells.size(), separator, line_number);
    TableRow row{.header = header_.header,
                 .cells = std::move(cells),
                 .separator = separator,
                 .line = line,
                 .may_follow_title = header_.separator == ' ' && separator != ' ',
                 .possible_header = possible_header_ ? &possible_header_->header : nullptr};
    if (row.header.is_present()) FIDELIS_TRY(align_cells(line, row));
    if (!has_rows_) first_row_ = line;
    has_rows_ = true;
    return parser_.parse_row(row);
  }

  /// Removes the row's name, and refuses a row whose cells may not be those of the header's
  /// columns.
  Status align_cells(std::string_view line, TableRow& row) {
    const auto& names = row.header.get_names();
    if (!has_rows_) {
      // Separators at the end of the header alone begin no column.
      column_count_ = names.size();
      while (column_count_ > row.cells.size() && names[column_count_ - 1].empty()) --column_count_;
      first_cell_count_ = row.cells.size();
    }
    const size_t column_count = column_count_;
    const bool has_row_name =
        row.cells.size() == column_count + 1 &&
        (!row.cells.back().empty() || line.ends_with('"') || has_row_names_) &&
        header_.line.starts_with('"') && may_start_with_row_name(line, row.separator);
    if (!has_rows_) has_row_names_ = has_row_name;
    if (has_row_names_ && has_row_name) {
      row.row_name = std::move(row.cells.front());
      row.cells.erase(row.cells.begin());
      return {};
    }
    row.may_have_row_name = row.cells.size() == column_count + 1 && line.starts_with('"') &&
                            header_.line.starts_with('"');
    const bool keeps_empty_cell = row.may_have_row_name && line.ends_with('"');
    const size_t cell_count = row.cells.size();
    while (!keeps_empty_cell && row.cells.size() > column_count && row.cells.back().empty())
      row.cells.pop_back();
    if (is_aligned(row, cell_count) && !has_row_names_) return {};
    const bool differs_from_first_row = has_row_names_ || cell_count == column_count;
    return make_error(ErrorCode::kInvalidArgument,
                      "the row has {} columns, but {} {}; give every column a name and every row a "
                      "cell in it, and quote a value that contains the separator",
                      cell_count, differs_from_first_row ? "the first row has" : "the header names",
                      differs_from_first_row ? first_cell_count_ : column_count);
  }

  /// `cell_count` includes the empty cells that were removed from the end of `row`.
  bool is_aligned(const TableRow& row, size_t cell_count) {
    has_unequal_rows_ |= cell_count != first_cell_count_;
    if (row.cells.size() > column_count_) return parser_.allows_extra_cells(row, row.separator);
    if (cell_count < column_count_ && !parser_.allows_missing_cells(row)) return false;
    if (cell_count > column_count_ && column_count_ > 1 &&
        !parser_.allows_trailing_separators(row)) {
      if (row.separator != '\t' || !parser_.allows_uniform_trailing_tabs()) return false;
      has_trailing_tabs_ = true;
    }
    return !has_trailing_tabs_ || !has_unequal_rows_;
  }

  const std::filesystem::path& path_;
  TableParser& parser_;
  bool is_before_data_ = true;
  std::vector<NumberedLine> leading_lines_;
  std::vector<NumberedLine> leading_comments_;
  /// The header unless another follows, and how many of `leading_lines_` precede it.
  std::optional<HeaderRow> provisional_header_;
  size_t title_count_ = 0;
  char declared_separator_ = '\t';
  HeaderRow header_;
  std::optional<HeaderRow> possible_header_;
  /// Whether a row has followed `header_`.
  bool has_rows_ = false;
  std::string first_row_;
  bool has_row_names_ = false;
  size_t column_count_ = 0;
  size_t first_cell_count_ = 0;
  /// Trailing tabs could hide a shift, unless all rows under `header_` have as many cells.
  bool has_trailing_tabs_ = false;
  bool has_unequal_rows_ = false;
  bool has_several_columns_ = false;
  /// Of the rows that have followed `header_`.
  size_t min_cell_count_ = 0;
  /// Of the last row, or 0.
  size_t row_line_number_ = 0;
  /// Of the last row with one cell of several, or with fewer than every earlier row, or 0.
  size_t short_line_number_ = 0;
};

}  // namespace

TableHeader::TableHeader(const TableCells& cells, bool is_comment)
    : cells_(cells), is_comment_(is_comment) {
  for (const std::string& cell : cells) {
    names_.push_back(normalize_column_name(cell));
    assembly_names_.push_back(extract_assembly_name(names_.back()));
  }
}

size_t TableHeader::count_named_columns() const {
  return names_.size() - std::ranges::count(names_, "");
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

bool starts_with_spreadsheet_error(std::string_view text) {
  // The translations of #N/A that have neither a slash nor a final ! or ?.
  static constexpr std::string_view kUnmarkedErrors[] = {
      "#NV", "#ND", "#YOK", "#HIÁNYZIK", "#NEDOSTUPNÝ", "#NENÍ_K_DISPOZICI"};
  constexpr size_t kMaxSlashErrorBytes = 6;
  if (!text.starts_with('#')) return false;
  const std::string_view word = text.substr(0, text.find_first_of(" \t,;|\""));
  if (word.size() < 3 || word[1] == '#' || word != convert_to_upper_case(word)) return false;
  return word.ends_with('!') || word.ends_with('?') ||
         (word.size() <= kMaxSlashErrorBytes && word.find('/') != kNotFound) ||
         std::ranges::count(kUnmarkedErrors, word) != 0;
}

bool TableParser::is_comment(std::string_view line) const {
  if (line.starts_with('"')) line.remove_prefix(1);
  return line.starts_with('#') && !starts_with_spreadsheet_error(line);
}

Status read_table(const std::filesystem::path& path, TableParser& parser) {
  TableReader reader(path, parser);
  const size_t last_line_number =
      FIDELIS_TRY(visit_text_lines(path, [&](std::string_view line, size_t line_number) {
        return reader.read_line(line, line_number);
      }));
  FIDELIS_TRY(reader.parse_leading_lines());
  return reader.check_unterminated_line(last_line_number);
}

Status read_frame_text(std::string_view name, std::string_view text, TableParser& parser) {
  TableHeader header;
  for (size_t row_number = 0; !text.empty(); ++row_number) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    if (row_number > 0 && is_empty_row(line)) continue;
    TableCells cells = FIDELIS_TRY(split_cells(line, '\t'));
    if (row_number == 0) {
      header = TableHeader(cells, /*is_comment=*/false);
    } else if (const Status status = parser.parse_row({header, std::move(cells), '\t', line});
               !status) {
      return status.get_error().add_context(fmt::format("{}, row {}", name, row_number));
    }
  }
  return {};
}

}  // namespace fidelis
