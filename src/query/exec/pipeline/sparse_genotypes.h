#pragma once

#include <deque>
#include <memory>

#include "codec/sparse/genotype_page.h"
#include "executor/sparse_read.h"
#include "query/exec/pipeline/batch_context.h"
#include "query/exec/pipeline/site_stream.h"

namespace fidelis {

/// One read of a GT section.
struct SparseGenotypeRead {
  /// Null once it has ended.
  std::shared_ptr<SparseRead> read;
  RankRange ranks;
  uint64_t size_bytes = 0;
  /// Of the pages.
  uint32_t site_count = 0;
  ChunkFragments fragments;
  /// One per tile of the chunk; empty after a failure.
  std::deque<TileGenotypes> tiles;
};

/// Reads the GT section of one sparse chunk for the TileStreams of its tiles, which read their own
/// chunks after any failure. Use it on the scan's control thread.
class SparseGenotypeSource {
 public:
  /// Returns one element per tile of the plan, which is null where no sparse chunk serves the scan.
  /// The others are reading their index. `selection` is filled in before their other methods.
  static std::vector<std::shared_ptr<SparseGenotypeSource>> open_sources(
      BatchContext& context, uint32_t site_group_index, const SiteSelection& selection);

  SparseGenotypeSource(BatchContext& context, const proto::LocatedSparseSlot& chunk,
                       const SiteSelection& selection);

  bool is_opening() const { return index_read_ != nullptr; }
  /// False while it is opening, and after a failure.
  bool is_usable() const { return extent_ != nullptr; }
  size_t get_tile_index(const TileSamples& samples) const {
    return samples.sample_group_index - chunk_.slot().first_sample_group_index();
  }

  /// These two require is_usable(). Returns one tile's share of the bytes of the selection.
  uint64_t measure_tile_selection() const;
  /// The tiles share the read of equal `ranks`. This must outlive it.
  std::shared_ptr<const SparseGenotypeRead> start_read(RankRange ranks);

 private:
  void open_index(const Result<Buffer>& bytes);
  std::vector<SparsePage> select_pages(RankRange ranks) const;
  Status split_pages(std::span<const SparsePage> pages, SparseGenotypeRead& read) const;

  BatchContext& context_;
  const proto::LocatedSparseSlot& chunk_;
  const SiteSelection& selection_;
  std::shared_ptr<SparseRead> index_read_;
  std::shared_ptr<const SparseIndex> index_;
  const SparseExtent* extent_ = nullptr;
  std::weak_ptr<SparseGenotypeRead> latest_read_;
};

}  // namespace fidelis
