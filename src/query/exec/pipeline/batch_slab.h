#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "codec/site_cells.h"
#include "query/exec/pipeline/packed_rows.h"
#include "query/exec/pipeline/selected_sites.h"
#include "query/exec/pipeline/slab_input.h"

namespace fidelis {

/// The cells of all selected samples of one batch, for selected sites that fill whole codec units.
/// Row blocks are cut by position and by size, so they point into slabs; the workers of all the
/// blocks that need a slab decode it together, once. Thread-safe.
///
/// Call help_decode_stages(), wait_for_stages(), help_decode() and wait_for_cells(), in this order.
/// A worker that needs several slabs takes each step on all of them before the next.
class BatchSlab {
 public:
  BatchSlab(const BatchPlan& plan, std::vector<SiteSlice> sites,
            std::shared_ptr<const SlabInput> input, std::shared_ptr<const std::string> description);

  /// Such a slab is never decoded: split_block() replaces it by parts.
  bool has_deferred_pages() const;
  /// Returns a slab of some consecutive sites of this one, with decoded pages.
  std::shared_ptr<BatchSlab> make_part(std::vector<SiteSlice> sites) const {
    return std::make_shared<BatchSlab>(plan_, std::move(sites), input_, description_);
  }

  void help_decode_stages();
  Status wait_for_stages();
  void help_decode();
  /// Errors: kCorruption, which names the batch and the region.
  Status wait_for_cells();
  /// Whether a wait_for_cells() has succeeded.
  bool is_decoded() const { return is_decoded_; }
  /// Returns a decoded slab of the one site of `slice`, which is site `site_index` of this decoded
  /// slab. It shares neither cells, nor its page, nor compressed bytes with this one.
  std::shared_ptr<BatchSlab> copy_site(const SiteSlice& slice, uint32_t site_index) const;
  bool is_site_copy() const { return is_site_copy_; }
  std::span<const SiteSlice> get_sites() const { return sites_; }

  /// Complete after wait_for_cells().
  CellBlock& get_cells() { return cells_; }
  /// As BatchRows::site_slots.
  std::vector<uint8_t*>& get_site_slots() { return site_slots_; }
  /// Null unless BatchPlan::packs_genotypes is set; the cells then have no columns.
  const std::shared_ptr<PackedRows>& get_packed_rows() const { return packed_rows_; }
  size_t get_job_count() const { return input_->jobs.size(); }
  uint32_t get_site_count() const { return cells_.site_count; }
  uint64_t get_size_bytes(const RowSizeModel& model) const {
    return sum_slice_sizes(sites_, model);
  }

 private:
  void allocate_cells();
  void allocate_packed_rows();
  void lay_out_columns();
  void lay_out_slots();
  void unite_formats();
  void split_columns();
  /// Whether the only job writes whole slots, and so needs no columns.
  bool decodes_slots() const;
  void populate_page(size_t page_index);
  Status run_job(size_t job_index) const;
  Status pack_job(size_t job_index, const TileInput& input,
                  const PackedDestination& destination) const;
  void find_fieldless_rows();
  void mask_fieldless_rows(size_t job_index) const;
  /// Fills `rows_by_removed_rules_`.
  void find_removed_rules();
  /// Replaces the mask failures of those rows by the failures of their other rules.
  Status undo_removed_rules(size_t job_index) const;
  Status describe_error(const Status& status) const;

  const BatchPlan& plan_;
  const std::vector<SiteSlice> sites_;
  const std::shared_ptr<const SlabInput> input_;
  const std::shared_ptr<const std::string> description_;
  SharedJobs jobs_;
  bool is_site_copy_ = false;
  std::atomic<bool> is_decoded_ = false;

  /// One job, which allocates the cells.
  SharedJobs allocation_job_;
  /// One per huge page of the cells.
  SharedJobs page_jobs_;
  /// One job, which completes `packed_rows_`.
  SharedJobs join_job_;
  std::vector<uint32_t> site_indexes_;
  CellBlock cells_;
  /// Only with has_site_slots(). It refers to the three vectors, or to the only page.
  SiteCells site_cells_;
  std::vector<uint8_t*> site_slots_;
  std::vector<FieldShape> format_shapes_;
  std::vector<uint32_t> format_indexes_;
  std::shared_ptr<PackedRows> packed_rows_;
  /// The packed rows from which an erasure has removed all fields of some rules. Bit i of a key
  /// stands for kMaskRules[i].
  std::map<uint32_t, std::vector<uint32_t>> rows_by_removed_rules_;
  /// With AbsentMaskField::kMask, the packed rows that lack all fields of a rule.
  std::vector<uint32_t> fieldless_rows_;
  /// Some columns of `cells_`, for the fields that come from different chunks. By first FieldId.
  std::map<FieldId, CellBlock> partial_cells_;
};

}  // namespace fidelis
