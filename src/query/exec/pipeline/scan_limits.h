#pragma once

#include <span>

#include "query/exec/pipeline/batch_plan.h"
#include "query/exec/pipeline/selected_sites.h"

/// Divides a scan's memory limit between the stages of the pipeline. Each stage takes what keeps
/// the disks and the cores busy, and the limit only caps that, so memory does not grow with the
/// length of a scan.
namespace fidelis {

struct BatchLimits {
  /// Caps the compressed bytes of all the windows that are requested or buffered.
  uint64_t max_prefetch_size_bytes = 0;
  /// The chunks that one window reads, and this batch's share of the disks or chunks to keep busy.
  uint64_t source_count = 0;
  double prefetch_source_count = 0;
  /// More than this does not keep the threads any busier.
  uint64_t decoder_prefetch_size_bytes = 0;
  /// Site groups whose indexes are read ahead of the windows.
  size_t open_group_count = 0;
  /// Site pages that are decoded ahead of the slabs.
  size_t decoded_page_count = 0;
  /// A site page of a larger decoded size is decoded in parts.
  uint64_t max_page_size_bytes = UINT64_MAX;
  /// A slab joins units up to the target, and splits a unit only past the maximum.
  uint64_t target_slab_size_bytes = 0;
  uint64_t max_slab_size_bytes = 0;
  /// Of all the staged tiles together.
  uint64_t max_stage_size_bytes = 0;
  /// Sizes this batch's part of a row.
  RowSizeModel row_model;
  /// Whether cutting the blocks needs only kSiteCore, and a block has about a page of sites. Its
  /// worker may then decode the other columns, which so never leave that core's cache.
  bool may_defer_site_columns = false;
  /// Whether pages get their INFO by site. Rows of several batches are merged one at a time, and
  /// would otherwise read two vectors per key and batch.
  bool interleaves_info = false;

  /// `min_read_bytes` is ReadSizer::get_min_tile_read_bytes().
  uint64_t get_prefetch_size(uint64_t min_read_bytes) const;
  /// The same throughout a scan, so that each window reuses the buffers of an earlier one.
  uint64_t get_window_size(uint64_t min_read_bytes) const;
  /// Caps the compressed site pages that are requested or buffered, unless there is only one.
  uint64_t get_max_site_read_size() const;
};

struct ScanLimits {
  /// One per batch.
  std::vector<BatchLimits> batches;
  /// Sizes a merged row from one batch's record.
  RowSizeModel row_model;
  /// Of a task of the pool.
  uint64_t target_block_size_bytes = 0;
  /// With BatchLimits::may_defer_site_columns, the worker splits its task into blocks of this size.
  uint64_t split_block_size_bytes = 0;
  /// Blocks that are queued or running in the pool, which other scans may share.
  size_t max_running_block_count = 0;
  /// More are submitted once they have fallen to this count, which still occupies every thread.
  size_t refill_running_block_count = 0;
  /// Bounds of the bytes of the blocks that have not been consumed.
  uint64_t min_output_size_bytes = 0;
  uint64_t max_output_size_bytes = 0;
  /// Of the sources of the parity decodes in progress.
  uint64_t parity_size_bytes = 0;
};

ScanLimits choose_scan_limits(std::span<const BatchPlan> plans, uint64_t memory_limit_bytes,
                              size_t node_count, size_t thread_count);

}  // namespace fidelis
