#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "codec/site_block.h"

namespace fidelis {

/// The argument of --set-id, as in `bcftools annotate`. Immutable.
class IdFormat {
 public:
  /// Errors: kInvalidArgument.
  static Result<IdFormat> parse_format(std::string_view text);

  /// Appends the new ID of a row as a typed string. `id` and `alleles` are typed as in BCF.
  void append_id(std::string_view contig, int64_t position, uint32_t reference_length, ByteSpan id,
                 ByteSpan alleles, Bytes& output) const;
  /// Returns the column that replaces `sites.ids`.
  ByteColumn format_ids(std::string_view contig, const SiteBlock& sites) const;

 private:
  enum class Column : uint8_t {
    kContig,
    kPosition,
    kEnd,
    kId,
    kReference,
    kAlternate,
    kFirstAlternate,
    kNone
  };
  struct Part {
    std::string prefix;
    Column column = Column::kNone;
  };

  std::vector<Part> parts_;
  /// A leading "+".
  bool keeps_present_ids_ = false;
};

}  // namespace fidelis
