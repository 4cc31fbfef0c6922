#include "query/selection/variant_selection.h"

#include "formats/tables/variant_table.h"
#include "model/contig_name.h"

namespace fidelis {
namespace {

Result<StatedAssembly> read_entries(const Selection& selection, VariantList& list) {
  if (selection.variants_file && (selection.variant_names || selection.variants_frame)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "variants and a variants file exclude each other");
  }
  if (selection.variants_file || selection.variants_frame) {
    return selection.variants_file
               ? read_variant_file(*selection.variants_file, selection.variant_weights, list)
               : read_variant_frame(*selection.variants_frame, selection.variant_weights, list);
  }
  if (selection.variant_names->empty())
    return make_error(ErrorCode::kInvalidArgument, "the variant list is empty");
  for (const std::string& name : *selection.variant_names) {
    if (name.empty() || name == ".")
      return make_error(ErrorCode::kInvalidArgument, "the ID \"{}\" names no variant", name);
    list.add_entry(list_identifier_patterns(name));
  }
  return StatedAssembly();
}

RegionSet list_positions(const VariantQuery& query) {
  RegionSet::RangesByContig ranges;
  // The plan refuses an unknown contig of the selected regions.
  if (query.regions) {
    for (const auto& entry : query.regions->get_contigs()) ranges.try_emplace(entry.first);
  }
  for (const VariantList::StoredPattern& pattern : query.list.get_patterns()) {
    if (pattern.contig_index == VariantList::kIdContigIndex) continue;
    const std::string& contig = query.list.get_store_contig(pattern.contig_index);
    if (!contig.empty() && query.may_overlap_regions(pattern))
      ranges[contig].push_back({pattern.key, pattern.key + 1});
  }
  return RegionSet(std::move(ranges));
}

}  // namespace

bool VariantQuery::may_overlap_regions(const VariantList::StoredPattern& pattern) const {
  if (!regions) return true;
  const int64_t end = list.find_pattern_end(pattern).value_or(PositionRange().end);
  return overlaps_regions(list.get_store_contig(pattern.contig_index),
                          {pattern.key, std::max(end, pattern.key + 1)});
}

Result<std::shared_ptr<VariantQuery>> parse_variants(const Selection& selection,
                                                     StatedAssembly& assembly) {
  if (!selection.variant_names && !selection.variants_file && !selection.variants_frame)
    return std::shared_ptr<VariantQuery>();
  auto query = std::make_shared<VariantQuery>();
  query->ignores_unknown_variants = selection.ignores_unknown_variants;
  query->has_weights = selection.variant_weights != nullptr;
  query->partitions_regions = query->has_weights && !selection.gene_names;
  assembly = FIDELIS_TRY(read_entries(selection, query->list));
  return query;
}

void select_variants(const std::shared_ptr<VariantQuery>& query,
                     const google::protobuf::RepeatedPtrField<proto::Contig>& contigs,
                     ScanRequest& request) {
  query->regions = request.regions;
  const ContigFinder finder(contigs);
  query->list.index_patterns(std::bind_front(&ContigFinder::list_variant_contigs, &finder));
  if (!query->list.has_plain_ids()) request.regions = list_positions(*query);
  request.variant_query = query;
  request.includes_all_sites = true;
}

}  // namespace fidelis
