#pragma once

#include <memory>
#include <span>
#include <vector>

#include "codec/byte_source.h"

/// The container of sparse parts, sparse chunks and counts chunks
/// (docs/internals/format/sparse-chunk.md). It covers adjacent tiles of one site group. An index is
/// followed by sections, a section has extents, and an extent has contiguous pages in site order.
/// So a range of sites of one extent is one read. Sections' headers and pages are opaque here.
namespace fidelis {

/// The values are part of the format.
enum class SparseSectionKind : uint8_t { kCounts, kCarriers, kGenotypes };

inline constexpr uint32_t kSparseMagicNumber = 0x52505346;  // "FSPR"
inline constexpr uint8_t kSparseFormatVersion = 2;
/// The magic number, the version, the index's checksum, and its size.
inline constexpr size_t kSparseChecksumOffset = 5;
inline constexpr size_t kSparseIndexSizeOffset = 9;
inline constexpr size_t kSparsePrefixBytes = 13;

/// The tiles that a chunk was derived from.
struct SparseGeometry {
  uint32_t site_group_index = 0;
  uint32_t site_count = 0;
  uint32_t first_sample_group_index = 0;
  /// One element per tile.
  std::vector<uint32_t> tile_sample_counts;

  uint32_t count_samples() const;
  bool operator==(const SparseGeometry&) const = default;
};

struct SparsePage {
  /// Relative to the site group.
  uint32_t first_site_index = 0;
  uint32_t site_count = 0;
  /// In the chunk, with the page's checksum.
  ByteRange range;

  uint32_t get_end_site_index() const { return first_site_index + site_count; }
};

struct SparseExtent {
  /// Their site ranges ascend and are disjoint, and may have gaps.
  std::vector<SparsePage> pages;

  /// Returns the pages that overlap the sites [first_site_index, end_site_index).
  std::span<const SparsePage> find_pages(uint32_t first_site_index, uint32_t end_site_index) const;
  /// Returns the pages that hold one of the ascending `site_indexes`.
  std::vector<SparsePage> select_pages(std::span<const uint32_t> site_indexes) const;
};

struct SparseSection {
  SparseSectionKind kind = SparseSectionKind::kCounts;
  /// Of the header and the pages.
  uint32_t version = 0;
  Buffer header;
  std::vector<SparseExtent> extents;

  /// Of the header and the pages.
  uint64_t count_bytes() const;
};

/// Immutable. Invalid bytes give kCorruption, never a crash or an unbounded allocation.
class SparseIndex {
 public:
  /// `index` holds at least the first `index_size_bytes` of the chunk.
  /// Errors: kCorruption; kUnsupported for a later version of the container.
  static Result<std::shared_ptr<const SparseIndex>> open_index(const Buffer& index);
  /// As open_index(), given the whole chunk. Loads only the index.
  static Result<std::shared_ptr<const SparseIndex>> load_index(const ByteSource& chunk);

  const SparseGeometry& get_geometry() const { return geometry_; }
  std::span<const SparseSection> get_sections() const { return sections_; }
  /// Returns null if the chunk omits the section, or has another version of it.
  const SparseSection* find_section(SparseSectionKind kind, uint32_t version) const;
  size_t get_memory_size() const;

 private:
  SparseGeometry geometry_;
  std::vector<SparseSection> sections_;
};

/// Returns the sorted, disjoint, non-adjacent ranges of the chunk that hold `pages`.
std::vector<ByteRange> plan_sparse_ranges(std::span<const SparsePage> pages);

/// Returns the verified payload of `page`, after which Buffer::kPaddingBytes are readable.
/// Errors: kCorruption, also if no fragment contains the page.
Result<ByteSpan> open_sparse_page(const SparsePage& page, const ChunkFragments& fragments);

/// Verifies the pages that lie within `range`, which one of `fragments` contains.
/// Errors: kCorruption.
Status verify_sparse_range(const SparseIndex& index, ByteRange range,
                           const ChunkFragments& fragments);
/// Verifies the index and all pages. Errors: kCorruption; kUnsupported; those of `chunk`.
Status verify_sparse_chunk(const ByteSource& chunk);

/// A whole chunk, whose pages are loaded on demand. Thread-safe.
struct SparseSource {
  /// Errors: those of SparseIndex::load_index().
  static Result<SparseSource> open_chunk(ByteSource chunk);

  /// Returns the verified payload. Errors: kCorruption; those of `bytes`.
  Result<Buffer> load_page(const SparsePage& page) const;

  ByteSource bytes;
  std::shared_ptr<const SparseIndex> index;
};

}  // namespace fidelis
