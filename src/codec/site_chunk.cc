#include "codec/site_chunk.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "codec/site_streams.h"

namespace fidelis {
namespace {

constexpr uint32_t kMagic = 0x43534446;  // "FDSC"
constexpr size_t kHeaderSizeBytes = 16;
constexpr size_t kChecksumSizeBytes = sizeof(uint32_t);
/// Five varints for the page and one per column.
constexpr size_t kMinPageEntrySizeBytes = 5 + kSiteColumnCount;
/// Keeps the sums of untrusted positions and sizes far from overflow.
constexpr uint64_t kMaxIndexValue = uint64_t{1} << 48;

// The index and each column of a page end with a checksum, because a range that is decoded from
// parity has no page checksums. It starts from the part's offset, so a misplaced part fails too.
size_t write_part(ByteSpan content, const Buffer& chunk, size_t offset) {
  store_unaligned(std::ranges::copy(content, chunk.data() + offset).out,
                  compute_crc32c(content, static_cast<uint32_t>(offset)));
  return offset + content.size() + kChecksumSizeBytes;
}

Result<ByteSpan> verify_part(ByteSpan part, uint64_t offset) {
  const ByteSpan content = part.first(part.size() - kChecksumSizeBytes);
  const auto expected = load_unaligned<uint32_t>(content.data() + content.size());
  const uint32_t actual = compute_crc32c(content, static_cast<uint32_t>(offset));
  if (expected == actual) return content;
  return make_error(ErrorCode::kCorruption,
                    "checksum mismatch in a site chunk: offset={} expected={:#x} actual={:#x}",
                    offset, expected, actual);
}

/// Returns a bit per stored column that a chunk with these keys has.
uint64_t find_used_columns(std::span<const int32_t> info_key_indexes) {
  uint64_t column_bits = kAllSiteColumns;
  for (const int32_t key_index : info_key_indexes)
    column_bits |= uint64_t{1} << get_key_column_index(key_index);
  return column_bits;
}

std::vector<size_t> list_columns(uint64_t column_bits) {
  std::vector<size_t> column_indexes;
  column_indexes.reserve(std::popcount(column_bits));
  for (; column_bits != 0; column_bits &= column_bits - 1)
    column_indexes.push_back(std::countr_zero(column_bits));
  return column_indexes;
}

size_t get_stored_size(const Bytes& column) {
  return column.empty() ? 0 : column.size() + kChecksumSizeBytes;
}

std::vector<int32_t> list_info_keys(std::span<const EncodedSitePage> pages) {
  std::vector<int32_t> key_indexes;
  for (const EncodedSitePage& page : pages) {
    key_indexes.insert(key_indexes.end(), page.info_key_indexes.begin(),
                       page.info_key_indexes.end());
  }
  std::ranges::sort(key_indexes);
  key_indexes.erase(std::ranges::unique(key_indexes).begin(), key_indexes.end());
  return key_indexes;
}

Result<std::vector<int32_t>> read_info_keys(ByteReader& reader) {
  std::vector<int32_t> key_indexes;
  for (uint64_t remaining = reader.read_varint(); remaining > 0; --remaining) {
    const uint64_t key_index = reader.read_varint();
    if (reader.has_failed() || key_index > INT32_MAX) return make_site_corruption_error("key list");
    key_indexes.push_back(static_cast<int32_t>(key_index));
  }
  return key_indexes;
}

void append_page_entry(Bytes& output, const EncodedSitePage& encoded,
                       std::span<const size_t> column_indexes) {
  const SitePage& page = encoded.page;
  append_varint(output, page.contig_index);
  append_varint(output, page.site_count);
  append_varint(output, page.first_position + 1);
  append_varint(output, page.last_position - page.first_position);
  append_varint(output, page.max_end - page.last_position);
  for (const size_t index : column_indexes)
    append_varint(output, get_stored_size(encoded.columns[index]));
}

Result<SitePage> read_page_entry(ByteReader& reader, uint32_t first_site_index) {
  std::array<uint64_t, 5> values{};
  for (uint64_t& value : values) value = reader.read_varint();
  const auto [contig_index, site_count, one_based_position, extent, overhang] = values;
  if (std::ranges::max(values) > kMaxIndexValue || contig_index > UINT32_MAX || site_count == 0 ||
      site_count > kMaxPageSiteCount || first_site_index + site_count > UINT32_MAX) {
    return make_site_corruption_error("page entry");
  }
  const int64_t first_position = static_cast<int64_t>(one_based_position) - 1;
  return SitePage{.contig_index = static_cast<uint32_t>(contig_index),
                  .first_site_index = first_site_index,
                  .site_count = static_cast<uint32_t>(site_count),
                  .first_position = first_position,
                  .last_position = first_position + static_cast<int64_t>(extent),
                  .max_end = first_position + static_cast<int64_t>(extent + overhang)};
}

}  // namespace

EncodedSiteChunk build_site_chunk(std::span<const EncodedSitePage> pages) {
  const uint32_t format_version = pages.empty() ? kLatestSiteFormat : pages[0].format_version;
  const std::vector<int32_t> key_indexes = list_info_keys(pages);
  const std::vector<size_t> column_indexes = list_columns(find_used_columns(key_indexes));
  Bytes entries;
  if (format_version > 1) append_varint(entries, key_indexes.size());
  for (const int32_t key_index : key_indexes) append_varint(entries, key_index);
  size_t column_bytes = 0;
  for (const EncodedSitePage& page : pages) {
    FIDELIS_CHECK(page.format_version == format_version);
    append_page_entry(entries, page, column_indexes);
    for (const Bytes& column : page.columns) column_bytes += get_stored_size(column);
  }
  const auto index_size_bytes =
      static_cast<uint32_t>(kHeaderSizeBytes + entries.size() + kChecksumSizeBytes);
  Bytes index;
  append_fixed(index, std::array{kMagic, format_version, index_size_bytes,
                                 static_cast<uint32_t>(pages.size())});
  append_bytes(index, entries);

  const Buffer chunk = Buffer::allocate(index_size_bytes + column_bytes);
  size_t offset = write_part(index, chunk, 0);
  for (const size_t column_index : column_indexes) {
    for (const EncodedSitePage& page : pages) {
      const Bytes& column = page.columns[column_index];
      if (!column.empty()) offset = write_part(column, chunk, offset);
    }
  }
  return {chunk, {chunk.size(), index_size_bytes, compute_digest(chunk)}};
}

Result<EncodedSiteChunk> encode_site_chunk(std::span<const SiteBlock> pages,
                                           uint32_t format_version) {
  std::vector<EncodedSitePage> encoded_pages;
  for (const SiteBlock& page : pages)
    encoded_pages.push_back(FIDELIS_TRY(encode_site_page(page, format_version)));
  return build_site_chunk(encoded_pages);
}

Result<std::vector<SiteBlock>> decode_site_chunk(const Buffer& chunk) {
  const auto reader = FIDELIS_TRY(SiteChunkReader::open_index(chunk));
  const ChunkFragments fragments(chunk);
  std::vector<SiteBlock> pages;
  pages.reserve(reader->get_pages().size());
  for (uint32_t index = 0; index < reader->get_pages().size(); ++index) {
    pages.push_back(FIDELIS_TRY(reader->decode_whole_page(index, fragments)));
  }
  return pages;
}

Result<SiteBlock> SiteChunkReader::decode_whole_page(uint32_t page_index,
                                                     const ChunkFragments& fragments) const {
  SiteBlock page = FIDELIS_TRY(decode_page(page_index, {}, fragments));
  interleave_info(page.info);
  interleave_info(page.structural_info);
  return page;
}

Result<std::shared_ptr<const SiteChunkReader>> SiteChunkReader::open_index(const Buffer& index) {
  ByteReader header(index);
  const auto [magic, version, index_size_bytes, page_count] =
      header.read_fixed<std::array<uint32_t, 4>>();
  if (magic != kMagic) return make_site_corruption_error("magic number");
  if (version == 0 || version > kLatestSiteFormat) {
    return make_error(ErrorCode::kUnsupported,
                      "site chunk has format_version={}; supported: 1 to {}", version,
                      kLatestSiteFormat);
  }
  if (index_size_bytes > index.size() ||
      index_size_bytes <
          kHeaderSizeBytes + kChecksumSizeBytes + (page_count * kMinPageEntrySizeBytes)) {
    return make_site_corruption_error("index size");
  }

  ByteReader entries(FIDELIS_TRY(verify_part(index.get_span().first(index_size_bytes), 0))
                         .subspan(kHeaderSizeBytes));
  auto reader = std::make_shared<SiteChunkReader>();
  reader->format_version_ = version;
  reader->offsets_ = {index_size_bytes};
  FIDELIS_TRY(reader->read_entries(entries, page_count));
  return reader;
}

Status SiteChunkReader::read_entries(ByteReader& entries, size_t page_count) {
  if (format_version_ > 1) info_key_indexes_ = FIDELIS_TRY(read_info_keys(entries));
  used_columns_ = find_used_columns(info_key_indexes_);
  const size_t column_count = std::popcount(used_columns_);
  offsets_.resize((column_count * page_count) + 1);
  pages_.reserve(page_count);
  for (size_t page = 0; page < page_count; ++page) {
    pages_.push_back(FIDELIS_TRY(read_page_entry(entries, get_site_count())));
    for (size_t rank = 0; rank < column_count; ++rank) {
      const uint64_t size_bytes = entries.read_varint();
      const bool is_unused = size_bytes == 0 && rank >= kSiteColumnCount;
      if ((size_bytes <= kChecksumSizeBytes && !is_unused) || size_bytes > UINT32_MAX) {
        return make_site_corruption_error("column size");
      }
      offsets_[(rank * page_count) + page + 1] = size_bytes;
    }
  }
  if (!check_column_end(entries)) return make_site_corruption_error("index size");
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  return {};
}

uint32_t SiteChunkReader::get_site_count() const {
  return pages_.empty() ? 0 : pages_.back().first_site_index + pages_.back().site_count;
}

size_t SiteChunkReader::get_memory_size() const {
  return sizeof(*this) + (pages_.capacity() * sizeof(SitePage)) +
         (offsets_.capacity() * sizeof(uint64_t));
}

ByteRange SiteChunkReader::get_column_range(uint32_t page_index, size_t column_index) const {
  FIDELIS_CHECK(page_index < pages_.size());
  const ColumnBits column_bit = ColumnBits{1} << column_index;
  if ((used_columns_ & column_bit) == 0) return {};
  const size_t index =
      (std::popcount(used_columns_ & (column_bit - 1)) * pages_.size()) + page_index;
  return {offsets_[index], offsets_[index + 1] - offsets_[index]};
}

SiteChunkReader::ColumnBits SiteChunkReader::select_columns(
    const SiteProjection& projection) const {
  ColumnBits column_bits = (projection.columns | kSiteCore) & kAllSiteColumns;
  if (!projection.has_column(kSiteInfo)) return column_bits;
  for (const int32_t key_index : info_key_indexes_) {
    if (projection.info_keys.reads_values(key_index))
      column_bits |= ColumnBits{1} << get_key_column_index(key_index);
  }
  return column_bits;
}

std::vector<ByteRange> SiteChunkReader::plan_ranges(std::span<const uint32_t> page_indexes,
                                                    const SiteProjection& projection) const {
  std::vector<ByteRange> ranges;
  for (const size_t column : list_columns(select_columns(projection))) {
    for (const uint32_t page : page_indexes) {
      const ByteRange range = get_column_range(page, column);
      if (ranges.empty() || ranges.back().get_end() != range.offset)
        ranges.push_back({range.offset});
      ranges.back().size += range.size;
    }
  }
  return coalesce_ranges(std::move(ranges));
}

uint64_t SiteChunkReader::measure_page(uint32_t page_index,
                                       const SiteProjection& projection) const {
  uint64_t size_bytes = 0;
  for (const size_t column : list_columns(select_columns(projection)))
    size_bytes += get_column_range(page_index, column).size;
  return size_bytes;
}

Status SiteChunkReader::verify_range(ByteRange range, const ChunkFragments& fragments) const {
  for (size_t index = std::ranges::lower_bound(offsets_, range.offset) - offsets_.begin();
       index + 1 < offsets_.size() && offsets_[index + 1] <= range.get_end(); ++index) {
    const ByteRange column{offsets_[index], offsets_[index + 1] - offsets_[index]};
    const uint8_t* const bytes = column.size == 0 ? nullptr : fragments.find_range(column);
    if (bytes != nullptr) FIDELIS_TRY(verify_part({bytes, column.size}, column.offset));
  }
  return {};
}

Result<StoredPage> SiteChunkReader::open_page(uint32_t page_index, const SiteProjection& projection,
                                              const ChunkFragments& fragments) const {
  FIDELIS_CHECK(page_index < pages_.size());
  StoredPage stored{pages_[page_index], format_version_};
  for (const size_t column : list_columns(select_columns(projection))) {
    const ByteRange range = get_column_range(page_index, column);
    if (range.size == 0) continue;
    const uint8_t* bytes = fragments.find_range(range);
    if (bytes == nullptr) return make_site_corruption_error("column range");
    stored.columns[column] = FIDELIS_TRY(verify_part({bytes, range.size}, range.offset));
  }
  return stored;
}

}  // namespace fidelis
