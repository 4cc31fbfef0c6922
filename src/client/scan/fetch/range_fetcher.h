#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "client/chunk_transfer.h"
#include "client/scan/fetch/event_loop.h"
#include "client/scan/fetch/link_share.h"
#include "client/scan/fetch/page_request.h"
#include "client/scan/scan_resources.h"

namespace fidelis {

struct ChunkLocation {
  ChunkKey chunk;
  ChunkKind kind = ChunkKind::kSampleMajor;
  uint32_t node_id = 0;
};

using FragmentsCallback = std::function<void(Result<ChunkFragments>)>;

/// A pending read of one chunk. Destroying it cancels the callback.
class RangeRead {
 public:
  /// Whether the node has failed or gone silent, so that the read may never finish.
  bool is_stalled() const { return health_->is_suspect(); }

 private:
  friend class RangeFetcher;

  std::shared_ptr<NodeHealth> health_;
  /// Empty once it has run.
  FragmentsCallback callback_;
  ChunkFragments fragments_;
  size_t pending_part_count_ = 0;
};

/// Reads verified byte ranges from nodes, with one request per node for all the reads between two
/// flushes. It never retries. Use it on the scan's control thread.
class RangeFetcher {
 public:
  RangeFetcher(ScanResources& resources, std::shared_ptr<EventLoop> loop,
               proto::TrafficClass traffic_class, ScanStats& stats);
  /// Cancels the pending requests.
  ~RangeFetcher();

  /// Records the addresses and liveness hints of a coordinator's response.
  void update_nodes(const NodeEndpoints& endpoints);

  /// Whether `node_id` is known and no failure of it is suspected.
  bool is_node_healthy(uint32_t node_id);

  /// Queues a read of the sorted, disjoint `ranges`. `callback` runs as a later event, with each
  /// range inside one fragment. Errors: kCorruption; kNotFound; those of the RPC.
  std::shared_ptr<RangeRead> start_read(const ChunkLocation& location,
                                        std::span<const ByteRange> ranges,
                                        FragmentsCallback callback);

  /// Sends the queued reads, oldest first, as far as this scan's share of the link allows.
  void flush_requests();

  /// Marks silent nodes as suspect, and cancels the requests that no read waits for.
  void check_requests(Duration silence_limit);

  /// Whether more machines than a stripe tolerates losing still owe a response to a request from
  /// before `start_time`.
  bool has_many_late_machines(TimePoint start_time) const;

 private:
  struct Node {
    proto::NodeEndpoint endpoint;
    std::shared_ptr<NodeHealth> health;
    PageRequest queued_request;
    /// One per part of `queued_request`.
    std::vector<std::weak_ptr<RangeRead>> queued_reads;
    /// Of the calls that have been sent and not finished.
    uint64_t pending_bytes = 0;
    /// Whether this scan has chosen another source because the node was suspect.
    bool was_avoided = false;
  };
  struct Call {
    Node* node;
    /// Emptied when the call is cancelled.
    std::vector<std::weak_ptr<RangeRead>> reads;
    std::shared_ptr<const PageRequest> request;
    TimePoint start_time;
    /// Empty until the call is sent.
    CancelFunction cancel;

    uint64_t get_size_bytes() const { return request->page_count * kPageBytes; }
  };

  void queue_call(Node& node);
  void send_call(std::list<Call>::iterator call);
  void finish_call(std::list<Call>::iterator call, Duration latency, Result<PartResults> results);
  void record_stats(const Call& call, Duration latency, const Result<PartResults>& results);
  static void finish_part(RangeRead& read, const Result<std::vector<Fragment>>& fragments);
  void detect_silent_nodes(Duration silence_limit);

  ScanResources& resources_;
  RpcClient& rpc_client_;
  const std::shared_ptr<EventLoop> loop_;
  const proto::TrafficClass traffic_class_;
  ScanStats& stats_;
  std::map<uint32_t, Node> nodes_;
  std::vector<Node*> queued_nodes_;
  /// Oldest first.
  std::list<Call> calls_;
  std::deque<std::list<Call>::iterator> unsent_calls_;
  uint64_t pending_bytes_ = 0;
  /// The part of `pending_bytes_` that suspect nodes owed at the last check; it loads no link.
  uint64_t stalled_bytes_ = 0;
  LinkShare link_share_;
};

}  // namespace fidelis
