#pragma once

#include "codec/site_block.h"
#include "operators/genotype_counts.h"
#include "proto/erasure.pb.h"
#include "proto/manifest.pb.h"

namespace fidelis {

proto::CountKeys find_count_keys(const proto::Manifest& manifest);

/// Replaces the values of AC, AN and AF, in the records that have them, by those of `counts`, in
/// which the first of `sites` is site `first_count_index`. A value keeps its type, so an Integer AF
/// becomes missing. A record without genotypes loses the keys. `sites.info` must be by site.
void recount_info(const proto::CountKeys& keys, const GenotypeCounts& counts,
                  uint32_t first_count_index, SiteBlock& sites);

}  // namespace fidelis
