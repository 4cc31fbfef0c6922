#pragma once

#include <functional>

#include "coordinator/planning/matrix_index.h"

namespace fidelis {

/// Checks the name of a batch or a freeze; `kind` names it in the message.
/// Errors: kInvalidArgument.
Status check_name(std::string_view kind, const std::string& name);

using ManifestPredicate = std::function<bool(const proto::Manifest&)>;

/// Compares a batch with those of `stored` for which `is_compared` holds. Errors:
/// kFailedPrecondition if they mix PLINK's codes and letters, or name a pseudoautosomal region
/// differently.
Status check_contig_conflicts(const proto::Manifest& manifest, const BatchSet& stored,
                              const ManifestPredicate& is_compared);

/// Checks a new batch against the committed ones, and its samples against the reservations of
/// ingests under other batch names. Errors: kInvalidArgument for a repeated sample;
/// kAlreadyExists for another batch's sample; kFailedPrecondition for a key's Type, a contig's
/// length, or another name of a stored contig.
Status check_batch_conflicts(const proto::Manifest& manifest, const CatalogSnapshot& snapshot,
                             const MatrixIndex& index);

/// Errors: kFailedPrecondition for the name of a withdrawn sample.
Status check_reused_names(const proto::Manifest& manifest, const CatalogSnapshot& snapshot);

}  // namespace fidelis
