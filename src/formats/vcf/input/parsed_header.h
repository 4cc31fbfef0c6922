#pragma once

#include <htslib/vcf.h>

#include <memory>
#include <string>

#include "base/result.h"
#include "formats/vcf/input/c_locale_scope.h"

namespace fidelis {

/// Owns an htslib header.
struct ParsedHeader {
  std::unique_ptr<bcf_hdr_t, void (*)(bcf_hdr_t*)> pointer{nullptr, bcf_hdr_destroy};

  /// Parses "##" lines into a header without samples. htslib reports and skips a line that it
  /// cannot parse.
  static Result<ParsedHeader> parse_lines(std::string meta_lines) {
    const CLocaleScope locale_scope;
    ParsedHeader header;
    header.pointer.reset(bcf_hdr_init("r"));
    meta_lines += "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\n";
    if (bcf_hdr_parse(header.pointer.get(), meta_lines.data()) != 0) {
      return make_error(ErrorCode::kInvalidArgument, "htslib cannot parse the header");
    }
    return header;
  }
};

}  // namespace fidelis
