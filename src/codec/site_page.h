#pragma once

#include "codec/site_chunk.h"

namespace fidelis {

/// Decodes the bytes that encode_site_page() produced for `column` into `sites`.
Status decode_site_column(const SitePage& page, SiteColumn column, ByteSpan bytes,
                          SiteBlock& sites);

constexpr SiteColumn get_site_column(size_t column_index) {
  return static_cast<SiteColumn>(1U << column_index);
}

}  // namespace fidelis
