#pragma once

#include "matrix/allele_count_table.h"
#include "query/output/view/view_plan.h"

/// Gives the records of one batch the ViewPlan::named_count_keys that they do not store.
namespace fidelis {

/// Whether the record lacks such a key, and has the genotypes and alleles that define it.
bool lacks_named_count(const ViewPlan& plan, const SiteBlock& sites, uint32_t site_index);
/// Whether that holds for any of `sites`.
bool lacks_named_count(const ViewPlan& plan, const SiteBlock& sites);

/// Returns `sites` with those pairs after the stored ones. `counts` is of the same sites.
/// Errors: kInvalidArgument if the header gives a lacking key a Type that is not computed.
Result<std::shared_ptr<const SiteBlock>> complete_named_counts(const ViewPlan& plan,
                                                               const SiteBlock& sites,
                                                               const AlleleCountTable& counts);

}  // namespace fidelis
