#pragma once

#include <vector>

#include "codec/packed_genotypes.h"
#include "query/exec/pipeline/batch_plan.h"
#include "query/exec/pipeline/selected_sites.h"

namespace fidelis {

/// The packed GT of a slab. Its parts, which are runs of samples, may be written concurrently.
class PackedRows {
 public:
  PackedRows(const BatchPlan& plan, std::span<const SiteSlice> sites,
             std::span<const size_t> part_sample_counts);
  /// A complete copy of `row`.
  explicit PackedRows(const PackedRow& row);

  const Buffer& get_storage() const { return storage_; }
  PackedDestination get_destination(size_t part_index);
  /// Call it once, after all parts are written.
  void join_parts();

  /// These are complete after join_parts().
  std::span<const PackedRow> get_rows() const { return rows_; }

 private:
  struct Part {
    size_t first_word_index = 0;
    uint32_t first_sample_index = 0;
    std::vector<ListedCode> listed_codes;
  };

  std::vector<Part> parts_;
  std::vector<uint8_t> word_sample_counts_;
  Buffer storage_;
  std::vector<ListedCode> listed_codes_;
  std::vector<uint64_t> mask_failures_;
  std::vector<PackedRow> rows_;
};

}  // namespace fidelis
