#pragma once

#include <array>
#include <span>

#include "base/text.h"
#include "formats/vcf/input/batch_header.h"
#include "formats/vcf/input/input_file.h"

namespace fidelis {

/// The columns of a VCF line.
struct VcfColumns {
  enum Index : uint8_t { kChrom, kPos, kId, kRef, kAlt, kQual, kFilter, kInfo, kFormat, kSamples };

  static Result<VcfColumns> split_line(std::string_view line);

  /// Calls `function` with the name and the value of each INFO key.
  template <typename Function>
  void visit_info(Function function) const {
    if (texts[kInfo] == ".") return;
    for (const std::string_view pair : split_text(texts[kInfo], ';')) {
      const std::string_view name = pair.substr(0, pair.find('='));
      if (!name.empty()) function(name, pair.substr(std::min(name.size() + 1, pair.size())));
    }
  }

  /// kSamples holds all sample columns.
  std::array<std::string_view, kSamples + 1> texts;
};

struct UndeclaredName {
  NameKind kind = NameKind::kContig;
  std::string name;
  uint64_t line_number = 0;
  /// Whether a value would change in the Type that the specification reserves for the key.
  bool needs_string = false;
};

/// Checks the columns of VCF lines, which htslib parses leniently, sets RawRecord::sample_columns,
/// and returns the names that `header` lacks, in order of first use.
/// Errors: kInvalidArgument, with the line number.
Result<std::vector<UndeclaredName>> inspect_lines(std::span<RawRecord> lines,
                                                  const BatchHeader& header);

inline Error add_line_number(const Error& error, uint64_t line_number) {
  return error.add_context(fmt::format("line {}", line_number));
}

}  // namespace fidelis
