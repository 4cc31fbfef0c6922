#pragma once

#include "catalog/batch_compatibility.h"
#include "coordinator/planning/matrix_index.h"

namespace fidelis {

/// Checks the name of a batch or a freeze; `kind` names it in the message.
/// Errors: kInvalidArgument.
Status check_name(std::string_view kind, const std::string& name);

/// As compare_contig_names().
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
