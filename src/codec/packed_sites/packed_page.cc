#include "codec/packed_sites/packed_page.h"

#include <algorithm>

#include "codec/packed_sites/packed_info.h"
#include "codec/packed_sites/packed_values.h"
#include "codec/site_format_table.h"

// Each column class has the same four operations: it is packed from a SiteBlock or some of its rows
// are read from bytes, and it is then appended to bytes or unpacked into a SiteBlock.
namespace fidelis::packed_sites {
namespace {

/// With gaps below 2^47, the sum over a page cannot wrap around.
constexpr uint32_t kMaxHighGapBits = (1U << 15) - 1;
constexpr size_t kInitialColumnBytes = 512;

template <typename T, typename Source>
ScratchArray<T> copy_elements(const std::vector<Source>& source) {
  ScratchArray<T> copy(source.size());
  std::ranges::copy(source, copy.begin());
  return copy;
}

Result<Integers> read_short_integers(ByteReader& reader, size_t count, PageRows rows) {
  Integers values = FIDELIS_TRY(read_packed_integers(reader, count, rows));
  if (find_maximum(values) > UINT16_MAX) return make_site_corruption_error("count");
  return values;
}

void narrow_integers(const Integers& values, std::vector<uint16_t>& output) {
  output.resize(values.size());
  codec::run_vectorized([values = values.get_span(), output = output.data()] {
    for (size_t index = 0; index < values.size(); ++index) output[index] = values[index];
  });
}

struct CoreColumn {
  static CoreColumn pack_sites(const SiteBlock& sites) {
    return {copy_elements<int64_t>(sites.positions),
            copy_elements<uint32_t>(sites.reference_lengths),
            copy_elements<uint32_t>(sites.allele_counts), sites.formats,
            copy_elements<uint32_t>(sites.format_indexes)};
  }

  static Result<CoreColumn> read_column(ByteReader& reader, const SitePage& page, PageRows rows) {
    CoreColumn column{FIDELIS_TRY(read_positions(reader, page))};
    column.reference_lengths = FIDELIS_TRY(read_packed_integers(reader, page.site_count, rows));
    column.allele_counts = FIDELIS_TRY(read_short_integers(reader, page.site_count, rows));
    column.formats = FIDELIS_TRY(read_formats(reader));
    column.format_indexes = FIDELIS_TRY(read_packed_integers(reader, page.site_count, rows));
    if (find_maximum(column.format_indexes) >= column.formats.size()) {
      return make_site_corruption_error("format index");
    }
    if (rows.empty()) return column;
    column.positions = gather_elements(column.positions, rows);
    column.drop_unused_formats();
    return column;
  }

  static Result<ScratchArray<int64_t>> read_positions(ByteReader& reader, const SitePage& page) {
    const int64_t first_position = decode_zigzag(reader.read_varint());
    const Integers low_bits = FIDELIS_TRY(read_packed_integers(reader, page.site_count - 1));
    const Integers high_bits = FIDELIS_TRY(read_packed_integers(reader, page.site_count - 1));
    const uint32_t max_high_bits = find_maximum(high_bits);
    if (first_position < page.first_position || first_position > page.last_position ||
        max_high_bits > kMaxHighGapBits) {
      return make_site_corruption_error("positions");
    }
    ScratchArray<int64_t> positions(page.site_count);
    int64_t* next = positions.data();
    auto position = static_cast<uint64_t>(*next++ = first_position);
    if (max_high_bits == 0) {
      for (const uint32_t gap : low_bits) *next++ = static_cast<int64_t>(position += gap);
    } else {
      for (size_t index = 0; index < low_bits.size(); ++index) {
        position += (uint64_t{high_bits[index]} << 32) | low_bits[index];
        *next++ = static_cast<int64_t>(position);
      }
    }
    if (position - first_position > static_cast<uint64_t>(page.last_position - first_position)) {
      return make_site_corruption_error("positions");
    }
    return positions;
  }

  void drop_unused_formats() {
    std::vector<RecordFormat> used_formats;
    std::vector<uint32_t> new_indexes(formats.size(), UINT32_MAX);
    for (uint32_t& index : format_indexes) {
      if (new_indexes[index] == UINT32_MAX) {
        new_indexes[index] = used_formats.size();
        used_formats.push_back(std::move(formats[index]));
      }
      index = new_indexes[index];
    }
    formats = std::move(used_formats);
  }

  void append_column(Bytes& output) const {
    append_varint(output, encode_zigzag(positions[0]));
    const Integers gap_bits(positions.size() - 1);
    for (const int shift : {0, 32}) {
      for (size_t index = 0; index < gap_bits.size(); ++index)
        gap_bits[index] = static_cast<uint64_t>(positions[index + 1] - positions[index]) >> shift;
      append_packed_integers(output, gap_bits);
    }
    append_packed_integers(output, reference_lengths);
    append_packed_integers(output, allele_counts);
    append_formats(output, formats, kMinCompressedBytes);
    append_packed_integers(output, format_indexes);
  }

  Status unpack_column(SiteBlock& sites) {
    sites.positions.assign(positions.begin(), positions.end());
    sites.reference_lengths.assign(reference_lengths.begin(), reference_lengths.end());
    narrow_integers(allele_counts, sites.allele_counts);
    sites.formats = std::move(formats);
    sites.format_indexes.assign(format_indexes.begin(), format_indexes.end());
    return {};
  }

  ScratchArray<int64_t> positions;
  Integers reference_lengths;
  Integers allele_counts;
  std::vector<RecordFormat> formats;
  Integers format_indexes;
};

template <ByteColumn SiteBlock::* kMember, ValueSyntax kSyntax>
struct StringColumn {
  static StringColumn pack_sites(const SiteBlock& sites) { return {{sites.*kMember, kSyntax}}; }
  static Result<StringColumn> read_column(ByteReader& reader, const SitePage& page, PageRows rows) {
    return StringColumn{FIDELIS_TRY(PackedValues::read_values(reader, page.site_count, rows))};
  }
  void append_column(Bytes& output) const { values.append_values(output); }
  Status unpack_column(SiteBlock& sites) {
    sites.*kMember = FIDELIS_TRY(std::move(values).unpack_column(kMaxPageColumnSizeBytes));
    return {};
  }

  PackedValues values;
};

struct QualityColumn {
  static QualityColumn pack_sites(const SiteBlock& sites) {
    return {{copy_elements<uint32_t>(sites.quality_bits), true}};
  }
  static Result<QualityColumn> read_column(ByteReader& reader, const SitePage& page,
                                           PageRows rows) {
    return QualityColumn{FIDELIS_TRY(Numbers::read_numbers(reader, page.site_count, rows))};
  }
  void append_column(Bytes& output) const { numbers.append_numbers(output); }
  Status unpack_column(SiteBlock& sites) {
    const Integers bits = std::move(numbers).unpack_bits();
    sites.quality_bits.assign(bits.begin(), bits.end());
    return {};
  }

  Numbers numbers;
};

struct StructuralColumn {
  using Lengths = StringColumn<&SiteBlock::sv_lengths, ValueSyntax::kOpaque>;

  static StructuralColumn pack_sites(const SiteBlock& sites) {
    InfoColumn info = sites.structural_info;
    interleave_info(info);
    return {Lengths::pack_sites(sites),
            copy_elements<uint32_t>(info.pair_counts),
            {info.pairs, ValueSyntax::kInfoPair}};
  }
  static Result<StructuralColumn> read_column(ByteReader& reader, const SitePage& page,
                                              PageRows rows) {
    Lengths lengths = FIDELIS_TRY(Lengths::read_column(reader, page, rows));
    Integers pair_counts = FIDELIS_TRY(read_short_integers(reader, page.site_count, rows));
    PackedValues pairs = FIDELIS_TRY(PackedValues::read_values(reader, page.site_count, rows));
    return StructuralColumn{std::move(lengths), std::move(pair_counts), std::move(pairs)};
  }
  void append_column(Bytes& output) const {
    lengths.append_column(output);
    append_packed_integers(output, pair_counts);
    pairs.append_values(output);
  }
  Status unpack_column(SiteBlock& sites) {
    narrow_integers(pair_counts, sites.structural_info.pair_counts);
    sites.structural_info.pairs =
        FIDELIS_TRY(std::move(pairs).unpack_column(kMaxPageColumnSizeBytes));
    return lengths.unpack_column(sites);
  }

  Lengths lengths;
  Integers pair_counts;
  PackedValues pairs;
};

/// The operations on one SiteColumn other than INFO.
struct ColumnCodec {
  void (*encode_column)(const SiteBlock& sites, Bytes& output);
  Status (*decode_rows)(ByteSpan bytes, const SitePage& page, PageRows rows, SiteBlock& sites);
  Status (*select_rows)(ByteSpan bytes, const SitePage& page, PageRows rows, Bytes& output);
};

template <typename Column>
Result<Column> read_rows(ByteSpan bytes, const SitePage& page, PageRows rows) {
  ByteReader reader(bytes);
  Column column = FIDELIS_TRY(Column::read_column(reader, page, rows));
  FIDELIS_TRY(check_column_end(reader));
  return column;
}

template <typename Column>
constexpr ColumnCodec kCodec = {
    [](const SiteBlock& sites, Bytes& output) { Column::pack_sites(sites).append_column(output); },
    [](ByteSpan bytes, const SitePage& page, PageRows rows, SiteBlock& sites) -> Status {
      return FIDELIS_TRY(read_rows<Column>(bytes, page, rows)).unpack_column(sites);
    },
    [](ByteSpan bytes, const SitePage& page, PageRows rows, Bytes& output) -> Status {
      FIDELIS_TRY(read_rows<Column>(bytes, page, rows)).append_column(output);
      return {};
    }};

/// By column index.
constexpr std::array kCodecs = {kCodec<CoreColumn>,
                                kCodec<StringColumn<&SiteBlock::alleles, ValueSyntax::kOpaque>>,
                                kCodec<StringColumn<&SiteBlock::ids, ValueSyntax::kTypedValue>>,
                                kCodec<QualityColumn>,
                                kCodec<StringColumn<&SiteBlock::filters, ValueSyntax::kTypedValue>>,
                                kCodec<StructuralColumn>};
static_assert(get_site_column(kCodecs.size()) == kSiteInfo);

}  // namespace

Status encode_page(const SiteBlock& sites, SiteColumnMask columns, EncodedSitePage& encoded) {
  for (size_t index = 0; index < kCodecs.size(); ++index) {
    if ((columns & get_site_column(index)) != 0)
      kCodecs[index].encode_column(sites, encoded.columns[index]);
  }
  return (columns & kSiteInfo) != 0 ? encode_info(sites.info, encoded) : Status();
}

Result<SiteBlock> decode_rows(const StoredPage& stored, const SiteProjection& projection,
                              PageRows rows) {
  SiteBlock sites{.contig_index = stored.page.contig_index};
  for (size_t index = 0; index < kCodecs.size(); ++index) {
    if (projection.has_column(get_site_column(index)))
      FIDELIS_TRY(kCodecs[index].decode_rows(stored.columns[index], stored.page, rows, sites));
  }
  if (projection.has_column(kSiteInfo)) {
    sites.info = FIDELIS_TRY(decode_info_rows(stored, projection.info_keys, rows));
  }
  return sites;
}

Result<uint64_t> measure_page(const StoredPage& stored, const SiteProjection& projection) {
  // The numbers of a site, and the offsets of its values.
  constexpr uint64_t kFixedSiteBytes = 48;
  uint64_t size_bytes = stored.page.site_count * kFixedSiteBytes;
  for (size_t index = 0; index < kCodecs.size(); ++index) {
    if ((get_site_column(index) & projection.columns & (kSiteAlleles | kSiteIds | kSiteFilters)) !=
        0) {
      size_bytes += FIDELIS_TRY(
          PackedValues::measure_values(ByteReader(stored.columns[index]), stored.page.site_count));
    }
  }
  if (projection.has_column(kSiteInfo))
    size_bytes += FIDELIS_TRY(measure_info(stored, projection.info_keys));
  return size_bytes;
}

Result<EncodedColumns> select_rows(const StoredPage& stored, const SiteProjection& projection,
                                   PageRows rows) {
  EncodedColumns output;
  for (size_t index = 0; index < kCodecs.size(); ++index) {
    if (!projection.has_column(get_site_column(index))) continue;
    output[index].reserve(kInitialColumnBytes);
    FIDELIS_TRY(
        kCodecs[index].select_rows(stored.columns[index], stored.page, rows, output[index]));
  }
  if (projection.has_column(kSiteInfo)) {
    FIDELIS_TRY(select_info_rows(stored, projection.info_keys, rows, output));
  }
  return output;
}

}  // namespace fidelis::packed_sites
