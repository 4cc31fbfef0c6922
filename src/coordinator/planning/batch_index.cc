#include "coordinator/planning/batch_index.h"

#include <algorithm>
#include <numeric>

#include "catalog/restripe_state.h"
#include "model/record_span.h"

namespace fidelis {
namespace {

Status check_contig_order(const proto::Manifest& manifest) {
  std::vector<uint32_t> order(manifest.contig_order().begin(), manifest.contig_order().end());
  std::ranges::sort(order);
  std::vector<uint32_t> expected(order.empty() ? 0 : manifest.contigs_size());
  std::iota(expected.begin(), expected.end(), 0);
  if (order == expected) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "contig_order is not a permutation of contig_count={}",
                    manifest.contigs_size());
}

Digest compute_contigs_digest(const proto::Manifest& manifest) {
  DigestBuilder builder;
  for (const proto::Contig& contig : manifest.contigs()) {
    const uint64_t lengths[] = {contig.name().size(), contig.length()};
    builder.add_bytes({reinterpret_cast<const uint8_t*>(lengths), sizeof(lengths)});
    builder.add_bytes(view_as_bytes(contig.name()));
  }
  return builder.get_digest();
}

}  // namespace

Status BatchIndex::check_stripe_index(uint32_t stripe_index) {
  if (stripe_index < kMaxStripeCount) return {};
  return make_error(ErrorCode::kInvalidArgument, "stripe_index={} exceeds the limit of {}",
                    stripe_index, kMaxStripeCount - 1);
}

Result<BatchIndex> BatchIndex::build_index(const proto::Manifest& manifest, const Batch& batch) {
  FIDELIS_TRY(check_contig_order(manifest));
  BatchIndex index;
  index.contigs_digest_ = compute_contigs_digest(manifest);
  FIDELIS_TRY(index.add_geometry(manifest));
  index.sparse_layout_ = SparseLayout::choose_layout(manifest);
  FIDELIS_TRY(index.add_slots(batch, manifest));
  return index;
}

Status BatchIndex::add_geometry(const proto::Manifest& manifest) {
  std::vector<uint32_t>& starts = sample_group_starts_;
  starts.assign(manifest.sample_group_starts().begin(), manifest.sample_group_starts().end());
  if (starts.empty()) starts.push_back(0);
  if (starts.front() != 0 || !std::ranges::is_sorted(starts) ||
      !std::cmp_equal(starts.back(), manifest.sample_names_size())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "sample_group_starts must ascend from 0 to sample_count={}",
                      manifest.sample_names_size());
  }
  for (size_t index = 1; index < starts.size(); ++index) {
    min_group_sample_count_ = std::min(min_group_sample_count_, starts[index] - starts[index - 1]);
  }
  const bool has_unknown_ends = needs_span_correction(manifest);
  for (const proto::SiteGroup& group : manifest.site_groups()) {
    for (const proto::SiteSpan& span : group.spans()) {
      if (std::cmp_greater_equal(span.contig_index(), manifest.contigs_size())) {
        return make_error(ErrorCode::kInvalidArgument, "site_group_index={} has contig_index={}",
                          site_group_count_, span.contig_index());
      }
      spans_by_contig_[manifest.contigs(static_cast<int>(span.contig_index())).name()].push_back(
          {{span.first_position(), has_unknown_ends
                                       ? PositionRange().end
                                       : std::max(span.max_end(), span.last_position() + 1)},
           site_group_count_});
    }
    has_erased_ends_ |= group.has_erased_ends();
    if (!group.is_abandoned() || !group.spans().empty()) {
      site_group_indexes_.push_back(site_group_count_);
    }
    ++site_group_count_;
  }
  return {};
}

Status BatchIndex::add_slots(const Batch& batch, const proto::Manifest& manifest) {
  const uint32_t stripe_count = manifest.stripe_count();
  if (stripe_count != 0) FIDELIS_TRY(check_stripe_index(stripe_count - 1));
  size_t slot_count = 0;
  const std::vector<uint32_t> stripe_indexes = list_current_stripes(batch.record, manifest);
  for (const uint32_t index : stripe_indexes) {
    if (batch.find_stripe(index) == nullptr) {
      return make_error(ErrorCode::kInvalidArgument, "stripe_index={} is not recorded", index);
    }
    slot_count += batch.stripes[index]->data_slots.size();
  }
  const size_t expected_slot_count = site_group_indexes_.size() * sample_group_starts_.size();
  const bool has_other_stripes =
      batch.record.issued_stripe_count() == 0 && batch.stripes.size() != stripe_count;
  if (has_other_stripes || slot_count != expected_slot_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "recorded stripe_count={} slot_count={}, expected {} and {}",
                      batch.stripes.size(), slot_count, stripe_count, expected_slot_count);
  }
  slots_.resize(get_table_index(site_group_count_, 0));
  std::vector<bool> is_filled(slots_.size());
  for (const uint32_t stripe_index : stripe_indexes) {
    uint32_t slot_index = 0;
    for (const SlotExtent& slot : batch.stripes[stripe_index]->data_slots) {
      const size_t table_index = get_table_index(
          slot.site_group_index, slot.is_site ? get_sample_group_count() : slot.sample_group_index);
      if (!std::ranges::binary_search(site_group_indexes_, slot.site_group_index) ||
          (!slot.is_site && slot.sample_group_index >= get_sample_group_count()) ||
          is_filled[table_index]) {
        return make_error(ErrorCode::kInvalidArgument,
                          "unexpected slot: stripe_index={} site_group_index={} "
                          "sample_group_index={}",
                          stripe_index, slot.site_group_index, slot.sample_group_index);
      }
      is_filled[table_index] = true;
      slots_[table_index] = {stripe_index, slot_index++};
    }
  }
  return {};
}

std::optional<SlotPosition> BatchIndex::find_slot(
    uint32_t site_group_index, std::optional<uint32_t> sample_group_index) const {
  if (!std::ranges::binary_search(site_group_indexes_, site_group_index)) return std::nullopt;
  if (!sample_group_index) return get_site_slot(site_group_index);
  if (*sample_group_index >= get_sample_group_count()) return std::nullopt;
  return get_tile_slot(site_group_index, *sample_group_index);
}

std::vector<uint32_t> BatchIndex::find_site_groups(const RegionSet& regions,
                                                   bool is_continuation) const {
  if (regions.get_contigs().empty()) return site_group_indexes_;
  std::vector<uint32_t> groups;
  for (const auto& [contig, ranges] : regions.get_contigs()) {
    const auto spans = spans_by_contig_.find(contig);
    if (spans == spans_by_contig_.end()) continue;
    for (const Span& span : spans->second) {
      PositionRange range = span.range;
      if (is_continuation && has_erased_ends_) range.end = PositionRange().end;
      if (!find_overlapping_ranges(ranges, range).empty()) {
        groups.push_back(span.site_group_index);
      }
    }
  }
  std::ranges::sort(groups);
  groups.erase(std::ranges::unique(groups).begin(), groups.end());
  return groups;
}

std::vector<uint32_t> BatchIndex::find_sample_groups(
    std::span<const uint32_t> sample_indexes) const {
  std::vector<uint32_t> groups;
  // Too few samples are left out to empty a group. This saves a binary search for each.
  if (sample_group_starts_.back() - sample_indexes.size() < min_group_sample_count_) {
    groups.resize(get_sample_group_count());
    std::iota(groups.begin(), groups.end(), 0);
    return groups;
  }
  for (auto sample = sample_indexes.begin(); sample != sample_indexes.end();) {
    const auto group_end = std::ranges::upper_bound(sample_group_starts_, *sample);
    groups.push_back(group_end - sample_group_starts_.begin() - 1);
    sample = std::lower_bound(sample, sample_indexes.end(), *group_end);
  }
  return groups;
}

}  // namespace fidelis
