#include "operators/tile_counts.h"

#include <algorithm>

namespace fidelis {
namespace {

constexpr uint64_t kMaxGroupTallyBytes = 32 << 20;

uint32_t count_diploid_copies(const AlleleTally& tally) {
  return tally.count_carriers() + tally.homozygous_count;
}

int32_t count_extra_alleles(const SiteTally& site) {
  return static_cast<int32_t>(site.called_allele_count - (2 * site.called_sample_count));
}

SiteTally decode_tally(CountedRectangle rectangle, uint32_t missing_count,
                       int32_t extra_allele_count, uint32_t partial_call_count) {
  const uint32_t called_count = rectangle.sample_count - missing_count;
  return {called_count, (2 * called_count) + extra_allele_count, partial_call_count};
}

bool fits_column(const auto& column, int size) { return column.empty() || column.size() == size; }

auto get_value(const auto& column, int index) { return column.empty() ? 0 : column[index]; }

Error make_mismatch_error(CountedRectangle rectangle) {
  return make_error(ErrorCode::kCorruption,
                    "a node's counts do not fit the request: site_count={} sample_count={}",
                    rectangle.site_count, rectangle.sample_count);
}

}  // namespace

GroupTallyLimit::GroupTallyLimit(const SampleSubsets& groups, bool lists_carriers) {
  // Each in a GenotypeCounts and in a TileCounts, with their spare capacity.
  constexpr uint64_t kAlleleBytes = 48;
  constexpr uint64_t kCarrierBytes = 16;
  for (const std::vector<uint32_t>& samples : groups) {
    allele_size_bytes_ += kAlleleBytes;
    if (lists_carriers) site_size_bytes_ += samples.size() * kCarrierBytes;
  }
}

bool GroupTallyLimit::admits_sites(uint64_t site_count, uint64_t allele_count) const {
  return site_count <= 1 || (site_count * site_size_bytes_) + (allele_count * allele_size_bytes_) <=
                                kMaxGroupTallyBytes;
}

uint64_t GroupTallyLimit::get_max_row_count() const {
  return std::max<uint64_t>(1, kMaxGroupTallyBytes / (site_size_bytes_ + (2 * allele_size_bytes_)));
}

void GroupTallyLimit::merge_limit(const GroupTallyLimit& other) {
  allele_size_bytes_ = std::max(allele_size_bytes_, other.allele_size_bytes_);
  site_size_bytes_ = std::max(site_size_bytes_, other.site_size_bytes_);
}

void append_tile_counts(const GenotypeCounts& counts, uint32_t sample_count,
                        proto::TileCounts& encoded) {
  for (const SiteTally& site : counts.sites) {
    encoded.add_missing_sample_counts(sample_count - site.called_sample_count);
    encoded.add_extra_allele_counts(count_extra_alleles(site));
    encoded.add_partial_call_counts(site.partial_call_count);
  }
  for (const AlleleTally& allele : counts.alleles) {
    encoded.add_heterozygous_counts(allele.heterozygous_count);
    encoded.add_homozygous_counts(allele.homozygous_count);
    encoded.add_hemizygous_counts(allele.hemizygous_count);
    encoded.add_extra_copy_counts(allele.copy_count - count_diploid_copies(allele));
  }
  for (const std::vector<uint32_t>& carriers : counts.carriers) {
    uint32_t previous = 0;
    for (const uint32_t carrier : carriers)
      encoded.add_carrier_gaps(carrier - std::exchange(previous, carrier));
  }
}

void drop_zero_columns(proto::TileCounts& encoded) {
  const auto drop_column = [](auto* column) {
    if (std::ranges::count(*column, 0) == column->size()) column->Clear();
  };
  drop_column(encoded.mutable_extra_allele_counts());
  drop_column(encoded.mutable_hemizygous_counts());
  drop_column(encoded.mutable_extra_copy_counts());
  drop_column(encoded.mutable_partial_call_counts());
  drop_column(encoded.mutable_derived_partial_call_counts());
  for (proto::TileCounts& group : *encoded.mutable_groups()) drop_zero_columns(group);
}

void append_derived_counts(std::span<const SiteTally> tallies, uint32_t sample_count,
                           proto::TileCounts& encoded) {
  for (const SiteTally& tally : tallies) {
    encoded.add_derived_missing_sample_counts(sample_count - tally.called_sample_count);
    encoded.add_derived_extra_allele_counts(count_extra_alleles(tally));
    encoded.add_derived_partial_call_counts(tally.partial_call_count);
  }
}

Result<std::vector<SiteTally>> read_derived_counts(const proto::TileCounts& encoded,
                                                   CountedRectangle rectangle,
                                                   size_t derivation_count) {
  std::vector<SiteTally> tallies(derivation_count);
  if (encoded.derived_missing_sample_counts_size() != std::ssize(tallies) ||
      encoded.derived_extra_allele_counts_size() != std::ssize(tallies) ||
      !fits_column(encoded.derived_partial_call_counts(), static_cast<int>(tallies.size()))) {
    return make_mismatch_error(rectangle);
  }
  for (int index = 0; index < std::ssize(tallies); ++index) {
    tallies[index] = decode_tally(rectangle, encoded.derived_missing_sample_counts(index),
                                  encoded.derived_extra_allele_counts(index),
                                  get_value(encoded.derived_partial_call_counts(), index));
  }
  return tallies;
}

Status add_tile_counts(const proto::TileCounts& encoded, CountedRectangle rectangle,
                       GenotypeCounts& counts) {
  const auto site_count = static_cast<int>(rectangle.site_count);
  const uint32_t first_allele = counts.allele_offsets[rectangle.first_site_index];
  const auto allele_count = static_cast<int>(
      counts.allele_offsets[rectangle.first_site_index + rectangle.site_count] - first_allele);
  if (encoded.missing_sample_counts_size() != site_count ||
      !fits_column(encoded.extra_allele_counts(), site_count) ||
      !fits_column(encoded.partial_call_counts(), site_count) ||
      encoded.heterozygous_counts_size() != allele_count ||
      encoded.homozygous_counts_size() != allele_count ||
      !fits_column(encoded.hemizygous_counts(), allele_count) ||
      !fits_column(encoded.extra_copy_counts(), allele_count)) {
    return make_mismatch_error(rectangle);
  }
  for (int index = 0; index < site_count; ++index) {
    counts.sites[rectangle.first_site_index + index].add_tally(
        decode_tally(rectangle, encoded.missing_sample_counts(index),
                     get_value(encoded.extra_allele_counts(), index),
                     get_value(encoded.partial_call_counts(), index)));
  }
  int gap_index = 0;
  for (int index = 0; index < allele_count; ++index) {
    AlleleTally tally{.heterozygous_count = encoded.heterozygous_counts(index),
                      .homozygous_count = encoded.homozygous_counts(index),
                      .hemizygous_count = get_value(encoded.hemizygous_counts(), index)};
    tally.copy_count = count_diploid_copies(tally) + get_value(encoded.extra_copy_counts(), index);
    counts.alleles[first_allele + index].add_tally(tally);
    if (counts.carriers.empty()) continue;
    uint64_t carrier = 0;
    for (uint32_t remaining = tally.count_carriers(); remaining != 0; --remaining) {
      if (gap_index == encoded.carrier_gaps_size()) return make_mismatch_error(rectangle);
      carrier += encoded.carrier_gaps(gap_index++);
      if (carrier >= rectangle.sample_count) return make_mismatch_error(rectangle);
      counts.carriers[first_allele + index].push_back(rectangle.first_sample_index + carrier);
    }
  }
  return {};
}

}  // namespace fidelis
