#include "codec/site_page_v1.h"

#include <algorithm>

#include "codec/site_format_table.h"
#include "codec/site_values.h"

namespace fidelis {
namespace {

void append_core(Bytes& output, const SiteBlock& sites) {
  std::vector<uint64_t> gaps(sites.get_site_count());
  for (size_t site = 1; site < gaps.size(); ++site) {
    gaps[site] = sites.positions[site] - sites.positions[site - 1];
  }
  append_integers(output, gaps);
  append_integers(output, sites.reference_lengths);
  append_integers(output, sites.allele_counts);
  append_formats(output, sites.formats);
  append_integers(output, sites.format_indexes);
}

template <typename T>
Status read_integer_column(ByteReader& reader, size_t site_count, std::vector<T>& column) {
  const ScratchArray<T> values = FIDELIS_TRY(read_integers<T>(reader, site_count));
  column.assign(values.begin(), values.end());
  return {};
}

Status read_core(ByteReader& reader, const SitePage& page, SiteBlock& sites) {
  const auto gaps = FIDELIS_TRY(read_integers<uint64_t>(reader, page.site_count));
  sites.contig_index = page.contig_index;
  auto position = static_cast<uint64_t>(page.first_position);
  uint64_t all_gap_bits = 0;
  for (uint64_t& gap : gaps) {
    all_gap_bits |= gap;
    gap = position += gap;
  }
  sites.positions.assign(gaps.begin(), gaps.end());
  // With gaps below 2^47, the sum over a page cannot wrap around.
  if (all_gap_bits >> 47 != 0 || sites.positions.back() != page.last_position) {
    return make_site_corruption_error("positions");
  }
  FIDELIS_TRY(read_integer_column(reader, page.site_count, sites.reference_lengths));
  FIDELIS_TRY(read_integer_column(reader, page.site_count, sites.allele_counts));
  sites.formats = FIDELIS_TRY(read_formats(reader));
  FIDELIS_TRY(read_integer_column(reader, page.site_count, sites.format_indexes));
  if (std::ranges::max(sites.format_indexes) >= sites.formats.size()) {
    return make_site_corruption_error("format index");
  }
  return {};
}

Status append_column(Bytes& output, SiteColumn column, const SiteBlock& sites) {
  switch (column) {
    case kSiteCore:
      append_core(output, sites);
      break;
    case kSiteAlleles:
      append_byte_column(output, sites.alleles);
      break;
    case kSiteIds:
      append_byte_column(output, sites.ids);
      break;
    case kSiteQualities:
      append_integers(output, sites.quality_bits);
      break;
    case kSiteFilters:
      append_byte_column(output, sites.filters);
      break;
    case kSiteStructuralInfo:
      append_byte_column(output, sites.sv_lengths);
      return append_info_column(output, sites.structural_info);
    case kSiteInfo:
      return append_info_column(output, sites.info);
  }
  return {};
}

Status decode_column(const SitePage& page, SiteColumn column, ByteSpan bytes, PageRows rows,
                     const InfoKeyFilter& filter, SiteBlock& sites) {
  ByteReader reader(bytes);
  switch (column) {
    case kSiteCore:
      FIDELIS_TRY(read_core(reader, page, sites));
      // The other columns are still empty.
      if (!rows.empty()) sites = sites.gather_sites(rows);
      break;
    case kSiteAlleles:
      sites.alleles = FIDELIS_TRY(read_byte_column(reader, page.site_count, rows));
      break;
    case kSiteIds:
      sites.ids = FIDELIS_TRY(read_byte_column(reader, page.site_count, rows));
      break;
    case kSiteQualities:
      FIDELIS_TRY(read_integer_column(reader, page.site_count, sites.quality_bits));
      if (!rows.empty()) sites.quality_bits = gather_values(sites.quality_bits, rows);
      break;
    case kSiteFilters:
      sites.filters = FIDELIS_TRY(read_byte_column(reader, page.site_count, rows));
      break;
    case kSiteStructuralInfo:
      sites.sv_lengths = FIDELIS_TRY(read_byte_column(reader, page.site_count, rows));
      sites.structural_info = FIDELIS_TRY(read_info_column(reader, page.site_count, rows));
      break;
    case kSiteInfo:
      sites.info = FIDELIS_TRY(read_info_column(reader, page.site_count, rows, filter));
      break;
  }
  return check_column_end(reader);
}

}  // namespace

Status encode_page_v1(const SiteBlock& sites, SiteColumnMask columns, EncodedSitePage& encoded) {
  for (size_t index = 0; index < kSiteColumnCount; ++index) {
    const SiteColumn column = get_site_column(index);
    if ((columns & column) != 0) FIDELIS_TRY(append_column(encoded.columns[index], column, sites));
  }
  return {};
}

Result<SiteBlock> decode_rows_v1(const StoredPage& stored, const SiteProjection& projection,
                                 PageRows rows) {
  SiteBlock sites;
  for (size_t index = 0; index < kSiteColumnCount; ++index) {
    const SiteColumn column = get_site_column(index);
    if (projection.has_column(column))
      FIDELIS_TRY(decode_column(stored.page, column, stored.columns[index], rows,
                                projection.info_keys, sites));
  }
  return sites;
}

}  // namespace fidelis
