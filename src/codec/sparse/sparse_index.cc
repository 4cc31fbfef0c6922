#include "codec/sparse/sparse_index.h"

#include <algorithm>
#include <numeric>

#include "base/byte_io.h"
#include "base/digest.h"

namespace fidelis {
namespace {

constexpr uint32_t kMaxSampleCount = 1U << 30;

/// Reads the numbers of an index. After an invalid one, it returns the minimum of each.
class IndexParser {
 public:
  explicit IndexParser(ByteSpan bytes) : reader_(bytes) {}

  uint32_t read_number(uint32_t minimum, uint64_t maximum) {
    const uint64_t value = reader_.read_varint();
    is_valid_ &= !reader_.has_failed() && value >= minimum && value <= maximum;
    return is_valid_ ? value : minimum;
  }
  /// Reads the length of a list whose elements take at least one byte.
  uint32_t read_length(uint32_t minimum = 0) {
    return read_number(minimum, reader_.get_remaining().size());
  }
  ByteSpan read_string() { return reader_.read_bytes(read_length()); }
  bool is_complete() const {
    return is_valid_ && !reader_.has_failed() && reader_.get_remaining().empty();
  }

 private:
  ByteReader reader_;
  bool is_valid_ = true;
};

SparseGeometry parse_geometry(IndexParser& parser) {
  SparseGeometry geometry;
  geometry.site_group_index = parser.read_number(0, INT32_MAX);
  geometry.site_count = parser.read_number(0, INT32_MAX);
  geometry.first_sample_group_index = parser.read_number(0, INT32_MAX);
  geometry.tile_sample_counts.resize(parser.read_length(1));
  uint32_t total_count = 0;
  for (uint32_t& sample_count : geometry.tile_sample_counts) {
    sample_count = parser.read_number(1, kMaxSampleCount - total_count);
    total_count += sample_count;
  }
  return geometry;
}

/// Advances `offset` past the pages.
SparseExtent parse_extent(IndexParser& parser, uint32_t site_count, uint64_t& offset) {
  SparseExtent extent;
  extent.pages.resize(parser.read_length());
  uint32_t end_site_index = 0;
  for (SparsePage& page : extent.pages) {
    page.first_site_index = end_site_index + parser.read_number(0, site_count - end_site_index);
    page.site_count = parser.read_number(1, site_count - page.first_site_index);
    page.range = {offset, parser.read_number(0, INT32_MAX) + sizeof(uint32_t)};
    end_site_index = page.get_end_site_index();
    offset = page.range.get_end();
  }
  return extent;
}

Result<ByteSpan> verify_page(const SparsePage& page, const uint8_t* bytes) {
  const ByteSpan payload(bytes, page.range.size - sizeof(uint32_t));
  const auto expected_checksum = load_unaligned<uint32_t>(bytes + payload.size());
  const uint32_t checksum = compute_crc32c(payload, page.first_site_index);
  if (checksum == expected_checksum) return payload;
  return make_error(ErrorCode::kCorruption,
                    "checksum mismatch in sparse page: offset={} expected={:#x} actual={:#x}",
                    page.range.offset, expected_checksum, checksum);
}

}  // namespace

uint32_t SparseGeometry::count_samples() const {
  return std::reduce(tile_sample_counts.begin(), tile_sample_counts.end());
}

std::span<const SparsePage> SparseExtent::find_pages(uint32_t first_site_index,
                                                     uint32_t end_site_index) const {
  if (first_site_index >= end_site_index) return {};
  const auto first =
      std::ranges::upper_bound(pages, first_site_index, {}, &SparsePage::get_end_site_index);
  return {first, std::ranges::lower_bound(first, pages.end(), end_site_index, {},
                                          &SparsePage::first_site_index)};
}

std::vector<SparsePage> SparseExtent::select_pages(std::span<const uint32_t> site_indexes) const {
  std::vector<SparsePage> selected;
  if (site_indexes.empty()) return selected;
  for (const SparsePage& page : find_pages(site_indexes.front(), site_indexes.back() + 1)) {
    if (*std::ranges::lower_bound(site_indexes, page.first_site_index) < page.get_end_site_index())
      selected.push_back(page);
  }
  return selected;
}

uint64_t SparseSection::count_bytes() const {
  uint64_t size_bytes = header.size();
  for (const SparseExtent& extent : extents) {
    if (!extent.pages.empty())
      size_bytes += extent.pages.back().range.get_end() - extent.pages.front().range.offset;
  }
  return size_bytes;
}

Result<std::shared_ptr<const SparseIndex>> SparseIndex::open_index(const Buffer& index) {
  ByteReader prefix(index.get_span());
  const auto magic_number = prefix.read_fixed<uint32_t>();
  const auto version = prefix.read_fixed<uint8_t>();
  const auto checksum = prefix.read_fixed<uint32_t>();
  const auto size_bytes = prefix.read_fixed<uint32_t>();
  if (magic_number == kSparseMagicNumber && version != kSparseFormatVersion) {
    return make_error(ErrorCode::kUnsupported, "sparse chunk has format_version={}", version);
  }
  const auto make_index_error = [&] {
    return make_error(ErrorCode::kCorruption,
                      "invalid sparse chunk index: size_bytes={} available_bytes={}", size_bytes,
                      index.size());
  };
  if (magic_number != kSparseMagicNumber || size_bytes < kSparsePrefixBytes ||
      size_bytes > index.size()) {
    return make_index_error();
  }
  const ByteSpan bytes = index.get_span().first(size_bytes);
  if (compute_crc32c(bytes.subspan(kSparseIndexSizeOffset)) != checksum) return make_index_error();

  IndexParser parser(bytes.subspan(kSparsePrefixBytes));
  auto result = std::make_shared<SparseIndex>();
  result->geometry_ = parse_geometry(parser);
  result->sections_.resize(parser.read_number(0, UINT8_MAX));
  uint64_t offset = size_bytes;
  uint32_t min_kind = 0;
  for (SparseSection& section : result->sections_) {
    section.kind = static_cast<SparseSectionKind>(parser.read_number(min_kind, UINT8_MAX));
    min_kind = static_cast<uint32_t>(section.kind) + 1;
    section.version = parser.read_number(0, UINT32_MAX);
    section.header = Buffer::copy_from(parser.read_string());
    section.extents.resize(parser.read_length());
    for (SparseExtent& extent : section.extents)
      extent = parse_extent(parser, result->geometry_.site_count, offset);
  }
  if (!parser.is_complete()) return make_index_error();
  return std::shared_ptr<const SparseIndex>(std::move(result));
}

Result<std::shared_ptr<const SparseIndex>> SparseIndex::load_index(const ByteSource& chunk) {
  const Buffer prefix = FIDELIS_TRY(chunk.load_range({0, kSparsePrefixBytes}));
  const auto size_bytes = load_unaligned<uint32_t>(prefix.data() + kSparseIndexSizeOffset);
  return open_index(FIDELIS_TRY(chunk.load_range({0, size_bytes})));
}

const SparseSection* SparseIndex::find_section(SparseSectionKind kind, uint32_t version) const {
  const auto section = std::ranges::find(sections_, kind, &SparseSection::kind);
  return section != sections_.end() && section->version == version ? &*section : nullptr;
}

size_t SparseIndex::get_memory_size() const {
  size_t size_bytes = sizeof(*this) + (geometry_.tile_sample_counts.size() * sizeof(uint32_t));
  for (const SparseSection& section : sections_) {
    size_bytes += sizeof(section) + section.header.size() + Buffer::kPaddingBytes;
    for (const SparseExtent& extent : section.extents)
      size_bytes += sizeof(extent) + (extent.pages.size() * sizeof(SparsePage));
  }
  return size_bytes;
}

std::vector<ByteRange> plan_sparse_ranges(std::span<const SparsePage> pages) {
  std::vector<ByteRange> ranges;
  ranges.reserve(pages.size());
  for (const SparsePage& page : pages) ranges.push_back(page.range);
  return coalesce_ranges(std::move(ranges));
}

Result<ByteSpan> open_sparse_page(const SparsePage& page, const ChunkFragments& fragments) {
  if (const uint8_t* const bytes = fragments.find_range(page.range))
    return verify_page(page, bytes);
  return make_error(ErrorCode::kCorruption, "sparse page was not read: offset={} size_bytes={}",
                    page.range.offset, page.range.size);
}

Status verify_sparse_range(const SparseIndex& index, ByteRange range,
                           const ChunkFragments& fragments) {
  const auto get_offset = [](const SparsePage& page) { return page.range.offset; };
  for (const SparseSection& section : index.get_sections()) {
    for (const SparseExtent& extent : section.extents) {
      for (auto page = std::ranges::lower_bound(extent.pages, range.offset, {}, get_offset);
           page != extent.pages.end() && page->range.get_end() <= range.get_end(); ++page) {
        FIDELIS_TRY(open_sparse_page(*page, fragments));
      }
    }
  }
  return {};
}

Status verify_sparse_chunk(const ByteSource& chunk) {
  constexpr uint64_t kMinReadBytes = 4 << 20;
  const auto index = FIDELIS_TRY(SparseIndex::load_index(chunk));
  ChunkFragments fragments;
  for (const SparseSection& section : index->get_sections()) {
    for (const SparseExtent& extent : section.extents) {
      for (const SparsePage& page : extent.pages) {
        if (fragments.find_range(page.range) == nullptr) {
          const uint64_t offset = page.range.offset;
          const uint64_t end =
              std::max(page.range.get_end(), std::min(offset + kMinReadBytes, chunk.get_size()));
          fragments = {};
          fragments.add_fragment(offset, FIDELIS_TRY(chunk.load_range({offset, end - offset})));
        }
        FIDELIS_TRY(open_sparse_page(page, fragments));
      }
    }
  }
  return {};
}

Result<SparseSource> SparseSource::open_chunk(ByteSource chunk) {
  std::shared_ptr<const SparseIndex> index = FIDELIS_TRY(SparseIndex::load_index(chunk));
  return SparseSource{std::move(chunk), std::move(index)};
}

Result<Buffer> SparseSource::load_page(const SparsePage& page) const {
  const Buffer stored = FIDELIS_TRY(bytes.load_range(page.range));
  return stored.get_slice(0, FIDELIS_TRY(verify_page(page, stored.data())).size());
}

}  // namespace fidelis
