#include "codec/field/site_order.h"

namespace fidelis::codec {

SiteOrder::SiteOrder(std::span<const uint16_t> site_allele_counts)
    : row_count(site_allele_counts.size()),
      site_of_row(row_count),
      row_of_site(row_count),
      allele_counts(row_count) {
  // A counting sort. Sites with fewer than 3 alleles share one key, as do those with very many.
  constexpr unsigned kMaxKey = 15;
  const Plane<uint32_t> multiallelic_sites(row_count);
  for (uint32_t site = 0; site < row_count; ++site) {
    multiallelic_sites[multiallelic_row_count] = site;
    multiallelic_row_count += site_allele_counts[site] > 2;
  }
  uint32_t next_row = multiallelic_row_count;
  for (uint32_t site = 0; site < row_count; ++site) {
    row_of_site[site] = next_row;
    next_row += site_allele_counts[site] <= 2;
  }
  const std::span<const uint32_t> sites(multiallelic_sites.data(), multiallelic_row_count);
  const auto get_key = [&](uint32_t site) {
    return std::min<unsigned>(site_allele_counts[site], kMaxKey);
  };
  uint32_t first_rows[kMaxKey + 1] = {};
  for (const uint32_t site : sites) ++first_rows[get_key(site) - 1];
  for (unsigned key = kMaxKey; key > 0; --key) first_rows[key - 1] += first_rows[key];
  for (const uint32_t site : sites) row_of_site[site] = first_rows[get_key(site)]++;
  for (uint32_t site = 0; site < row_count; ++site) {
    site_of_row[row_of_site[site]] = site;
    allele_counts[row_of_site[site]] = site_allele_counts[site];
  }
}

}  // namespace fidelis::codec
