#include "codec/field/site_order.h"

#include "codec/simd/index_search.h"

namespace fidelis::codec {
namespace {

/// A counting sort. Sites with fewer than 3 alleles share one key, as do those with very many.
void sort_sites(const int32_t* site_allele_counts, SiteOrder& order) {
  constexpr int32_t kMaxKey = 15;
  const uint32_t site_count = order.row_count;
  const Plane<int32_t> keys(site_count);
  for_each_lane<kIntegerLoop>(Grid(1), site_count, [=, keys = keys.data()](size_t site) {
    keys[site] = std::clamp(site_allele_counts[site], 2, kMaxKey);
  });
  const Plane<uint32_t> storage(site_count);
  const auto multiallelic_sites =
      list_indexes({keys.data(), site_count}, ValueMatch::kNotEqual, 2, storage);
  uint32_t first_rows[kMaxKey + 1] = {};
  for (const uint32_t site : multiallelic_sites) ++first_rows[keys[site] - 1];
  for (int32_t key = kMaxKey; key > 2; --key) first_rows[key - 1] += first_rows[key];
  uint32_t* sites = order.site_of_row.data();
  for (const uint32_t site : multiallelic_sites) sites[first_rows[keys[site]]++] = site;
  std::ranges::copy(list_indexes({keys.data(), site_count}, ValueMatch::kEqual, 2, storage),
                    sites + first_rows[2]);
  uint32_t* rows = order.row_of_site.data();
  int32_t* counts = order.allele_counts.data();
  for (uint32_t row = 0; row < site_count; ++row) {
    const uint32_t site = sites[row];
    rows[site] = row;
    counts[row] = site_allele_counts[site];
  }
}

}  // namespace

SiteOrder SiteOrder::order_sites(std::span<const int32_t> site_allele_counts, FieldRole role) {
  const auto count = static_cast<uint32_t>(site_allele_counts.size());
  SiteOrder order{count, Plane<uint32_t>(count), Plane<uint32_t>(count), Plane<int32_t>(count)};
  if (role != FieldRole::kGenotype) {
    sort_sites(site_allele_counts.data(), order);
    return order;
  }
  for_each_lane<kIntegerLoop>(
      Grid(1), count,
      [site_counts = site_allele_counts.data(), sites = order.site_of_row.data(),
       rows = order.row_of_site.data(), counts = order.allele_counts.data()](size_t site) {
        sites[site] = rows[site] = site;
        counts[site] = site_counts[site];
      });
  return order;
}

}  // namespace fidelis::codec
