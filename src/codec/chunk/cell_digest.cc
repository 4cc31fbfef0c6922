#include "codec/chunk/cell_digest.h"

#include <bit>

#include "codec/simd/prefetch.h"

namespace fidelis::codec {
namespace {

constexpr uint32_t kPrefetchSiteCount = 16;

using Halves = std::array<uint64_t, 2>;
constexpr Halves kMultipliers = {0x9e3779b97f4a7c15, 0xd1342543de82ef95};

/// The finalizer of SplitMix64.
uint64_t mix_bits(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

}  // namespace

CellDigest::CellDigest(const Digest& digest, uint32_t site_count)
    : sums_(std::bit_cast<Halves>(digest.bytes)), site_count_(site_count) {}

void CellDigest::add_cells(const CellBlock& cells) {
  std::vector<Halves> site_hashes(cells.site_count);
  for (uint32_t site = 0; site < cells.site_count; ++site) {
    site_hashes[site].fill(
        mix_bits(uint64_t{cells.sample_count} << 16 | cells.allele_counts[site]));
  }
  for (const FieldColumn& column : cells.columns) {
    for (uint32_t site = 0; site < cells.site_count; ++site) {
      if (const uint32_t next = site + kPrefetchSiteCount; next < cells.site_count)
        prefetch_row(column.rows[next], column.shapes[next].get_cell_size() * cells.sample_count);
      const FieldShape shape = column.shapes[site];
      if (shape == FieldShape()) continue;
      const uint64_t key = uint64_t{column.field_id} << 40 |
                           uint64_t{static_cast<uint8_t>(shape.type)} << 32 | shape.value_count;
      const auto hash = std::bit_cast<Halves>(
          compute_digest({column.rows[site], shape.get_cell_size() * cells.sample_count}).bytes);
      for (size_t half = 0; half < hash.size(); ++half)
        site_hashes[site][half] += mix_bits(hash[half] ^ key);
    }
  }
  for (const Halves& hash : site_hashes) {
    for (size_t half = 0; half < hash.size(); ++half)
      sums_[half] = sums_[half] * kMultipliers[half] + hash[half];
  }
  site_count_ += cells.site_count;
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
