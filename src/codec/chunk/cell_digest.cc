#include "codec/chunk/cell_digest.h"

#include <bit>
#include <numeric>

#include "codec/simd/prefetch.h"

namespace fidelis::codec {
namespace {

constexpr uint32_t kPrefetchSiteCount = 16;

using Halves = SiteHashes::Halves;
constexpr Halves kMultipliers = {0x9e3779b97f4a7c15, 0xd1342543de82ef95};

/// The finalizer of SplitMix64.
uint64_t mix_bits(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

}  // namespace

SiteHashes::SiteHashes(const CellBlock& cells)
    : sample_count_(cells.sample_count), hashes_(cells.site_count) {
  for (size_t site = 0; site < hashes_.size(); ++site)
    hashes_[site].fill(mix_bits(uint64_t{sample_count_} << 16 | cells.allele_counts[site]));
}

void SiteHashes::add_rows(const FieldColumn& column, uint32_t first_site,
                          std::span<const uint32_t> sites) {
  for (size_t index = 0; index < sites.size(); ++index) {
    if (index + kPrefetchSiteCount < sites.size()) {
      const uint32_t next = first_site + sites[index + kPrefetchSiteCount];
      prefetch_row(column.rows[next], column.shapes[next].get_cell_size() * sample_count_);
    }
    const uint32_t site = first_site + sites[index];
    const FieldShape shape = column.shapes[site];
    if (shape == FieldShape()) continue;
    const uint64_t key = uint64_t{column.field_id} << 40 |
                         uint64_t{static_cast<uint8_t>(shape.type)} << 32 | shape.value_count;
    const auto hash = std::bit_cast<Halves>(
        compute_digest({column.rows[site], shape.get_cell_size() * sample_count_}).bytes);
    for (size_t half = 0; half < hash.size(); ++half)
      hashes_[site][half] += mix_bits(hash[half] ^ key);
  }
}

CellDigest::CellDigest(const Digest& digest, uint32_t site_count)
    : sums_(std::bit_cast<Halves>(digest.bytes)), site_count_(site_count) {}

void CellDigest::add_cells(const CellBlock& cells) {
  std::vector<uint32_t> sites(cells.site_count);
  std::iota(sites.begin(), sites.end(), 0);
  SiteHashes hashes(cells);
  for (const FieldColumn& column : cells.columns) hashes.add_rows(column, 0, sites);
  add_sites(hashes);
}

void CellDigest::add_sites(const SiteHashes& sites) {
  for (const Halves& hash : sites.get_hashes()) {
    for (size_t half = 0; half < hash.size(); ++half)
      sums_[half] = sums_[half] * kMultipliers[half] + hash[half];
  }
  site_count_ += sites.get_hashes().size();
}

void CellDigest::add_digest(const CellDigest& next) {
  for (size_t half = 0; half < sums_.size(); ++half) {
    uint64_t power = kMultipliers[half];
    for (uint32_t exponent = next.site_count_; exponent != 0; exponent /= 2, power *= power) {
      if (exponent % 2 != 0) sums_[half] *= power;
    }
    sums_[half] += next.sums_[half];
  }
  site_count_ += next.site_count_;
}

Digest CellDigest::get_digest() const { return {std::bit_cast<decltype(Digest::bytes)>(sums_)}; }

}  // namespace fidelis::codec
