#pragma once

#include <functional>
#include <span>
#include <vector>

#include "codec/packed_genotypes.h"
#include "codec/tile_reader.h"
#include "proto/tile_task.pb.h"

/// The cells that a tile task selects.
namespace fidelis {

/// A whole tile, because only tasks can read one that holds a withdrawn sample.
inline constexpr uint32_t kMaxTaskSiteCount = 4U << 20;

/// These take ascending indexes, relative to the tile.
void set_task_sites(std::span<const uint32_t> site_indexes, proto::TileTask& task);
void set_task_samples(std::span<const uint32_t> sample_indexes, uint32_t tile_sample_count,
                      proto::TileTask& task);

/// The `removed_fields` of a valid task.
struct RemovedTaskFields {
  /// Sets `cells.omitted_fields`. `site_indexes` are those of `cells`, and among the task's.
  void mark_fields(std::span<const uint32_t> site_indexes, CellBlock& cells) const;

  /// Null for no field.
  const proto::TileTask* task = nullptr;
  std::span<const uint32_t> task_site_indexes = {};
};

/// Owns the lists of a TileSelection.
struct TaskSelection {
  /// Errors: kInvalidArgument for malformed runs, field IDs or removed fields, or too many sites.
  static Result<TaskSelection> expand_task(const proto::TileTask& task, uint32_t tile_sample_count);

  TileSelection get_view() const { return {site_indexes, sample_indexes, field_ids}; }

  std::vector<uint32_t> site_indexes;
  std::vector<uint32_t> sample_indexes;
  std::vector<FieldId> field_ids;
  /// Indexes into `sample_indexes`.
  std::vector<uint32_t> hidden_sample_indexes;
};

/// Removes and returns the leading `site_indexes` that are below the next multiple of
/// `unit_site_count`.
std::span<const uint32_t> take_unit_sites(std::span<const uint32_t>& site_indexes,
                                          uint32_t unit_site_count);

/// Returns the number of sites in the codec units that hold `site_indexes`.
uint64_t count_unit_sites(const TileReader& reader, std::span<const uint32_t> site_indexes,
                          uint32_t unit_site_count);

/// Returns the share of the compressed units of `selection` that belongs to its samples and to
/// `site_count` sites. `selection` needs only one site of each unit.
uint64_t count_useful_bytes(const TileReader& reader, const TileSelection& selection,
                            uint32_t site_count, uint32_t unit_site_count);

/// The input of an operator on cells.
struct SelectedTile {
  /// `site_indexes` are those of `cells` in the tile.
  using SliceVisitor =
      std::function<Status(std::span<const uint32_t> site_indexes, const CellBlock& cells)>;

  /// Decodes the selection in site order, in slices of whole codec units that fit the CPU's cache.
  /// The slices depend on the layout, but end only at multiples of `alignment_site_count`, which is
  /// a power of two.
  Status decode_slices(const SliceVisitor& visit_slice, uint32_t alignment_site_count = 1) const;

  using PackedVisitor = std::function<Status(std::span<const uint32_t> site_indexes,
                                             std::span<const uint16_t> allele_counts,
                                             std::span<const PackedRow> rows)>;
  /// As decode_slices(), for the stored GT alone, in a fraction of the time. No selected
  /// sample may be hidden.
  Status decode_packed_slices(FieldId genotype_id, const PackedVisitor& visit_slice) const;

  const TileReader& reader;
  TileSelection selection;
  const ChunkFragments& fragments;
  /// Among the selected samples. No result may depend on their cells; decode_slices() erases them.
  std::span<const uint32_t> hidden_sample_indexes;
  /// decode_slices() marks them.
  RemovedTaskFields removed_fields = {};
};

}  // namespace fidelis
