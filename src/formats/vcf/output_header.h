#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "formats/vcf/output_buffer.h"
#include "model/header_line.h"

namespace fidelis {

struct OutputHeader {
  std::vector<HeaderLine> lines;
  /// By dictionary index.
  std::vector<std::string> key_names;
  std::vector<std::string> contig_names;
  std::vector<std::string> sample_names;
  int32_t genotype_key_index = kNoKey;
  /// A computed AF, whose text has six significant digits like that of `count`.
  int32_t rounded_info_key_index = kNoKey;
  /// By sample, Manifest.has_phase_prefixes of its batch. Empty when no batch has any.
  std::vector<bool> has_phase_prefixes;

  /// Whether BCF of this version holds the phase of a call's first allele; see genotype_phase.h.
  bool has_absolute_phases() const;
};

void append_vcf_header(const OutputHeader& header, OutputBuffer& output);
void append_bcf_header(const OutputHeader& header, OutputBuffer& output);

}  // namespace fidelis
