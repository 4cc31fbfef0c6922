#pragma once

#include "codec/site_block.h"
#include "operators/genotype_counts.h"
#include "proto/erasure.pb.h"

namespace fidelis {

/// Replaces AC, AN and AF, in the records that have them, by those of `counts`, in which the first
/// of `sites` is site `first_count_index`. A key that cannot be recomputed is removed: its record
/// has no GT, or its value is not of the usual type.
void recount_info(const proto::CountKeys& keys, const GenotypeCounts& counts,
                  uint32_t first_count_index, SiteBlock& sites);

}  // namespace fidelis
