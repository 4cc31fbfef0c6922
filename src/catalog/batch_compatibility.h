#pragma once

#include <functional>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "proto/manifest.pb.h"

// Whether batches can be in one matrix.

namespace fidelis {

/// Compares `manifest` with the definitions of earlier batches. Errors: kFailedPrecondition for a
/// key's Type, a contig's length, or another name of a contig.
Status check_definitions(const proto::Manifest& manifest, const std::vector<proto::Contig>& contigs,
                         const std::vector<proto::KeyDefinition>& format_keys,
                         const std::vector<proto::KeyDefinition>& info_keys);

/// Errors: kFailedPrecondition if the batch has records under two names of one chromosome, or
/// under a number that may be either a sex chromosome or an autosome.
Status check_contig_spellings(const proto::Manifest& manifest);

/// Applies check_definitions() and check_batch_assembly() to two batches.
Status compare_manifests(const proto::Manifest& manifest, const proto::Manifest& earlier);

using SiteChunkLoader =
    std::function<Result<Buffer>(uint64_t attempt_id, uint32_t site_group_index)>;

/// Compares the manifests and the REF alleles of two stored batches, with one site chunk of each
/// in memory. Errors: kFailedPrecondition for a conflict; kCorruption; those of `load_chunk`.
Status compare_stored_batches(const proto::Manifest& manifest, const proto::Manifest& earlier,
                              const SiteChunkLoader& load_chunk);

}  // namespace fidelis
