#include "coordinator/planning/scan_planner.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <algorithm>

#include "base/text.h"
#include "coordinator/planning/query_snapshot.h"
#include "coordinator/planning/sample_selection.h"
#include "model/manifest_parts.h"
#include "model/sample_runs.h"

namespace fidelis {
namespace {

struct GroupSelection {
  std::vector<uint32_t> site_groups;
  std::vector<uint32_t> sample_groups;

  size_t get_slot_count() const { return site_groups.size() * (sample_groups.size() + 1); }
};

RegionSet parse_regions(const google::protobuf::RepeatedPtrField<proto::Interval>& regions) {
  constexpr auto kMaxPosition = static_cast<uint64_t>(PositionRange().end);
  RegionSet::RangesByContig ranges;
  for (const proto::Interval& region : regions) {
    ranges[region.contig()].push_back({static_cast<int64_t>(std::min(region.start(), kMaxPosition)),
                                       static_cast<int64_t>(std::min(region.end(), kMaxPosition))});
  }
  return RegionSet(std::move(ranges));
}

Status check_contigs(const RegionSet& regions, const BatchSet& set) {
  for (const auto& [contig, ranges] : regions.get_contigs()) {
    if (set.contig_names.contains(contig)) continue;
    std::vector<std::string> names;
    std::ranges::transform(set.contigs, std::back_inserter(names), &proto::Contig::name);
    return make_error(ErrorCode::kNotFound, "unknown contig \"{}\"{}", contig,
                      suggest_near_match(contig, names));
  }
  return {};
}

GroupSelection select_groups(const BatchIndex& index, const RegionSet& regions,
                             std::span<const uint32_t> sample_indexes, bool omits_tiles,
                             bool is_continuation = false) {
  GroupSelection groups{.site_groups = index.find_site_groups(regions, is_continuation)};
  if (!omits_tiles) groups.sample_groups = index.find_sample_groups(sample_indexes);
  return groups;
}

struct SelectedSlot {
  SlotPosition position;
  const StoredStripe* stripe = nullptr;
  std::string_view serialized_slot;
};

std::vector<SlotPosition> list_positions(const BatchIndex& index, const GroupSelection& groups) {
  std::vector<SlotPosition> positions;
  positions.reserve(groups.get_slot_count());
  for (const uint32_t site_group : groups.site_groups) {
    positions.push_back(index.get_site_slot(site_group));
    for (const uint32_t sample_group : groups.sample_groups) {
      positions.push_back(index.get_tile_slot(site_group, sample_group));
    }
  }
  return positions;
}

/// Each slot lies behind four dependent cache misses. A loop per step keeps the iterations
/// independent, so that their misses overlap (journal/catalog.md).
std::vector<SelectedSlot> gather_slots(const Batch& batch,
                                       std::span<const SlotPosition> positions) {
  std::vector<SelectedSlot> slots;
  slots.reserve(positions.size());
  for (const SlotPosition position : positions) {
    slots.push_back({position, batch.stripes[position.stripe_index].get()});
  }
  for (const SelectedSlot& slot : slots) {
    __builtin_prefetch(&slot.stripe->data_slots[slot.position.slot_index]);
  }
  for (SelectedSlot& slot : slots) {
    slot.serialized_slot =
        slot.stripe->get_serialized_slot(slot.stripe->data_slots[slot.position.slot_index]);
    __builtin_prefetch(&slot.serialized_slot.front());
    __builtin_prefetch(&slot.serialized_slot.back());
  }
  return slots;
}

using google::protobuf::io::CodedOutputStream;

constexpr uint32_t make_tag(uint32_t field_number, bool is_length_delimited) {
  return field_number << 3 | (is_length_delimited ? 2 : 0);
}

/// Appends `BatchPlan.slots` in wire format, which saves parsing and serializing each slot.
void append_slots(const std::vector<SelectedSlot>& slots, std::string& serialized_plan) {
  // The tags, and a `data_slot_count` below 128.
  constexpr size_t kFixedBytes = 5;
  constexpr size_t kTypicalSlotBytes = 128;
  serialized_plan.reserve(serialized_plan.size() + slots.size() * kTypicalSlotBytes);
  google::protobuf::io::StringOutputStream stream(&serialized_plan);
  CodedOutputStream output(&stream);
  for (const auto& [position, stripe, bytes] : slots) {
    output.WriteTag(make_tag(proto::BatchPlan::kSlotsFieldNumber, true));
    output.WriteVarint32(kFixedBytes + CodedOutputStream::VarintSize32(position.stripe_index) +
                         CodedOutputStream::VarintSize32(position.slot_index) +
                         CodedOutputStream::VarintSize32(bytes.size()) + bytes.size());
    output.WriteTag(make_tag(proto::LocatedSlot::kStripeIndexFieldNumber, false));
    output.WriteVarint32(position.stripe_index);
    output.WriteTag(make_tag(proto::LocatedSlot::kSlotIndexFieldNumber, false));
    output.WriteVarint32(position.slot_index);
    output.WriteTag(make_tag(proto::LocatedSlot::kDataSlotCountFieldNumber, false));
    output.WriteVarint32(stripe->data_slots.size());
    output.WriteTag(make_tag(proto::LocatedSlot::kSlotFieldNumber, true));
    output.WriteVarint32(bytes.size());
    output.WriteRaw(bytes.data(), static_cast<int>(bytes.size()));
  }
}

/// The same for `BatchPlan.sparse_slots`.
void append_sparse_slots(std::span<const SelectedSparseSlot> slots, std::string& serialized_plan) {
  if (slots.empty()) return;
  constexpr size_t kTagCount = 2;
  google::protobuf::io::StringOutputStream stream(&serialized_plan);
  CodedOutputStream output(&stream);
  for (const auto& [stripe_index, extent, bytes] : slots) {
    output.WriteTag(make_tag(proto::BatchPlan::kSparseSlotsFieldNumber, true));
    output.WriteVarint32(kTagCount + CodedOutputStream::VarintSize32(stripe_index) +
                         CodedOutputStream::VarintSize32(bytes.size()) + bytes.size());
    output.WriteTag(make_tag(proto::LocatedSparseSlot::kStripeIndexFieldNumber, false));
    output.WriteVarint32(stripe_index);
    output.WriteTag(make_tag(proto::LocatedSparseSlot::kSlotFieldNumber, true));
    output.WriteVarint32(bytes.size());
    output.WriteRaw(bytes.data(), static_cast<int>(bytes.size()));
  }
}

/// Returns the sparse slots of `groups`, and appends their grants.
std::vector<SelectedSparseSlot> grant_sparse_slots(const Batch& batch, const BatchIndex& index,
                                                   const GroupSelection& groups,
                                                   const GrantIssuer& issuer,
                                                   SignedGrants& grants) {
  auto slots = select_sparse_slots(batch, index, groups.site_groups, groups.sample_groups);
  issuer.add_sparse_grants(batch, slots, grants);
  return slots;
}

bool has_unerased_samples(const Batch& batch, const BatchIndex& index,
                          const GroupSelection& groups) {
  const int withdrawn_count = batch.record.withdrawn_sample_indexes_size();
  return withdrawn_count != 0 && std::ranges::any_of(groups.site_groups, [&](uint32_t site_group) {
           const StoredStripe& stripe =
               *batch.stripes[index.get_site_slot(site_group).stripe_index];
           return std::cmp_less(stripe.erased_sample_count, withdrawn_count) ||
                  !stripe.has_redacted_fields;
         });
}

proto::BatchPlan describe_batch(const SelectedBatch& selected,
                                const proto::PlanScanRequest& request) {
  proto::BatchPlan plan;
  plan.set_attempt_id(selected.batch->record.attempt_id());
  plan.set_manifest_digest(selected.batch->manifest_digest);
  plan.set_withdrawn_sample_count(selected.batch->record.withdrawn_sample_indexes_size());
  *plan.mutable_sample_runs() = encode_sample_runs(selected.get_sample_indexes());
  if (request.sample_names().empty() || request.excludes_samples()) return plan;
  for (const uint32_t index : selected.get_sample_indexes()) {
    plan.add_sample_names(selected.batch->manifest->sample_names(static_cast<int>(index)));
  }
  return plan;
}

}  // namespace

Result<proto::SerializedPlan> plan_scan(const CatalogSnapshot& snapshot, const MatrixIndex& index,
                                        const proto::PlanScanRequest& request,
                                        size_t max_slot_count, ManifestPartEncoder* encoder,
                                        const GrantIssuer& issuer) {
  const std::shared_ptr<const BatchSet> query_batches = FIDELIS_TRY(
      get_query_batches(index, request.freeze_name(), request.snapshot_token().query_snapshot()));
  const BatchSet& set = *query_batches;
  const auto batches = FIDELIS_TRY(set.select_batches(request.batch_names()));
  const RegionSet regions = parse_regions(request.regions());
  FIDELIS_TRY(check_contigs(regions, set));
  std::vector<SelectedBatch> selection = FIDELIS_TRY(select_samples(index, batches, request));
  if (request.includes_all_sites()) add_unselected_batches(set.batches, selection);

  proto::SerializedPlan response;
  response.add_parts(set.serialized_definitions);
  if (request.cached_contigs_digest() != set.contigs_digest) {
    response.add_parts(set.serialized_contigs);
  }
  size_t slot_count = 0;
  size_t description_bytes = 0;
  const size_t max_description_bytes =
      std::min<size_t>(request.max_description_bytes(), kManifestResponseBytes);
  for (const SelectedBatch& selected : selection) {
    const IndexedBatch* indexed = selected.batch;
    const Batch& batch = *snapshot.find_batch(indexed->record.attempt_id());
    proto::BatchPlan plan = describe_batch(selected, request);
    if (encoder != nullptr && description_bytes < max_description_bytes) {
      const auto frame = FIDELIS_TRY(encoder->encode_part(*indexed, kDescriptionPartIndex));
      description_bytes += frame->size();
      if (description_bytes <= max_description_bytes) plan.set_description_frame(*frame);
    }
    const GroupSelection groups = select_groups(
        *indexed->index, regions, selected.get_sample_indexes(), request.omits_tiles());
    plan.set_has_unerased_samples(has_unerased_samples(batch, *indexed->index, groups));
    if (plan.has_unerased_samples())
      *plan.mutable_remaining_sample_runs() = encode_sample_runs(indexed->sample_indexes);
    slot_count += groups.get_slot_count();
    plan.set_has_deferred_slots(slot_count > max_slot_count);
    std::string& serialized_plan = *response.add_batches();
    std::vector<SlotPosition> positions;
    if (!plan.has_deferred_slots()) positions = list_positions(*indexed->index, groups);
    const std::vector<SelectedSlot> slots = gather_slots(batch, positions);
    issuer.add_grants(batch, indexed->info_redaction, positions, *plan.mutable_grants());
    std::vector<SelectedSparseSlot> sparse_slots;
    if (!plan.has_deferred_slots()) {
      sparse_slots =
          grant_sparse_slots(batch, *indexed->index, groups, issuer, *plan.mutable_grants());
    }
    plan.SerializeToString(&serialized_plan);
    append_slots(slots, serialized_plan);
    append_sparse_slots(sparse_slots, serialized_plan);
  }
  return response;
}

Result<proto::BatchPlan> list_slots(const CatalogSnapshot& snapshot, const MatrixIndex& index,
                                    const proto::GetSlotsRequest& request, size_t max_slot_count,
                                    const GrantIssuer& issuer) {
  const IndexedBatch* indexed = index.find_batch(request.attempt_id());
  if (indexed == nullptr) {
    return make_error(ErrorCode::kConflict, "no committed batch has attempt_id={:016x}",
                      request.attempt_id());
  }
  const std::vector<uint32_t> sample_indexes = FIDELIS_TRY(
      decode_sample_runs(request.sample_runs(), indexed->manifest->sample_names_size()));
  // These slots may be erased already, and the scan would take their cells for missing ones.
  if (!std::ranges::includes(indexed->sample_indexes, sample_indexes)) {
    return make_error(ErrorCode::kConflict, "a sample of batch \"{}\" was withdrawn after the plan",
                      indexed->record.batch_name());
  }
  GroupSelection groups =
      select_groups(*indexed->index, parse_regions(request.regions()), sample_indexes,
                    request.omits_tiles(), /*is_continuation=*/true);

  const size_t slots_per_site_group = groups.sample_groups.size() + 1;
  const size_t skipped_count = std::min<size_t>(request.skipped_slot_count() / slots_per_site_group,
                                                groups.site_groups.size());
  groups.site_groups.erase(groups.site_groups.begin(), groups.site_groups.begin() + skipped_count);
  proto::BatchPlan plan;
  const size_t max_site_group_count = std::max<size_t>(max_slot_count / slots_per_site_group, 1);
  plan.set_has_deferred_slots(groups.site_groups.size() > max_site_group_count);
  if (plan.has_deferred_slots()) groups.site_groups.resize(max_site_group_count);
  std::string slots;
  const Batch& batch = *snapshot.find_batch(request.attempt_id());
  const std::vector<SlotPosition> positions = list_positions(*indexed->index, groups);
  append_slots(gather_slots(batch, positions), slots);
  append_sparse_slots(
      grant_sparse_slots(batch, *indexed->index, groups, issuer, *plan.mutable_grants()), slots);
  FIDELIS_CHECK(plan.MergeFromString(slots));
  issuer.add_grants(batch, indexed->info_redaction, positions, *plan.mutable_grants());
  return plan;
}

Result<proto::GetGrantsResponse> renew_grants(const CatalogSnapshot& snapshot,
                                              const MatrixIndex& index,
                                              const proto::GetGrantsRequest& request,
                                              const GrantIssuer& issuer) {
  const IndexedBatch* indexed = index.find_batch(request.attempt_id());
  if (indexed == nullptr) {
    return make_error(ErrorCode::kNotFound, "no committed batch has attempt_id={:016x}",
                      request.attempt_id());
  }
  const std::vector<uint32_t> sample_indexes = FIDELIS_TRY(
      decode_sample_runs(request.sample_runs(), indexed->manifest->sample_names_size()));
  const GroupSelection groups =
      select_groups(*indexed->index, parse_regions(request.regions()), sample_indexes,
                    request.omits_tiles(), /*is_continuation=*/true);
  proto::GetGrantsResponse response;
  const Batch& batch = *snapshot.find_batch(request.attempt_id());
  issuer.add_grants(batch, indexed->info_redaction, list_positions(*indexed->index, groups),
                    *response.mutable_grants());
  grant_sparse_slots(batch, *indexed->index, groups, issuer, *response.mutable_grants());
  return response;
}

}  // namespace fidelis
