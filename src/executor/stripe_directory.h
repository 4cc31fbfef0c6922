#pragma once

#include <map>
#include <memory>
#include <vector>

#include "executor/range_fetcher.h"

namespace fidelis {

/// A stripe's record, and the addresses of its nodes.
struct LocatedStripe {
  proto::Stripe stripe;
  std::shared_ptr<const NodeEndpoints> nodes;
};

/// Fetches the current records of stripes for one scan, in one call per batch for all the requests
/// between two flushes. Use it on the scan's control thread.
class StripeDirectory {
 public:
  using Callback = std::function<void(Result<std::shared_ptr<const LocatedStripe>>)>;

  StripeDirectory(ScanResources& resources, EventLoop& loop, RangeFetcher& fetcher)
      : resources_(resources), loop_(loop), fetcher_(fetcher) {}

  /// Runs `callback` as a later event, with a record that was requested at or after `min_time`.
  /// `batch` must outlive the directory. Errors: the coordinator's; kConflict when a withdrawal
  /// affects the scan.
  void fetch_stripe(const ScanBatch& batch, uint32_t stripe_index, TimePoint min_time,
                    Callback callback);

  void flush_requests();

 private:
  /// By stripe index.
  using Waiters = std::map<uint32_t, std::vector<Callback>>;
  struct Entry {
    std::shared_ptr<const LocatedStripe> record;
    TimePoint request_time;
  };

  void send_request(const ScanBatch& batch, Waiters waiters);
  Status store_response(const ScanBatch& batch, TimePoint request_time,
                        Result<proto::GetStripesResponse> reply);

  ScanResources& resources_;
  EventLoop& loop_;
  RangeFetcher& fetcher_;
  std::map<std::pair<const ScanBatch*, uint32_t>, Entry> entries_;
  std::map<const ScanBatch*, Waiters> queued_waiters_;
};

}  // namespace fidelis
