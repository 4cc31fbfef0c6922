#include "codec/field/site_order.h"

namespace fidelis::codec {

SiteOrder::SiteOrder(std::span<const uint16_t> site_allele_counts)
    : row_count(site_allele_counts.size()),
      site_of_row(row_count),
      row_of_site(row_count),
      allele_counts(row_count) {
  // A counting sort. Sites with fewer than 3 alleles share one key, as do those with very many.
  constexpr unsigned kMaxKey = 15;
  multiallelic_row_count =
      std::ranges::count_if(site_allele_counts, [](uint16_t count) { return count > 2; });
  const Plane<uint32_t> multiallelic_sites(multiallelic_row_count);
  const auto set_row = [rows = row_of_site.data(), sites = site_of_row.data(),
                        counts = allele_counts.data(),
                        site_allele_counts](uint32_t site, uint32_t row) {
    rows[site] = row;
    sites[row] = site;
    counts[row] = site_allele_counts[site];
  };
  // A multi-allelic site takes the next row only until the next site, or the loop below, corrects
  // it.
  for (uint32_t site = 0, count = 0, end = row_count, first_row = multiallelic_row_count;
       site < end; ++site) {
    set_row(site, first_row + site - count);
    multiallelic_sites[count] = site;
    count += site_allele_counts[site] > 2;
  }
  const std::span<const uint32_t> sites(multiallelic_sites.data(), multiallelic_row_count);
  const auto get_key = [&](uint32_t site) {
    return std::min<unsigned>(site_allele_counts[site], kMaxKey);
  };
  uint32_t first_rows[kMaxKey + 1] = {};
  for (const uint32_t site : sites) ++first_rows[get_key(site) - 1];
  for (unsigned key = kMaxKey; key > 0; --key) first_rows[key - 1] += first_rows[key];
  for (const uint32_t site : sites) set_row(site, first_rows[get_key(site)]++);
}

}  // namespace fidelis::codec
