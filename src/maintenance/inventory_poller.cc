#include "maintenance/inventory_poller.h"

#include <fmt/ranges.h>

#include "base/log.h"
#include "rpc/expired_servers.h"

namespace fidelis {
namespace {

constexpr Duration kInventoryTimeout = 20s;
constexpr Duration kShortInactivityTimeout = 1s;
/// Limits the polls that heartbeats and degraded reads cause.
constexpr Duration kMinPollInterval = 250ms;
/// Heartbeats do not show that a node still accepts calls.
constexpr Duration kMaxPollInterval = 20s;
constexpr Duration kHeartbeatTimeout = 15s;
/// A stopped node's last heartbeat may arrive this late through a relay.
constexpr Duration kMaxHeartbeatDelay = 5s;
constexpr Duration kMaxCommonStallDuration = 120s;
/// Nodes whose disks return together send their first heartbeats within this time.
constexpr Duration kStallRecoveryDuration = 5s;

}  // namespace

void InventoryPoller::poll_nodes(std::span<const NodeStatus> nodes, int64_t revision,
                                 int64_t erasure_revision) {
  uint64_t completed_refresh = requested_refresh_;
  has_undecided_retirement_ = false;
  for (const NodeStatus& node : nodes) {
    NodeState& state = states_[node.record.node_id()];
    // An older connection may still reach the node, but no client and no commit does.
    if (!node.is_live && has_expired_certificate(node.record.machine())) {
      apply_inventory(node.record.node_id(),
                      Error{ErrorCode::kUnavailable, "its certificate has expired"}, revision);
    }
    const bool is_poll_unanswered =
        state.is_polling &&
        rpc_client_.get_inactivity_duration(node.record.address()) >= kShortInactivityTimeout;
    if (state.has_short_timeout && is_poll_unanswered) {
      apply_inventory(node.record.node_id(),
                      Error{ErrorCode::kUnavailable, "it answers neither scans nor a poll"},
                      revision);
    }
    const NodeInventory* inventory = table_.get_inventories().find_node(node.record.node_id());
    table_.set_sends_heartbeats(node.record.node_id(),
                                node.is_live && node.inactivity_duration < kHeartbeatTimeout);
    has_undecided_retirement_ |= inventory->is_drained && inventory->unreachable_since &&
                                 !inventory->is_retired() &&
                                 Clock::now() - node.inactivity_duration <
                                     *inventory->unreachable_since + kMaxHeartbeatDelay;
    // Each poll of a node that only sends heartbeats would outlast the wait for a refresh.
    if (inventory->unreachable_since &&
        (!node.is_live || is_poll_unanswered || (state.is_polling && state.has_timed_out))) {
      state.completed_refresh = requested_refresh_;
    } else if (!state.is_polling && is_poll_due(node, state)) {
      start_poll(node, state, revision, erasure_revision);
    }
    completed_refresh = std::min(completed_refresh, state.completed_refresh);
  }
  completed_refresh_ = std::max(completed_refresh_, completed_refresh);
  detect_common_disk_stall();
}

void InventoryPoller::detect_common_disk_stall() {
  const TimePoint now = Clock::now();
  size_t stalled_count = 0;
  size_t reachable_count = 0;
  for (const auto& [node_id, inventory] : table_.get_inventories().get_nodes()) {
    const std::optional<TimePoint>& stall_time = states_[node_id].disk_stall_time;
    stalled_count += stall_time && now < *stall_time + kMaxCommonStallDuration;
    reachable_count += inventory.is_reachable();
  }
  if (stalled_count > reachable_count) common_stall_end_time_ = now + kStallRecoveryDuration;
}

Status InventoryPoller::check_heartbeating_nodes(std::span<const NodeStatus> nodes,
                                                 Duration max_duration) const {
  std::set<std::string> machines;
  for (const NodeStatus& node : nodes) {
    const auto state = states_.find(node.record.node_id());
    const NodeInventory* inventory = table_.get_inventories().find_node(node.record.node_id());
    if (node.is_live && node.heartbeat.is_writable() && state != states_.end() &&
        !state->second.has_disk_error && inventory->unreachable_since &&
        Clock::now() - *inventory->unreachable_since <= max_duration) {
      machines.insert(node.record.machine());
    }
  }
  if (machines.empty()) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the maintenance leader cannot tell whether chunks are lost: it does not reach "
                    "machines=[{}], which send heartbeats. Repair their network, or stop them",
                    fmt::join(machines, ", "));
}

void InventoryPoller::request_liveness_check(uint32_t node_id, bool has_short_timeout) {
  NodeState& state = states_[node_id];
  if (Clock::now() - state.poll_time >= kMinPollInterval) state.is_poll_requested = true;
  state.has_short_timeout |= has_short_timeout && (state.is_poll_requested || state.is_polling);
}

bool InventoryPoller::is_liveness_in_doubt(uint32_t node_id) {
  const NodeInventory* const inventory = table_.get_inventories().find_node(node_id);
  return states_[node_id].has_short_timeout && inventory != nullptr && inventory->is_reachable();
}

bool InventoryPoller::is_rack_in_doubt(uint32_t node_id) {
  return std::ranges::any_of(list_rack_peers(node_id),
                             [this](uint32_t peer_id) { return is_liveness_in_doubt(peer_id); });
}

std::vector<uint32_t> InventoryPoller::list_rack_peers(uint32_t node_id) const {
  const std::vector<PlacementNode>& nodes = table_.get_nodes();
  const auto node = std::ranges::find(nodes, node_id, &PlacementNode::node_id);
  std::vector<uint32_t> node_ids;
  if (node == nodes.end() || node->rack.empty()) return node_ids;
  for (const PlacementNode& peer : nodes) {
    if (peer.rack == node->rack &&
        table_.get_inventories().find_node(peer.node_id)->is_reachable()) {
      node_ids.push_back(peer.node_id);
    }
  }
  return node_ids;
}

bool InventoryPoller::is_poll_due(const NodeStatus& node, const NodeState& state) const {
  if (state.is_poll_requested || state.completed_refresh < requested_refresh_) return true;
  const NodeInventory& inventory = *table_.get_inventories().find_node(node.record.node_id());
  if (inventory.is_drained != state.is_drained) return true;
  const bool is_current = node.is_live && inventory.is_reachable() &&
                          node.heartbeat.incarnation_id() == state.incarnation_id &&
                          node.heartbeat.inventory_version() <= state.inventory_version;
  return Clock::now() - state.poll_time >= (is_current ? kMaxPollInterval : kMinPollInterval);
}

void InventoryPoller::start_poll(const NodeStatus& node, NodeState& state, int64_t revision,
                                 int64_t erasure_revision) {
  state.is_poll_requested = false;
  state.is_polling = true;
  state.poll_time = Clock::now();
  state.poll_revision = revision;
  state.heartbeat_time = state.poll_time - std::min(node.inactivity_duration, kHeartbeatTimeout);
  proto::GetInventoryRequest request;
  request.set_node_id(node.record.node_id());
  request.set_erasure_revision(erasure_revision);
  request.set_known_incarnation_id(state.incarnation_id);
  request.set_known_inventory_version(state.inventory_version);
  // Such a node confirms no commit and soon serves no user, even if it answers.
  const bool lacks_heartbeats = !node.is_live && node.inactivity_duration >= kHeartbeatTimeout;
  const NodeInventory& inventory = *table_.get_inventories().find_node(request.node_id());
  state.is_drained = inventory.is_drained;
  request.set_is_drained(inventory.is_drained);
  *request.mutable_unmarked_damage() = damage_recorder_.find_damage(request.node_id());
  for (const InventoryChunk& chunk : inventory.chunks) {
    if (!chunk.is_corrupt) continue;
    proto::InventoryEntry& entry = *request.add_corrupt_chunks();
    *entry.mutable_chunk_id() = make_chunk_id(chunk.key);
    entry.set_generation(chunk.generation);
  }
  calls_.start_call<proto::GetInventoryResponse>(
      node.record.address(), request, kInventoryTimeout,
      [this, node_id = node.record.node_id(), revision, refresh = requested_refresh_,
       lacks_heartbeats](auto result) {
        if (result && lacks_heartbeats) {
          result = Error{ErrorCode::kUnavailable, "its heartbeats do not arrive"};
        }
        events_.post_event([this, node_id, revision, refresh, response = std::move(result)] {
          NodeState& polled = states_[node_id];
          polled.is_polling = false;
          polled.has_short_timeout = false;
          polled.disk_stall_time =
              response.has_code(ErrorCode::kBusy) ? std::optional(Clock::now()) : std::nullopt;
          polled.has_disk_error = !response && !response.has_code(ErrorCode::kUnavailable) &&
                                  !response.has_code(ErrorCode::kTimeout);
          polled.has_timed_out = response.has_code(ErrorCode::kTimeout);
          polled.completed_refresh = std::max(polled.completed_refresh, refresh);
          apply_inventory(node_id, response, revision);
        });
      });
}

void InventoryPoller::apply_inventory(uint32_t node_id,
                                      const Result<proto::GetInventoryResponse>& response,
                                      int64_t revision) {
  const bool was_unreachable =
      table_.get_inventories().find_node(node_id)->unreachable_since.has_value();
  if (!response) {
    if (was_unreachable) return;
    log_warning("node is unreachable: node_id={}: {}", node_id, response.get_error().message);
    // A grace period does not begin again with each leader. Only a first poll qualifies: no job
    // starts before all of those have ended, so a rack's outage is recognized in time.
    const bool is_first_poll = table_.get_inventories().find_node(node_id)->revision < 0;
    table_.mark_unreachable(node_id,
                            is_first_poll ? states_[node_id].heartbeat_time : Clock::now());
    for (const uint32_t peer_id : list_rack_peers(node_id)) {
      states_[peer_id].is_poll_requested = states_[peer_id].has_short_timeout = true;
    }
    return;
  }
  if (was_unreachable) log_info("node is reachable: node_id={}", node_id);
  std::optional<std::vector<InventoryChunk>> chunks;
  if (!response->is_unchanged()) {
    chunks.emplace().reserve(response->chunks_size());
    for (const proto::InventoryEntry& entry : response->chunks()) {
      chunks->push_back({make_chunk_key(entry.chunk_id()), entry.generation(), entry.is_corrupt()});
    }
    states_[node_id].incarnation_id = response->incarnation_id();
    states_[node_id].inventory_version = response->inventory_version();
  }
  std::vector<RecordContent> contents;
  for (const proto::RecordContent& content : response->record_contents())
    contents.push_back(RecordContent::parse_message(content));
  if (chunks || contents != states_[node_id].record_contents) changed_node_ids_.push_back(node_id);
  states_[node_id].record_contents = std::move(contents);
  table_.update_inventory(node_id, std::move(chunks), revision);
  states_[node_id].refuses_writes = response->refuses_writes();
  table_.set_refuses_deletions(node_id, response->refuses_deletions());
  damage_recorder_.update_damage(node_id, response->unmarked_damage());
}

}  // namespace fidelis
