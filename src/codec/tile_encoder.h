#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/digest.h"
#include "base/result.h"
#include "codec/byte_source.h"
#include "codec/cell_block.h"

/// Encoding of tiles. Every function is deterministic on every CPU, thread-safe, runs on the
/// calling thread, and does no I/O.
namespace fidelis {

namespace codec {
struct ChunkHeader;
}
class ThreadPool;

/// A tile is encoded this many sites at a time.
constexpr uint32_t kSegmentSiteCount = 4096;
constexpr uint8_t kLatestPositionMajorFormat = 2;

struct FieldSpec {
  /// Selects the predictor (GT, AD, DP, ...), and so changes only the size.
  std::string name;
  /// Whether the position-major chunk holds this field.
  bool is_position_major = true;
};

struct TileSchema {
  /// Indexed by FieldId.
  std::vector<FieldSpec> fields;
  /// The fields that the tile may have, ascending.
  std::vector<FieldId> field_ids;
};

/// A chunk begins with its index, which is all that a reader needs to locate cells.
struct ChunkSummary {
  uint64_t size_bytes = 0;
  uint32_t index_size_bytes = 0;
  Digest digest;
};

struct EncodedChunk {
  ByteSource bytes;
  ChunkSummary summary;
};

struct EncodedTile {
  ByteSource sample_major_chunk;
  ChunkSummary sample_major;
  /// Close to the size of transpose_chunk(sample_major_chunk), and not zero.
  uint64_t estimated_position_major_bytes = 0;
  /// Independent of the layout; computed from the input values.
  Digest cell_digest;
};

/// Encodes the sample-major chunk of one tile. Its segments can be encoded in any order, and
/// before the length of the tile is known. Immutable.
class TileEncoder {
 public:
  /// Fits the models to `first_segment`. Errors: those of encode_segment().
  static Result<TileEncoder> create_encoder(const TileSchema& schema,
                                            const CellBlock& first_segment);

  /// `cells` has kSegmentSiteCount sites, or fewer if it ends the tile. The result is about as
  /// large as its share of the chunk, and only build_tile() reads it.
  /// Errors: kInvalidArgument for a count out of range, an unsupported shape, or a field that the
  /// schema does not list; those of `storage`.
  Result<ByteSource> encode_segment(const CellBlock& cells,
                                    const ByteStorage& storage = store_in_memory) const;

  /// Joins the segments, and verifies that decoding the chunk reproduces the cell digest of the
  /// input. If the later sites differ much from the first segment, it encodes the tile again with
  /// models of all sites. Memory outside `storage` is one decoded segment per thread.
  /// Idle threads of `thread_pool`, if given, share the work; the result is the same.
  /// Errors: kCorruption; those of the arguments.
  Result<EncodedTile> build_tile(std::vector<ByteSource> segments,
                                 const ByteStorage& storage = store_in_memory,
                                 ThreadPool* thread_pool = nullptr) const;

 private:
  explicit TileEncoder(std::shared_ptr<const codec::ChunkHeader> header)
      : header_(std::move(header)) {}

  std::shared_ptr<const codec::ChunkHeader> header_;
};

/// Returns a number of sites that has enough cells to fit a model, and divides a segment.
uint32_t choose_block_site_count(uint32_t samples_per_tile);

/// Returns about the bytes that `cells` would add to a long tile, by encoding them.
/// Errors: those of TileEncoder::encode_segment().
Result<uint64_t> estimate_encoded_size(const TileSchema& schema, const CellBlock& cells);

/// Returns the chunk of the other layout, after verifying that it decodes to the cells of `chunk`.
/// Memory is one decoded segment; `storage` gets two copies of the result.
/// Errors: kCorruption when `chunk` is invalid or its cells do not match `cell_digest`;
/// kFailedPrecondition for a position-major chunk that lacks a field; those of the arguments.
Result<EncodedChunk> transpose_chunk(const ByteSource& chunk, const Digest& cell_digest,
                                     const ByteStorage& storage = store_in_memory,
                                     uint8_t position_major_format = kLatestPositionMajorFormat);

/// Returns the tile with every cell of `sample_indexes` (relative to the tile) set to missing.
/// Nothing in the result depends on the erased values.
Result<EncodedTile> erase_samples(const ByteSource& sample_major_chunk, const Digest& cell_digest,
                                  std::span<const uint32_t> sample_indexes);

}  // namespace fidelis
