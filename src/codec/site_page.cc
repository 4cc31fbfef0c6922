#include "codec/site_page.h"

#include <algorithm>

#include "codec/packed_sites/packed_page.h"
#include "codec/site_page_v1.h"
#include "codec/site_streams.h"

namespace fidelis {
namespace {

struct SiteFormat {
  /// Sets the `columns` of `encoded`, and its keys. Errors: kInvalidArgument.
  Status (*encode_page)(const SiteBlock& sites, SiteColumnMask columns, EncodedSitePage& encoded);
  Result<SiteBlock> (*decode_rows)(const StoredPage& stored, const SiteProjection& projection,
                                   PageRows rows);
};

/// By version, from 1.
constexpr std::array<SiteFormat, kLatestSiteFormat> kFormats = {
    {{encode_page_v1, decode_rows_v1}, {packed_sites::encode_page, packed_sites::decode_rows}}};

const SiteFormat& get_format(uint32_t version) {
  FIDELIS_CHECK(version >= 1 && version <= kLatestSiteFormat);
  return kFormats[version - 1];
}

bool has_all_columns(const SiteBlock& sites) {
  const auto has_site_count = [&](size_t size) { return size == sites.get_site_count(); };
  const auto is_complete = [&](const InfoColumn* info) {
    return has_site_count(info->pair_counts.size()) &&
           (info->is_by_key() || has_site_count(info->pairs.get_value_count()));
  };
  return std::ranges::all_of(
             std::array{sites.reference_lengths.size(), sites.alleles.get_value_count(),
                        sites.ids.get_value_count(), sites.filters.get_value_count(),
                        sites.sv_lengths.get_value_count(), sites.quality_bits.size()},
             has_site_count) &&
         is_complete(&sites.info) && is_complete(&sites.structural_info);
}

SitePage describe_page(const SiteBlock& sites) {
  SitePage page{.contig_index = sites.contig_index,
                .site_count = sites.get_site_count(),
                .first_position = sites.positions.front(),
                .last_position = sites.positions.back()};
  for (size_t site = 0; site < page.site_count; ++site) {
    page.max_end = std::max(page.max_end, sites.get_end(site));
  }
  return page;
}

Status encode_columns(const SiteBlock& sites, SiteColumnMask columns, EncodedSitePage& encoded) {
  const codec::ScratchScope scratch_scope;
  return get_format(encoded.format_version).encode_page(sites, columns, encoded);
}

void append_wire_columns(Bytes& output, const EncodedColumns& columns) {
  uint64_t column_bits = 0;
  for (size_t index = 0; index < columns.size(); ++index) {
    if (!columns[index].empty()) column_bits |= uint64_t{1} << index;
  }
  append_varint(output, column_bits);
  for (const Bytes& column : columns) {
    if (!column.empty()) append_sized_bytes(output, column);
  }
}

}  // namespace

StoredPage StoredPage::view_page(const EncodedSitePage& encoded) {
  StoredPage stored{encoded.page, encoded.format_version};
  std::ranges::copy(encoded.columns, stored.columns.begin());
  return stored;
}

Result<SiteBlock> StoredPage::decode_rows(const SiteProjection& projection, PageRows rows) const {
  FIDELIS_CHECK(rows.empty() || rows.back() < page.site_count);
  const codec::ScratchScope scratch_scope;
  return get_format(format_version)
      .decode_rows(*this, projection, rows.size() == page.site_count ? PageRows() : rows);
}

Result<uint64_t> StoredPage::measure_page(const SiteProjection& projection) const {
  if (format_version == 1) return FIDELIS_TRY(decode_rows(projection)).get_memory_size();
  const codec::ScratchScope scratch_scope;
  return packed_sites::measure_page(*this, projection);
}

Status StoredPage::append_rows(Bytes& output, const SiteProjection& projection,
                               PageRows rows) const {
  if (format_version != kLatestSiteFormat) {
    return append_site_rows(output, FIDELIS_TRY(decode_rows(projection, rows)), projection.columns);
  }
  FIDELIS_CHECK(rows.empty() || rows.back() < page.site_count);
  const codec::ScratchScope scratch_scope;
  append_wire_columns(output, FIDELIS_TRY(packed_sites::select_rows(*this, projection, rows)));
  return {};
}

Result<EncodedSitePage> encode_site_page(const SiteBlock& sites, uint32_t format_version) {
  const uint32_t site_count = sites.get_site_count();
  if (site_count == 0 || site_count > kMaxPageSiteCount || !has_all_columns(sites)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a site page needs all columns and 1 to {} sites: site_count={}",
                      kMaxPageSiteCount, site_count);
  }
  EncodedSitePage encoded{describe_page(sites), format_version};
  FIDELIS_TRY(encode_columns(sites, kAllSiteColumns, encoded));
  const Result<SiteBlock> decoded = StoredPage::view_page(encoded).decode_rows({});
  if (!decoded || *decoded != sites) {
    return make_error(ErrorCode::kInvalidArgument,
                      "site page is malformed or too large: contig_index={} first_position={}",
                      sites.contig_index, sites.positions.front());
  }
  return encoded;
}

Status append_site_rows(Bytes& output, const SiteBlock& sites, SiteColumnMask columns) {
  EncodedSitePage encoded;
  FIDELIS_TRY(encode_columns(sites, columns | kSiteCore, encoded));
  append_wire_columns(output, encoded.columns);
  return {};
}

Result<SiteBlock> decode_site_rows(ByteSpan bytes, SitePage page, uint32_t site_count,
                                   const SiteProjection& projection) {
  return FIDELIS_TRY(StoredPage::view_rows(bytes, page, site_count)).decode_rows(projection);
}

Result<StoredPage> StoredPage::view_rows(ByteSpan bytes, SitePage page, uint32_t site_count) {
  page.site_count = site_count;
  StoredPage stored{page};
  ByteReader reader(bytes);
  const uint64_t column_bits = reader.read_varint();
  for (size_t index = 0; index < kStoredColumnCount; ++index) {
    if (((column_bits >> index) & 1) != 0) stored.columns[index] = read_sized_bytes(reader);
  }
  if (site_count == 0 || site_count > kMaxPageSiteCount) {
    return make_site_corruption_error("site count");
  }
  FIDELIS_TRY(check_column_end(reader));
  return stored;
}

}  // namespace fidelis
