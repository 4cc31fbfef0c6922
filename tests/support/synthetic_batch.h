#pragma once

#include <numeric>
#include <random>
#include <vector>

#include "base/digest.h"
#include "catalog/catalog.h"
#include "catalog/catalog_keys.h"
#include "model/manifest_encoding.h"
#include "model/sparse_layout.h"
#include "model/stripe_record.h"

namespace fidelis {

/// The catalog entries of a committed batch that has no chunks behind it. Batch i is "batch-i",
/// with attempt ID and commit sequence i + 1. Site group g covers `kSiteGroupBases` from
/// `get_start(g)` on contig `get_contig(g)`.
struct SyntheticBatch {
  static constexpr uint32_t kSiteGroupBases = 5'000'000;
  static constexpr uint32_t kSiteGroupsPerContig = 25;
  static constexpr uint64_t kChunkBytes = 256 << 20;

  uint32_t batch_index = 0;
  uint32_t sample_count = 10;
  uint32_t samples_per_group = 4;
  uint32_t site_group_count = 30;
  uint32_t contig_count = 2;
  uint32_t data_slot_count = 4;
  /// Node n is on machine "machine-n".
  uint32_t node_count = 10;
  /// Adds GT to the keys, and with enough samples, the built sparse slots.
  bool has_genotypes = false;

  static std::string get_contig(uint32_t site_group_index) {
    return fmt::format("chr{}", site_group_index / kSiteGroupsPerContig + 1);
  }
  static uint64_t get_start(uint32_t site_group_index) {
    return uint64_t{site_group_index % kSiteGroupsPerContig} * kSiteGroupBases;
  }
  uint64_t get_attempt_id() const { return batch_index + 1; }
  uint32_t get_sample_group_count() const {
    return (sample_count + samples_per_group - 1) / samples_per_group;
  }
  std::string get_sample_name(uint32_t sample_index) const {
    return fmt::format("S{:08}", batch_index * sample_count + sample_index);
  }

  proto::Manifest make_manifest() const {
    proto::Manifest manifest;
    manifest.set_batch_name(fmt::format("batch-{}", batch_index));
    manifest.set_attempt_id(get_attempt_id());
    for (uint32_t index = 0; index < sample_count; ++index) {
      manifest.add_sample_names(get_sample_name(index));
      if (index % samples_per_group == 0) manifest.add_sample_group_starts(index);
    }
    manifest.add_sample_group_starts(sample_count);
    for (uint32_t index = 0; index < contig_count; ++index) {
      proto::Contig& contig = *manifest.add_contigs();
      contig.set_name(get_contig(index * kSiteGroupsPerContig));
      contig.set_length(kSiteGroupsPerContig * kSiteGroupBases);
    }
    for (uint32_t index = 0; index < site_group_count; ++index) {
      proto::SiteSpan& span = *manifest.add_site_groups()->add_spans();
      span.set_contig_index(index / kSiteGroupsPerContig);
      span.set_first_position(get_start(index));
      span.set_last_position(get_start(index) + kSiteGroupBases - 1);
      span.set_max_end(get_start(index) + kSiteGroupBases);
    }
    proto::KeyDefinition& key = *manifest.add_format_keys();
    key.set_name("DP");
    key.set_type("Integer");
    if (has_genotypes) manifest.add_format_keys()->set_name("GT");
    const uint32_t slot_count = site_group_count * (get_sample_group_count() + 1);
    manifest.set_stripe_count((slot_count + data_slot_count - 1) / data_slot_count);
    return manifest;
  }

  /// Slots are shuffled across the stripes, as sorting them by size does.
  std::vector<proto::Stripe> make_stripes() const {
    std::mt19937_64 random(get_attempt_id());
    std::vector<uint32_t> order(site_group_count * (get_sample_group_count() + 1));
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random);
    const SparseLayout layout = SparseLayout::choose_layout(make_manifest());
    std::vector<proto::Stripe> stripes;
    for (size_t first = 0; first < order.size(); first += data_slot_count) {
      proto::Stripe& stripe = stripes.emplace_back();
      stripe.set_attempt_id(get_attempt_id());
      stripe.set_stripe_index(stripes.size() - 1);
      for (size_t index = first; index < std::min(order.size(), first + data_slot_count); ++index) {
        describe_data_slot(order[index], *stripe.add_slots());
      }
      for (uint32_t index = 0; index < kParitySlotCount; ++index) {
        stripe.add_slots()->set_kind(proto::SLOT_KIND_PARITY);
      }
      uint64_t position = random() % node_count;
      for (proto::Slot& slot : *stripe.mutable_slots()) {
        place_chunk(++position, *slot.mutable_primary());
        if (slot.intervals_size() != 0)
          place_chunk(position + node_count / 2, *slot.mutable_secondary());
      }
      for (uint32_t index = 0; index < get_data_slot_count(stripe); ++index) {
        std::optional<proto::SparseSlot> slot = layout.make_sparse_slot(stripe, index);
        if (!slot) continue;
        place_chunk(++position, *slot->mutable_primary());
        if (slot->has_only_counts()) place_chunk(++position, *slot->mutable_secondary());
        *stripe.add_sparse_slots() = *slot;
      }
    }
    return stripes;
  }

  /// The record comes last, after the manifest pages and the stripes.
  std::vector<Transaction::Put> make_writes(const proto::Manifest& manifest,
                                            const std::vector<uint32_t>& withdrawn = {}) const {
    std::vector<Transaction::Put> writes;
    proto::BatchRecord record;
    record.set_attempt_id(get_attempt_id());
    record.set_batch_name(manifest.batch_name());
    record.set_state(proto::BATCH_STATE_COMMITTED);
    record.set_commit_sequence(get_attempt_id());
    record.mutable_withdrawn_sample_indexes()->Assign(withdrawn.begin(), withdrawn.end());
    *record.mutable_manifest() = split_into_pages(make_manifest_prefix(get_attempt_id()),
                                                  compress_manifest(manifest), writes);
    for (const proto::Stripe& stripe : make_stripes()) {
      writes.push_back(
          {make_stripe_key(get_attempt_id(), stripe.stripe_index()), stripe.SerializeAsString()});
    }
    writes.push_back({make_batch_key(get_attempt_id()), record.SerializeAsString()});
    return writes;
  }

  std::vector<Transaction::Put> make_node_writes() const {
    std::vector<Transaction::Put> writes;
    for (uint32_t node_id = 1; node_id <= node_count; ++node_id) {
      proto::NodeRecord record;
      record.set_node_id(node_id);
      record.set_machine(fmt::format("machine-{}", node_id));
      record.set_address(fmt::format("127.0.0.1:{}", node_id));
      writes.push_back({make_node_key(node_id), record.SerializeAsString()});
    }
    return writes;
  }

  void describe_data_slot(uint32_t number, proto::Slot& slot) const {
    const uint32_t site_group_index = number % site_group_count;
    const bool is_site = number / site_group_count == get_sample_group_count();
    slot.set_kind(is_site ? proto::SLOT_KIND_SITE : proto::SLOT_KIND_TILE);
    slot.set_site_group_index(site_group_index);
    slot.set_sample_group_index(is_site ? 0 : number / site_group_count);
    slot.set_cell_digest(make_digest(number));
    proto::Interval& interval = *slot.add_intervals();
    interval.set_contig(get_contig(site_group_index));
    interval.set_start(get_start(site_group_index));
    interval.set_end(get_start(site_group_index) + kSiteGroupBases);
  }

  void place_chunk(uint64_t position, proto::Chunk& chunk) const {
    chunk.set_size_bytes(kChunkBytes);
    chunk.set_index_size_bytes(50'000);
    chunk.set_digest(make_digest(position));
    chunk.set_node_id(position % node_count + 1);
    chunk.set_generation(1);
  }

  static std::string make_digest(uint64_t number) {
    return compute_digest(view_as_bytes(std::to_string(number))).serialize_bytes();
  }
};

}  // namespace fidelis
