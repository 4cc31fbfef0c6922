#include "codec/site_page.h"

#include <algorithm>

#include "codec/site_values.h"
#include "codec/typed_value.h"

namespace fidelis {
namespace {

/// BCF counts a record's FORMAT keys in one byte.
constexpr size_t kMaxFieldCount = 255;

void append_formats(Bytes& output, const std::vector<RecordFormat>& formats) {
  Bytes table;
  for (const RecordFormat& format : formats) {
    append_varint(table, format.size());
    for (const RecordField& field : format) {
      append_fixed(table, field.field_id);
      append_type_descriptor(table, field.shape);
    }
  }
  append_stream(output, table);
}

Result<std::vector<RecordFormat>> read_formats(ByteReader& page_reader) {
  const ScratchArray<uint8_t> table =
      FIDELIS_TRY(read_stream(page_reader, kMaxPageColumnSizeBytes));
  ByteReader reader(table);
  std::vector<RecordFormat> formats;
  while (!reader.get_remaining().empty()) {
    const uint64_t field_count = reader.read_varint();
    if (field_count > kMaxFieldCount || formats.size() == kMaxPageSiteCount) {
      return make_site_corruption_error("format table");
    }
    for (RecordField& field : formats.emplace_back(field_count)) {
      field.field_id = reader.read_fixed<FieldId>();
      const std::optional<FieldShape> shape = read_type_descriptor(reader);
      if (!shape) return make_site_corruption_error("field shape");
      field.shape = *shape;
    }
  }
  return formats;
}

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

bool has_all_columns(const SiteBlock& sites) {
  const auto has_site_count = [&](size_t size) { return size == sites.get_site_count(); };
  const auto is_complete = [&](const InfoColumn& column) {
    return column.is_by_key() || has_site_count(column.pairs.get_value_count());
  };
  return std::ranges::all_of(
             std::array{sites.reference_lengths.size(), sites.info.pair_counts.size(),
                        sites.structural_info.pair_counts.size()},
             has_site_count) &&
         is_complete(sites.info) && is_complete(sites.structural_info);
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

}  // namespace

Status decode_site_column(const SitePage& page, SiteColumn column, ByteSpan bytes,
                          SiteBlock& sites) {
  const codec::ScratchScope scratch_scope;
  ByteReader reader(bytes);
  switch (column) {
    case kSiteCore:
      FIDELIS_TRY(read_core(reader, page, sites));
      break;
    case kSiteAlleles:
      sites.alleles = FIDELIS_TRY(read_byte_column(reader, page.site_count));
      break;
    case kSiteIds:
      sites.ids = FIDELIS_TRY(read_byte_column(reader, page.site_count));
      break;
    case kSiteQualities:
      FIDELIS_TRY(read_integer_column(reader, page.site_count, sites.quality_bits));
      break;
    case kSiteFilters:
      sites.filters = FIDELIS_TRY(read_byte_column(reader, page.site_count));
      break;
    case kSiteStructuralInfo:
      sites.sv_lengths = FIDELIS_TRY(read_byte_column(reader, page.site_count));
      sites.structural_info = FIDELIS_TRY(read_info_column(reader, page.site_count));
      break;
    case kSiteInfo:
      sites.info = FIDELIS_TRY(read_info_column(reader, page.site_count));
      break;
  }
  if (!reader.get_remaining().empty()) return make_site_corruption_error("column length");
  return {};
}

Result<Bytes> encode_site_columns(const SiteBlock& sites, SiteColumnMask columns) {
  Bytes output;
  append_varint(output, sites.contig_index);
  append_varint(output, sites.get_site_count());
  append_varint(output, encode_zigzag(sites.positions.front()));
  append_varint(output, encode_zigzag(sites.positions.back()));
  for (size_t index = 0; index < kSiteColumnCount; ++index) {
    if (((columns | kSiteCore) & get_site_column(index)) == 0) continue;
    Bytes column;
    FIDELIS_TRY(append_column(column, get_site_column(index), sites));
    append_varint(output, column.size());
    append_bytes(output, column);
  }
  return output;
}

Result<SiteBlock> decode_site_columns(ByteSpan bytes, SiteColumnMask columns) {
  ByteReader reader(bytes);
  const SitePage page{.contig_index = static_cast<uint32_t>(reader.read_varint()),
                      .site_count = static_cast<uint32_t>(reader.read_varint()),
                      .first_position = decode_zigzag(reader.read_varint()),
                      .last_position = decode_zigzag(reader.read_varint())};
  if (page.site_count == 0 || page.site_count > kMaxPageSiteCount) {
    return make_site_corruption_error("site count");
  }
  SiteBlock sites;
  for (size_t index = 0; index < kSiteColumnCount; ++index) {
    if (((columns | kSiteCore) & get_site_column(index)) == 0) continue;
    FIDELIS_TRY(decode_site_column(page, get_site_column(index),
                                   reader.read_bytes(reader.read_varint()), sites));
  }
  return sites;
}

Result<EncodedSitePage> encode_site_page(const SiteBlock& sites) {
  const uint32_t site_count = sites.get_site_count();
  if (site_count == 0 || site_count > kMaxPageSiteCount || !has_all_columns(sites)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a site page needs all columns and 1 to {} sites: site_count={}",
                      kMaxPageSiteCount, site_count);
  }
  EncodedSitePage encoded{.page = describe_page(sites)};
  SiteBlock decoded;
  bool is_decodable = true;
  for (size_t index = 0; index < kSiteColumnCount; ++index) {
    const SiteColumn column = get_site_column(index);
    FIDELIS_TRY(append_column(encoded.columns[index], column, sites));
    is_decodable &=
        decode_site_column(encoded.page, column, encoded.columns[index], decoded).is_ok();
  }
  if (!is_decodable || decoded != sites) {
    return make_error(ErrorCode::kInvalidArgument,
                      "site page is malformed or too large: contig_index={} first_position={}",
                      sites.contig_index, sites.positions.front());
  }
  return encoded;
}

}  // namespace fidelis
