#pragma once

#include <memory>
#include <vector>

#include "query/exec/pipeline/staged_tile.h"

namespace fidelis {

struct SlabTile {
  TileInput input;
  /// When set, the cells are copied from it.
  std::shared_ptr<StagedTile> stage;
};

/// What the cells of a slab are decoded from, and the jobs that do it. Immutable, so that the slabs
/// of a window can share it: the control thread then has no work per slab and tile.
struct SlabInput {
  struct Job {
    size_t tile_index;
    /// Relative to the tile's selected samples.
    size_t first_sample;
    size_t sample_count;
  };

  SlabInput(std::vector<SlabTile> slab_tiles, uint32_t slab_site_count);

  std::vector<SlabTile> tiles;
  uint32_t site_count;
  std::vector<Job> jobs;
  /// Those of `tiles`.
  std::vector<StagedTile*> stages;
};

}  // namespace fidelis
