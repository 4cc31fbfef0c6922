#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "executor/range_fetcher.h"

namespace fidelis {

/// A stripe's record, and the addresses of its nodes.
struct LocatedStripe {
  proto::Stripe stripe;
  std::shared_ptr<const NodeEndpoints> nodes;
};

/// A data slot's site group index, and a tile's sample group index. They identify it in its batch.
using SlotGroups = std::pair<uint32_t, std::optional<uint32_t>>;

SlotGroups get_slot_groups(const proto::Slot& slot);

/// Fetches the current records of stripes for one scan, in one call per batch for all the requests
/// between two flushes. Use it on the scan's control thread.
class StripeDirectory {
 public:
  using Callback = std::function<void(Result<std::shared_ptr<const LocatedStripe>>)>;

  StripeDirectory(ScanResources& resources, EventLoop& loop, RangeFetcher& fetcher)
      : resources_(resources), loop_(loop), fetcher_(fetcher) {}

  /// Runs `callback` as a later event, with a record that was requested at or after `min_time`:
  /// that of `stripe_index`, or after a restripe that of the stripe which now has the data `slot`.
  /// `batch` must outlive the directory. Errors: the coordinator's; kConflict when a withdrawal
  /// affects the scan.
  void fetch_stripe(const ScanBatch& batch, uint32_t stripe_index, const proto::Slot& slot,
                    TimePoint min_time, Callback callback);

  /// Sets GetStripesRequest.follow_milliseconds in the next request for `batch`.
  void report_missed_version(const ScanBatch& batch, Duration follow_duration);

  void flush_requests();

 private:
  struct Waiter {
    SlotGroups groups;
    Callback callback;
  };
  /// By stripe index.
  using Waiters = std::multimap<uint32_t, Waiter>;
  using Records = std::vector<std::shared_ptr<const LocatedStripe>>;
  struct Entry {
    std::shared_ptr<const LocatedStripe> record;
    TimePoint request_time;
  };

  void send_request(const ScanBatch& batch, Waiters waiters);
  Result<Records> store_response(const ScanBatch& batch, TimePoint request_time,
                                 Result<proto::GetStripesResponse> reply);

  ScanResources& resources_;
  EventLoop& loop_;
  RangeFetcher& fetcher_;
  std::map<std::pair<const ScanBatch*, uint32_t>, Entry> entries_;
  std::map<const ScanBatch*, Waiters> queued_waiters_;
  std::map<const ScanBatch*, Duration> follow_durations_;
};

}  // namespace fidelis
