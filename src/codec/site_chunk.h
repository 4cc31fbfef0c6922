#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "base/byte_io.h"
#include "base/result.h"
#include "codec/site_page.h"
#include "codec/tile_encoder.h"

/// The site chunk: an index, then the columns of a site group, each cut into the same pages.
/// docs/internals/format/site-chunk.md has the bytes. All here is thread-safe and does no I/O.
namespace fidelis {

struct EncodedSiteChunk {
  Buffer chunk;
  ChunkSummary summary;
};

/// Joins pages of one format version, in site order.
EncodedSiteChunk build_site_chunk(std::span<const EncodedSitePage> pages);

/// Encodes one page per block. With decode_site_chunk() it rewrites a chunk. The bytes depend on
/// the zstd version, so the result has a digest of its own even if no value was changed.
Result<EncodedSiteChunk> encode_site_chunk(std::span<const SiteBlock> pages,
                                           uint32_t format_version = kLatestSiteFormat);

/// Returns decode_whole_page() of every page, which may take a thousand times the chunk's size.
Result<std::vector<SiteBlock>> decode_site_chunk(const Buffer& chunk);

/// Locates and decodes pages. Immutable. Invalid bytes give kCorruption, never a crash or an
/// unbounded allocation.
class SiteChunkReader {
 public:
  /// `index` holds at least the first `index_size_bytes` of the chunk.
  /// Errors: kCorruption; kUnsupported for a later format version.
  static Result<std::shared_ptr<const SiteChunkReader>> open_index(const Buffer& index);

  /// In site order. Those of one SiteSpan ascend by position; the spans need not.
  const std::vector<SitePage>& get_pages() const { return pages_; }
  uint32_t get_format_version() const { return format_version_; }
  uint32_t get_site_count() const;
  size_t get_memory_size() const;

  /// Returns the sorted, disjoint, non-adjacent ranges of the chunk that hold `projection` of
  /// `page_indexes`. Consecutive pages give at most one range per column.
  std::vector<ByteRange> plan_ranges(std::span<const uint32_t> page_indexes,
                                     const SiteProjection& projection) const;
  /// Returns the sum of the sizes of plan_ranges({page_index}, projection).
  uint64_t measure_page(uint32_t page_index, const SiteProjection& projection) const;
  /// With its checksum. Empty for a key column that the page does not use.
  ByteRange get_column_range(uint32_t page_index, size_t column_index) const;

  /// Checks the checksums of the columns that lie within `range` and one of `fragments`.
  /// Errors: kCorruption.
  Status verify_range(ByteRange range, const ChunkFragments& fragments) const;
  /// Verifies the columns of `projection`, which must lie in `fragments` and are not copied.
  Result<StoredPage> open_page(uint32_t page_index, const SiteProjection& projection,
                               const ChunkFragments& fragments) const;
  Result<SiteBlock> decode_page(uint32_t page_index, const SiteProjection& projection,
                                const ChunkFragments& fragments, PageRows rows = {}) const {
    return FIDELIS_TRY(open_page(page_index, projection, fragments)).decode_rows(projection, rows);
  }
  /// Returns all columns, with INFO by site.
  Result<SiteBlock> decode_whole_page(uint32_t page_index, const ChunkFragments& fragments) const;

 private:
  /// A bit per stored column.
  using ColumnBits = uint64_t;

  Status read_entries(ByteReader& entries, size_t page_count);
  ColumnBits select_columns(const SiteProjection& projection) const;

  uint32_t format_version_ = 0;
  /// The keys whose values are in key columns.
  std::vector<int32_t> info_key_indexes_;
  ColumnBits used_columns_ = 0;
  std::vector<SitePage> pages_;
  /// Element rank * page_count + page_index, where rank counts the used columns before one. The
  /// last element is the chunk size.
  std::vector<uint64_t> offsets_;
};

}  // namespace fidelis
