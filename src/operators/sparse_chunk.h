#pragma once

#include <array>
#include <optional>
#include <span>

#include "codec/sparse/sparse_writer.h"

/// Builds sparse parts, sparse chunks and counts chunks. Every function is deterministic on every
/// CPU, thread-safe, runs on the calling thread, and does no I/O but through its arguments.
namespace fidelis {

namespace proto {
class Manifest;
}

/// The arguments of merge_sparse_chunks() for the two kinds of stored chunk.
inline constexpr std::array kSparseChunkSections = {SparseSectionKind::kCarriers,
                                                    SparseSectionKind::kGenotypes};
inline constexpr std::array kCountsChunkSections = {SparseSectionKind::kCounts};
inline constexpr std::array kAllSparseSections = {
    SparseSectionKind::kCounts, SparseSectionKind::kCarriers, SparseSectionKind::kGenotypes};

struct SparsePartInput {
  /// A chunk of either layout with all fields. Both give the same part.
  ByteSource tile;
  /// The size of the tile's sample-major chunk, which decides whether a section is worth storing.
  uint64_t sample_major_size_bytes = 0;
  ByteSource site_chunk;
  /// Needs no sample names.
  const proto::Manifest& manifest;
  uint32_t site_group_index = 0;
  uint32_t sample_group_index = 0;
};

/// Returns the sparse part of one tile, with those of `sections` that are worth storing. It decodes
/// the tile once. Memory outside `storage` is one decoded segment and a few MiB.
/// Errors: kCorruption; kInvalidArgument for a tile that does not match the manifest;
/// kFailedPrecondition for a position-major chunk that lacks a field; those of the arguments.
Result<EncodedChunk> encode_sparse_part(
    const SparsePartInput& input, std::span<const SparseSectionKind> sections = kAllSparseSections,
    const ByteStorage& storage = store_in_memory);

/// Joins `parts`, which are results of encode_sparse_part() or of this function for adjacent tiles
/// of one site group, in sample order. The result has those of `sections` that all parts have and
/// that are worth storing, so it may have none (SparseIndex::get_sections()). Each extent of a part
/// is loaded in order, a page at a time. Memory outside `storage` is a few decoded pages per part.
/// Errors: kCorruption; kInvalidArgument for parts that are not adjacent; those of the arguments.
Result<EncodedChunk> merge_sparse_chunks(std::span<const ByteSource> parts,
                                         std::span<const SparseSectionKind> sections,
                                         const ByteStorage& storage = store_in_memory);

/// Absent for a section that is omitted.
using OptionalSection = std::optional<SparseSectionWriter>;

/// Computes one section of a sparse part. Each kind has an entry in the table of sparse_chunk.cc.
class SparseSectionEncoder {
 public:
  virtual ~SparseSectionEncoder() = default;

  /// Takes the tile's segments in order: kSegmentSiteCount sites with all samples and fields.
  virtual Status add_segment(uint32_t first_site_index, const CellBlock& cells) = 0;
  virtual Result<OptionalSection> finish_section() = 0;
};

}  // namespace fidelis
