#include "formats/vcf/input/text_values.h"

#include <htslib/vcf.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <cstdlib>
#include <numeric>
#include <string>

namespace fidelis {
namespace {

bool is_digit(char character) { return character >= '0' && character <= '9'; }

NumberStatus check_integer(std::string_view text) {
  int32_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  const std::string_view fraction(end, text.end());
  const bool is_whole =
      fraction.empty() ||
      (fraction[0] == '.' && fraction.find_first_not_of('0', 1) == std::string_view::npos);
  return error == std::errc() && is_whole && value >= BCF_MIN_BT_INT32 ? NumberStatus::kValid
                                                                       : NumberStatus::kInvalid;
}

NumberStatus check_float(std::string_view text) {
  float value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (end != text.end()) return NumberStatus::kInvalid;
  if (error == std::errc()) return NumberStatus::kValid;
  return std::abs(std::strtod(std::string(text).c_str(), nullptr)) < 1 ? NumberStatus::kUnderflow
                                                                       : NumberStatus::kInvalid;
}

}  // namespace

NumberStatus check_numbers(std::string_view values, bool is_float) {
  NumberStatus status = NumberStatus::kValid;
  while (!values.empty()) {
    std::string_view text = values.substr(0, values.find(','));
    values.remove_prefix(std::min(text.size() + 1, values.size()));
    if (text.empty() || text == ".") continue;
    if (text.size() > 1 && text[0] == '+' && text[1] != '-') text.remove_prefix(1);
    status = std::max(status, is_float ? check_float(text) : check_integer(text));
  }
  return status;
}

SampleColumnSummary summarize_sample_columns(std::string_view text) {
  constexpr size_t kMaxSafeDigitCount = 9;
  SampleColumnSummary summary;
  // htslib refuses a line with more fields. Only the first `field_count` are initialized.
  std::array<size_t, 256> field_sizes;
  size_t field_count = 0;
  size_t field_index = 0;
  size_t field_start = 0;
  size_t value_count = 1;
  const auto get_character = [&](size_t offset) {
    return offset < text.size() ? text[offset] : '\t';
  };
  for (size_t offset = 0; offset <= text.size(); ++offset) {
    const size_t digits_start = offset;
    while (is_digit(get_character(offset))) ++offset;
    summary.has_unusual_values |= offset - digits_start > kMaxSafeDigitCount;
    const char character = get_character(offset);
    if (character == ':' || character == '\t') {
      if (field_index == field_count) field_sizes[field_count++] = 0;
      field_sizes[field_index] = std::max(
          {field_sizes[field_index], offset + 1 - field_start, sizeof(int32_t) * value_count});
      summary.sample_count += character == '\t';
      field_index = character == '\t' ? 0 : std::min(field_index + 1, field_sizes.size() - 1);
      field_start = offset + 1;
      value_count = 1;
    } else if (character == ',' || character == '/' || character == '|') {
      summary.has_unusual_values |= offset == field_start;
      ++value_count;
    } else if (character == '-' || character == '+') {
      summary.has_unusual_values |= !is_digit(get_character(offset + 1));
    } else if (character == 'e' || character == 'E') {
      summary.has_unusual_values |= offset > digits_start || get_character(offset - 1) == '.';
    }
  }
  summary.max_decoded_size_bytes =
      summary.sample_count *
      std::accumulate(field_sizes.begin(), field_sizes.begin() + field_count, size_t{0});
  return summary;
}

}  // namespace fidelis
