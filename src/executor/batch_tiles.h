#pragma once

#include <vector>

#include "base/result.h"
#include "executor/scan_snapshot.h"
#include "executor/source_choice.h"

namespace fidelis {

/// The selected samples of one sample group.
struct TileSamples {
  uint32_t sample_group_index = 0;
  uint32_t tile_sample_count = 0;
  /// Relative to the tile.
  std::vector<uint32_t> sample_indexes;
  /// The index of the first in ScanBatch::sample_indexes, and so in the batch's CellBlocks.
  uint32_t first_output_sample = 0;
};

/// Returns the sample groups of `batch` that have a selected sample.
/// Errors: kCorruption for a sample that the manifest lacks.
Result<std::vector<TileSamples>> list_tile_samples(const ScanBatch& batch);

/// Returns parts of `tiles` with at most `max_sample_count` samples each.
std::vector<TileSamples> split_tile_samples(std::span<const TileSamples> tiles,
                                            size_t max_sample_count);

/// Returns the shape of a read of `field_ids` of `samples`. The caller sets the selected sites.
TileReadShape make_read_shape(const proto::Manifest& manifest, uint32_t site_group_index,
                              const TileSamples& samples, std::span<const FieldId> field_ids);

}  // namespace fidelis
