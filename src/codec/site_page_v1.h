#pragma once

#include "codec/site_page.h"

/// The pages of site chunk format 1, which are used through codec/site_page.h.
namespace fidelis {

Status encode_page_v1(const SiteBlock& sites, SiteColumnMask columns, EncodedSitePage& encoded);

Result<SiteBlock> decode_rows_v1(const StoredPage& stored, const SiteProjection& projection,
                                 PageRows rows);

}  // namespace fidelis
