#pragma once

#include "codec/site_chunk.h"

namespace fidelis {

/// Decodes the bytes that encode_site_page() produced for `column` into `sites`.
Status decode_site_column(const SitePage& page, SiteColumn column, ByteSpan bytes,
                          SiteBlock& sites);

/// The wire form of some sites, which needs no index: varints with the contig, the site count and
/// the first and last position, then kSiteCore and each of `columns`, after its size as a varint.
Result<Bytes> encode_site_columns(const SiteBlock& sites, SiteColumnMask columns);
/// Errors: kCorruption.
Result<SiteBlock> decode_site_columns(ByteSpan bytes, SiteColumnMask columns);

constexpr SiteColumn get_site_column(size_t column_index) {
  return static_cast<SiteColumn>(1U << column_index);
}

}  // namespace fidelis
