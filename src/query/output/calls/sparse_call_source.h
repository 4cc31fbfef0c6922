#pragma once

#include <array>
#include <optional>

#include "codec/packed_genotypes.h"
#include "query/output/calls/call_frame.h"
#include "query/output/calls/carrier_chunks.h"

namespace fidelis {

/// Reads the frames of a request from the pages of one carrier section, and applies the masks and
/// the selection of samples. Not thread-safe.
class SparseCallSource {
 public:
  /// All arguments must outlive the source. With `keeps_blocks`, a block that two frames share is
  /// decoded once.
  SparseCallSource(TaskExecutor& executor, const CallBatch& batch, const CarrierChunk& chunk,
                   bool keeps_blocks);
  SparseCallSource(SparseCallSource&&) = delete;

  /// Adds the pages of a site to the next read, and returns the bytes of those that are new.
  uint64_t plan_site(uint32_t site_index, bool is_likely_common);
  /// Starts to read the planned pages.
  void start_read();
  /// Returns false once the chunk cannot serve the request, for any reason.
  bool wait_for_pages();
  /// Call it after wait_for_pages(). If it returns false, the calls that `sink` has got are void,
  /// and both methods must be called again. Errors: only the sink's.
  Result<bool> read_frame(const CallFrame& frame, CallStorage& storage, const CarrierSink& sink);

 private:
  uint64_t plan_page(size_t extent_index, uint32_t site_index);
  /// Errors: kNotFound, after planning a page that has not been read; kCorruption.
  Result<ByteSpan> open_page(const SparsePage& page);
  /// Sets `ranks_` to the elements of `carriers` that are selected and have the allele, unless it
  /// returns true because those are all.
  bool select_ranks(const SiteCarriers& carriers, uint32_t allele_index);
  /// Copies those carriers, and their cells in `fields_`, to `arena`.
  std::span<const uint32_t> copy_carriers(const SiteCarriers& carriers, bool selects_all,
                                          ScratchArena& arena);

  TaskExecutor& executor_;
  const CallBatch& batch_;
  const CarrierChunk& chunk_;
  const bool keeps_blocks_;
  /// The index in ScanBatch::sample_names of each sample of the chunk, or kUnselected. Empty if all
  /// are selected.
  std::vector<uint32_t> output_samples_;
  /// Per element of FetchedFields::field_ids, its index in CallBatch::field_ids.
  std::vector<size_t> column_indexes_;

  std::vector<SparsePage> planned_pages_;
  /// By extent.
  std::array<SparsePage, kCarrierExtentCount> latest_pages_;
  SparseFuture read_;
  /// One element per read.
  std::vector<ChunkFragments> fragments_;
  bool has_failed_ = false;
  CarrierReader reader_;

  ScratchArena genotype_arena_;
  GenotypePacker packer_;
  std::vector<uint32_t> ranks_;
  std::vector<FieldCells> fields_;
};

}  // namespace fidelis
