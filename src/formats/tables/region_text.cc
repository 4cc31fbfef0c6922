#include "formats/tables/region_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/text.h"
#include "formats/tables/cell_splitter.h"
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

/// Returns the last digit group of `region` if it could also be the next region of a list, or "".
std::string_view get_possible_contig(std::string_view region) {
  const size_t comma = region.rfind(',');
  if (comma == kNotFound) return {};
  const std::string_view digits = trim_whitespace(region.substr(comma + 1));
  return digits.size() == 3 && digits[0] != '0' ? digits : "";
}

}  // namespace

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
  if (contig.find(' ') != kNotFound) {
    return make_error(ErrorCode::kInvalidArgument, "the contig name \"{:.60}\" contains a space",
                      contig);
  }
  if (colon == kNotFound) return make_inclusive_interval(contig, 1, kUnboundedEnd);
  return parse_range(contig, text.substr(colon + 1));
}

bool needs_contig_names(std::string_view text) {
  return std::ranges::any_of(split_region_list(text), [](std::string_view region) {
    const Result<proto::Interval> interval = parse_region(region);
    // Names with colons are HLA alleles such as HLA-A*01:01:01 or have further punctuation.
    return !interval || interval->contig().find_first_of(":*-|") != kNotFound ||
           !get_possible_contig(region).empty();
  });
}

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
    const std::string_view contig = get_possible_contig(region);
    if (!contig.empty() && std::ranges::count(contig_names, contig) != 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "region \"{}\" is ambiguous, because {} is also a contig; remove the "
                        "comma, or put a space after it",
                        region, contig);
    }
    auto interval = parse_region(region, contig_names);
    if (!interval) return interval.get_error().add_context(fmt::format("region \"{}\"", region));
    intervals.push_back(interval.take_value());
  }
  if (intervals.empty()) return make_error(ErrorCode::kInvalidArgument, "the region list is empty");
  return intervals;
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
