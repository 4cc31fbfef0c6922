#include "maintenance/sparse_request.h"

#include "maintenance/job_executor.h"

namespace fidelis {
namespace {

/// A whole manifest has megabytes, and each tile's node receives the result.
proto::Manifest reduce_manifest(const proto::Manifest& manifest, uint32_t site_group_index) {
  proto::Manifest reduced;
  reduced.set_format_version(manifest.format_version());
  reduced.set_attempt_id(manifest.attempt_id());
  *reduced.mutable_format_keys() = manifest.format_keys();
  *reduced.mutable_info_keys() = manifest.info_keys();
  *reduced.mutable_sample_group_starts() = manifest.sample_group_starts();
  for (uint32_t index = 0; index < site_group_index; ++index) reduced.add_site_groups();
  reduced.add_site_groups()->set_site_count(
      manifest.site_groups().at(static_cast<int>(site_group_index)).site_count());
  reduced.set_has_reference_blocks(manifest.has_reference_blocks());
  reduced.set_has_phase_prefixes(manifest.has_phase_prefixes());
  reduced.set_has_complete_spans(manifest.has_complete_spans());
  reduced.set_profile_version(manifest.profile_version());
  return reduced;
}

}  // namespace

proto::BuildSparseChunkRequest make_sparse_request(const CatalogSnapshot& snapshot,
                                                   const proto::Manifest& manifest,
                                                   proto::Stripe stripe,
                                                   const SparseSources& sources) {
  proto::BuildSparseChunkRequest request;
  proto::SparseSiteGroup& site_group = *request.mutable_site_group();
  *site_group.mutable_manifest() =
      reduce_manifest(manifest, stripe.sparse_slots(0).site_group_index());
  *site_group.mutable_site_slot() = sources.site_slot;
  request.mutable_tiles()->Assign(sources.tiles.begin(), sources.tiles.end());
  std::set<uint32_t> node_ids;
  const auto add_nodes = [&](const proto::SourceSlot& source) {
    node_ids.insert({source.slot().primary().node_id(), source.slot().secondary().node_id()});
  };
  add_nodes(sources.site_slot);
  std::ranges::for_each(sources.tiles, add_nodes);
  add_node_endpoints(snapshot, node_ids, *site_group.mutable_nodes());
  request.set_erased_sample_count(stripe.erased_sample_count());
  *request.mutable_stripe() = std::move(stripe);
  return request;
}

void remove_erased_sparse_slots(const Batch& batch, uint32_t erased_sample_count,
                                proto::Stripe& stripe) {
  const auto& withdrawn = batch.record.withdrawn_sample_indexes();
  const auto sample_indexes =
      std::span(withdrawn.data(), withdrawn.size())
          .first(erased_sample_count)
          .subspan(std::min(stripe.erased_sample_count(), erased_sample_count));
  const auto holds_sample = [&](const proto::SparseSlot& slot) {
    return contains_any_sample(*batch.manifest,
                               {slot.first_sample_group_index(), slot.sample_group_count()},
                               sample_indexes);
  };
  auto& slots = *stripe.mutable_sparse_slots();
  slots.erase(std::remove_if(slots.begin(), slots.end(), holds_sample), slots.end());
}

}  // namespace fidelis
