#include "executor/batch_tiles.h"

namespace fidelis {

Result<std::vector<TileSamples>> list_tile_samples(const ScanBatch& batch) {
  const auto& starts = batch.manifest->sample_group_starts();
  std::vector<TileSamples> tiles;
  int group = 0;
  for (uint32_t output = 0; output < batch.sample_indexes.size(); ++output) {
    const uint32_t sample = batch.sample_indexes[output];
    while (group + 1 < starts.size() && starts[group + 1] <= sample) ++group;
    if (group + 1 >= starts.size() || sample < starts[group]) {
      return make_error(ErrorCode::kCorruption, "no sample group has sample_index={}", sample);
    }
    if (tiles.empty() || tiles.back().sample_group_index != static_cast<uint32_t>(group)) {
      tiles.push_back(
          {static_cast<uint32_t>(group), starts[group + 1] - starts[group], {}, output});
    }
    tiles.back().sample_indexes.push_back(sample - starts[group]);
  }
  return tiles;
}

}  // namespace fidelis
