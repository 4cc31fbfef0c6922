#pragma once

#include "codec/chunk/chunk_header.h"
#include "codec/entropy/symbol_histogram.h"

namespace fidelis::codec {

struct EncodedChunk {
  Buffer bytes;
  uint32_t index_size_bytes = 0;
};

/// Encodes one chunk of either layout from cells in site order.
class ChunkWriter {
 public:
  /// `header` is complete, with its models.
  explicit ChunkWriter(ChunkHeader header);

  /// `cells` has all samples, and a multiple of the unit's sites unless it ends the tile.
  void add_cells(const CellBlock& cells);
  /// Errors: kResourceExhausted if the index exceeds 2 GiB.
  Result<EncodedChunk> finish_chunk();

 private:
  /// The records of all blocks that have the same field and sample group.
  struct Extent {
    Bytes bytes;
    std::vector<uint32_t> record_sizes;
  };

  void add_block(const CellBlock& cells, uint32_t first_site, uint32_t site_count);
  /// `first_record` is the extent's record for block 0. Clears `writer`.
  void add_record(uint64_t first_record, BitWriter& writer);

  ChunkHeader header_;
  std::vector<FieldRole> roles_;
  std::vector<Extent> extents_;
  BitWriter site_writer_;
  std::vector<BitWriter> cell_writers_;
};

/// Fits the models of a chunk to sample blocks of its tile.
class ModelFitter {
 public:
  /// `header` must outlive this.
  explicit ModelFitter(ChunkHeader& header) : header_(header), histograms_(header.fields.size()) {}

  void add_cells(const CellBlock& cells, uint32_t site_count);
  /// Sets the models in the header.
  void fit_models(FitEffort effort);

 private:
  ChunkHeader& header_;
  std::vector<FieldHistogram> histograms_;
};

}  // namespace fidelis::codec
