#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "codec/site_block.h"

namespace fidelis {

struct MatrixPlan;
struct RowBlock;

/// The alleles point into the compared blocks.
struct ReferenceConflict {
  /// Zero-based.
  int64_t position = 0;
  std::string_view own_reference;
  std::string_view other_reference;
};

/// Returns the first position at which two blocks of one contig disagree. Two REF alleles agree
/// when one is a prefix of the other; case does not count, and N matches any base. Both blocks need
/// the allele column, and `other` is not empty.
std::optional<ReferenceConflict> find_reference_conflict(const SiteBlock& own,
                                                         const SiteBlock& other);

/// An ingest cannot compare its records with those of a batch that is damaged at the time.
/// Errors: kFailedPrecondition if the query derives cells, and two batches disagree in `block`.
Status check_block_references(const MatrixPlan& plan, const RowBlock& block);

}  // namespace fidelis
