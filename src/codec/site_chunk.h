#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "base/result.h"
#include "codec/site_block.h"
#include "codec/tile_encoder.h"

/// The site chunk: an index, then the columns of a site group, each cut into the same pages.
/// docs/format/site-chunk.md has the bytes. Everything here is thread-safe and does no I/O.
namespace fidelis {

/// Parts of a SiteBlock that are stored and read separately. Combine them with `|`.
enum SiteColumn : uint8_t {
  /// positions, reference_lengths, allele_counts, format_indexes and formats. Always read.
  kSiteCore = 1 << 0,
  kSiteAlleles = 1 << 1,
  kSiteIds = 1 << 2,
  kSiteQualities = 1 << 3,
  kSiteFilters = 1 << 4,
  /// sv_lengths and structural_info.
  kSiteStructuralInfo = 1 << 5,
  kSiteInfo = 1 << 6,
};
using SiteColumnMask = uint32_t;
constexpr size_t kSiteColumnCount = 7;
constexpr SiteColumnMask kAllSiteColumns = (1U << kSiteColumnCount) - 1;

/// Limits of one page, which bound the memory that decoding it takes.
constexpr uint32_t kMaxPageSiteCount = 1U << 16;
constexpr size_t kMaxPageColumnSizeBytes = size_t{1} << 27;

/// Consecutive sites of one SiteSpan of the manifest.
struct SitePage {
  uint32_t contig_index = 0;
  /// Relative to the site group, and so to its tiles.
  uint32_t first_site_index = 0;
  uint32_t site_count = 0;
  int64_t first_position = 0;
  int64_t last_position = 0;
  /// The largest SiteBlock::get_end().
  int64_t max_end = 0;
};

struct EncodedSitePage {
  /// first_site_index is 0.
  SitePage page;
  std::array<Bytes, kSiteColumnCount> columns;
};

struct EncodedSiteChunk {
  Buffer chunk;
  ChunkSummary summary;
};

/// Compresses `sites`, which has all columns and at least one site, and verifies that decoding
/// reproduces it. Errors: kInvalidArgument for a malformed column or a page over the limits.
Result<EncodedSitePage> encode_site_page(const SiteBlock& sites);

/// Joins pages in site order.
EncodedSiteChunk build_site_chunk(std::span<const EncodedSitePage> pages);

/// Encodes one page per block. With decode_site_chunk() it rewrites a chunk. The bytes depend on
/// the zstd version, so the result has a digest of its own even if no value was changed.
Result<EncodedSiteChunk> encode_site_chunk(std::span<const SiteBlock> pages);

/// Returns every page of a whole chunk, with all columns and with INFO by site.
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
  uint32_t get_site_count() const;
  size_t get_memory_size() const;

  /// Returns the sorted, disjoint, non-adjacent ranges of the chunk that decode_page() reads for
  /// `page_indexes`. Consecutive pages give at most one range per column.
  std::vector<ByteRange> plan_ranges(std::span<const uint32_t> page_indexes,
                                     SiteColumnMask columns) const;

  /// Each range of plan_ranges({page_index}, columns) lies inside one of `fragments`.
  Result<SiteBlock> decode_page(uint32_t page_index, SiteColumnMask columns,
                                const ChunkFragments& fragments) const;

 private:
  ByteRange get_column_range(uint32_t page_index, size_t column_index) const;

  std::vector<SitePage> pages_;
  /// Element column_index * page_count + page_index; the last element is the chunk size.
  std::vector<uint64_t> offsets_;
};

}  // namespace fidelis
