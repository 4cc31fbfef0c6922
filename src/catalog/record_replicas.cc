#include "catalog/record_replicas.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/digest.h"
#include "base/random.h"
#include "catalog/event_history.h"
#include "catalog/node_calls.h"
#include "catalog/node_list.h"
#include "model/record_content.h"
#include "proto/node.pb.h"
#include "rpc/retry_policy.h"

namespace fidelis {
namespace {

constexpr Duration kRecordTimeout = 10s;
/// Every node must complete a claim, which has 2 fsyncs and may wait for another record's 2. A node
/// counts as stalled only once one of those takes 10 s.
constexpr Duration kRequiredWriteTimeout = 45s;
/// A node needs 4, and may distrust some keys.
constexpr size_t kMaxEndorserCount = 16;
constexpr int kMaxReadAttemptCount = 3;
const std::string kHistoryPrefix = "history.";
const std::string kWatermarkName = "watermark";

proto::PutRecordRequest make_put_request(const std::string& name, uint32_t epoch_number) {
  proto::PutRecordRequest request;
  request.set_name(name);
  request.set_epoch_number(epoch_number);
  return request;
}

Buffer serialize_record(const google::protobuf::MessageLite& record) {
  return Buffer::copy_from(view_as_bytes(record.SerializeAsString()));
}

/// Rendezvous hashing: a record goes to the nodes of least rank. Every release has used this one.
uint64_t compute_node_rank(uint64_t seed, uint32_t node_id) {
  return mix_bits(mix_bits(seed) ^ node_id);
}

/// Returns a claim with the endorsements of `nodes` (node/claim_endorsement.h).
proto::ClaimEpochRequest collect_endorsements(RpcClient& rpc_client,
                                              std::span<const proto::HeartbeatRequest> nodes,
                                              const FaultPolicy& policy) {
  proto::ClaimEpochRequest claim;
  for (const auto& reply : call_nodes<proto::GetFenceResponse>(
           rpc_client, nodes, proto::GetFenceRequest(), {.timeout = kRecordTimeout})) {
    if (reply) claim.mutable_endorsed_request()->add_nonces(reply->message.claim_nonce());
  }
  const auto replies = call_nodes<proto::ServerSignature>(
      rpc_client, nodes, claim.endorsed_request(), {.timeout = kRecordTimeout});
  std::vector<std::string> machines;
  std::map<std::string, size_t> reply_indexes;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (replies[index] && reply_indexes.emplace(nodes[index].machine(), index).second) {
      machines.push_back(nodes[index].machine());
    }
  }
  for (const std::string& machine : policy.select_replicas(machines, kMaxEndorserCount)) {
    *claim.add_endorsements() = replies[reply_indexes.at(machine)]->message;
  }
  return claim;
}

FaultPolicy make_fault_policy(std::span<const proto::HeartbeatRequest> nodes) {
  Topology topology;
  for (const auto& node : nodes) topology.set_rack(node.machine(), node.rack());
  return FaultPolicy(std::move(topology));
}

}  // namespace

MachineList group_by_machine(std::span<const proto::HeartbeatRequest> nodes) {
  MachineList machines;
  for (const auto& node : nodes) machines[node.machine()].insert(node.node_id());
  return machines;
}

std::set<uint32_t> list_preferred_holders(const MachineList& machines, uint64_t sequence) {
  const auto compute_rank = std::bind_front(compute_node_rank, sequence);
  std::vector<uint32_t> holder_ids;
  for (const auto& [machine, node_ids] : machines) {
    if (!node_ids.empty()) holder_ids.push_back(std::ranges::min(node_ids, {}, compute_rank));
  }
  std::ranges::sort(holder_ids, {}, compute_rank);
  holder_ids.resize(std::min(holder_ids.size(), kRecordCopyCount));
  return {holder_ids.begin(), holder_ids.end()};
}

RecordReplicas::RecordReplicas(RpcClient& rpc_client, const NodeList& live_nodes)
    : rpc_client_(rpc_client), policy_(make_fault_policy(live_nodes)) {
  const auto replies = call_nodes<proto::ListRecordsResponse>(
      rpc_client, live_nodes, proto::ListRecordsRequest(), {.timeout = kRecordTimeout});
  for (size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index]) continue;
    for (const std::string& name : replies[index]->message.names()) {
      holders_[name].push_back(nodes_.size());
      if (name.starts_with(kEventRecordPrefix)) listing_.event_record_names.insert(name);
    }
    const proto::GetFenceResponse& reported = replies[index]->message.fence();
    const EpochFence fence{reported.epoch_number(), reported.is_open()};
    listing_.lowest_fence = nodes_.empty() ? fence : std::min(listing_.lowest_fence, fence);
    listing_.highest_fence = std::max(listing_.highest_fence, fence);
    nodes_.push_back(live_nodes[index]);
  }
}

void RecordReplicas::set_drained_machines(std::set<std::string> machines) {
  std::set<std::string> other_machines;
  for (const proto::HeartbeatRequest& node : nodes_) {
    if (node.is_writable() && !machines.contains(node.machine())) {
      other_machines.insert(node.machine());
    }
  }
  if (other_machines.size() <= kToleratedLossCount) machines.clear();
  drained_machines_ = std::move(machines);
}

MachineList RecordReplicas::list_undrained_machines() const {
  MachineList machines = list_machines();
  for (const std::string& machine : drained_machines_) machines.erase(machine);
  return machines;
}

MachineList RecordReplicas::select_members(const RecordSet& set,
                                           const CatalogSnapshot& snapshot) const {
  MachineSet writable_machines;
  for (const proto::HeartbeatRequest& node : nodes_) {
    if (node.is_writable()) writable_machines.insert(node.machine());
  }
  Topology topology;
  for (const auto& [node_id, node] : snapshot.get_nodes()) {
    topology.set_rack(node.record.machine(), node.record.rack());
  }
  for (const proto::HeartbeatRequest& node : nodes_) topology.set_rack(node.machine(), node.rack());
  for (const std::string& machine : drained_machines_) topology.set_rack(machine, "");
  return fidelis::select_members(set, list_undrained_machines(), writable_machines,
                                 FaultPolicy(std::move(topology)));
}

template <typename Record>
std::map<size_t, Record> RecordReplicas::read_copies(const std::string& name,
                                                     size_t max_count) const {
  const auto holders = holders_.find(name);
  if (holders == holders_.end()) return {};
  std::vector<size_t> indexes = holders->second;
  // The nodes of a machine miss writes together, and so may those that are not writable.
  std::ranges::sort(indexes, {}, [](size_t index) { return mix_bits(index); });
  std::set<std::string_view> machines;
  for (size_t& index : indexes) {
    if (nodes_[index].is_writable() && machines.insert(nodes_[index].machine()).second) {
      std::swap(index, indexes[machines.size() - 1]);
    }
  }
  indexes.resize(std::min(indexes.size(), max_count));
  return fetch_copies<Record>(name, indexes);
}

template <typename Record>
std::map<size_t, Record> RecordReplicas::fetch_copies(const std::string& name,
                                                      const std::vector<size_t>& indexes) const {
  NodeList nodes;
  for (const size_t index : indexes) nodes.push_back(nodes_[index]);
  proto::GetRecordRequest request;
  request.set_name(name);
  const auto replies =
      call_nodes<proto::Empty>(rpc_client_, nodes, request, {.timeout = kRecordTimeout});
  std::map<size_t, Record> records;
  for (size_t index = 0; index < replies.size(); ++index) {
    const auto& reply = replies[index];
    Record record;
    if (reply && record.ParseFromArray(reply->attachment.data(),
                                       static_cast<int>(reply->attachment.size()))) {
      records[indexes[index]] = std::move(record);
    }
  }
  return records;
}

RecordSummary RecordReplicas::read_summary() const {
  RecordSummary summary = listing_;
  for (const auto& [index, record] : read_copies<proto::WatermarkRecord>(kWatermarkName)) {
    const CatalogPosition position{record.epoch_number(), record.sequence(), record.revision()};
    if (position < summary.watermark) continue;
    summary.watermark = position;
    summary.is_paused = record.is_paused();
  }
  return summary;
}

Status RecordReplicas::claim_epoch(uint32_t epoch_number) const {
  proto::ClaimEpochRequest request = collect_endorsements(rpc_client_, nodes_, policy_);
  request.set_epoch_number(epoch_number);
  const auto replies =
      call_nodes<proto::Empty>(rpc_client_, nodes_, request, {.timeout = kRequiredWriteTimeout});
  for (size_t index = 0; index < replies.size(); ++index) {
    if (replies[index]) continue;
    // A node whose disk fails still holds the fence in memory.
    const Error& error = replies[index].get_error();
    if (error.code == ErrorCode::kIoError || error.code == ErrorCode::kResourceExhausted) continue;
    return make_error(ErrorCode::kUnavailable, "node_id={} has not granted the new epoch: {}",
                      nodes_[index].node_id(), error.message);
  }
  return {};
}

Status RecordReplicas::write_watermark(CatalogPosition position, bool is_paused,
                                       bool requires_quorum) const {
  proto::WatermarkRecord record;
  record.set_epoch_number(position.epoch_number);
  record.set_sequence(position.sequence);
  record.set_revision(position.revision);
  record.set_is_paused(is_paused);
  MachineList holders;
  WriteState state = FIDELIS_TRY(begin_writes());
  FIDELIS_TRY(spread_record(
      make_put_request(kWatermarkName, position.epoch_number), 0,
      [&] { return serialize_record(record); }, holders, state));
  if (!requires_quorum || has_write_quorum(state.set, holders)) return {};
  return make_error(ErrorCode::kUnavailable, "the watermark is on {}",
                    describe_missing_quorum(state.set, holders));
}

proto::MachineListRecord RecordReplicas::read_machine_record(size_t max_copy_count) const {
  std::vector<MachineListCopy> copies;
  for (auto& [index, record] :
       read_copies<proto::MachineListRecord>(kMachineListName, max_copy_count)) {
    copies.push_back({nodes_[index].machine(), nodes_[index].is_writable(), std::move(record)});
  }
  return select_machine_list(copies);
}

Result<RecordSet> RecordReplicas::read_record_set() const {
  RecordSet set = parse_record_set(read_machine_record(kMachineListSampleSize));
  if (set.members.empty()) FIDELIS_TRY(check_absence_of_list());
  return set;
}

Status RecordReplicas::check_absence_of_list() const {
  if (list_holders(kMachineListName).size() <= kToleratedLossCount) return {};
  return make_error(ErrorCode::kUnavailable, "no node has returned its machine list");
}

std::vector<Result<Reply<proto::Empty>>> RecordReplicas::broadcast_record(
    const std::string& name, const proto::MachineListRecord& record) const {
  return call_nodes<proto::Empty>(
      rpc_client_, nodes_, make_put_request(name, record.epoch_number()),
      {.timeout = kRecordTimeout, .attachment = {serialize_record(record)}});
}

bool RecordReplicas::has_records() const {
  return !listing_.event_record_names.empty() || !list_holders(kMachineListName).empty() ||
         !list_holders(kNodeListName).empty();
}

Status RecordReplicas::write_machine_list(const proto::MachineListRecord& record) const {
  const auto replies = broadcast_record(kMachineListName, record);
  for (size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index] && nodes_[index].is_writable()) return replies[index].get_error();
  }
  return {};
}

CatalogPosition RecordReplicas::read_change_position(
    CatalogPosition position, const proto::MachineListRecord& previous) const {
  position = select_change_position(position, get_list_version(previous));
  for (const auto& [index, record] : read_copies<proto::MachineListRecord>(kReservedVersionName)) {
    position = select_change_position(position, get_list_version(record));
  }
  return position;
}

Status RecordReplicas::reserve_version(CatalogPosition position, const RecordSet& set) const {
  return write_to_quorum(kReservedVersionName, make_machine_list({}, position, {}), set);
}

Status RecordReplicas::record_successor(const proto::MachineListRecord& record) const {
  return write_to_quorum(kMachineListName, record, parse_record_set(record));
}

Status RecordReplicas::write_to_quorum(const std::string& name,
                                       const proto::MachineListRecord& record,
                                       const RecordSet& set) const {
  const auto replies = broadcast_record(name, record);
  MachineList holders;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (replies[index]) holders[nodes_[index].machine()].insert(nodes_[index].node_id());
    if (replies[index].has_code(ErrorCode::kConflict)) {
      return Error{ErrorCode::kUnavailable, replies[index].get_error().message};
    }
  }
  if (has_write_quorum(set, holders)) return {};
  return make_error(ErrorCode::kUnavailable, "too few machines have stored the next record set: {}",
                    describe_missing_quorum(set, holders));
}

Result<std::set<std::string>> RecordReplicas::read_history_names() const {
  std::set<std::string> record_names;
  for (const auto& [name, indexes] : holders_) {
    if (!name.starts_with(kHistoryPrefix)) continue;
    const auto copies = read_copies<proto::HistoryRecord>(name);
    if (copies.empty()) {
      return make_error(ErrorCode::kUnavailable, "no node has returned its record {}", name);
    }
    const auto& names = copies.begin()->second.record_names();
    record_names.insert(names.begin(), names.end());
  }
  return record_names;
}

Status RecordReplicas::replicate_history(uint32_t epoch_number,
                                         std::span<const proto::CatalogEvent> events) const {
  while (!events.empty() && !events.back().previous_digest().empty()) {
    events = events.first(events.size() - 1);
  }
  if (events.size() < 2) return {};
  proto::HistoryRecord history;
  for (const proto::CatalogEvent& event : events) history.add_record_names(make_record_name(event));
  // With the digest in the name, an old copy of the catalog cannot replace a longer history.
  const Buffer content = serialize_record(history);
  const std::string name = kHistoryPrefix + compute_digest(content.get_span()).format_hex();
  WriteState state = FIDELIS_TRY(begin_writes());
  // replicate_events() follows, and reports a missing quorum.
  return replicate_record(
      make_put_request(name, epoch_number), 0, [&] { return Buffer(content); }, state);
}

Result<proto::EventRecord> RecordReplicas::read_event(const std::string& name,
                                                      bool allows_incomplete) {
  std::vector<size_t>& holders = holders_[name];
  if (holders.empty()) return proto::EventRecord();
  std::map<size_t, proto::EventRecord> copies;
  // Any one copy may be the only one with the content.
  const auto has_best_copy = [&] {
    return copies.size() == holders.size() || std::ranges::any_of(copies, [](const auto& copy) {
             return get_content_rank(copy.second) != 0 || !publishes_content(copy.second.event());
           });
  };
  for (int attempt = 0; attempt < kMaxReadAttemptCount && !has_best_copy(); ++attempt) {
    std::vector<size_t> indexes = holders;
    std::erase_if(indexes, [&](size_t index) {
      return copies.contains(index) || (attempt == 0 && unreliable_indexes_.contains(index));
    });
    for (auto& [index, copy] : fetch_copies<proto::EventRecord>(name, indexes)) {
      if (make_record_name(copy.event()) == name) copies[index] = std::move(copy);
    }
    for (const size_t index : indexes) {
      if (!copies.contains(index)) unreliable_indexes_.insert(index);
    }
  }
  const auto is_unread = [&](size_t index) { return !copies.contains(index); };
  if (copies.empty() || (!allows_incomplete && !has_best_copy())) {
    return make_error(ErrorCode::kUnavailable, "node_id={} has not returned its record {}",
                      nodes_[*std::ranges::find_if(holders, is_unread)].node_id(), name);
  }
  const auto get_rank = [](const auto& copy) {
    return std::pair(get_content_rank(copy.second), copy.second.paged_content().size());
  };
  auto& best_copy = *std::ranges::max_element(copies, {}, get_rank);
  std::erase_if(holders, [&](size_t index) {
    return is_unread(index) || get_rank(*copies.find(index)) < get_rank(best_copy);
  });
  return std::move(best_copy.second);
}

Result<std::vector<proto::EventRecord>> RecordReplicas::read_events(bool allows_incomplete) {
  std::vector names(listing_.event_record_names.begin(), listing_.event_record_names.end());
  std::ranges::sort(names, std::greater(),
                    [&](const std::string& name) { return holders_.at(name).size(); });
  std::vector<proto::EventRecord> records;
  records.reserve(names.size());
  for (const std::string& name : names)
    records.push_back(FIDELIS_TRY(read_event(name, allows_incomplete)));
  return records;
}

Status RecordReplicas::replicate_events(
    uint32_t epoch_number, std::span<const proto::CatalogEvent> events,
    const std::function<proto::EventRecord(const proto::CatalogEvent&)>& make_record) const {
  WriteState state = FIDELIS_TRY(begin_writes());
  const auto replicate_event = [&](const proto::CatalogEvent& event) {
    return replicate_record(
        make_put_request(make_record_name(event), epoch_number), event.sequence(),
        [&] { return serialize_record(make_record(event)); }, state);
  };
  std::vector<const proto::CatalogEvent*> durable_events;
  for (const proto::CatalogEvent& event : events) {
    const MachineList holders = list_holders(make_record_name(event));
    if (std::ranges::all_of(state.groups, [&](const NodeGroup& group) {
          return count_members(group.machines, holders) >= kRecordCopyCount &&
                 find_crowded_rack(group, holders).empty();
        })) {
      continue;
    }
    if (&event != &events.back() && has_write_quorum(state.set, holders) &&
        count_members(state.set.members, holders) > kToleratedLossCount) {
      durable_events.push_back(&event);
    } else {
      FIDELIS_TRY(replicate_event(event));
    }
  }
  const TimePoint start_time = Clock::now();
  for (const proto::CatalogEvent* event : durable_events | std::views::reverse) {
    if (Clock::now() - start_time >= top_up_timeout_) break;
    FIDELIS_TRY(replicate_event(*event));
  }
  return state.quorum_status;
}

MachineList RecordReplicas::list_holders(const std::string& name) const {
  MachineList machines;
  const auto holders = holders_.find(name);
  if (holders == holders_.end()) return machines;
  for (const size_t index : holders->second) {
    machines[nodes_[index].machine()].insert(nodes_[index].node_id());
  }
  return machines;
}

std::string_view RecordReplicas::find_crowded_rack(const NodeGroup& group,
                                                   const MachineList& holders) const {
  MachineSet machines;
  for (const auto& [machine, node_ids] : holders) {
    if (group.machines.contains(machine)) machines.insert(machine);
  }
  return fidelis::find_crowded_rack(machines, group.writable_machines, policy_.get_topology());
}

Result<RecordReplicas::WriteState> RecordReplicas::begin_writes() const {
  WriteState state;
  state.set = FIDELIS_TRY(read_record_set());
  for (const MachineList* members : {&state.set.members, &state.set.successor}) {
    if (!members->empty()) state.groups.push_back({*members});
  }
  state.groups.push_back({list_undrained_machines()});
  for (NodeGroup& group : state.groups) {
    for (const proto::HeartbeatRequest& node : nodes_) {
      if (!has_node(group.machines, node.machine(), node.node_id())) continue;
      group.nodes.push_back(&node);
      if (node.is_writable()) group.writable_machines.insert(node.machine());
    }
  }
  return state;
}

Status RecordReplicas::replicate_record(const proto::PutRecordRequest& request, uint64_t seed,
                                        const std::function<Buffer()>& make_content,
                                        WriteState& state) const {
  MachineList holders = list_holders(request.name());
  FIDELIS_TRY(spread_record(request, seed, make_content, holders, state));
  if (has_write_quorum(state.set, holders)) return {};
  state.quorum_status = make_error(ErrorCode::kUnavailable, "the record {} is on {}",
                                   request.name(), describe_missing_quorum(state.set, holders));
  return holders.size() > kToleratedLossCount ? Status() : state.quorum_status;
}

Status RecordReplicas::spread_record(const proto::PutRecordRequest& request, uint64_t seed,
                                     const std::function<Buffer()>& make_content,
                                     MachineList& holders, WriteState& state) const {
  std::optional<Buffer> content;
  std::set<uint32_t> called_node_ids;
  state.spare_count = 0;
  for (const NodeGroup& group : state.groups) {
    while (true) {
      const bool has_copy_count = count_members(group.machines, holders) >= kRecordCopyCount;
      // Once 7 machines hold the record, only those outside this rack count, and 3 are needed.
      const std::string_view crowded_rack = has_copy_count ? find_crowded_rack(group, holders) : "";
      if (has_copy_count && crowded_rack.empty()) break;
      const size_t required_count = has_copy_count ? kToleratedLossCount : kRecordCopyCount;
      std::vector candidates = group.nodes;
      std::erase_if(candidates, [&](const auto* node) {
        return has_copy_count && policy_.get_topology().get_rack(node->machine()) == crowded_rack;
      });
      MachineSet machines;
      for (const proto::HeartbeatRequest* node : candidates) {
        if (has_node(holders, node->machine(), node->node_id())) machines.insert(node->machine());
      }
      // Rendezvous hashing: coordinators that spread one record at once choose the same nodes.
      std::ranges::sort(candidates, {},
                        [&](const auto* node) { return compute_node_rank(seed, node->node_id()); });
      const bool has_quorum = has_write_quorum(state.set, holders);
      NodeList targets;
      for (const proto::HeartbeatRequest* node : candidates) {
        if (has_quorum && state.slow_machines.contains(node->machine())) continue;
        if (machines.size() < required_count + state.spare_count &&
            !state.unreachable_machines.contains(node->machine()) &&
            !machines.contains(node->machine()) && called_node_ids.insert(node->node_id()).second) {
          machines.insert(node->machine());
          targets.push_back(*node);
        }
      }
      if (targets.empty()) break;
      if (!content) content = make_content();
      FIDELIS_TRY(write_copies(request, *content, targets, holders, state));
    }
  }
  return {};
}

Status RecordReplicas::write_copies(const proto::PutRecordRequest& request, const Buffer& content,
                                    const NodeList& targets, MachineList& holders,
                                    WriteState& state) const {
  const TimePoint start_time = Clock::now();
  const auto replies = call_nodes<proto::Empty>(
      rpc_client_, targets, request, {.timeout = kRecordTimeout, .attachment = {content}});
  for (size_t index = 0; index < targets.size(); ++index) {
    if (replies[index]) {
      holders[targets[index].machine()].insert(targets[index].node_id());
    } else if (replies[index].has_code(ErrorCode::kConflict)) {
      return Error{ErrorCode::kUnavailable, replies[index].get_error().message};
    } else if (replies[index].get_error().is_retryable()) {
      state.unreachable_machines.insert(targets[index].machine());
      if (!replies[index].has_code(ErrorCode::kUnavailable)) {
        state.spare_count = kToleratedLossCount - 1;
      }
    } else if (Clock::now() - start_time > kSlowFailureDuration) {
      state.slow_machines.insert(targets[index].machine());
    }
  }
  if (policy_.is_tolerated(state.unreachable_machines)) return {};
  // This coordinator is probably the one that is cut off, so the client must ask another.
  return make_error(ErrorCode::kUnavailable, "cannot store record {}: unreachable_machines=[{}]",
                    request.name(), fmt::join(state.unreachable_machines, ", "));
}

}  // namespace fidelis
