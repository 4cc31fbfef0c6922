#include "catalog/stripe_recovery.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "model/stripe_record.h"

namespace fidelis {
namespace {

/// The lost catalog may have issued generations that no chunk shows, and nodes refuse a copy whose
/// generation has had a tombstone.
constexpr uint64_t kGenerationGap = 1 << 20;

bool is_chunk_of(const proto::Stripe& stripe, const proto::ChunkId& chunk_id) {
  return chunk_id.slot_index() < get_slot_count(stripe) &&
         get_chunk(stripe, chunk_id.slot_index(), chunk_id.is_secondary()).version() ==
             chunk_id.version();
}

void clear_locations(proto::Stripe& stripe) {
  stripe.clear_tombstones();
  for (proto::Slot& slot : *stripe.mutable_slots()) {
    slot.mutable_primary()->clear_node_id();
    if (!slot.has_secondary()) continue;
    slot.mutable_secondary()->clear_node_id();
    slot.mutable_secondary()->clear_generation();
  }
}

/// `copies` are ordered primaries first, and then by descending generation.
proto::Stripe locate_chunks(proto::Stripe stripe, const std::vector<DescribedChunk>& copies) {
  clear_locations(stripe);
  std::map<std::string_view, uint32_t> slots_by_primary_machine;
  for (const DescribedChunk& copy : copies) {
    const proto::ChunkId& chunk_id = copy.descriptor.chunk_id();
    if (!is_chunk_of(stripe, chunk_id)) continue;
    proto::Chunk& chunk = get_mutable_chunk(stripe, chunk_id.slot_index(), chunk_id.is_secondary());
    const auto neighbor = slots_by_primary_machine.find(copy.machine);
    const bool shares_machine =
        neighbor != slots_by_primary_machine.end() &&
        (!chunk_id.is_secondary() || neighbor->second == chunk_id.slot_index());
    if (chunk.node_id() != 0 || shares_machine) continue;
    if (!has_digest(chunk)) {
      const proto::Chunk& described =
          get_chunk(copy.descriptor.stripe(), chunk_id.slot_index(), chunk_id.is_secondary());
      set_content(get_content(described), chunk);
    }
    chunk.set_node_id(copy.node_id);
    chunk.set_generation(copy.descriptor.generation());
    if (!chunk_id.is_secondary()) slots_by_primary_machine[copy.machine] = chunk_id.slot_index();
  }
  return stripe;
}

/// Counts the slots whose primary can be read, or rebuilt from its secondary.
uint32_t count_readable_slots(const proto::Stripe& stripe) {
  return static_cast<uint32_t>(std::ranges::count_if(stripe.slots(), [](const proto::Slot& slot) {
    return slot.primary().node_id() != 0 ||
           (has_complete_secondary(slot) && slot.secondary().node_id() != 0);
  }));
}

bool has_conflicting_copies(const std::vector<DescribedChunk>& copies) {
  std::map<uint32_t, std::string_view> digests;
  for (const DescribedChunk& copy : copies) {
    const proto::Stripe& stripe = copy.descriptor.stripe();
    for (uint32_t slot_index = 0; slot_index < get_data_slot_count(stripe); ++slot_index) {
      const proto::Chunk& chunk = get_chunk(stripe, slot_index, false);
      if (chunk.version() != 0 || !has_digest(chunk)) continue;
      if (digests.try_emplace(slot_index, chunk.digest()).first->second != chunk.digest())
        return true;
    }
  }
  return false;
}

}  // namespace

RecoveredStripe SerializedStripe::parse_stripe() const {
  RecoveredStripe recovered{.is_readable = is_readable};
  recovered.stripe.ParseFromString(content);
  return recovered;
}

Status check_unambiguous_stripe(const StripeRecords& stripes, uint32_t stripe_index) {
  const auto stripe = stripes.find(stripe_index);
  if (stripe == stripes.end() || !stripe->second.is_ambiguous) return {};
  return make_error(ErrorCode::kNotFound,
                    "two histories have written different chunks of stripe_index={}", stripe_index);
}

RecoveredStripe recover_stripe(std::vector<DescribedChunk> copies) {
  std::ranges::sort(copies, {}, [](const DescribedChunk& copy) {
    return std::tuple(copy.descriptor.chunk_id().is_secondary(), ~copy.descriptor.generation(),
                      copy.node_id);
  });
  std::map<uint32_t, const proto::Stripe*, std::greater<>> records_by_version;
  uint64_t generation = 0;
  for (const DescribedChunk& copy : copies) {
    const proto::Stripe& record = copy.descriptor.stripe();
    records_by_version.emplace(record.version(), &record);
    generation = std::max({generation, record.generation(), copy.descriptor.generation()});
  }
  RecoveredStripe recovered;
  for (const auto& [version, record] : records_by_version) {
    proto::Stripe candidate = locate_chunks(*record, copies);
    if (recovered.stripe.slots().empty() ||
        count_readable_slots(candidate) > count_readable_slots(recovered.stripe)) {
      recovered.stripe = std::move(candidate);
    }
  }
  recovered.is_readable =
      count_readable_slots(recovered.stripe) >= get_data_slot_count(recovered.stripe);
  recovered.stripe.set_generation(generation + kGenerationGap);
  return recovered;
}

SerializedStripe recover_writer_stripe(std::vector<DescribedChunk> copies,
                                       const std::set<uint64_t>& writer_ids) {
  if (!writer_ids.empty()) {
    const auto is_expected = [&](const DescribedChunk& copy) {
      return writer_ids.contains(copy.descriptor.stripe().writer_id());
    };
    const bool has_expected_copy = std::ranges::any_of(copies, is_expected);
    std::erase_if(copies, [&](const DescribedChunk& copy) {
      return has_expected_copy ? !is_expected(copy) : copy.descriptor.stripe().writer_id() != 0;
    });
  }
  if (copies.empty() || has_conflicting_copies(copies)) return {.is_ambiguous = true};
  const auto [stripe, is_readable] = recover_stripe(std::move(copies));
  return {stripe.SerializeAsString(), is_readable};
}

}  // namespace fidelis
