#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "formats/vcf/output_buffer.h"

namespace fidelis {

inline constexpr int32_t kNoKey = -1;

/// One "##" line of a header.
struct HeaderLine {
  /// Without the IDX attribute and the line end.
  std::string text;
  /// The IDX attribute, which contig, FILTER, INFO and FORMAT lines have.
  int32_t dictionary_index = kNoKey;

  /// Returns the text between "##" and "=", such as "INFO".
  std::string_view get_kind() const;
  /// Returns the part of `text` that is the value of attribute `name`, or "".
  std::string_view find_attribute(std::string_view name) const;
};

std::vector<HeaderLine> parse_header_lines(std::string_view header_text);

struct OutputHeader {
  std::vector<HeaderLine> lines;
  /// By dictionary index.
  std::vector<std::string> key_names;
  std::vector<std::string> contig_names;
  std::vector<std::string> sample_names;
  int32_t genotype_key_index = kNoKey;
  /// By sample, Manifest.has_phase_prefixes of its batch. Empty when no batch has any.
  std::vector<bool> has_phase_prefixes;

  /// Whether BCF of this version holds the phase of a call's first allele; see genotype_phase.h.
  bool has_absolute_phases() const;
};

void append_vcf_header(const OutputHeader& header, OutputBuffer& output);
void append_bcf_header(const OutputHeader& header, OutputBuffer& output);

}  // namespace fidelis
