#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "formats/vcf/input/batch_header.h"
#include "formats/vcf/input/input_file.h"

namespace fidelis {

struct UndeclaredName {
  NameKind kind = NameKind::kContig;
  std::string name;
  uint64_t line_number = 0;
};

/// Checks the site columns of VCF lines, which htslib parses leniently, and returns the names that
/// `header` lacks, in order of first use. Errors: kInvalidArgument, with the line number.
Result<std::vector<UndeclaredName>> inspect_lines(std::span<const RawRecord> lines,
                                                  const BatchHeader& header);

/// Converts VCF lines to BCF records with htslib. Thread-safe.
class TextParser {
 public:
  /// `header_text` declares every name that the lines use.
  TextParser(std::string header_text, size_t sample_count);
  ~TextParser();

  /// Errors: kInvalidArgument, with the line number.
  Result<RawRecords> parse_lines(std::span<const RawRecord> lines);

 private:
  /// htslib writes to the header while it parses, so each concurrent call needs its own.
  struct Context;
  Result<std::unique_ptr<Context>> acquire_context();

  const std::string header_text_;
  const size_t sample_count_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Context>> idle_contexts_;
};

}  // namespace fidelis
