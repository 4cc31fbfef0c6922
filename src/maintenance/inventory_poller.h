#pragma once

#include <map>
#include <span>

#include "catalog/node_registry.h"
#include "maintenance/call_group.h"
#include "maintenance/damage_recorder.h"
#include "maintenance/event_queue.h"
#include "maintenance/placement/stripe_table.h"
#include "model/record_content.h"
#include "proto/node.pb.h"

namespace fidelis {

/// Keeps a StripeTable's inventories current. It asks a node when its heartbeat shows a change or
/// stops, on request, and every 20 s; a node that does not answer, or whose heartbeats stay absent,
/// is unreachable. Use it on the thread that runs `events`.
class InventoryPoller {
 public:
  InventoryPoller(RpcClient& rpc_client, EventQueue& events, StripeTable& table,
                  DamageRecorder& damage_recorder)
      : rpc_client_(rpc_client),
        events_(events),
        table_(table),
        damage_recorder_(damage_recorder),
        calls_(rpc_client) {}

  /// Starts the requests that are due. `revision` is that of the catalog that the table reflects,
  /// and `erasure_revision` is its find_erasure_revision().
  void poll_nodes(std::span<const NodeStatus> nodes, int64_t revision, int64_t erasure_revision);

  /// Makes poll_nodes() send the node a new request.
  void request_poll(uint32_t node_id) { states_[node_id].is_poll_requested = true; }

  /// As request_poll(), unless a request has been sent at `revision` or later.
  void request_revision(uint32_t node_id, int64_t revision) {
    if (states_[node_id].poll_revision < revision) request_poll(node_id);
  }

  /// As request_poll(), unless a request has just been sent. With `has_short_timeout`, the node is
  /// unreachable after 1 s without a keepalive.
  void request_liveness_check(uint32_t node_id, bool has_short_timeout);
  /// Whether a node counts as reachable, but such a check of it has not ended.
  bool is_liveness_in_doubt(uint32_t node_id);
  /// The same for any node of its labelled rack, all of which are checked when one fails.
  bool is_rack_in_doubt(uint32_t node_id);

  /// Makes poll_nodes() send every node a new request, except those known to be down. Returns a
  /// number that get_completed_refresh() reaches once all of them have ended.
  uint64_t request_refresh() { return ++requested_refresh_; }
  uint64_t get_completed_refresh() const { return completed_refresh_; }

  /// Whether most nodes have stalled disks, or had a moment ago. The cause is then a common one,
  /// and the nodes that return last need no repair.
  bool has_common_disk_stall() const { return Clock::now() < common_stall_end_time_; }

  /// Whether a drained node has just become unreachable, and its heartbeats have yet to show
  /// whether it is still running.
  bool has_undecided_retirement() const { return has_undecided_retirement_; }

  /// Errors: kUnavailable, naming the machines, if a node has been unreachable for at most
  /// `max_duration` although its heartbeats report a working disk. Others may reach it.
  Status check_heartbeating_nodes(std::span<const NodeStatus> nodes, Duration max_duration) const;

  /// Returns GetInventoryResponse.refuses_writes of the node's latest answer.
  bool refuses_writes(uint32_t node_id) { return states_[node_id].refuses_writes; }

  /// Returns what the node's event records held at its latest answer, in ascending order.
  std::span<const RecordContent> get_record_contents(uint32_t node_id) {
    return states_[node_id].record_contents;
  }

  /// Returns the nodes whose chunks or record contents have changed since the last call.
  std::vector<uint32_t> take_changed_node_ids() { return std::exchange(changed_node_ids_, {}); }

 private:
  struct NodeState {
    uint64_t incarnation_id = 0;
    uint64_t inventory_version = 0;
    uint64_t completed_refresh = 0;
    TimePoint poll_time;
    /// Of the last heartbeat before that poll, with a bounded age: this process may have been cut
    /// off.
    TimePoint heartbeat_time;
    int64_t poll_revision = 0;
    /// Set while the node's latest answer is that its disk is stalled.
    std::optional<TimePoint> disk_stall_time;
    /// The latest poll has failed with an error of the node's disk.
    bool has_disk_error = false;
    /// The latest poll has reached its timeout.
    bool has_timed_out = false;
    bool refuses_writes = false;
    bool is_poll_requested = false;
    bool has_short_timeout = false;
    bool is_polling = false;
    /// As in the latest request.
    bool is_drained = false;
    std::vector<RecordContent> record_contents;
  };

  /// Returns the reachable nodes with the rack label of `node_id`.
  std::vector<uint32_t> list_rack_peers(uint32_t node_id) const;
  void detect_common_disk_stall();
  bool is_poll_due(const NodeStatus& node, const NodeState& state) const;
  void start_poll(const NodeStatus& node, NodeState& state, int64_t revision,
                  int64_t erasure_revision);
  void apply_inventory(uint32_t node_id, const Result<proto::GetInventoryResponse>& response,
                       int64_t revision);

  RpcClient& rpc_client_;
  EventQueue& events_;
  StripeTable& table_;
  DamageRecorder& damage_recorder_;
  std::map<uint32_t, NodeState> states_;
  std::vector<uint32_t> changed_node_ids_;
  uint64_t requested_refresh_ = 1;
  uint64_t completed_refresh_ = 0;
  TimePoint common_stall_end_time_;
  bool has_undecided_retirement_ = false;
  CallGroup calls_;
};

}  // namespace fidelis
