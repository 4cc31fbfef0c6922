#include "formats/tables/sample_table.h"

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
constexpr size_t kMaxIgnoredNameCount = 256;

class SampleParser final : public TableParser {
 public:
  SampleParser(const std::filesystem::path& path, SampleColumns columns)
      : has_groups_(columns == SampleColumns::kNameAndGroup),
        is_csv_(get_format_suffix(path) == ".csv") {}

  bool is_header(const TableHeader& header) const override {
    return header.has_column(kSampleColumn) || header.has_column(kIdentifierColumn);
  }
  // Any text can be a sample's name.
  bool is_data(const TableCells& /*cells*/) const override { return false; }
  bool is_comment(std::string_view /*line*/) const override { return false; }

  char choose_separator(std::string_view line) const override {
    if (line.find('\t') != std::string_view::npos) return '\t';
    if (line.starts_with('"') || line.starts_with("FID ") || line.starts_with("#FID "))
      return detect_separator(line);
    const size_t offset = line.find_first_of(",;");
    if (offset != std::string_view::npos && (is_csv_ || has_groups_)) return line[offset];
    return has_groups_ || has_space_separator_ ? ' ' : '\t';
  }

  void parse_skipped_line(std::string_view line) override {
    const Result<TableCells> cells = split_cells(line, choose_separator(line));
    if (!cells) return;
    for (const std::string& cell : *cells) ignore_name(cell);
    has_space_separator_ = choose_separator(line) == ' ';
  }

  Status parse_row(const TableRow& row) override {
    const TableHeader& header = row.header;
    const size_t index =
        !header.is_present()
            ? 0
            : FIDELIS_TRY(header.find_column(header.has_column(kSampleColumn) ? kSampleColumn
                                                                              : kIdentifierColumn));
    table_.names.push_back(FIDELIS_TRY(get_required_cell(row, index, "sample")));
    if (has_groups_) {
      table_.groups.push_back(FIDELIS_TRY(
          get_required_cell(row, FIDELIS_TRY(find_group_column(header, index)), "group")));
    } else if (!header.is_present()) {
      for (const std::string& cell : row.cells) {
        if (cell != table_.names.back()) ignore_name(cell);
      }
    }
    return {};
  }

  SampleList take_table() { return std::move(table_); }

 private:
  static Result<std::string> get_required_cell(const TableRow& row, size_t index,
                                               std::string_view name) {
    if (!row.get_cell(index).empty()) return row.cells[index];
    return make_error(ErrorCode::kInvalidArgument, "column {}, the {}, is empty", index + 1, name);
  }

  /// Beside the samples, a single other column holds the groups whatever its name.
  static Result<size_t> find_group_column(const TableHeader& header, size_t sample_index) {
    if (!header.is_present()) return 1;
    const std::vector<std::string>& names = header.get_names();
    if (names.size() == 2 && !names[1 - sample_index].empty()) return 1 - sample_index;
    return header.find_column(kGroupColumn);
  }

  void ignore_name(const std::string& name) {
    if (!name.empty() && table_.ignored_names.size() < kMaxIgnoredNameCount)
      table_.ignored_names.push_back(name);
  }

  const bool has_groups_;
  const bool is_csv_;
  /// Whether spaces separate the header's columns, as PLINK and R write them.
  bool has_space_separator_ = false;
  SampleList table_;
};

}  // namespace

Result<SampleList> read_sample_table(const std::filesystem::path& path, SampleColumns columns) {
  SampleParser parser(path, columns);
  FIDELIS_TRY(read_table(path, parser));
  return parser.take_table();
}

}  // namespace fidelis
