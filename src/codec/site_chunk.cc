#include "codec/site_chunk.h"

#include <algorithm>
#include <numeric>

#include "codec/site_page.h"
#include "codec/site_streams.h"

namespace fidelis {
namespace {

constexpr uint32_t kMagic = 0x43534446;  // "FDSC"
constexpr uint32_t kFormatVersion = 1;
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

void append_page_entry(Bytes& output, const EncodedSitePage& encoded) {
  const SitePage& page = encoded.page;
  append_varint(output, page.contig_index);
  append_varint(output, page.site_count);
  append_varint(output, page.first_position + 1);
  append_varint(output, page.last_position - page.first_position);
  append_varint(output, page.max_end - page.last_position);
  for (const Bytes& column : encoded.columns)
    append_varint(output, column.size() + kChecksumSizeBytes);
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

bool is_selected(SiteColumnMask columns, size_t column_index) {
  return ((columns | kSiteCore) & get_site_column(column_index)) != 0;
}

}  // namespace

EncodedSiteChunk build_site_chunk(std::span<const EncodedSitePage> pages) {
  Bytes entries;
  size_t column_bytes = 0;
  for (const EncodedSitePage& page : pages) {
    append_page_entry(entries, page);
    for (const Bytes& column : page.columns) column_bytes += column.size() + kChecksumSizeBytes;
  }
  const auto index_size_bytes =
      static_cast<uint32_t>(kHeaderSizeBytes + entries.size() + kChecksumSizeBytes);
  Bytes index;
  append_fixed(index, std::array{kMagic, kFormatVersion, index_size_bytes,
                                 static_cast<uint32_t>(pages.size())});
  append_bytes(index, entries);

  const Buffer chunk = Buffer::allocate(index_size_bytes + column_bytes);
  size_t offset = write_part(index, chunk, 0);
  for (size_t column_index = 0; column_index < kSiteColumnCount; ++column_index) {
    for (const EncodedSitePage& page : pages) {
      offset = write_part(page.columns[column_index], chunk, offset);
    }
  }
  return {chunk, {chunk.size(), index_size_bytes, compute_digest(chunk)}};
}

Result<EncodedSiteChunk> encode_site_chunk(std::span<const SiteBlock> pages) {
  std::vector<EncodedSitePage> encoded_pages;
  for (const SiteBlock& page : pages) encoded_pages.push_back(FIDELIS_TRY(encode_site_page(page)));
  return build_site_chunk(encoded_pages);
}

Result<std::vector<SiteBlock>> decode_site_chunk(const Buffer& chunk) {
  const auto reader = FIDELIS_TRY(SiteChunkReader::open_index(chunk));
  const ChunkFragments fragments(chunk);
  std::vector<SiteBlock> pages;
  pages.reserve(reader->get_pages().size());
  for (uint32_t index = 0; index < reader->get_pages().size(); ++index) {
    pages.push_back(FIDELIS_TRY(reader->decode_page(index, kAllSiteColumns, fragments)));
    interleave_info(pages.back().info);
    interleave_info(pages.back().structural_info);
  }
  return pages;
}

Result<std::shared_ptr<const SiteChunkReader>> SiteChunkReader::open_index(const Buffer& index) {
  ByteReader header(index);
  const auto [magic, version, index_size_bytes, page_count] =
      header.read_fixed<std::array<uint32_t, 4>>();
  if (magic != kMagic) return make_site_corruption_error("magic number");
  if (version != kFormatVersion) {
    return make_error(ErrorCode::kUnsupported, "site chunk has format_version={}; supported: {}",
                      version, kFormatVersion);
  }
  if (index_size_bytes > index.size() ||
      index_size_bytes <
          kHeaderSizeBytes + kChecksumSizeBytes + (page_count * kMinPageEntrySizeBytes)) {
    return make_site_corruption_error("index size");
  }

  ByteReader entries(FIDELIS_TRY(verify_part(index.get_span().first(index_size_bytes), 0))
                         .subspan(kHeaderSizeBytes));
  auto reader = std::make_shared<SiteChunkReader>();
  reader->offsets_.resize((kSiteColumnCount * page_count) + 1);
  for (size_t page = 0; page < page_count; ++page) {
    reader->pages_.push_back(FIDELIS_TRY(read_page_entry(entries, reader->get_site_count())));
    for (size_t column = 0; column < kSiteColumnCount; ++column) {
      const uint64_t size_bytes = entries.read_varint();
      if (size_bytes <= kChecksumSizeBytes || size_bytes > UINT32_MAX) {
        return make_site_corruption_error("column size");
      }
      reader->offsets_[(column * page_count) + page + 1] = size_bytes;
    }
  }
  if (!entries.get_remaining().empty()) return make_site_corruption_error("index size");
  reader->offsets_[0] = index_size_bytes;
  std::partial_sum(reader->offsets_.begin(), reader->offsets_.end(), reader->offsets_.begin());
  return reader;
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
  const size_t index = (column_index * pages_.size()) + page_index;
  return {offsets_[index], offsets_[index + 1] - offsets_[index]};
}

std::vector<ByteRange> SiteChunkReader::plan_ranges(std::span<const uint32_t> page_indexes,
                                                    SiteColumnMask columns) const {
  std::vector<ByteRange> ranges;
  for (size_t column = 0; column < kSiteColumnCount; ++column) {
    if (!is_selected(columns, column)) continue;
    for (const uint32_t page : page_indexes) ranges.push_back(get_column_range(page, column));
  }
  return coalesce_ranges(std::move(ranges));
}

Result<SiteBlock> SiteChunkReader::decode_page(uint32_t page_index, SiteColumnMask columns,
                                               const ChunkFragments& fragments) const {
  SiteBlock sites;
  for (size_t column = 0; column < kSiteColumnCount; ++column) {
    if (!is_selected(columns, column)) continue;
    const ByteRange range = get_column_range(page_index, column);
    const uint8_t* bytes = fragments.find_range(range);
    if (bytes == nullptr) return make_site_corruption_error("column range");
    const ByteSpan content = FIDELIS_TRY(verify_part({bytes, range.size}, range.offset));
    FIDELIS_TRY(decode_site_column(pages_[page_index], get_site_column(column), content, sites));
  }
  return sites;
}

}  // namespace fidelis
