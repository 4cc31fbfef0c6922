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

std::vector<TileSamples> split_tile_samples(std::span<const TileSamples> tiles,
                                            size_t max_sample_count) {
  std::vector<TileSamples> parts;
  for (const TileSamples& tile : tiles) {
    for (size_t first = 0; first < tile.sample_indexes.size(); first += max_sample_count) {
      const auto samples =
          std::span(tile.sample_indexes)
              .subspan(first, std::min(max_sample_count, tile.sample_indexes.size() - first));
      parts.push_back({tile.sample_group_index,
                       tile.tile_sample_count,
                       {samples.begin(), samples.end()},
                       static_cast<uint32_t>(tile.first_output_sample + first)});
    }
  }
  return parts;
}

TileReadShape make_read_shape(const proto::Manifest& manifest, uint32_t site_group_index,
                              const TileSamples& samples, std::span<const FieldId> field_ids) {
  // Headers often define keys that no record has, so only this many are taken to have bytes.
  constexpr int kMaxStoredFieldCount = 5;
  // GT's size over that of another field.
  constexpr double kGenotypeWeight = 0.1;
  TileReadShape shape{
      .tile_site_count = manifest.site_groups(static_cast<int>(site_group_index)).site_count(),
      .tile_sample_count = samples.tile_sample_count,
      .selected_sample_count = static_cast<uint32_t>(samples.sample_indexes.size()),
      .selected_field_count = static_cast<uint32_t>(field_ids.size())};
  double weight = 0;
  for (const FieldId field_id : field_ids) {
    const proto::KeyDefinition& key = manifest.format_keys(field_id);
    shape.has_position_major_fields &= key.is_position_major();
    weight += key.name() == "GT" ? kGenotypeWeight : 1;
  }
  const int other_field_count =
      std::clamp(manifest.format_keys_size(), 1, kMaxStoredFieldCount) - 1;
  shape.field_fraction = std::min(1.0, weight / (kGenotypeWeight + other_field_count));
  return shape;
}

}  // namespace fidelis
