#pragma once

#include <functional>
#include <span>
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

using ManifestPredicate = std::function<bool(const proto::Manifest&)>;

/// Compares a batch with those of `stored` for which `is_compared` holds. `contigs` are those of
/// all of `stored`. Errors: kFailedPrecondition if they mix PLINK's codes and letters, or name a
/// pseudoautosomal region differently.
Status compare_contig_names(const proto::Manifest& manifest,
                            std::vector<const proto::Manifest*> stored,
                            std::span<const proto::Contig> contigs,
                            const ManifestPredicate& is_compared);
/// The same for two stored batches. The `other_batches` of the store may show that a number is an
/// autosome, or give the length of X.
Status compare_contig_names(const proto::Manifest& manifest, const proto::Manifest& earlier,
                            std::span<const proto::Manifest* const> other_batches = {});

/// Applies check_definitions() and check_batch_assembly() to two batches.
Status compare_manifests(const proto::Manifest& manifest, const proto::Manifest& earlier);

using SiteChunkLoader =
    std::function<Result<Buffer>(uint64_t attempt_id, uint32_t site_group_index)>;

/// Compares the manifests and the REF alleles of two stored batches, with one site chunk of each
/// in memory. Errors: kFailedPrecondition for a conflict; kCorruption; those of `load_chunk`.
Status compare_stored_batches(const proto::Manifest& manifest, const proto::Manifest& earlier,
                              const SiteChunkLoader& load_chunk);

}  // namespace fidelis
