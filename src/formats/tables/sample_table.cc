#include "formats/tables/sample_table.h"

#include <algorithm>
#include <unordered_set>
#include <utility>

#include "base/text.h"
#include "formats/tables/group_labels.h"
#include "formats/tables/table_reader.h"
#include "formats/tables/text_lines.h"

namespace fidelis {
namespace {

const ColumnNames kSampleColumn = {"sample",     "samples",     "sampleid", "sampleids",
                                   "samplename", "samplenames", "iid"};
/// These name the samples only in a table without kSampleColumn.
const ColumnNames kIdentifierColumn = {"id",           "name",        "eid",           "individual",
                                       "individualid", "participant", "participantid", "personid",
                                       "subject",      "subjectid"};
const ColumnNames kGroupColumn = {"group", "groups", "groupid", "groupname"};
const ColumnNames kFamilyColumn = {"fid"};
const ColumnNames kSexColumn = {"sex"};
constexpr size_t kMaxIgnoredNameCount = 256;
constexpr size_t kFamColumnCount = 6;
constexpr size_t kFamSexIndex = 4;

/// The reading of a file without a header as a --keep list or a .fam file of PLINK.
struct PlinkRows {
  void add_row(const TableRow& row) {
    static const ColumnNames kSexCodes = {"0", "1", "2", "-9", "NA"};
    if (!is_possible) return;
    const bool has_tabs = std::ranges::count(row.cells, "") + 1 < std::ssize(row.cells);
    Result<TableCells> split_row =
        has_tabs ? Result<TableCells>(row.cells) : split_cells(row.line, ' ');
    if (row.header.is_present() || row.separator != '\t' || !split_row || split_row->size() < 2 ||
        (*split_row)[1].empty()) {
      *this = {.is_possible = false};
      return;
    }
    TableCells& cells = *split_row;
    while (cells.back().empty()) cells.pop_back();
    has_fam_shape &=
        cells.size() == kFamColumnCount && std::ranges::count(kSexCodes, cells[kFamSexIndex]) != 0;
    has_families |= cells[0] != "0" && cells[0] != cells[1];
    names.push_back(cells[1]);
    pedigrees.push_back({cells[0], cells.size() > kFamSexIndex ? cells[kFamSexIndex] : ""});
  }

  bool is_possible = true;
  bool has_fam_shape = true;
  /// Whether some FID is neither 0 nor the IID.
  bool has_families = false;
  std::vector<std::string> names;
  std::vector<Pedigree> pedigrees;
};

class SampleParser final : public TableParser {
 public:
  SampleParser(const std::filesystem::path& path, SampleColumns columns,
               const std::string& group_column)
      : group_column_(group_column),
        has_groups_(columns == SampleColumns::kNameAndGroup),
        has_pedigrees_(columns == SampleColumns::kNameAndPedigree),
        requires_certainty_(columns == SampleColumns::kCertainName),
        suffix_(get_format_suffix(path)),
        is_csv_(suffix_ == ".csv") {}

  bool is_header(const TableHeader& header) const override {
    return header.has_column(kSampleColumn) || header.has_column(kIdentifierColumn);
  }
  // Any text can be a sample's name.
  bool is_data(const TableRow& /*row*/) const override { return false; }
  // A line with one value has the shape of a title. ignore_title() reports it.
  bool is_row(const TableRow& row) const override {
    const Result<size_t> index = find_sample_column(row.header);
    return index && row.cells.size() == row.header.get_names().size() &&
           !row.cells[*index].empty() && row.cells[*index].find(' ') == std::string::npos &&
           std::ranges::count(row.cells, "") + 1 < std::ssize(row.cells) &&
           (row.separator != ' ' ||
            row.cells[*index].find_first_of("0123456789") != std::string::npos);
  }
  bool is_comment(std::string_view /*line*/) const override { return false; }

  char choose_separator(std::string_view line) const override {
    if (line.find('\t') != std::string_view::npos) return '\t';
    // PLINK 1.9 aligns its columns to the right.
    const std::string_view text = trim_whitespace(line);
    if (line.starts_with('"') || text.starts_with("FID ") || text.starts_with("#FID "))
      return detect_separator(line);
    const size_t offset = line.find_first_of(",;");
    if (offset != std::string_view::npos && (is_csv_ || has_groups_)) {
      // The groups file of bcftools has lines such as "A North,Coast".
      return is_csv_ || line[offset] == ';' || detect_separator(line) != ' ' ? line[offset] : ' ';
    }
    return has_groups_ || has_space_separator_ ? ' ' : '\t';
  }

  bool allows_trailing_separators(const TableRow& row) const override {
    const Result<size_t> sample_index = find_sample_column(row.header);
    if (requires_certainty_ || !sample_index) return false;
    const size_t last_index = row.cells.size() - 1;
    if (*sample_index == last_index) return true;
    if (!has_groups_) return *sample_index == 0 && !uses_pedigree(row.header);
    const Result<size_t> group_index = find_group_column(row.header, *sample_index);
    return group_index && *group_index == last_index;
  }
  bool allows_uniform_trailing_tabs() const override { return !requires_certainty_; }

  // The missing cell may be any that precedes a used one, and spaces show no empty cell.
  bool allows_missing_cells(const TableRow& row) const override {
    const Result<size_t> sample_index = find_sample_column(row.header);
    if (requires_certainty_ || row.separator == ' ' || !sample_index || *sample_index != 0)
      return false;
    if (!has_groups_) return row.cells.size() == 1 || !uses_pedigree(row.header);
    const Result<size_t> group_index = find_group_column(row.header, 0);
    return group_index && *group_index == 1;
  }

  void parse_skipped_line(std::string_view line) override {
    skipped_lines_.emplace_back(line);
    const Result<TableCells> cells = split_cells(line, choose_separator(line));
    if (!cells) return;
    for (const std::string& cell : *cells) ignore_name(cell);
    has_space_separator_ = choose_separator(line) == ' ';
  }

  Status parse_row(const TableRow& row) override {
    const TableHeader& header = row.header;
    const size_t index = FIDELIS_TRY(find_sample_column(header));
    // The last skipped line is the header.
    const std::vector<std::string> lines = std::exchange(skipped_lines_, {});
    for (size_t line_index = 0; line_index + 1 < lines.size(); ++line_index)
      ignore_title(lines[line_index], row.separator, index);
    table_.names.push_back(FIDELIS_TRY(get_required_cell(row, index, "sample")));
    if (row.row_name && requires_certainty_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the row has one column more than the header, so the samples' column is "
                        "ambiguous; name every column, or write the table with row.names=FALSE");
    }
    // If the header lacks its last name and not its first, the sample is one cell to the left.
    if (row.row_name) ignore_other_name(index == 0 ? *row.row_name : row.cells[index - 1]);
    if (row.may_have_row_name) ignore_other_name(std::string(row.get_cell(index + 1)));
    if (has_groups_) return add_groups(row, index);
    plink_rows_.add_row(row);
    FIDELIS_TRY(add_pedigree(row));
    for (size_t other = 1; other < row.cells.size(); ++other) {
      has_unnamed_columns_ |= !header.is_present() && !row.cells[other].empty();
      if (!header.is_present() || header.get_names()[other].empty())
        ignore_other_name(row.cells[other]);
    }
    return {};
  }

  void mark_unterminated_row() override { table_.has_unterminated_row = true; }

  Result<SampleList> take_table() {
    static const ColumnNames kPlinkSuffixes = {".fam", ".keep", ".remove"};
    const bool is_plink =
        !plink_rows_.names.empty() && (!plink_rows_.has_families || plink_rows_.has_fam_shape ||
                                       std::ranges::count(kPlinkSuffixes, suffix_) != 0);
    if (requires_certainty_ && (is_plink ? plink_rows_.has_families : has_unnamed_columns_)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the samples' column is ambiguous, because there are several columns and no "
          "header; start the file with a header row that names every column, such "
          "as \"FID IID\" or \"sample_id reason\"");
    }
    if (is_plink) {
      select_plink_individuals();
    } else if (!has_unnamed_columns_) {
      table_.second_words = std::move(plink_rows_.names);
    } else {
      ignore_all_names(plink_rows_.names);
    }
    return std::move(table_);
  }

 private:
  static Result<std::string> get_required_cell(const TableRow& row, size_t index,
                                               std::string_view name) {
    if (!row.get_cell(index).empty()) return row.cells[index];
    return make_error(ErrorCode::kInvalidArgument, "column {}, the {}, is empty", index + 1, name);
  }

  static Result<size_t> find_sample_column(const TableHeader& header) {
    if (!header.is_present()) return 0;
    return header.find_column(header.has_column(kSampleColumn) ? kSampleColumn : kIdentifierColumn);
  }

  /// Beside the samples, a single other column holds the groups whatever its name.
  Result<size_t> find_group_column(const TableHeader& header, size_t sample_index) const {
    if (!group_column_.empty()) {
      const TableHeader named({group_column_}, /*is_comment=*/false);
      const ColumnNames column = {named.get_names()[0]};
      if (header.has_column(column)) return header.find_column(column);
      return make_error(ErrorCode::kInvalidArgument, "no header row names the group column \"{}\"",
                        group_column_);
    }
    if (!header.is_present()) return 1;
    const std::vector<std::string>& names = header.get_names();
    if (names.size() == 2 && !names[1 - sample_index].empty()) return 1 - sample_index;
    if (header.has_column(kGroupColumn)) return header.find_column(kGroupColumn);
    return make_error(ErrorCode::kInvalidArgument,
                      "the header has no column \"group\"; --group-column names another");
  }

  /// The names of the other reading are reported, except for PLINK's FID 0.
  void select_plink_individuals() {
    std::vector<std::string> other_names =
        std::exchange(table_.names, std::move(plink_rows_.names));
    const bool is_fam = plink_rows_.has_fam_shape || suffix_ == ".fam";
    // The further columns of a .fam file name the parents.
    if (!is_fam) std::ranges::copy(table_.ignored_names, std::back_inserter(other_names));
    table_.ignored_names.clear();
    std::erase(other_names, "0");
    ignore_all_names(other_names);
    if (!has_pedigrees_) return;
    table_.pedigrees = std::move(plink_rows_.pedigrees);
    if (is_fam) return;
    for (Pedigree& pedigree : table_.pedigrees) pedigree.sex.clear();
  }

  /// Adds those of `names` that are not listed, however many they are.
  void ignore_all_names(std::span<const std::string> names) {
    std::unordered_set<std::string> seen_names(table_.names.begin(), table_.names.end());
    seen_names.insert(table_.ignored_names.begin(), table_.ignored_names.end());
    for (const std::string& name : names) {
      if (seen_names.insert(name).second) table_.ignored_names.push_back(name);
    }
  }

  bool uses_pedigree(const TableHeader& header) const {
    return has_pedigrees_ && (header.has_column(kFamilyColumn) || header.has_column(kSexColumn));
  }

  Status add_pedigree(const TableRow& row) {
    if (!uses_pedigree(row.header) && table_.pedigrees.empty()) return {};
    table_.pedigrees.resize(table_.names.size());
    Pedigree& pedigree = table_.pedigrees.back();
    if (row.header.has_column(kFamilyColumn))
      pedigree.family_id = FIDELIS_TRY(row.find_cell(kFamilyColumn, 0));
    if (row.header.has_column(kSexColumn)) pedigree.sex = FIDELIS_TRY(row.find_cell(kSexColumn, 0));
    return {};
  }

  Status add_groups(const TableRow& row, size_t sample_index) {
    const size_t index = FIDELIS_TRY(find_group_column(row.header, sample_index));
    const std::string group = FIDELIS_TRY(get_required_cell(row, index, "group"));
    if (starts_with_spreadsheet_error(group)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "column {}, the group, is the spreadsheet error \"{:.60}\"", index + 1,
                        group);
    }
    const bool may_be_list = (row.separator == '\t' || row.separator == ' ') &&
                             row.line.find('"' + group) == std::string_view::npos;
    for (const std::string& label :
         may_be_list ? FIDELIS_TRY(split_group_list(group)) : std::vector{group}) {
      table_.groups.push_back(label);
    }
    table_.names.resize(table_.groups.size(), row.cells[sample_index]);
    if (row.header.is_present() ||
        std::all_of(row.cells.begin() + 2, row.cells.end(), std::mem_fn(&std::string::empty))) {
      return {};
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "the row has {} columns, expected SAMPLE and GROUP; quote a group that "
                      "contains the separator, or add a header row with \"sample\" and \"group\"",
                      row.cells.size());
  }

  /// `title` may be a row that a sort moved above the header, or one of a concatenated list that
  /// has no header and another separator.
  void ignore_title(std::string_view title, char row_separator, size_t sample_index) {
    for (const char separator : {row_separator, '\t', ',', ';', ' '}) {
      const Result<TableCells> cells = split_cells(title, separator);
      if (!cells) continue;
      // Without a header, the samples are the first column, or in PLINK's files the second.
      for (size_t index = 0; index < cells->size(); ++index) {
        if (index <= 1 || index == sample_index) {
          ignore_name((*cells)[index], /*max_count=*/SIZE_MAX);
        } else if (separator == row_separator && separator != ' ') {
          ignore_name((*cells)[index]);
        }
      }
    }
  }

  void ignore_other_name(const std::string& name) {
    if (name != table_.names.back()) ignore_name(name);
  }

  void ignore_name(const std::string& name, size_t max_count = kMaxIgnoredNameCount) {
    if (!name.empty() && table_.ignored_names.size() < max_count &&
        std::ranges::count(table_.ignored_names, name) == 0)
      table_.ignored_names.push_back(name);
  }

  const std::string group_column_;
  const bool has_groups_;
  const bool has_pedigrees_;
  const bool requires_certainty_;
  const std::string suffix_;
  const bool is_csv_;
  /// Whether a row without a header has a value after its first cell.
  bool has_unnamed_columns_ = false;
  PlinkRows plink_rows_;
  /// Whether spaces separate the header's columns, as PLINK and R write them.
  bool has_space_separator_ = false;
  /// Those since the last row.
  std::vector<std::string> skipped_lines_;
  SampleList table_;
};

/// The last of `labels` is from a line without a terminator.
Status check_unterminated_label(const std::filesystem::path& path,
                                std::span<const std::string> labels) {
  for (const std::string& label : labels) {
    if (label == labels.back() || !label.starts_with(labels.back())) continue;
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} may be truncated: its last line has no terminator, and \"{}\" is a prefix "
        "of \"{}\"; add a line terminator if the line is complete",
        path.string(), labels.back(), label);
  }
  return {};
}

}  // namespace

Result<SampleList> read_sample_table(const std::filesystem::path& path, SampleColumns columns,
                                     const std::string& group_column) {
  SampleParser parser(path, columns, group_column);
  FIDELIS_TRY(read_table(path, parser));
  Result<SampleList> result = parser.take_table();
  if (!result) return result.get_error().add_context(path.string());
  SampleList table = result.take_value();
  if (table.has_unterminated_row && !table.groups.empty() &&
      std::ranges::count(table.groups, table.groups.back()) == 1) {
    FIDELIS_TRY(check_unterminated_label(path, table.groups));
  }
  return table;
}

}  // namespace fidelis
