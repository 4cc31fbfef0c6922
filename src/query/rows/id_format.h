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

  /// Whether the format replaces every ID, and has %ALT.
  bool identifies_alleles() const { return !keeps_present_ids_ && has_column(Column::kAlternate); }
  /// Returns a format that also appends ":END" to the new ID of a row whose span is not that of its
  /// REF, if this one has %ALT and lacks %END.
  IdFormat add_symbolic_ends() const;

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

  bool has_column(Column column) const;

  std::vector<Part> parts_;
  bool appends_symbolic_ends_ = false;
  /// A leading "+".
  bool keeps_present_ids_ = false;
};

}  // namespace fidelis
