#pragma once

#include "codec/site_page.h"

/// INFO in format 2. Its SiteColumn lists the keys and the sites that have each, and the key
/// columns hold the pairs. The functions are the INFO part of those in packed_page.h.
namespace fidelis::packed_sites {

Status encode_info(const InfoColumn& info, EncodedSitePage& encoded);

Result<InfoColumn> decode_info_rows(const StoredPage& stored, const InfoKeyFilter& filter,
                                    PageRows rows);

Result<uint64_t> measure_info(const StoredPage& stored, const InfoKeyFilter& filter);

Status select_info_rows(const StoredPage& stored, const InfoKeyFilter& filter, PageRows rows,
                        EncodedColumns& output);

}  // namespace fidelis::packed_sites
