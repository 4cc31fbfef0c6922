#pragma once

#include "formats/tables/variant_list.h"
#include "query/selection/selection.h"

namespace fidelis {

/// A variant list that has not been compared with the batches' sites yet.
struct VariantQuery {
  VariantList list;
  /// The selected regions before the division into shards. IDs are searched in all of them.
  std::optional<RegionSet> regions;
  bool ignores_unknown_variants = false;
};

/// If `selection` has variants, sets the query of `request`. Unless they have IDs, it also narrows
/// the regions to their positions.
/// Errors: kInvalidArgument for an empty list; those of read_variant_file() and check_assembly().
Status select_variants(Session& session, const Selection& selection, ScanRequest& request);

/// Absent `regions` contain every position.
bool contains_position(const std::optional<RegionSet>& regions, std::string_view contig,
                       int64_t position);

}  // namespace fidelis
