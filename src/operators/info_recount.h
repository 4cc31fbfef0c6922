#pragma once

#include "codec/site_block.h"
#include "operators/genotype_counts.h"
#include "proto/erasure.pb.h"
#include "proto/manifest.pb.h"

namespace fidelis {

proto::CountKeys find_count_keys(const proto::Manifest& manifest);

/// Whether the batch defines AC, AN or AF.
bool has_count_key(const proto::CountKeys& keys);

/// Returns how many of a batch's `sample_count` remaining samples need a call for a defined AF.
/// With FORMAT/LEN that is all of them, since one without a call may be inside its block.
uint32_t count_required_calls(const proto::Manifest& manifest, uint32_t sample_count);

/// Replaces the values of AC, AN and AF, in the records that have them, by those of `counts`, in
/// which the first of `sites` is site `first_count_index`. A value keeps its type, so an Integer AF
/// becomes missing. A record without genotypes loses the keys. `sites.info` must be by site.
void recount_info(const proto::CountKeys& keys, const GenotypeCounts& counts,
                  uint32_t first_count_index, uint32_t required_call_count, SiteBlock& sites);

}  // namespace fidelis
