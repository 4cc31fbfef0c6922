#pragma once

#include <functional>

#include "codec/chunk/chunk_header.h"

/// Which cells of a tile its models are fitted to.
namespace fidelis::codec {

using SegmentLoader = std::function<Result<CellBlock>(uint32_t segment_index)>;

/// Fits the models of `header` to evenly spaced runs within its first `fit_site_count` sites.
/// Loads each segment at most once. Errors: those of `load_segment`.
Status fit_chunk_models(const SegmentLoader& load_segment, ChunkHeader& header);

/// Returns the segments in which to call measure_refit_gain(), ascending. Each stands for an equal
/// share of the tile's bytes, because models that do not fit make their segments large.
std::vector<uint32_t> choose_probed_segments(std::span<const uint64_t> segment_sizes);

/// Returns the fraction of bytes that a run of `cells` saves with models of the run before it,
/// compared with those of `header`.
double measure_refit_gain(const ChunkHeader& header, const CellBlock& cells);

/// Returns the size of the streams of `cells` with quickly fitted models, in place of those of
/// `header`.
uint64_t measure_stream_size(const ChunkHeader& header, const CellBlock& cells);

}  // namespace fidelis::codec
