#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/digest.h"
#include "base/result.h"
#include "codec/cell_block.h"

/// Encoding of tiles. Every function is deterministic on every CPU, thread-safe, runs on the
/// calling thread, and does no I/O.
namespace fidelis {

class ThreadPool;

struct FieldSpec {
  /// Selects the predictor (GT, AD, DP, ...), and so changes only the size.
  std::string name;
  /// Whether the position-major chunk holds this field.
  bool is_position_major = true;
};

struct TileSchema {
  /// Indexed by FieldId. The list may grow between the blocks of a tile.
  std::vector<FieldSpec> fields;
  /// Sites in every block of the tile but the last; from choose_block_site_count().
  uint32_t block_site_count = 0;
};

/// A chunk begins with its index, which is all that a reader needs to locate cells.
struct ChunkSummary {
  uint64_t size_bytes = 0;
  uint32_t index_size_bytes = 0;
  Digest digest;
};

struct EncodedTile {
  Buffer sample_major_chunk;
  ChunkSummary sample_major;
  /// Describes what transpose_chunk(sample_major_chunk) returns.
  ChunkSummary position_major;
  /// Independent of the layout; computed from the input values.
  Digest cell_digest;
};

uint32_t choose_block_site_count(uint32_t samples_per_tile);

/// Compresses all sites of `cells` for samples [first_sample, first_sample + sample_count) into an
/// intermediate form whose size is close to the final one. Only build_tile() reads it.
Result<Buffer> encode_tile_block(const TileSchema& schema, const CellBlock& cells,
                                 uint32_t first_sample, uint32_t sample_count);

/// Builds a tile from its blocks in site order, and verifies that decoding the sample-major chunk
/// reproduces the cell digest. Memory is the compressed tile plus one decoded segment.
/// Idle threads of `thread_pool`, if given, share the work; the result is the same.
Result<EncodedTile> build_tile(const TileSchema& schema, std::span<const Buffer> blocks,
                               ThreadPool* thread_pool = nullptr);

/// Returns the chunk of the other layout. The caller compares it with its recorded digest.
/// Errors: kCorruption when `chunk` is invalid or its cells do not match `cell_digest`;
/// kFailedPrecondition for a position-major chunk that lacks a field.
Result<Buffer> transpose_chunk(const Buffer& chunk, const Digest& cell_digest);

/// Returns the tile with every cell of `sample_indexes` (relative to the tile) set to missing.
/// Nothing in the result depends on the erased values.
Result<EncodedTile> erase_samples(const Buffer& sample_major_chunk, const Digest& cell_digest,
                                  std::span<const uint32_t> sample_indexes);

}  // namespace fidelis
