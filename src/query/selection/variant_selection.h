#pragma once

#include "formats/tables/variant_list.h"
#include "query/selection/selection.h"

namespace fidelis {

/// A variant list that has not been compared with the batches' sites yet.
struct VariantQuery {
  VariantList list;
  /// The selected regions before the division into shards.
  std::optional<RegionSet> regions;
  /// As from list_other_shard_ranges(), or empty.
  RegionSet other_shard_ranges;
  bool ignores_unknown_variants = false;
  bool has_weights = false;
  /// A weight belongs to the region that has the first base that its variant changes, so that the
  /// scores of adjacent regions add up. Otherwise a variant belongs to each that it overlaps.
  bool partitions_regions = false;

  bool overlaps_regions(std::string_view contig, PositionRange span) const {
    return !regions || !find_overlapping_ranges(regions->get_ranges(contig), span).empty();
  }
  bool is_in_shard(std::string_view contig, int64_t position) const {
    return find_overlapping_ranges(other_shard_ranges.get_ranges(contig), {position, position + 1})
        .empty();
  }
  /// Whether the rows of a pattern with a position and a known contig may overlap the regions.
  bool may_overlap_regions(const VariantList::StoredPattern& pattern) const;
};

/// Returns null unless `selection` has variants. Sets `assembly` to what their file states.
/// Errors: kInvalidArgument for an empty list; those of read_variant_file().
Result<std::shared_ptr<VariantQuery>> parse_variants(const Selection& selection,
                                                     StatedAssembly& assembly);

/// Maps `query` to the store's `contigs`, and sets it as that of `request`. Unless some variants
/// have only an ID, it also narrows the regions to their positions.
void select_variants(const std::shared_ptr<VariantQuery>& query,
                     const google::protobuf::RepeatedPtrField<proto::Contig>& contigs,
                     ScanRequest& request);

}  // namespace fidelis
