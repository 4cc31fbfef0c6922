#pragma once

#include <cstdint>
#include <optional>
#include <vector>

/// Cuts a batch into sample groups and site groups. journal/tile-geometry.md has the reasons.
namespace fidelis {

constexpr uint32_t kDefaultSamplesPerTile = 256;
constexpr uint32_t kMaxSamplesPerTile = 4096;
constexpr uint32_t kMaxGroupSiteCount = 4U << 20;

struct GeometryParameters {
  uint32_t sample_count = 0;
  uint32_t machine_count = 0;
  /// Data chunks per stripe.
  uint32_t data_slot_count = 0;
  /// Of the batch, whose parts are taken to be of equal size.
  uint32_t part_count = 1;
  /// Of one part; absent for a pipe.
  std::optional<uint64_t> input_size_bytes;
  /// The mean size of a cell in uncompressed BCF, from the first records.
  double cell_size_bytes = 0;
  /// Bounds the default extent size.
  uint64_t max_tile_size_bytes = 0;
  /// It changes neither the sample groups nor a batch whose extents are shorter than the default.
  bool has_rotating_disks = false;
  /// The settings; zero selects the default.
  uint32_t samples_per_tile = 0;
  uint64_t extent_size_bytes = 0;
};

/// Returns Manifest.sample_group_starts. The sizes of the groups differ by at most 1.
std::vector<uint32_t> choose_sample_groups(const GeometryParameters& parameters);
std::vector<uint32_t> make_sample_groups(uint32_t sample_count, uint32_t group_count);

/// Decides where site groups end, from the encoded sizes seen so far. When the input size is
/// known, the last group is as large as the others.
class SiteGroupCutter {
 public:
  SiteGroupCutter(const GeometryParameters& parameters, size_t sample_group_count)
      : parameters_(parameters), sample_group_count_(static_cast<double>(sample_group_count)) {}

  /// Adds a block of sites for all samples. Returns whether the site group ends after it.
  bool add_block(uint32_t site_count, uint64_t encoded_size_bytes, double input_size_bytes);
  /// Ends the site group before its target size.
  void end_group();

 private:
  /// Returns the size of a site group in a batch of `batch_size_bytes`.
  double choose_group_size(double batch_size_bytes) const;
  /// Returns the size at which the current group should end.
  double get_target_size() const;
  double estimate_batch_size() const;

  const GeometryParameters parameters_;
  const double sample_group_count_;
  double input_size_bytes_ = 0;
  double finished_size_bytes_ = 0;
  double group_size_bytes_ = 0;
  uint32_t group_site_count_ = 0;
  /// Fixed at the end of the first group, so that the groups stay alike.
  std::optional<double> planned_group_size_bytes_;
};

}  // namespace fidelis
