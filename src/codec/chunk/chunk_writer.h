#pragma once

#include <functional>

#include "codec/chunk/chunk_header.h"
#include "codec/entropy/symbol_histogram.h"
#include "codec/tile_encoder.h"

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

  /// `cells` has all samples, and a multiple of `first_field_site_count` sites unless it ends the
  /// tile.
  void add_cells(const CellBlock& cells);
  /// Joins writers of one header that have encoded consecutive runs of sites. There is at least
  /// one.
  static ChunkWriter join_writers(std::vector<ChunkWriter> writers);
  /// Errors: kResourceExhausted if the index or a record exceeds 2 GiB.
  Result<EncodedChunk> finish_chunk();
  /// Replaces finish_chunk() for a caller that needs no bytes, and saves their memory.
  Result<ChunkSummary> summarize_chunk();

 private:
  using Extent = std::vector<ByteSpan>;
  struct FramedIndex {
    Bytes bytes;
    uint64_t chunk_size_bytes;
  };

  /// Clears `writer`.
  void add_stream(size_t extent, BitWriter& writer);
  void choose_record_sizes();
  /// Calls `visit(streams)` for each record of `extent`.
  template <typename Visitor>
  void visit_records(size_t extent, Visitor visit) const;
  /// Completes the header, and returns the sealed index.
  Result<FramedIndex> build_index();
  /// Passes the records of the extents before `end_extent` to `write`, continuing the last call.
  void frame_records(size_t end_extent, const std::function<void(ByteSpan)>& write);
  /// Passes all bytes of the chunk to `write`, and frees the streams.
  void write_chunk(const FramedIndex& index, const std::function<void(ByteSpan)>& write);

  ChunkHeader header_;
  std::vector<Extent> extents_;
  /// Hold the streams in the order of their encoding. A growing array per extent would cost a
  /// copy and new pages at each doubling.
  std::vector<Buffer> slabs_;
  MutableByteSpan unused_slab_bytes_;
  size_t framed_extent_count_ = 0;
  uint64_t framed_record_count_ = 0;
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
