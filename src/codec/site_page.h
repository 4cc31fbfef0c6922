#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/result.h"
#include "codec/site_block.h"
#include "codec/site_projection.h"

/// One page of a site chunk, in every format version. Thread-safe.
namespace fidelis {

constexpr uint32_t kLatestSiteFormat = 2;

/// Limits of one page, which bound the memory that decoding it takes.
constexpr uint32_t kMaxPageSiteCount = 1U << 16;
constexpr size_t kMaxPageColumnSizeBytes = size_t{1} << 27;

/// From format 2 on, the values of INFO follow the SiteColumns, in a column per key. Keys share
/// them, which bounds the size of the index and the number of ranges that a lookup reads.
constexpr size_t kKeyColumnCount = 32;
constexpr size_t kStoredColumnCount = kSiteColumnCount + kKeyColumnCount;

constexpr size_t get_key_column_index(int32_t key_index) {
  return kSiteColumnCount + (static_cast<uint32_t>(key_index) % kKeyColumnCount);
}

using EncodedColumns = std::array<Bytes, kStoredColumnCount>;
using ColumnSpans = std::array<ByteSpan, kStoredColumnCount>;

/// Ascending indexes of sites of a page. Empty for all of them.
using PageRows = std::span<const uint32_t>;

/// Consecutive sites of one SiteSpan of the manifest.
struct SitePage {
  uint32_t contig_index = 0;
  /// Relative to the site group, and so to its tiles.
  uint32_t first_site_index = 0;
  uint32_t site_count = 0;
  int64_t first_position = 0;
  int64_t last_position = 0;
  /// The largest SiteBlock::get_end().
  int64_t max_end = 0;
};

struct EncodedSitePage {
  /// first_site_index is 0.
  SitePage page;
  uint32_t format_version = kLatestSiteFormat;
  EncodedColumns columns;
  /// The keys whose values are in key columns.
  std::vector<int32_t> info_key_indexes;
};

/// The bytes of a page. Those of the columns that a projection does not read may be absent.
struct StoredPage {
  SitePage page;
  uint32_t format_version = kLatestSiteFormat;
  ColumnSpans columns;

  static StoredPage view_page(const EncodedSitePage& encoded);
  /// Views the wire form of `site_count` sites of `page`. Errors: kCorruption.
  static Result<StoredPage> view_rows(ByteSpan bytes, SitePage page, uint32_t site_count);

  /// Returns about the memory of the decoded page. In the latest format, no value is decoded for
  /// it. Errors: kCorruption.
  Result<uint64_t> measure_page(const SiteProjection& projection) const;
  /// Errors: kCorruption.
  Result<SiteBlock> decode_rows(const SiteProjection& projection, PageRows rows = {}) const;
  /// Appends the wire form of what decode_rows() returns, which is about as small per site as the
  /// page. In the latest format, no value is decoded for it. Errors: kCorruption.
  Status append_rows(Bytes& output, const SiteProjection& projection, PageRows rows) const;
};

/// Compresses `sites`, which has all columns and at least one site, and verifies that decoding
/// reproduces it. Errors: kInvalidArgument for a malformed column or a page over the limits.
Result<EncodedSitePage> encode_site_page(const SiteBlock& sites,
                                         uint32_t format_version = kLatestSiteFormat);

/// Appends the wire form of the `columns` of `sites`: a varint with a bit per stored column that
/// is present, then each of these in the latest format, after its size as a varint.
Status append_site_rows(Bytes& output, const SiteBlock& sites, SiteColumnMask columns);
/// Decodes the wire form of `site_count` sites of `page`. Errors: kCorruption.
Result<SiteBlock> decode_site_rows(ByteSpan bytes, SitePage page, uint32_t site_count,
                                   const SiteProjection& projection);

}  // namespace fidelis
