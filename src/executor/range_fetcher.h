#pragma once

#include <algorithm>
#include <list>
#include <map>
#include <memory>
#include <stop_token>
#include <vector>

#include "executor/chunk_transfer.h"
#include "executor/cost_model.h"
#include "executor/disk_speeds.h"
#include "executor/event_loop.h"
#include "executor/link_share.h"
#include "executor/range_read.h"
#include "executor/scan_resources.h"
#include "executor/task_request.h"

namespace fidelis {

struct ReadOrder {
  /// The fraction of its batch that the output passes before it needs the read. Reads that exceed
  /// the scan's share of the link are sent in this order.
  double output_fraction = 0;
  /// An earlier read whose pages are not requested again, or null.
  std::shared_ptr<RangeRead> predecessor;
  /// As in proto::ChunkRead.
  uint32_t amplification = 1;
  EdgeTrim trim;
  /// For a task: about the pages that its node reads.
  uint64_t input_bytes = 0;
};

/// Reads verified byte ranges from nodes, and sends them tile tasks. Between two flushes, a node
/// gets one request for all its reads and one for all its tasks, unless they are large. It never
/// retries. Use it on the scan's control thread.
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

  /// Asks the node of `location` to verify the chunk, or its stripe if that node decodes it.
  void report_corruption(const ChunkLocation& location);

  /// Returns "" for an unknown node.
  std::string get_machine(uint32_t node_id) const;

  /// Returns the load of `node_id`, or the median load for an unknown node.
  SourceLoad get_source_load(uint32_t node_id);
  const DiskSpeeds& get_disk_speeds() const { return disk_speeds_; }

  /// Queues a read of the sorted, disjoint `ranges`. `callback` runs as a later event, with each
  /// range inside one fragment. Errors: kCorruption; kNotFound; those of the RPC.
  std::shared_ptr<RangeRead> start_read(const ChunkLocation& location,
                                        std::span<const ByteRange> ranges,
                                        FragmentsCallback callback, ReadOrder order = {});

  /// Queues `task`, whose result is expected to have `size_bytes`. `callback` runs as a later
  /// event, with a verified result. Errors: those of start_read() and of run_tile_task().
  std::shared_ptr<TaskRead> start_task(const ChunkLocation& location, uint32_t index_size_bytes,
                                       std::shared_ptr<const proto::TileTask> task,
                                       uint64_t size_bytes,
                                       std::function<void(TaskOutcome)> callback,
                                       const ReadOrder& order);

  /// Keeps later reads out of the requests of the queued ones, which then do not wait for them.
  void close_requests();

  /// Sends the queued reads, as far as this scan's share of the link allows.
  void flush_requests();

  /// Marks unresponsive nodes as suspect, and cancels the requests that no read waits for.
  void check_requests(Duration inactivity_timeout);

  /// Returns the bytes of the requests that have not finished, sent or not.
  uint64_t get_backlog_bytes() const { return pending_bytes_ + unsent_bytes_; }

  /// Asks the nodes with a request from before `start_time` whether their disks have become slow.
  void probe_late_nodes(TimePoint start_time);

  /// Whether a request from before `start_time` is pending, or one to a suspect or slow node.
  bool has_late_request(TimePoint start_time) const {
    return stalled_bytes_ > 0 || (!calls_.empty() && calls_.front().start_time < start_time);
  }

  /// Returns the age of the oldest request, apart from those of 3 machines or one rack.
  /// A longer wait for more machines is due to the client or the whole cluster.
  Duration get_common_request_age(TimePoint now) const;

 private:
  /// A request that can still take parts.
  struct OpenRequest {
    /// One per part.
    std::vector<std::weak_ptr<NodeRead>> reads;
    /// Of the response; an estimate for tasks.
    uint64_t size_bytes = 0;
    /// What the node reads for it.
    uint64_t input_bytes = 0;
    /// The least of its parts'.
    double output_fraction = 0;
    /// Its parts are pages that a decoder has delegated. They wait for the delegate's reads of
    /// sources, so no read of a source may wait for them: in one request, or for the link.
    bool is_delegated = false;
  };
  struct Node {
    proto::NodeEndpoint endpoint;
    std::shared_ptr<NodeHealth> health;
    OpenRequest open_reads;
    PageRequest page_request;
    OpenRequest open_tasks;
    std::vector<TaskPart> task_parts;
    /// The input of all the requests that have not finished, sent or not.
    uint64_t backlog_bytes = 0;
    /// Of the calls that have been sent and not finished.
    uint64_t pending_bytes = 0;
    /// As of the latest check.
    Duration inactivity{};
    /// Whether this scan has chosen another source because the node was suspect.
    bool was_avoided = false;
  };
  struct Call;
  using CallIterator = std::list<Call>::iterator;
  struct Call {
    Node* node;
    /// Emptied when the call is cancelled.
    std::vector<std::weak_ptr<NodeRead>> reads;
    /// Of the response; an estimate for a task.
    uint64_t size_bytes = 0;
    uint64_t input_bytes = 0;
    std::function<void(CallIterator)> send_request;
    bool is_delegated = false;
    /// Larger reads from the node are then likely to follow.
    bool reads_tile_pages = false;
    /// These are set when the call is sent.
    TimePoint start_time;
    std::stop_source stop_source;
    /// Of the node while this call was pending, as far as the checks saw it.
    Duration longest_inactivity{};

    bool has_waiting_read() const {
      return !std::ranges::all_of(reads, &std::weak_ptr<NodeRead>::expired);
    }
  };

  /// Probes a slow disk, so that its recovery is noticed while reads avoid it.
  bool check_slow_disk(Node& node);
  void add_part(Node& node, OpenRequest& request, std::weak_ptr<NodeRead> read, uint64_t size_bytes,
                const ReadOrder& order);
  void close_page_request(Node& node);
  void close_task_request(Node& node);
  Call& queue_call(Node& node, OpenRequest& request,
                   std::function<void(CallIterator)> send_request);
  void send_call(Call unsent_call);
  /// Sends `message`. Runs `verify` on the reply on an I/O thread, and then `deliver` with the call
  /// and the result of `verify` as an event.
  template <typename Response, typename Request, typename Verify, typename Deliver>
  void send_message(CallIterator call, Request message, Verify verify, Deliver deliver);
  /// Removes `call`, and records its outcome in the node's health and statistics.
  Call finish_call(CallIterator call, Duration latency, Duration node_time, const Status& status);
  void deliver_pages(const Call& call, const PageRequest& request, Result<PartResults> results);
  void deliver_tasks(const Call& call, std::span<const TaskPart> parts,
                     Result<std::vector<TaskReply>> replies);
  void record_bytes(const Node& node, ChunkKind kind, uint64_t size_bytes);
  /// Reports a corrupt chunk to its node. Returns `error` with the node's name.
  Error record_error(const Node& node, const ChunkKey& chunk, const ChunkAccess& access,
                     Error error);
  void detect_unresponsive_nodes(Duration inactivity_timeout);

  ScanResources& resources_;
  Transport& transport_;
  const std::shared_ptr<EventLoop> loop_;
  const proto::TrafficClass traffic_class_;
  const uint32_t scan_id_;
  ScanStats& stats_;
  std::map<uint32_t, Node> nodes_;
  DiskSpeeds disk_speeds_;
  /// Those with an open request.
  std::vector<Node*> queued_nodes_;
  /// By ReadOrder::output_fraction.
  std::multimap<double, Call> unsent_calls_;
  /// Of those and of the open requests.
  uint64_t unsent_bytes_ = 0;
  /// Those that have been sent, oldest first.
  std::list<Call> calls_;
  uint64_t pending_bytes_ = 0;
  /// The part of `pending_bytes_` that suspect and slow nodes owed at the last check.
  uint64_t stalled_bytes_ = 0;
  /// The part of `pending_bytes_` that delegates owe.
  uint64_t delegated_bytes_ = 0;
  LinkShare link_share_;
};

}  // namespace fidelis
