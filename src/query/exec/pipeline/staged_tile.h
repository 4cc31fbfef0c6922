#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/shared_jobs.h"
#include "codec/sparse/genotype_page.h"
#include "executor/source_read.h"
#include "operators/cells_operator.h"
#include "query/exec/pipeline/batch_plan.h"

namespace fidelis {

/// The compressed bytes of one tile, and the samples and fields to decode from them.
struct TileInput {
  std::shared_ptr<const SlotData> data;
  const TileSamples* samples = nullptr;
  std::span<const FieldId> field_ids;
  bool has_alternate_counts = false;
  /// When set, it replaces the bytes of `data`, and is decoded only for all the samples at once.
  std::shared_ptr<const CellsResult> cells;
  /// As BatchPlan::mask_fields.
  const CallFields* mask_fields = nullptr;
  /// When set, it replaces `data`, and the tile is not staged.
  std::shared_ptr<const TileGenotypes> genotypes;

  /// As TileReader::decode_cells(), into all sites of `output`, whose rows are adjacent.
  Status decode_cells(std::span<const uint32_t> site_indexes,
                      std::span<const uint32_t> sample_indexes, const CellBlock& output,
                      uint32_t first_output_sample) const;
  /// For one sample.
  bool can_decode_sample() const {
    return !cells && !genotypes && data->index.tile->has_sample_units();
  }
  /// As TileReader::decode_sample().
  Status decode_sample(std::span<const uint32_t> site_indexes, const SiteCells& output) const;
  /// As TileReader::decode_block().
  Result<CellBlock> decode_block(std::span<const uint32_t> site_indexes,
                                 std::span<const uint32_t> sample_indexes) const;
  /// As TileReader::decode_packed_genotypes().
  Status pack_genotypes(std::span<const uint32_t> site_indexes,
                        std::span<const uint32_t> sample_indexes,
                        const PackedDestination& destination) const;
  /// The same for `site_count` sites of `block`, a result of decode_block().
  /// Errors: those of flag_masked_samples().
  Status pack_block(const CellBlock& block, uint32_t first_site_index, uint32_t site_count,
                    const PackedDestination& destination) const;
};

/// Decoded cells of a tile whose unit is longer than the scan's slabs, which is the case when
/// the sample-major chunk stands in during a region scan. The unit is decoded once, and each
/// slab copies its sites. Thread-safe.
class StagedTile {
 public:
  StagedTile(TileInput input, std::vector<uint32_t> site_indexes);

  void help_decode();
  /// Call it after help_decode().
  Status wait_for_cells() { return jobs_.wait_for_jobs(); }

  /// Copies the staged sites from `first_site_index` on into all sites of `output`, which has the
  /// input's fields. Errors: kCorruption when a shape differs.
  Status copy_cells(uint32_t first_site_index, const CellBlock& output) const;
  /// Packs the GT of `site_indexes`, which are consecutive among the staged sites. `input` is
  /// that of the constructor, with any mask.
  Status pack_genotypes(const TileInput& input, std::span<const uint32_t> site_indexes,
                        PackedDestination destination) const;

 private:
  /// Returns the row of `first_site_index`, which `site_count` staged sites start with.
  size_t find_first_row(uint32_t first_site_index, size_t site_count) const;

  const TileInput input_;
  const std::vector<uint32_t> site_indexes_;
  size_t samples_per_job_;
  /// One per job.
  std::vector<CellBlock> parts_;
  SharedJobs jobs_;
};

/// Returns into how large groups to split a tile's samples, so that a long unit uses many cores.
size_t choose_samples_per_job(const TileInput& input, size_t site_count);

}  // namespace fidelis
