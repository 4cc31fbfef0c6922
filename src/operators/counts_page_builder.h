#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string_view>
#include <unordered_map>

#include "codec/sparse/counts_page.h"
#include "matrix/call_mask.h"

namespace fidelis {

/// The histograms of fewer samples are not much smaller than their cells.
inline constexpr uint32_t kMinCountsChunkSampleCount = 128;

/// Returns the grid of the counts pages of a batch that stores `batch_sample_count` samples.
MaskGrid choose_mask_grid(uint32_t batch_sample_count);

/// Makes the counts pages of one tile. Not thread-safe.
class CountsPageBuilder {
 public:
  /// `find_field` takes the name of a FORMAT key of the batch.
  CountsPageBuilder(const std::function<std::optional<FieldId>(std::string_view)>& find_field,
                    uint32_t batch_sample_count);

  /// Returns the page of 1 to kMaxCountsPageSiteCount sites of `cells`, which has all samples and
  /// fields of the tile.
  Bytes build_page(const CellBlock& cells, uint32_t first_site_index, uint32_t site_count);

 private:
  /// A sample's CallClass without its alleles: two levels of 3 bits, and the two depth flags.
  using CallState = uint8_t;

  /// These return false for a site with a call that fits no class.
  bool add_site(const CellBlock& cells, uint32_t site_index);
  bool add_levels(const CellBlock& cells, uint32_t site_index, const MaskRule& rule,
                  std::span<const uint32_t> minimums, uint32_t shift);
  bool add_any_genotypes(const FieldCells& genotypes);
  bool add_byte_pairs(const FieldCells& genotypes);
  bool add_calls(const TypedValue& genotype, CallState state, uint32_t call_count);
  void flag_zero_depths(const CellBlock& cells, uint32_t site_index);
  /// Returns kUncalled or kIrregular, or else an index of `writer_`.
  uint32_t classify_call(const TypedValue& genotype, CallState state);

  const MaskGrid grid_;
  CallFields fields_;
  uint32_t sample_count_ = 0;
  CountsPageWriter writer_;
  /// The results of classify_call() for short int8 genotypes, by their bytes and state.
  std::unordered_map<uint64_t, uint32_t> class_indexes_;
  /// Of the current site, by sample.
  std::vector<CallState> states_;
  ScratchArena arena_;
};

}  // namespace fidelis
