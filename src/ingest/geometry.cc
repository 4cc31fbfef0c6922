#include "ingest/geometry.h"

#include <algorithm>
#include <cmath>

namespace fidelis {
namespace {

constexpr double kMinDefaultSamplesPerTile = 64;
/// Uncompressed bytes per site and tile. Below this, what each tile stores per site outweighs the
/// cells, so GT alone keeps 256 samples per tile.
constexpr double kMinTileRowBytes = 768;
/// Enough for a batch whose site groups reach every machine. Later batches spread each region.
constexpr uint32_t kLongBatchSpreadGroupCount = 32;
/// About the compressed BCF of one sample that fills an extent of the largest default size.
constexpr uint64_t kInputBytesPerFullExtent = uint64_t{3} << 20;
/// A smaller input is read faster from few large chunks than from many machines.
constexpr uint64_t kMinSpreadInputBytes = uint64_t{16} << 20;

/// In a smaller input of GT alone, a tile of the usual width is smaller than its site chunk, which
/// then sets the size of the parity, or so small that its file overhead counts.
constexpr uint64_t kMaxWidenedInputBytes = uint64_t{4} << 30;
constexpr uint32_t kMaxWidenedSamplesPerTile = 2048;

constexpr double kMaxDefaultExtentBytes = 1 << 20;
/// At 200 MB/s and 8 ms per seek, a genome then gets 0.72 of the rate instead of 0.40.
constexpr double kRotatingExtentFactor = 4;
/// Shorter extents lose more than 3% of a sample scan to whole-page reads.
constexpr double kMinSpreadExtentBytes = 128 << 10;
/// A batch with fewer tiles than machines puts much of the load on few disks, above all on the
/// counterparts of lost tiles. It gets shorter extents, down to these sizes of extent and tile.
constexpr double kMinCoveringExtentBytes = 32 << 10;
constexpr double kMinCoveringTileBytes = 1 << 20;
/// Smaller tiles lose more to indexes and page padding than a full stripe saves in parity.
constexpr double kMinTileBytes = 64 << 10;

uint32_t divide_rounding_up(uint32_t dividend, uint32_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

/// Returns a count from `min_count` to 1.5 times `count` whose tiles leave few stripe slots empty.
double fit_count_to_stripes(double count, double min_count, double tiles_per_group,
                            double data_slot_count) {
  const auto get_cost = [&](double candidate) {
    const double stripe_count = candidate * tiles_per_group / data_slot_count;
    constexpr double kDeviationWeight = 0.2;
    return (std::ceil(stripe_count) / stripe_count) +
           (kDeviationWeight * std::abs(candidate - count) / count);
  };
  double best_count = count;
  for (int step = -static_cast<int>(data_slot_count); step <= data_slot_count; ++step) {
    const double candidate = count + step;
    if (candidate < min_count || candidate > 1.5 * count) continue;
    if (get_cost(candidate) < get_cost(best_count)) best_count = candidate;
  }
  return best_count;
}

/// The codec pads a tile's samples to whole vectors. Returns more groups if that saves a tenth of
/// its work.
uint32_t fit_count_to_vectors(uint32_t sample_count, uint32_t group_count) {
  constexpr uint32_t kVectorSampleCount = 64;
  const uint32_t vector_count = divide_rounding_up(sample_count, group_count * kVectorSampleCount);
  if (vector_count == 1) return group_count;
  const uint32_t narrower_count =
      divide_rounding_up(sample_count, (vector_count - 1) * kVectorSampleCount);
  const bool saves_work =
      narrower_count * (vector_count - 1) * 10 <= group_count * vector_count * 9;
  return saves_work ? narrower_count : group_count;
}

/// Returns the fewest groups whose tiles fill whole stripes together with their site chunk.
uint32_t choose_widened_group_count(const GeometryParameters& parameters) {
  const uint32_t chunk_count =
      divide_rounding_up(parameters.sample_count, kMaxWidenedSamplesPerTile) + 1;
  return divide_rounding_up(chunk_count, parameters.data_slot_count) * parameters.data_slot_count -
         1;
}

/// Returns the number of sample groups that gives each machine a tile. Narrow tiles reach more
/// machines without the read amplification of short extents.
uint32_t choose_spread_group_count(const GeometryParameters& parameters) {
  const uint64_t site_group_count =
      std::max<uint64_t>(1, parameters.input_size_bytes.value_or(UINT64_MAX) /
                                (kInputBytesPerFullExtent * parameters.sample_count));
  return std::max<uint32_t>(std::min(parameters.machine_count, kLongBatchSpreadGroupCount),
                            parameters.machine_count / site_group_count);
}

uint32_t choose_group_count(const GeometryParameters& parameters) {
  const uint32_t sample_count = parameters.sample_count;
  if (parameters.samples_per_tile != 0)
    return divide_rounding_up(sample_count, parameters.samples_per_tile);
  const uint32_t group_count = divide_rounding_up(sample_count, kDefaultSamplesPerTile);
  const uint64_t input_size_bytes = parameters.input_size_bytes.value_or(UINT64_MAX);
  if (parameters.cell_size_bytes * kDefaultSamplesPerTile < kMinTileRowBytes &&
      input_size_bytes < kMaxWidenedInputBytes) {
    return std::min(group_count, choose_widened_group_count(parameters));
  }
  if (input_size_bytes < kMinSpreadInputBytes) return group_count;
  const auto max_spread_count =
      static_cast<uint32_t>(sample_count * std::min(1 / kMinDefaultSamplesPerTile,
                                                    parameters.cell_size_bytes / kMinTileRowBytes));
  return fit_count_to_vectors(
      sample_count,
      std::max(group_count, std::min(choose_spread_group_count(parameters), max_spread_count)));
}

}  // namespace

std::vector<uint32_t> choose_sample_groups(const GeometryParameters& parameters) {
  GeometryParameters batch = parameters;
  if (batch.input_size_bytes) *batch.input_size_bytes *= batch.part_count;
  return make_sample_groups(batch.sample_count, choose_group_count(batch));
}

std::vector<uint32_t> make_sample_groups(uint32_t sample_count, uint32_t group_count) {
  std::vector<uint32_t> starts;
  for (uint64_t group = 0; group <= group_count; ++group) {
    starts.push_back(static_cast<uint32_t>(group * sample_count / group_count));
  }
  return starts;
}

double SiteGroupCutter::choose_group_size(double batch_size_bytes) const {
  const double sample_count = parameters_.sample_count;
  if (parameters_.extent_size_bytes != 0) {
    return static_cast<double>(parameters_.extent_size_bytes) * sample_count;
  }
  const double max_group_bytes =
      (parameters_.has_rotating_disks ? kRotatingExtentFactor : 1) *
      std::min(kMaxDefaultExtentBytes * sample_count,
               static_cast<double>(parameters_.max_tile_size_bytes) * sample_group_count_);
  const double min_count = std::ceil(batch_size_bytes / max_group_bytes);
  const double machine_count =
      divide_rounding_up(parameters_.machine_count, parameters_.part_count);
  const double spread_count =
      std::min(machine_count, batch_size_bytes / (kMinSpreadExtentBytes * sample_count));
  const double covering_count =
      std::min({machine_count / sample_group_count_,
                batch_size_bytes / (kMinCoveringExtentBytes * sample_count),
                batch_size_bytes / (kMinCoveringTileBytes * sample_group_count_)});
  const double stripe_filling_count =
      std::min(static_cast<double>(parameters_.data_slot_count), batch_size_bytes / kMinTileBytes) /
      sample_group_count_;
  const double count =
      std::floor(std::max({1.0, min_count, spread_count, covering_count, stripe_filling_count}));
  return batch_size_bytes / fit_count_to_stripes(count, std::max(min_count, count * 0.7),
                                                 sample_group_count_, parameters_.data_slot_count);
}

double SiteGroupCutter::estimate_batch_size() const {
  const double size_bytes = finished_size_bytes_ + group_size_bytes_;
  const auto total_input_bytes = static_cast<double>(*parameters_.input_size_bytes);
  return size_bytes * std::max(1.0, total_input_bytes / std::max(input_size_bytes_, 1.0));
}

double SiteGroupCutter::get_target_size() const {
  if (!parameters_.input_size_bytes) {
    // Groups grow in steps with what has been read, so that many have the same size.
    const double size_bytes = std::max(finished_size_bytes_, 1.0);
    const double guessed_size_bytes = std::pow(4.0, std::ceil(std::log2(size_bytes) / 2));
    constexpr double kMinGuessedTileBytes = 256 << 10;
    return choose_group_size(std::max(
        guessed_size_bytes,
        kMinGuessedTileBytes * std::max<double>(sample_group_count_, parameters_.data_slot_count)));
  }
  const double batch_size_bytes = estimate_batch_size();
  const double group_size_bytes =
      planned_group_size_bytes_ ? *planned_group_size_bytes_ : choose_group_size(batch_size_bytes);
  const double remaining_bytes = batch_size_bytes - finished_size_bytes_;
  const double remaining_count = std::round(remaining_bytes / group_size_bytes);
  return remaining_count < 2 ? HUGE_VAL : remaining_bytes / remaining_count;
}

bool SiteGroupCutter::add_block(uint32_t site_count, uint64_t encoded_size_bytes,
                                double input_size_bytes) {
  const double block_size_bytes = std::max(1.0, static_cast<double>(encoded_size_bytes));
  input_size_bytes_ += input_size_bytes;
  group_size_bytes_ += block_size_bytes;
  group_site_count_ += site_count;
  // The group ends at the block boundary that is nearest to its target.
  if (group_size_bytes_ + (block_size_bytes / 2) < get_target_size() &&
      group_site_count_ + site_count <= kMaxGroupSiteCount) {
    return false;
  }
  if (parameters_.input_size_bytes && !planned_group_size_bytes_) {
    planned_group_size_bytes_ = choose_group_size(estimate_batch_size());
  }
  end_group();
  return true;
}

void SiteGroupCutter::end_group() {
  finished_size_bytes_ += group_size_bytes_;
  group_size_bytes_ = 0;
  group_site_count_ = 0;
}

}  // namespace fidelis
