#pragma once

#include <span>
#include <vector>

#include "codec/site_chunk.h"
#include "model/record_span.h"
#include "model/site_range.h"

namespace fidelis {

namespace proto {
class SitePageRows;
class SitesOperator;
}  // namespace proto

/// What a scan reads of each site of one batch, on a node or in the client.
struct SiteRequest {
  SiteProjection projection;
  /// As needs_span_correction().
  bool extends_spans = false;
  /// Set where needs_span_correction() holds. It needs kSpanColumns.
  std::optional<SpanKeys> span_keys;
  /// Ascending INFO keys whose values are replaced by one missing integer, float or string.
  std::vector<int32_t> masked_key_indexes = {};
  /// Replaces every span by `masked_span`, since a stored one can be a withdrawn sample's
  /// FORMAT/LEN.
  bool masks_spans = false;
  /// kUnboundedSpan if the scan computes the spans itself, 1 if it selects records by POS, and 0 if
  /// it needs the stored spans.
  uint32_t masked_span = 0;

  static constexpr uint32_t kUnboundedSpan = INT32_MAX;
  static constexpr SiteColumnMask kSpanColumns = kSiteAlleles | kSiteStructuralInfo;

  /// Errors: kInvalidArgument.
  static Result<SiteRequest> parse_request(const proto::SitesOperator& message);
  void set_request(proto::SitesOperator& message) const;

  /// Returns the request for only what decides whether a site overlaps a region.
  SiteRequest make_span_request() const {
    return {{span_keys ? kSpanColumns : kSiteCore},
            extends_spans,
            span_keys,
            {},
            masks_spans,
            masked_span};
  }

  /// Whether every span is computed from the site columns, so that none shows a FORMAT/LEN.
  bool replaces_all_spans() const { return span_keys && !span_keys->block_length; }

  /// These are as the methods of SiteChunkReader and StoredPage.
  Result<SiteBlock> decode_page(const SiteChunkReader& reader, uint32_t page_index,
                                const ChunkFragments& fragments, PageRows rows = {}) const;
  Status append_rows(Bytes& output, const SiteChunkReader& reader, uint32_t page_index,
                     const ChunkFragments& fragments, PageRows rows) const;
};

void set_page_rows(uint32_t page_index, std::span<const SiteRange> ranges,
                   proto::SitePageRows& message);
/// Errors: kInvalidArgument unless the runs select at least one of `site_count` sites.
Result<std::vector<SiteRange>> parse_page_rows(const proto::SitePageRows& message,
                                               uint32_t site_count);

}  // namespace fidelis
