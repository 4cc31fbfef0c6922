#include "formats/tables/region_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/text.h"
#include "formats/tables/text_lines.h"
#include "formats/tables/variant_list.h"
#include "model/assembly_names.h"
#include "model/header_line.h"

namespace fidelis {
namespace {

const ColumnNames kContigColumn = {
    "chrom",  "chr",   "chromosome", "chromosomename", "chromosomescaffoldname",
    "contig", "seqid", "seqname",    "seqnames"};
const ColumnNames kStartColumn = {"start",     "chromstart", "beg",      "begin",
                                  "from",      "startbp",    "startpos", "startposition",
                                  "genestart", "genestartbp"};
const ColumnNames kEndColumn = {"end",    "chromend",    "stop",    "to",        "endbp",
                                "endpos", "endposition", "geneend", "geneendbp", "posto",
                                "posend", "positionend", "bpend",   "stoppos",   "stopposition"};
const ColumnNames kPositionColumn = {"pos", "position", "bp", "basepairlocation", "genpos"};
const ColumnNames kRegionColumn = {"region", "regions", "interval", "locus"};
const ColumnNames kBedStartColumn = {"chromstart"};
const ColumnNames kAssemblyColumn = {"assembly",       "build",     "genome",         "genomebuild",
                                     "genomeassembly", "ncbibuild", "referencegenome"};
constexpr size_t kNotFound = std::string_view::npos;

/// Tells "chr1", "X" and "GL000192.1" from the first word of a title.
bool has_contig_form(std::string_view text) {
  return (text.starts_with("chr") && !text.starts_with("chrom")) ||
         text.find_first_of("0123456789") != kNotFound ||
         (!text.empty() && text == convert_to_upper_case(text) && text.size() <= 2);
}

bool is_track_line(std::string_view line) {
  const std::string_view word = line.substr(0, line.find_first_of(" \t"));
  return word == "track" || word == "browser";
}

/// Whether an unnamed third column is meant as END, valid or not, and not as REF, an ID or a label.
bool is_end_cell(std::string_view cell) {
  static constexpr std::string_view kMissingValues[] = {"na", "n/a", "nan", "none", "null"};
  if (cell.starts_with('-')) cell.remove_prefix(1);
  return (cell.find_first_of("#0123456789") == 0 && cell.find_first_of(":_") == kNotFound) ||
         std::ranges::count(kMissingValues, convert_to_lower_case(cell)) != 0;
}

/// Whether the cells after CONTIG and a position are meant as END, also as in "100 - 200".
bool has_end_cells(const TableRow& row) {
  const std::string_view cell = row.get_cell(2);
  for (const std::string_view dash : {"-", "–", "..", "to"}) {
    if (!cell.starts_with(dash)) continue;
    return is_end_cell(cell == dash ? row.get_cell(3) : cell.substr(dash.size()));
  }
  return is_end_cell(cell);
}

/// Returns how many columns the interval has if no other column precedes them, and otherwise 0. No
/// additional or missing cell of another column can then shift them.
size_t count_leading_columns(const TableHeader& header) {
  size_t column_count = 0;
  size_t end_index = 0;
  for (const ColumnNames* column : {&kContigColumn, &kStartColumn, &kPositionColumn, &kEndColumn}) {
    if (!header.has_column(*column)) continue;
    const Result<size_t> index = header.find_column(*column);
    if (!index) return 0;
    ++column_count;
    end_index = std::max(end_index, *index + 1);
  }
  return column_count == end_index ? column_count : 0;
}

/// Reads the cells from `start_index` to before `end_index` as the digit groups of one position.
std::optional<uint64_t> join_digit_groups(const TableRow& row, size_t start_index,
                                          size_t end_index) {
  std::string text = row.cells[start_index];
  for (size_t index = start_index + 1; index < end_index; ++index) text += ',' + row.cells[index];
  const Result<uint64_t> position = parse_position(text);
  return position ? std::optional(*position) : std::nullopt;
}

/// Whether a row such as "17,43,100,000,43,200,000" is also a range with thousands separators.
bool may_have_digit_groups(const TableRow& row) {
  constexpr size_t kMaxCellCount = 9;
  if ((row.separator != ',' && row.separator != ' ') || row.get_cell(2).size() > 3) return false;
  for (size_t cell_count = 4; cell_count <= std::min(row.cells.size(), kMaxCellCount);
       ++cell_count) {
    if (join_digit_groups(row, 1, cell_count)) return true;
    for (size_t end_index = 2; end_index < cell_count; ++end_index) {
      const std::optional<uint64_t> start = join_digit_groups(row, 1, end_index);
      if (start && start <= join_digit_groups(row, end_index, cell_count)) return true;
    }
  }
  return false;
}

/// A title such as "Regions,," reads as a header, under which CONTIG START END would be all of
/// CONTIG.
Result<proto::Interval> parse_region_column(const TableRow& row) {
  const TableHeader& header = row.header;
  const size_t index = FIDELIS_TRY(
      header.find_column(header.has_column(kRegionColumn) ? kRegionColumn : kContigColumn));
  const std::string_view region = row.get_cell(index);
  if (index + 1 < std::min(row.cells.size(), header.get_names().size()) &&
      (region.find(':') == kNotFound || header.get_names()[index + 1].empty()) &&
      parse_position(row.cells[index + 1])) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "\"{:.60}\" is a whole region by the header, but \"{:.60}\" may be its "
        "position; use a header such as \"chrom start end\", and begin a title with #",
        region, row.cells[index + 1]);
  }
  if (header.count_named_columns() > 1 && !region.empty() && region.find(':') == kNotFound) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "\"{0:.60}\" is a whole contig by the header, but another column may hold the "
        "position; use a header such as \"chrom pos\", or write \"{0:.60}:1-\"",
        region);
  }
  return parse_region(region);
}

class RegionParser final : public IntervalParser {
 public:
  RegionParser(const std::filesystem::path& path, RegionsFormat format,
               std::function<void(proto::Interval)> visit_interval)
      : IntervalParser(path, format),
        is_vcf_(get_format_suffix(path) == ".vcf"),
        visit_interval_(std::move(visit_interval)) {}

  // A sample of a VCF file may have the name of a column.
  bool is_header(const TableHeader& header) const override {
    return !is_vcf_ && IntervalParser::is_header(header);
  }

  void parse_skipped_line(std::string_view line) override {
    is_vcf_ = is_vcf_ || line.starts_with("##fileformat=VCF");
    if (line.starts_with("##contig=<")) {
      const HeaderLine contig{std::string(line)};
      const Result<uint64_t> length = parse_position(contig.find_attribute("length"));
      if (length && *length > 0)
        assembly_.contig_lengths.emplace(contig.find_attribute("ID"), *length);
    }
    // A VCF file's descriptions and commands may name any assembly.
    if (!is_vcf_ || line.starts_with("##contig=") || line.starts_with("##reference="))
      IntervalParser::parse_skipped_line(line);
  }

  Status parse_row(const TableRow& row) override {
    if (!has_alleles_) has_alleles_ = has_allele_cells(row);
    proto::Interval interval = FIDELIS_TRY(is_vcf_ ? parse_record(row) : parse_interval(row));
    if (interval.start() < interval.end() || !is_bed(row.header))
      visit_interval_(std::move(interval));
    return {};
  }

  bool has_alleles() const { return has_alleles_.value_or(false); }

 private:
  bool has_allele_cells(const TableRow& row) const {
    if (row.header.is_present())
      return row.header.has_column({"ref"}) && row.header.has_column({"alt"});
    return is_vcf_ || (is_base_sequence(row.get_cell(2)) && is_base_sequence(row.get_cell(3)));
  }

  static Result<proto::Interval> parse_record(const TableRow& row) {
    const uint64_t position = FIDELIS_TRY(parse_position(row.get_cell(1)));
    return make_inclusive_interval(row.get_cell(0), position, position);
  }

  bool is_vcf_;
  /// Of the first row.
  std::optional<bool> has_alleles_;
  const std::function<void(proto::Interval)> visit_interval_;
};

}  // namespace

IntervalParser::IntervalParser(const std::filesystem::path& path, RegionsFormat format)
    : format_(format),
      file_name_(convert_to_lower_case(path.filename().string())),
      suffix_(get_format_suffix(path)) {}

bool IntervalParser::is_header(const TableHeader& header) const {
  if (header.get_names().size() == 1)
    return header.has_column(kContigColumn) || header.has_column(kRegionColumn);
  // A row of data may have a label such as "region", but it also has a number.
  const auto is_number = [](const std::string& name) { return parse_position(name).is_ok(); };
  return (header.has_column(kContigColumn) &&
          (header.has_column(kStartColumn) || header.has_column(kPositionColumn))) ||
         (header.has_column(kRegionColumn) && !header.is_comment() &&
          std::ranges::none_of(header.get_names(), is_number));
}

bool IntervalParser::is_coordinate_column(std::string_view name) {
  return std::ranges::any_of(
      std::array{&kContigColumn, &kStartColumn, &kEndColumn, &kPositionColumn, &kRegionColumn},
      [&](const ColumnNames* column) { return std::ranges::count(*column, name) != 0; });
}

bool IntervalParser::is_data(const TableRow& row) const {
  const std::string& contig = row.cells[0];
  if (contig.find(' ') != kNotFound) return false;
  if (contig.find(':') != kNotFound && parse_region(contig)) return true;
  const bool has_position = parse_position(row.get_cell(1)).is_ok();
  // A title may have a number too, as in "Table 2".
  if (row.separator == ' ')
    return has_position && (has_contig_form(contig) || parse_position(row.get_cell(2)));
  return contig.starts_with("chr") || (!contig.empty() && contig.size() <= 2) || has_position;
}

bool IntervalParser::is_row(const TableRow& row) const {
  const auto get_cell = [&](const ColumnNames& column) {
    const Result<std::string_view> cell = row.find_cell(column, 0);
    return cell ? *cell : "";
  };
  const bool has_start = row.header.has_column(kStartColumn);
  const bool has_positions = has_start || row.header.has_column(kPositionColumn);
  const bool has_region = !has_positions && row.header.has_column(kRegionColumn);
  const std::string_view contig = get_cell(has_region ? kRegionColumn : kContigColumn);
  if (contig.starts_with('#') || !parse_region(contig)) return false;
  if (!has_positions) {
    return contig.find(':') != kNotFound ||
           (row.cells.size() == 1 && row.header.count_named_columns() == 1 &&
            has_contig_form(contig));
  }
  if (has_start)
    return parse_position(get_cell(kStartColumn)) && parse_position(get_cell(kEndColumn));
  return parse_position(get_cell(kPositionColumn)) &&
         (row.separator != ' ' || has_contig_form(contig));
}

bool IntervalParser::has_default_meaning(const TableRow& row) {
  const Result<proto::Interval> named = parse_columns(row);
  const Result<proto::Interval> unnamed = parse_columns({TableHeader(), row.cells, row.separator});
  return !named || !unnamed || named->SerializeAsString() == unnamed->SerializeAsString();
}

bool IntervalParser::is_comment(std::string_view line) const {
  return TableParser::is_comment(line) || is_track_line(line);
}

// A comma may be a thousands separator, and a leading number may be the index of the row.
bool IntervalParser::allows_extra_cells(const TableRow& row, char separator) const {
  if (separator == ',' || (!row.header.is_comment() && parse_position(row.cells[0]))) return false;
  const size_t column_count = count_leading_columns(row.header);
  return column_count == 2 ? !has_end_cells(row) : column_count == 3 && !may_have_digit_groups(row);
}

bool IntervalParser::allows_trailing_separators(const TableRow& row) const {
  if (is_coordinate_column(row.header.get_names()[row.cells.size() - 1])) return true;
  const size_t column_count = count_leading_columns(row.header);
  // The next cell may continue a position that has a thousands separator.
  return column_count > 0 && (row.separator != ',' || !is_end_cell(row.get_cell(column_count)));
}

// Spaces show no empty cell.
bool IntervalParser::allows_missing_cells(const TableRow& row) const {
  if (row.separator == ' ' && !row.header.is_comment()) return false;
  return row.cells.size() == 1 || count_leading_columns(row.header) > 0;
}

void IntervalParser::parse_skipped_line(std::string_view line) {
  has_track_line_ = has_track_line_ || is_track_line(trim_whitespace(line));
  assembly_.names.merge(find_assembly_names(line));
}

void IntervalParser::read_assembly_cells(const TableRow& row) {
  const std::vector<std::string>& names = row.header.get_names();
  for (size_t index = 0; index < names.size(); ++index) {
    const std::string_view assembly_name = row.header.get_assembly_name(index);
    if (!assembly_name.empty() && is_coordinate_column(names[index]))
      assembly_.names.emplace(assembly_name);
    if (std::ranges::count(kAssemblyColumn, names[index]) == 0 ||
        row.get_cell(index) == last_assembly_cell_) {
      continue;
    }
    last_assembly_cell_ = row.get_cell(index);
    // The cell may be only a number, such as "37".
    assembly_.names.merge(find_assembly_names("build " + last_assembly_cell_));
  }
}

StatedAssembly IntervalParser::get_assembly() const {
  return {assembly_.contig_lengths,
          assembly_.names.empty() ? find_assembly_names(file_name_) : assembly_.names};
}

bool IntervalParser::is_bed(const TableHeader& header) const {
  if (format_ == RegionsFormat::kBed || has_track_line_ || header.has_column(kBedStartColumn))
    return true;
  return (format_ != RegionsFormat::kTable && suffix_ == ".bed") ||
         (format_ == RegionsFormat::kUsuallyBed && suffix_.empty() && !header.is_present());
}

// A BED file usually has a header only as a comment, and has lost its name if it comes from a pipe.
Status IntervalParser::check_coordinates(const TableRow& row) const {
  static constexpr std::string_view kTableSuffixes[] = {".csv", ".tab", ".tsv", ".txt"};
  const TableHeader& header = row.header;
  if (format_ == RegionsFormat::kTable && is_bed(header)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--regions-format is table, but a track line or a chromStart column marks "
                      "the file as BED");
  }
  if (format_ == RegionsFormat::kTable || is_bed(header)) return {};
  const bool has_table_name =
      std::ranges::count(kTableSuffixes, suffix_) != 0 && file_name_.find(".bed.") == kNotFound;
  if (format_ == RegionsFormat::kUsuallyBed) {
    if (header.is_present() && (!header.is_comment() || has_table_name)) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "the coordinates are ambiguous; name the file *.bed if they are 0-based, or "
                      "give it the header row \"chrom start end\" if they are 1-based");
  }
  // BED has neither commas nor a header row, but a pipe may carry BED to which a tool added one.
  const bool has_table_content = row.separator == ',' || row.separator == ';' ||
                                 (header.is_present() && !header.is_comment() && !suffix_.empty());
  const bool has_bed_name = file_name_.find(".bed") != kNotFound || suffix_.ends_with("peak");
  if (has_table_name || (has_table_content && !has_bed_name) ||
      !(header.is_present() ? header.has_column(kStartColumn) : has_end_cells(row))) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the coordinates are ambiguous; pass `--regions-format bed` if they are "
                    "0-based, or `--regions-format table` if they are 1-based (regions_format= in "
                    "Python)");
}

Status IntervalParser::check_possible_header(const TableRow& row, const proto::Interval& interval) {
  if (row.possible_header == nullptr) return {};
  const size_t column_count = row.possible_header->get_names().size();
  const Result<proto::Interval> other = parse_columns({*row.possible_header, row.cells});
  if (other ? other->SerializeAsString() == interval.SerializeAsString()
            : column_count != row.cells.size() || is_bed(row.header)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the row has another meaning if the comment \"{:.60}\" is its header; remove "
                    "the space after the # of a header, or remove the comment",
                    fmt::to_string(fmt::join(row.possible_header->get_names(), " ")));
}

Result<proto::Interval> IntervalParser::parse_interval(const TableRow& row) {
  Result<proto::Interval> interval = parse_columns(row);
  if (interval && (row.header.is_present() || row.cells.size() > 2)) {
    FIDELIS_TRY(check_coordinates(row));
  }
  read_assembly_cells(row);
  if (interval) FIDELIS_TRY(check_possible_header(row, *interval));
  if (interval || row.header.is_present()) return interval;
  return make_error(ErrorCode::kInvalidArgument,
                    "{}; without a header row such as \"chrom start end\", each line is CONTIG "
                    "START END{}, and a title needs a leading #",
                    interval.get_error().message, is_bed(row.header) ? "" : " or CONTIG POS");
}

Result<proto::Interval> IntervalParser::parse_columns(const TableRow& row) {
  const TableHeader& header = row.header;
  const bool has_start = header.has_column(kStartColumn);
  const bool has_position = header.has_column(kPositionColumn);
  if (has_start && has_position) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the header is ambiguous: it names both a start and a position column; rename one");
  }
  if (header.is_present() && !has_start && !has_position) return parse_region_column(row);
  const std::string_view contig = FIDELIS_TRY(row.find_cell(kContigColumn, 0));
  if (contig.empty()) return make_error(ErrorCode::kInvalidArgument, "the contig name is empty");
  if (!header.is_present() && !is_bed(header)) {
    const bool has_one_value =
        std::all_of(row.cells.begin() + 1, row.cells.end(), std::mem_fn(&std::string::empty));
    if (row.cells.size() == 1 || (has_one_value && contig.find(':') != kNotFound))
      return parse_region(contig);
    if (may_have_digit_groups(row)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{:?} may separate either columns or thousands", row.separator);
    }
  }
  const uint64_t start = FIDELIS_TRY(
      parse_position(FIDELIS_TRY(row.find_cell(has_start ? kStartColumn : kPositionColumn, 1))));
  const bool has_end =
      is_bed(header) || has_start ||
      (header.is_present() ? header.has_column(kEndColumn) : FIDELIS_TRY(has_unnamed_end(row)));
  const uint64_t end =
      has_end ? FIDELIS_TRY(parse_position(FIDELIS_TRY(row.find_cell(kEndColumn, 2)))) : start;
  proto::Interval interval = FIDELIS_TRY(make_inclusive_interval(contig, start, end));
  if (is_bed(header)) interval.set_start(start);
  return interval;
}

Result<bool> IntervalParser::has_unnamed_end(const TableRow& row) {
  if (row.cells.size() < 3) return false;
  const bool has_end = has_end_cells(row);
  if (has_end_column_.value_or(has_end) != has_end) {
    return make_error(ErrorCode::kInvalidArgument,
                      "column 3 is \"{:.60}\" here, but {} on earlier lines", row.cells[2],
                      has_end ? "not a position" : "END");
  }
  has_end_column_ = has_end;
  return has_end;
}

Result<RegionsFormat> parse_regions_format(std::string_view text) {
  if (text == "bed") return RegionsFormat::kBed;
  if (text == "table") return RegionsFormat::kTable;
  return make_error(ErrorCode::kInvalidArgument, "regions format \"{}\" is not bed or table", text);
}

Result<StatedAssembly> visit_regions_file(
    const std::filesystem::path& path, RegionsFormat format,
    const std::function<void(proto::Interval)>& visit_interval, bool* has_alleles) {
  bool has_interval = false;
  RegionParser parser(path, format, [&](proto::Interval interval) {
    has_interval = true;
    visit_interval(std::move(interval));
  });
  FIDELIS_TRY(read_table(path, parser));
  if (has_alleles != nullptr) *has_alleles = parser.has_alleles();
  if (has_interval) return parser.get_assembly();
  return make_error(ErrorCode::kInvalidArgument, "regions file {} has no non-empty region",
                    path.string());
}

}  // namespace fidelis
