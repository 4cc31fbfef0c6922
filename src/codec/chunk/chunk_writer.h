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
  /// `header` has its geometry and its models.
  explicit ChunkWriter(ChunkHeader header);

  /// `cells` has all samples, and a multiple of the unit's sites unless it ends the tile.
  void add_cells(const CellBlock& cells);
  /// Errors: kResourceExhausted if the index or a record exceeds 2 GiB.
  Result<EncodedChunk> finish_chunk();

 private:
  struct Extent {
    Bytes bytes;
    std::vector<size_t> stream_sizes;
  };

  void add_block(const CellBlock& cells, uint32_t first_site, uint32_t site_count);
  /// Clears `writer`.
  void add_stream(size_t extent, BitWriter& writer);
  void choose_record_sizes();
  /// Replaces the streams of `extent` with records, and appends their sizes.
  void frame_records(size_t extent, std::vector<uint64_t>& record_sizes);
  uint32_t choose_index_extent_count() const;

  ChunkHeader header_;
  std::vector<FieldRole> roles_;
  std::vector<Extent> extents_;
  BitWriter site_writer_;
  std::vector<BitWriter> cell_writers_;
};

/// Fits the models of a chunk to sample blocks of its tile.
class ModelFitter {
 public:
  /// `header` has its geometry, and must outlive this.
  explicit ModelFitter(ChunkHeader& header) : header_(header), histograms_(header.fields.size()) {}

  /// Counts the first `site_count` sites.
  void add_cells(const CellBlock& cells, uint32_t site_count);
  /// Sets the models in the header.
  void fit_models(FitEffort effort);

 private:
  ChunkHeader& header_;
  std::vector<FieldHistogram> histograms_;
};

}  // namespace fidelis::codec
