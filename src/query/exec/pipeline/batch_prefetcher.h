#pragma once

#include <deque>
#include <optional>

#include "base/byte_budget.h"
#include "query/exec/pipeline/batch_stream.h"

namespace fidelis {

/// Fills the RowQueue of one batch from its BatchStream. It requests windows as far ahead as the
/// batch's byte budget allows, and forms slabs while the queue needs rows. Use it on the scan's
/// control thread.
class BatchPrefetcher {
 public:
  BatchPrefetcher(FetchContext& fetch, const ScanRequest& request, const BatchPlan& plan,
                  const BatchLimits& limits, const ScanLimits& scan_limits);

  /// Takes every step whose input has arrived.
  void advance_stream();

  RowQueue& get_rows() { return rows_; }
  uint64_t get_estimated_site_count() const { return stream_.get_estimated_site_count(); }

 private:
  struct Window {
    uint32_t end_rank;
    ByteBudget::Reservation reservation;
    /// Set once the window is released.
    std::weak_ptr<const BatchSlab> last_slab;
  };

  /// These two return whether they have taken a step.
  bool request_windows();
  bool produce_slab();

  BatchContext context_;
  const uint64_t target_queue_bytes_;
  RowQueue rows_;
  BatchStream stream_{context_};
  /// The compressed bytes of `windows_`. Its capacity follows the measured size of a read.
  ByteBudget prefetch_budget_{0};
  /// Requested and not released.
  std::deque<Window> windows_;
  /// The latest released window, while its slabs keep its bytes. The next window then reuses their
  /// memory, which saves a wide scan a third of its buffers.
  std::optional<Window> decoding_window_;
  /// Of all the windows so far.
  uint64_t requested_site_count_ = 0;
};

}  // namespace fidelis
