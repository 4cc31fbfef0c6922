#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace fidelis {

inline constexpr int32_t kNoKey = -1;

/// Views of a HeaderLine's text, except that a contig's "ID" and "length" are always spelled so.
/// `value` has its quotes.
struct HeaderAttribute {
  std::string_view name;
  std::string_view value;
};

/// One "##" line of a VCF header.
struct HeaderLine {
  /// Without the IDX attribute and the line end.
  std::string text;
  /// The IDX attribute, which contig, FILTER, INFO and FORMAT lines have.
  int32_t dictionary_index = kNoKey;

  /// Returns the text between "##" and "=", such as "INFO".
  std::string_view get_kind() const;
  std::vector<HeaderAttribute> list_attributes() const;
  /// Returns the part of `text` that is the value of attribute `name`, or "".
  std::string_view find_attribute(std::string_view name) const;
};

std::vector<HeaderLine> parse_header_lines(std::string_view header_text);

/// Returns the dictionary index of the key `name` of `kind`, such as "INFO".
std::optional<int32_t> find_dictionary_index(std::string_view header_text, std::string_view kind,
                                             std::string_view name);

/// Returns the first `max_count` such indexes. A FILTER such as DP<10 has two if the ingest misread
/// its line, and declared it again.
std::vector<int32_t> list_dictionary_indexes(std::string_view header_text, std::string_view kind,
                                             std::string_view name, size_t max_count = SIZE_MAX);

}  // namespace fidelis
