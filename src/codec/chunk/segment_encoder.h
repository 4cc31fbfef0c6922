#pragma once

#include "codec/chunk/chunk_header.h"
#include "codec/entropy/symbol_histogram.h"

namespace fidelis::codec {

/// Returns the form that encoded_segment.h describes. `header` has its geometry and its models.
/// `cells` has all samples of the tile, and no values outside the fields of `header`.
Bytes encode_segment(const ChunkHeader& header, const CellBlock& cells);

/// Fits the models of a chunk to sample blocks of its tile.
class ModelFitter {
 public:
  /// `header` has its geometry, and must outlive this.
  explicit ModelFitter(ChunkHeader& header) : header_(header), histograms_(header.fields.size()) {}

  void add_cells(const CellBlock& cells);
  /// Sets the models in the header.
  void fit_models(FitEffort effort);

 private:
  ChunkHeader& header_;
  std::vector<FieldHistogram> histograms_;
};

}  // namespace fidelis::codec
