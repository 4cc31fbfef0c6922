#pragma once

#include "codec/site_page.h"

/// The pages of site chunk format 2, which are used through codec/site_page.h.
namespace fidelis::packed_sites {

Status encode_page(const SiteBlock& sites, SiteColumnMask columns, EncodedSitePage& encoded);

Result<SiteBlock> decode_rows(const StoredPage& stored, const SiteProjection& projection,
                              PageRows rows);

Result<uint64_t> measure_page(const StoredPage& stored, const SiteProjection& projection);

/// Returns a page of only `rows`, which decode_rows() reads with the same projection.
Result<EncodedColumns> select_rows(const StoredPage& stored, const SiteProjection& projection,
                                   PageRows rows);

}  // namespace fidelis::packed_sites
