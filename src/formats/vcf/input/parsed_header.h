#pragma once

#include <htslib/vcf.h>

#include <memory>
#include <string_view>

#include "base/result.h"

namespace fidelis {

/// Owns an htslib header.
struct ParsedHeader {
  std::unique_ptr<bcf_hdr_t, void (*)(bcf_hdr_t*)> pointer{nullptr, bcf_hdr_destroy};

  /// Parses "##" lines into a header without samples. htslib reports and skips a line that it
  /// cannot parse.
  static Result<ParsedHeader> parse_lines(std::string_view meta_lines);

  /// A line that cannot be
  /// parsed is skipped. Errors: kInvalidArgument, also for an IDX attribute above `max_index`.
  Status append_line(std::string_view line, size_t max_index) const;
};

}  // namespace fidelis
