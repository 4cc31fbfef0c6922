#include "catalog/stripe_recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "catalog/stripe_origins.h"
#include "model/position_major_version.h"
#include "model/stripe_record.h"

namespace fidelis {
namespace {

/// The lost catalog may have issued generations that no chunk shows, and nodes refuse a copy whose
/// generation has had a tombstone.
constexpr uint64_t kGenerationGap = 1 << 20;
/// Release 0.1.0 added gaps without starting an epoch, so several epochs can start in one gap. Each
/// has its own offset, within the first half of it.
constexpr uint64_t kEpochGenerationCount = 1 << 12;

bool is_chunk_of(const proto::Stripe& stripe, const proto::ChunkId& chunk_id) {
  return chunk_id.slot_index() < get_slot_count(stripe) &&
         get_chunk(stripe, chunk_id.slot_index(), false).version() ==
             get_cell_version(make_chunk_key(chunk_id));
}

/// Catalogs that have lost each other's records can issue one version for different contents.
bool has_recorded_content(const proto::Stripe& stripe, const proto::ChunkDescriptor& descriptor) {
  const proto::ChunkId& chunk_id = descriptor.chunk_id();
  return is_chunk_of(stripe, chunk_id) &&
         get_chunk(stripe, chunk_id.slot_index(), false).digest() ==
             get_chunk(descriptor.stripe(), chunk_id.slot_index(), false).digest();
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
    if (!has_recorded_content(stripe, copy.descriptor)) continue;
    proto::Chunk& chunk = get_mutable_chunk(stripe, chunk_id.slot_index(), chunk_id.is_secondary());
    const auto neighbor = slots_by_primary_machine.find(copy.machine);
    const bool shares_machine =
        neighbor != slots_by_primary_machine.end() &&
        (!chunk_id.is_secondary() || neighbor->second == chunk_id.slot_index());
    if (chunk.node_id() != 0 || shares_machine) continue;
    // The record may name a position-major chunk of the other format.
    if (!has_digest(chunk) || chunk.version() != chunk_id.version()) {
      chunk.set_version(chunk_id.version());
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

/// Whether the records can be versions of one ingested stripe.
bool has_same_origin(const proto::Stripe& left, const proto::Stripe& right) {
  return std::ranges::equal(left.slots(), right.slots(),
                            [](const proto::Slot& first, const proto::Slot& second) {
                              const auto has_ingested_digest = [](const proto::Slot& slot) {
                                return slot.kind() != proto::SLOT_KIND_PARITY &&
                                       slot.primary().version() == 0 && has_digest(slot.primary());
                              };
                              return first.kind() == second.kind() &&
                                     first.site_group_index() == second.site_group_index() &&
                                     first.sample_group_index() == second.sample_group_index() &&
                                     (!has_ingested_digest(first) || !has_ingested_digest(second) ||
                                      first.primary().digest() == second.primary().digest());
                            });
}

/// Groups `copies` by the ingested stripe that they derive from, with the oldest version first.
/// Returns no group if an erased version can derive from several.
std::vector<std::vector<DescribedChunk>> group_by_origin(std::vector<DescribedChunk> copies) {
  std::ranges::sort(copies, {},
                    [](const DescribedChunk& copy) { return copy.descriptor.stripe().version(); });
  std::vector<std::vector<DescribedChunk>> groups;
  for (DescribedChunk& copy : copies) {
    const auto is_origin = [&](const std::vector<DescribedChunk>& group) {
      return has_same_origin(group.front().descriptor.stripe(), copy.descriptor.stripe());
    };
    if (std::ranges::count_if(groups, is_origin) > 1) return {};
    const auto group = std::ranges::find_if(groups, is_origin);
    (group == groups.end() ? groups.emplace_back() : *group).push_back(std::move(copy));
  }
  return groups;
}

/// Ingest copies a slot's intervals from the spans of its site group (model/slot_intervals.h).
bool matches_site_group(const proto::Slot& slot, const proto::Manifest& manifest) {
  if (slot.kind() == proto::SLOT_KIND_PARITY) return true;
  if (std::cmp_greater_equal(slot.site_group_index(), manifest.site_groups_size())) return false;
  const auto& spans = manifest.site_groups(static_cast<int>(slot.site_group_index())).spans();
  return std::ranges::all_of(slot.intervals(), [&](const proto::Interval& interval) {
    return std::ranges::any_of(spans, [&](const proto::SiteSpan& span) {
      return std::cmp_less(span.contig_index(), manifest.contigs_size()) &&
             manifest.contigs(static_cast<int>(span.contig_index())).name() == interval.contig() &&
             std::cmp_equal(interval.start(), std::max<int64_t>(span.first_position(), 0)) &&
             std::cmp_equal(interval.end(), std::max<int64_t>(span.last_position(), 0) + 1);
    });
  });
}

/// A recovery that lacks at most 3 machines never issues the index of such a stripe again. Only a
/// recorded stripe gets secondaries and erasures.
bool was_written_completely(const std::vector<DescribedChunk>& copies) {
  std::set<std::string_view> machines;
  for (const DescribedChunk& copy : copies) {
    const proto::ChunkId& chunk_id = copy.descriptor.chunk_id();
    if (chunk_id.is_secondary() || chunk_id.version() != 0) return true;
    machines.insert(copy.machine);
  }
  return machines.size() > kParitySlotCount;
}

/// Returns the copies of each content that can be the acknowledged one.
std::vector<std::vector<DescribedChunk>> list_candidate_contents(std::vector<DescribedChunk> copies,
                                                                 const proto::Manifest* manifest) {
  std::vector<std::vector<DescribedChunk>> groups = group_by_origin(std::move(copies));
  if (groups.size() > 1 && manifest != nullptr) {
    std::erase_if(groups, [&](const std::vector<DescribedChunk>& group) {
      return !std::ranges::all_of(
          group.front().descriptor.stripe().slots(),
          [&](const proto::Slot& slot) { return matches_site_group(slot, *manifest); });
    });
  }
  if (groups.size() > 1 && std::ranges::any_of(groups, was_written_completely)) {
    // A readable content may be the acknowledged one after 3 losses, beside a complete stale one
    // that a recovery with --allow-incomplete has missed.
    std::erase_if(groups, [](const std::vector<DescribedChunk>& group) {
      return !was_written_completely(group) && !recover_stripe(group).is_readable;
    });
  }
  return groups;
}

/// Counts the primaries of version 0 that are on the node which `record` names for their slot.
size_t count_colocated_primaries(const proto::Stripe& record,
                                 const std::vector<DescribedChunk>& copies) {
  return std::ranges::count_if(copies, [&](const DescribedChunk& copy) {
    const proto::ChunkId& chunk_id = copy.descriptor.chunk_id();
    return copy.descriptor.stripe().version() == 0 && !chunk_id.is_secondary() &&
           get_chunk(record, chunk_id.slot_index(), false).node_id() == copy.node_id;
  });
}

/// An erased slot has no ingested digest, so without a writer ID, the chunks of version 0 may be
/// another writer's. An erasure writes beside the chunk that it replaces, which links the versions.
/// So does its record, which has the locations of all primaries, if that chunk is lost.
bool may_have_stale_origin(const std::vector<DescribedChunk>& copies,
                           const proto::Manifest* manifest) {
  if (manifest == nullptr || manifest->part_digests().empty()) return false;
  // Whether the first primary of a node ID and slot index has version 0.
  std::map<std::pair<uint32_t, uint32_t>, bool> ingested_flags;
  for (const DescribedChunk& copy : copies) {
    const proto::ChunkId& chunk_id = copy.descriptor.chunk_id();
    const proto::Stripe& record = copy.descriptor.stripe();
    if (record.writer_id() != 0) return false;
    // One match can be a repair that has moved the slot to a stale chunk's node.
    if (record.version() != 0 && count_colocated_primaries(record, copies) > 1) return false;
    if (chunk_id.is_secondary()) continue;
    const bool is_ingested = chunk_id.version() == 0;
    const auto first =
        ingested_flags.try_emplace({copy.node_id, chunk_id.slot_index()}, is_ingested).first;
    if (first->second != is_ingested) return false;
  }
  return true;
}

/// Whether `copies`, which have one content, can be a killed part writer's. Only an index that
/// follows one recovery is issued again by the next, which can have lacked even a whole stripe.
bool may_be_abandoned(const std::vector<DescribedChunk>& copies, const proto::Manifest* manifest,
                      uint32_t epoch_number) {
  const proto::Stripe& stripe = copies.front().descriptor.stripe();
  if ((manifest != nullptr && manifest->part_digests().empty()) || stripe.writer_id() != 0 ||
      stripe.stripe_index() < kStripeIndexGap) {
    return false;
  }
  const bool follows_two_recoveries = epoch_number > 2;
  const bool has_erasure = std::ranges::any_of(copies, [](const DescribedChunk& copy) {
    return copy.descriptor.stripe().erased_sample_count() != 0;
  });
  return !was_written_completely(copies) || (follows_two_recoveries && !has_erasure);
}

/// Returns SerializedStripe::candidates.
std::vector<proto::Stripe> list_readable_candidates(const std::vector<DescribedChunk>& copies,
                                                    uint32_t epoch_number) {
  std::vector<DescribedChunk> ingested_copies;
  // With the ingested chunks that an erasure has not rewritten.
  std::vector<DescribedChunk> erased_copies;
  for (const DescribedChunk& copy : copies) {
    const auto get_digest = [&](const proto::Stripe& stripe) -> std::string_view {
      const proto::ChunkId& chunk_id = copy.descriptor.chunk_id();
      if (!is_chunk_of(stripe, chunk_id)) return {};
      return get_chunk(stripe, chunk_id.slot_index(), chunk_id.is_secondary()).digest();
    };
    const std::string_view digest = get_digest(copy.descriptor.stripe());
    if (!digest.empty() && std::ranges::any_of(copies, [&](const DescribedChunk& other) {
          const proto::Stripe& stripe = other.descriptor.stripe();
          return stripe.version() != 0 && get_digest(stripe) == digest;
        })) {
      erased_copies.push_back(copy);
    }
    if (copy.descriptor.stripe().version() == 0) ingested_copies.push_back(copy);
  }
  if (!erased_copies.empty()) {
    const auto [stripe, is_readable] = recover_stripe(std::move(erased_copies), epoch_number, true);
    if (is_readable && stripe.version() != 0) {
      // A content with more readable slots may be the origin of an interrupted erasure, whose
      // parity is incomplete. It may also be stale, so neither is a candidate.
      if (count_readable_slots(recover_stripe(copies).stripe) > count_readable_slots(stripe))
        return {};
      return {stripe};
    }
  }
  std::vector<proto::Stripe> candidates;
  for (std::vector<DescribedChunk>& group : group_by_origin(std::move(ingested_copies))) {
    const auto [stripe, is_readable] = recover_stripe(std::move(group), epoch_number);
    if (is_readable) candidates.push_back(stripe);
  }
  std::ranges::sort(candidates, std::greater(), count_readable_slots);
  return candidates;
}

/// As recover_stripe(). `other_copies` supply no record, and only the chunks that `copies` lack.
RecoveredStripe select_version(std::vector<DescribedChunk> copies,
                               std::vector<DescribedChunk> other_copies, uint32_t epoch_number,
                               bool prefers_erased_version) {
  const auto is_secondary = [](const DescribedChunk& copy) {
    return copy.descriptor.chunk_id().is_secondary();
  };
  std::ranges::sort(copies, {}, [&](const DescribedChunk& copy) {
    return std::tuple(is_secondary(copy), ~copy.descriptor.generation(), copy.node_id);
  });
  // By version and the digests of the primaries.
  std::map<std::pair<uint32_t, std::string>, proto::Stripe, std::greater<>> records;
  uint64_t generation = 0;
  for (const DescribedChunk& copy : copies) {
    const proto::Stripe& record = copy.descriptor.stripe();
    std::string digests;
    for (const proto::Slot& slot : record.slots()) digests += slot.primary().digest();
    records.try_emplace({record.version(), std::move(digests)}, record);
    generation = std::max({generation, record.generation(), copy.descriptor.generation()});
  }
  for (DescribedChunk& copy : other_copies) {
    generation = std::max(generation, copy.descriptor.generation());
    const auto position =
        is_secondary(copy) ? copies.end() : std::ranges::find_if(copies, is_secondary);
    copies.insert(position, std::move(copy));
  }
  RecoveredStripe recovered;
  for (const auto& [key, record] : records) {
    if (record.version() == 0 && prefers_erased_version && recovered.is_readable) break;
    proto::Stripe candidate = locate_chunks(record, copies);
    if (recovered.stripe.slots().empty() ||
        count_readable_slots(candidate) > count_readable_slots(recovered.stripe)) {
      recovered.stripe = std::move(candidate);
      recovered.is_readable =
          count_readable_slots(recovered.stripe) >= get_data_slot_count(recovered.stripe);
    }
  }
  // `copies` may show no generation of the previous epoch, whose erasure versions must not recur.
  recovered.stripe.set_generation(
      (std::max<uint64_t>((generation / kGenerationGap) + 1, epoch_number) * kGenerationGap) +
      (epoch_number * kEpochGenerationCount % (kGenerationGap / 2)));
  return recovered;
}

/// Returns the machines with a chunk of each origin ID.
std::map<uint64_t, std::set<std::string>> list_origin_machines(
    const std::vector<DescribedChunk>& copies) {
  std::map<uint64_t, std::set<std::string>> machines;
  for (const DescribedChunk& copy : copies) {
    machines[compute_origin_id(copy.descriptor.stripe())].insert(copy.machine);
  }
  return machines;
}

/// One of `copies` has `origin_id`.
RecoveredStripe recover_origin(const std::vector<DescribedChunk>& copies, uint64_t origin_id,
                               uint32_t epoch_number) {
  std::vector<DescribedChunk> own_copies;
  std::vector<DescribedChunk> other_copies;
  for (const DescribedChunk& copy : copies) {
    (compute_origin_id(copy.descriptor.stripe()) == origin_id ? own_copies : other_copies)
        .push_back(copy);
  }
  // ChunkDeleter would refuse the trailer of such a primary.
  std::erase_if(other_copies, [&](const DescribedChunk& copy) {
    return copy.descriptor.stripe().slots_size() !=
           own_copies.front().descriptor.stripe().slots_size();
  });
  return select_version(std::move(own_copies), std::move(other_copies), epoch_number, false);
}

SerializedStripe make_ambiguous_stripe(const std::vector<DescribedChunk>& copies,
                                       std::vector<proto::Stripe> candidates = {}) {
  std::vector<std::string> contents;
  for (const auto& [origin_id, machines] : list_origin_machines(copies)) {
    const auto [stripe, is_readable] = recover_origin(copies, origin_id, 0);
    contents.push_back(fmt::format(
        "content={:016x} erased_sample_count={} is_readable={} machines=[{}]", origin_id,
        stripe.erased_sample_count(), is_readable, fmt::join(machines, ", ")));
  }
  return {.is_ambiguous = true,
          .conflict_description = fmt::format("{}", fmt::join(contents, " and ")),
          .candidates = std::move(candidates)};
}

}  // namespace

RecoveredStripe SerializedStripe::parse_stripe() const {
  RecoveredStripe recovered{.is_readable = is_readable};
  recovered.stripe.ParseFromString(content);
  return recovered;
}

Status check_unambiguous_stripes(const StripeRecords& stripes,
                                 const std::vector<uint32_t>& stripe_indexes) {
  constexpr size_t kMaxListedStripeCount = 100;
  std::vector<std::string> conflicts;
  for (const uint32_t index : stripe_indexes) {
    const auto stripe = stripes.find(index);
    if (stripe == stripes.end() || !stripe->second.is_ambiguous) continue;
    conflicts.push_back(
        fmt::format("stripe_index={}: {}", index, stripe->second.conflict_description));
    if (conflicts.size() == kMaxListedStripeCount) break;
  }
  if (conflicts.empty()) return {};
  return make_error(ErrorCode::kNotFound,
                    "two histories may have written different chunks of {}. "
                    "Repeat the recovery with --choose-content and the batch's content, which is "
                    "not the one on the machines that missed an earlier recovery",
                    fmt::join(conflicts, "; "));
}

RecoveredStripe recover_stripe(std::vector<DescribedChunk> copies, uint32_t epoch_number,
                               bool prefers_erased_version) {
  return select_version(std::move(copies), {}, epoch_number, prefers_erased_version);
}

std::optional<SerializedStripe> recover_origin_stripe(const std::vector<DescribedChunk>& copies,
                                                      const std::set<uint64_t>& origin_ids,
                                                      uint32_t epoch_number) {
  std::optional<SerializedStripe> recovered;
  for (const auto& [origin_id, machines] : list_origin_machines(copies)) {
    if (!origin_ids.contains(origin_id)) continue;
    const auto [stripe, is_readable] = recover_origin(copies, origin_id, epoch_number);
    if (!recovered || !recovered->is_readable) {
      recovered = {stripe.SerializeAsString(), is_readable};
    } else if (is_readable) {
      return make_ambiguous_stripe(copies);
    }
  }
  return recovered;
}

SerializedStripe recover_writer_stripe(std::vector<DescribedChunk> copies,
                                       const std::set<uint64_t>& writer_ids,
                                       const proto::Manifest* manifest, uint32_t epoch_number) {
  if (!writer_ids.empty()) {
    const auto is_expected = [&](const DescribedChunk& copy) {
      return writer_ids.contains(copy.descriptor.stripe().writer_id());
    };
    const bool has_expected_copy = std::ranges::any_of(copies, is_expected);
    std::erase_if(copies, [&](const DescribedChunk& copy) {
      return has_expected_copy ? !is_expected(copy) : copy.descriptor.stripe().writer_id() != 0;
    });
  }
  auto contents = list_candidate_contents(copies, manifest);
  if (contents.size() != 1) {
    return make_ambiguous_stripe(copies, list_readable_candidates(copies, epoch_number));
  }
  const std::vector<DescribedChunk>& content = contents.front();
  const bool prefers_erased_version = may_have_stale_origin(content, manifest);
  const auto [stripe, is_readable] = recover_stripe(content, epoch_number, prefers_erased_version);
  const bool replaces_unlinked_erasure =
      prefers_erased_version && stripe.version() == 0 && list_origin_machines(content).size() > 1;
  if (replaces_unlinked_erasure || may_be_abandoned(content, manifest, epoch_number)) {
    return make_ambiguous_stripe(copies, std::vector(is_readable ? 1 : 0, stripe));
  }
  return {stripe.SerializeAsString(), is_readable};
}

}  // namespace fidelis
