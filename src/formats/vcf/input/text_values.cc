#include "formats/vcf/input/text_values.h"

#include <htslib/vcf.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>
#include <cstdlib>
#include <cstring>
#include <numeric>
#include <string>
#include <utility>

namespace fidelis {
namespace {

constexpr size_t kWindowSize = 64;
using CharacterVector = uint8_t __attribute__((ext_vector_type(kWindowSize)));
using BitVector = bool __attribute__((ext_vector_type(kWindowSize)));

/// Bit i of a mask describes character i of a window of the sample columns.
struct CharacterMasks {
  uint64_t field_ends = 0;
  uint64_t value_separators = 0;
  uint64_t digits = 0;
  uint64_t points = 0;
  uint64_t signs = 0;
  /// The letters that continue a number: those of "1e3" and "0x10".
  uint64_t number_letters = 0;
  uint64_t tabs = 0;
};

/// A `text` that is shorter than a window is the last, and gets a tab.
CharacterMasks classify_characters(std::string_view text) {
  CharacterVector window = 0;
  if (text.size() >= kWindowSize) {
    std::memcpy(&window, text.data(), kWindowSize);
  } else {
    std::ranges::copy(text, reinterpret_cast<char*>(&window)).out[0] = '\t';
  }
  const auto make_mask = [](const auto& matches) {
    return __builtin_bit_cast(uint64_t, __builtin_convertvector(matches, BitVector));
  };
  const CharacterVector lower_case = window | 0x20;
  return {.field_ends = make_mask((window == ':') | (window == '\t')),
          .value_separators = make_mask((window == ',') | (window == '/') | (window == '|')),
          .digits = make_mask((window >= '0') & (window <= '9')),
          .points = make_mask(window == '.'),
          .signs = make_mask((window == '-') | (window == '+')),
          .number_letters = make_mask((lower_case == 'e') | (lower_case == 'x')),
          .tabs = make_mask(window == '\t')};
}

bool has_unusual_values(const CharacterMasks& previous, const CharacterMasks& window) {
  const auto find_successors = [&](uint64_t CharacterMasks::* mask) {
    return window.*mask << 1 | previous.*mask >> (kWindowSize - 1);
  };
  // Leaves the starts of runs of 10 digits, which may not fit in 32 bits.
  __uint128_t digit_runs = __uint128_t{window.digits} << kWindowSize | previous.digits;
  for (const int length : {1, 2, 4, 2}) digit_runs &= digit_runs >> length;
  const uint64_t value_starts = find_successors(&CharacterMasks::field_ends) |
                                find_successors(&CharacterMasks::value_separators);
  return digit_runs != 0 || ((window.value_separators | window.field_ends) & value_starts) != 0 ||
         (~window.digits & find_successors(&CharacterMasks::signs)) != 0 ||
         (window.number_letters & (find_successors(&CharacterMasks::digits) |
                                   find_successors(&CharacterMasks::points))) != 0;
}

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
  SampleColumnSummary summary;
  // htslib refuses a line with more fields. Only the first `field_count` are initialized.
  std::array<size_t, 256> field_sizes;
  size_t field_count = 0;
  size_t field_index = 0;
  size_t field_start = 0;
  size_t value_count = 1;
  CharacterMasks previous{.field_ends = UINT64_MAX};
  // A branch per character would be mispredicted several times in each cell.
  for (size_t offset = 0; offset <= text.size(); offset += kWindowSize) {
    const CharacterMasks window = classify_characters(text.substr(offset));
    summary.has_unusual_values |= has_unusual_values(std::exchange(previous, window), window);
    summary.sample_count += std::popcount(window.tabs);
    uint64_t separators = window.value_separators;
    for (uint64_t ends = window.field_ends; ends != 0; ends &= ends - 1) {
      const int end = std::countr_zero(ends);
      const uint64_t own_separators = separators & (ends - 1) & ~ends;
      separators ^= own_separators;
      value_count += std::popcount(own_separators);
      if (field_index == field_count) field_sizes[field_count++] = 0;
      field_sizes[field_index] = std::max({field_sizes[field_index], offset + end + 1 - field_start,
                                           sizeof(int32_t) * value_count});
      const size_t is_inside_cell = ~window.tabs >> end & 1;
      field_index = is_inside_cell * std::min(field_index + 1, field_sizes.size() - 1);
      field_start = offset + end + 1;
      value_count = 1;
    }
    value_count += std::popcount(separators);
  }
  summary.max_decoded_size_bytes =
      summary.sample_count *
      std::accumulate(field_sizes.begin(), field_sizes.begin() + field_count, size_t{0});
  return summary;
}

}  // namespace fidelis
