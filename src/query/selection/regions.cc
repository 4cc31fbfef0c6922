#include "query/selection/regions.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/tokenizer.hpp>
#include <charconv>

#include "base/text.h"
#include "formats/tables/text_lines.h"

namespace fidelis {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr size_t kNotFound = std::string_view::npos;

std::string_view take_prefix(std::string_view& text, std::string_view characters) {
  const std::string_view prefix = text.substr(0, text.find_first_not_of(characters));
  text.remove_prefix(prefix.size());
  return prefix;
}

bool starts_with_digit(std::string_view text) {
  return !text.empty() && text[0] >= '0' && text[0] <= '9';
}

/// Whether `text` begins with a comma and exactly three digits.
bool starts_with_digit_group(std::string_view text) {
  return text.starts_with(',') && std::min(text.find_first_not_of(kDigits, 1), text.size()) == 4;
}

/// Returns the power of ten of a suffix such as "Mb" or "e7", or -1 for an unknown suffix.
int parse_exponent(std::string_view text) {
  const std::string suffix = convert_to_lower_case(trim_whitespace(text));
  if (suffix.empty() || suffix == "bp") return 0;
  const std::string_view rest = std::string_view(suffix).substr(1);
  if (suffix[0] == 'e') {
    const std::string_view digits = rest.substr(rest.starts_with('+') ? 1 : 0);
    uint8_t exponent = 0;
    const auto result = std::from_chars(digits.begin(), digits.end(), exponent);
    return result.ec == std::errc() && result.ptr == digits.end() ? exponent : -1;
  }
  const size_t unit_index = std::string_view("kmg").find(suffix[0]);
  const bool is_unit = unit_index != kNotFound && (rest.empty() || rest == "b" || rest == "bp");
  return is_unit ? 3 * static_cast<int>(unit_index + 1) : -1;
}

/// Splits at each comma that is not a thousands separator of a position.
std::vector<std::string_view> split_region_list(std::string_view text) {
  std::vector<std::string_view> regions;
  size_t start = 0;
  for (size_t comma = text.find(','); comma != kNotFound; comma = text.find(',', comma + 1)) {
    const std::string_view region = text.substr(start, comma - start);
    const size_t digit_count = region.size() - region.find_last_not_of(kDigits) - 1;
    // In "1:100,123:5" the digits after the comma name a contig.
    const bool is_in_number = region.find(':') != kNotFound && digit_count >= 1 &&
                              digit_count <= 3 && starts_with_digit_group(text.substr(comma)) &&
                              !text.substr(comma + 4).starts_with(':');
    if (is_in_number) continue;
    regions.push_back(region);
    start = comma + 1;
  }
  regions.push_back(text.substr(start));
  return regions;
}

Result<proto::Interval> parse_range(std::string_view contig, std::string_view range) {
  // Papers print an en dash, and NCBI prints two dots.
  for (const std::string_view separator : {"–", "..", "-"}) {
    const size_t offset = range.find(separator);
    if (offset == kNotFound) continue;
    const std::string_view first = trim_whitespace(range.substr(0, offset));
    const std::string_view last = trim_whitespace(range.substr(offset + separator.size()));
    if (first.empty() && last.empty()) break;
    return make_inclusive_interval(
        contig, first.empty() ? 1 : FIDELIS_TRY(parse_position(first)),
        last.empty() ? kUnboundedEnd : FIDELIS_TRY(parse_position(last)));
  }
  const uint64_t position = FIDELIS_TRY(parse_position(range));
  return make_inclusive_interval(contig, position, position);
}

Result<proto::Interval> parse_region(std::string_view text,
                                     std::span<const std::string> contig_names) {
  size_t colon = text.rfind(':');
  if (text.ends_with('}') || std::ranges::find(contig_names, text) != contig_names.end()) {
    colon = kNotFound;
  }
  std::string_view contig = trim_whitespace(text.substr(0, colon));
  if (contig.starts_with('{') && contig.ends_with('}'))
    contig = contig.substr(1, contig.size() - 2);
  if (contig.empty()) return make_error(ErrorCode::kInvalidArgument, "the contig name is empty");
  if (colon == kNotFound) return make_inclusive_interval(contig, 1, kUnboundedEnd);
  return parse_range(contig, text.substr(colon + 1));
}

Result<proto::Interval> parse_table_row(std::span<const std::string_view> columns,
                                        bool has_end_column) {
  const uint64_t first_position = FIDELIS_TRY(parse_position(columns[1]));
  // A third column that does not begin with a digit is an annotation, such as REF or an ID.
  has_end_column = has_end_column && columns.size() > 2 &&
                   (columns[2].empty() || starts_with_digit(columns[2])) &&
                   columns[2].find_first_of(":_") == kNotFound;
  return make_inclusive_interval(
      columns[0], first_position,
      has_end_column ? FIDELIS_TRY(parse_position(columns[2])) : first_position);
}

/// Spreadsheets separate columns by semicolons in locales that have a decimal comma.
std::string convert_csv_to_tabs(std::string_view line) {
  const boost::escaped_list_separator<char> separator(
      "", line.find(';') < line.find(',') ? ";" : ",", "\"");
  const boost::tokenizer<boost::escaped_list_separator<char>, std::string_view::iterator> columns(
      line, separator);
  return fmt::to_string(fmt::join(columns, "\t"));
}

Result<proto::Interval> parse_file_line(std::span<const std::string_view> columns,
                                        std::string_view suffix) {
  if (suffix == ".bed") return parse_bed_interval(columns);
  if (columns.size() == 1) return parse_region(columns[0], {});
  return parse_table_row(columns, suffix != ".vcf");
}

}  // namespace

Result<uint64_t> parse_position(std::string_view text) {
  std::string_view rest = trim_whitespace(text);
  std::string digits(take_prefix(rest, kDigits));
  const bool has_integer_part = !digits.empty();
  const bool may_have_groups = digits.size() <= 3;
  if (may_have_groups) {
    for (; starts_with_digit_group(rest); rest.remove_prefix(4)) digits += rest.substr(1, 3);
  }
  std::string_view fraction;
  if (rest.starts_with('.')) fraction = take_prefix(rest = rest.substr(1), kDigits);
  // A column of floats prints as "43000000.0".
  if (!may_have_groups) fraction = fraction.substr(0, fraction.find_last_not_of('0') + 1);
  const int exponent = parse_exponent(rest);
  // Without a unit, "43.000" may mean 43 or 43000, so it is refused like any other fraction.
  if (has_integer_part && exponent >= static_cast<int>(fraction.size())) {
    digits.append(fraction).append(exponent - fraction.size(), '0');
    uint64_t position = 0;
    const auto result = std::from_chars(digits.data(), digits.data() + digits.size(), position);
    if (result.ec == std::errc() && position <= kUnboundedEnd) return position;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "position \"{}\" is not a whole number such as 43000000, 43,000,000 or 43.0M",
                    text);
}

Result<std::vector<proto::Interval>> parse_regions(std::string_view text,
                                                   std::span<const std::string> contig_names) {
  std::vector<proto::Interval> intervals;
  for (std::string_view region : split_region_list(text)) {
    region = trim_whitespace(region);
    if (region.empty()) continue;
    auto interval = parse_region(region, contig_names);
    if (!interval) return interval.get_error().add_context(fmt::format("region \"{}\"", region));
    intervals.push_back(interval.take_value());
  }
  if (intervals.empty()) return make_error(ErrorCode::kInvalidArgument, "the region list is empty");
  return intervals;
}

Result<std::vector<proto::Interval>> read_regions_file(const std::filesystem::path& path) {
  const std::string suffix = get_format_suffix(path);
  std::vector<proto::Interval> intervals;
  FIDELIS_TRY(visit_text_lines(path, [&](std::string_view line) -> Status {
    std::string tab_line;
    if (suffix == ".csv") line = tab_line = convert_csv_to_tabs(line);
    const std::vector<std::string_view> columns = split_columns(line);
    if (std::ranges::all_of(columns, &std::string_view::empty)) return {};
    if (is_table_header(columns)) return {};
    proto::Interval interval = FIDELIS_TRY(parse_file_line(columns, suffix));
    if (interval.start() < interval.end()) intervals.push_back(std::move(interval));
    return {};
  }));
  if (intervals.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "regions file {} has no non-empty region",
                      path.string());
  }
  return intervals;
}

std::vector<std::string_view> split_columns(std::string_view line) {
  // Between tabs an empty column counts, so that a missing START does not shift END into its place.
  const bool has_tab = line.find('\t') != kNotFound;
  std::vector<std::string_view> columns = split_text(line, has_tab ? '\t' : ' ');
  if (!has_tab) std::erase(columns, "");
  for (std::string_view& column : columns) {
    column = trim_whitespace(column);
    // R quotes the text of a table by default.
    if (column.size() >= 2 && column.starts_with('"') && column.ends_with('"')) {
      column = column.substr(1, column.size() - 2);
    }
  }
  return columns;
}

bool is_table_header(std::span<const std::string_view> columns) {
  static constexpr std::array<std::string_view, 8> kStartColumnNames = {
      "start", "chromstart", "beg", "begin", "from", "pos", "position", "bp"};
  if (columns[0].starts_with('#') || columns[0] == "track" || columns[0] == "browser") return true;
  return columns.size() > 1 && !starts_with_digit(columns[1]) &&
         std::ranges::find(kStartColumnNames, convert_to_lower_case(columns[1])) !=
             kStartColumnNames.end();
}

Result<proto::Interval> parse_bed_interval(std::span<const std::string_view> columns) {
  if (columns.size() < 3) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a BED line has CONTIG, START and END, separated by tabs: column_count={}",
                      columns.size());
  }
  const uint64_t start = FIDELIS_TRY(parse_position(columns[1]));
  proto::Interval interval = FIDELIS_TRY(
      make_inclusive_interval(columns[0], start, FIDELIS_TRY(parse_position(columns[2]))));
  interval.set_start(start);
  return interval;
}

Result<proto::Interval> make_inclusive_interval(std::string_view contig, uint64_t first_position,
                                                uint64_t last_position) {
  if (last_position < first_position) {
    return make_error(ErrorCode::kInvalidArgument, "end={} is before start={}", last_position,
                      first_position);
  }
  proto::Interval interval;
  interval.set_contig(std::string(contig));
  interval.set_start(std::max<uint64_t>(first_position, 1) - 1);
  interval.set_end(last_position);
  return interval;
}

}  // namespace fidelis
