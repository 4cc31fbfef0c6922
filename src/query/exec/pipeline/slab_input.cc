#include "query/exec/pipeline/slab_input.h"

#include <algorithm>

namespace fidelis {

SlabInput::SlabInput(std::vector<SlabTile> slab_tiles, uint32_t slab_site_count)
    : tiles(std::move(slab_tiles)), site_count(slab_site_count) {
  jobs.reserve(tiles.size());
  for (size_t index = 0; index < tiles.size(); ++index) {
    const SlabTile& tile = tiles[index];
    const size_t sample_count = tile.input.samples->sample_indexes.size();
    const size_t step = tile.stage ? sample_count : choose_samples_per_job(tile.input, site_count);
    for (size_t first = 0; first < sample_count; first += step) {
      jobs.push_back({index, first, std::min(step, sample_count - first)});
    }
    if (tile.stage) stages.push_back(tile.stage.get());
  }
}

}  // namespace fidelis
