#pragma once

#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "formats/vcf/input/input_file.h"

namespace fidelis {

/// Converts VCF lines to BCF records with htslib. Thread-safe.
class TextParser {
 public:
  /// `header_text` declares every name that the lines use.
  TextParser(std::string header_text, size_t sample_count);
  ~TextParser();

  /// `lines` have passed inspect_lines(). Errors: kInvalidArgument, with the line number.
  Result<RawRecords> parse_lines(std::span<const RawRecord> lines);

 private:
  /// htslib writes to the header while it parses, so each concurrent call needs its own.
  struct Context;
  Result<std::unique_ptr<Context>> acquire_context();

  const std::string header_text_;
  const size_t sample_count_;
  Mutex mutex_;
  std::vector<std::unique_ptr<Context>> idle_contexts_ FIDELIS_GUARDED_BY(mutex_);
  /// The keys about which a warning has been printed.
  std::set<std::string> underflow_keys_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
