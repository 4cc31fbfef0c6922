#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "executor/range_fetcher.h"

namespace fidelis {

/// A stripe's record, and the addresses of its nodes.
struct LocatedStripe {
  proto::Stripe stripe;
  std::shared_ptr<const NodeEndpoints> nodes;
};

Error make_batch_withdrawal_error(const ScanBatch& batch);
Error make_sample_withdrawal_error();

/// Fetches the current records of stripes for one scan, in one call per batch for all the requests
/// between two flushes. Use it on the scan's control thread.
class StripeDirectory {
 public:
  using Callback = std::function<void(Result<std::shared_ptr<const LocatedStripe>>)>;

  StripeDirectory(ScanResources& resources, EventLoop& loop, RangeFetcher& fetcher,
                  const ScanRequest& request, ScanStats& stats)
      : resources_(resources),
        loop_(loop),
        fetcher_(fetcher),
        names_samples_(request.names_samples()),
        stats_(stats) {}

  /// Runs `callback` as a later event, with a record that was requested at or after `min_time`.
  /// `batch` must outlive the directory. Errors: the coordinator's; kFailedPrecondition when the
  /// record may no longer hold a sample that the request names.
  void fetch_stripe(const ScanBatch& batch, uint32_t stripe_index, TimePoint min_time,
                    Callback callback);

  void flush_requests();

  /// Whether a fetch has failed because the whole batch was withdrawn.
  bool is_batch_withdrawn(const ScanBatch& batch) const {
    return withdrawn_batches_.contains(&batch);
  }

 private:
  /// By stripe index.
  using Waiters = std::map<uint32_t, std::vector<Callback>>;
  struct Entry {
    std::shared_ptr<const LocatedStripe> record;
    TimePoint request_time;
  };

  struct StripeLookup {
    proto::GetStripesResponse response;
    bool has_withdrawn_samples = false;
    bool is_batch_withdrawn = false;
  };

  void send_request(const ScanBatch& batch, Waiters waiters);
  Status store_lookup(const ScanBatch& batch, TimePoint request_time, StripeLookup& lookup);

  ScanResources& resources_;
  EventLoop& loop_;
  RangeFetcher& fetcher_;
  const bool names_samples_;
  ScanStats& stats_;
  std::map<std::pair<const ScanBatch*, uint32_t>, Entry> entries_;
  std::map<const ScanBatch*, Waiters> queued_waiters_;
  /// The erased_sample_count up to which the batch's withdrawals have been checked.
  std::map<const ScanBatch*, uint32_t> checked_erasure_counts_;
  std::set<const ScanBatch*> withdrawn_batches_;
};

}  // namespace fidelis
