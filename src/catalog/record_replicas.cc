#include "catalog/record_replicas.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/digest.h"
#include "base/random.h"
#include "catalog/event_history.h"
#include "catalog/node_calls.h"
#include "proto/node.pb.h"

namespace fidelis {
namespace {

constexpr size_t kRecordMachineCount = 2 * kToleratedLossCount + 1;
constexpr Duration kRecordTimeout = 10s;
/// A node needs 4, and may distrust some keys.
constexpr size_t kMaxEndorserCount = 16;
constexpr int kMaxReadAttemptCount = 3;
const std::string kHistoryPrefix = "history.";
const std::string kMachineListName = "machines";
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
                                              std::span<const proto::HeartbeatRequest> nodes) {
  proto::ClaimEpochRequest claim;
  for (const auto& reply : call_nodes<proto::GetFenceResponse>(
           rpc_client, nodes, proto::GetFenceRequest(), {.timeout = kRecordTimeout})) {
    if (reply) claim.mutable_endorsed_request()->add_nonces(reply->message.claim_nonce());
  }
  const auto replies = call_nodes<proto::ServerSignature>(
      rpc_client, nodes, claim.endorsed_request(), {.timeout = kRecordTimeout});
  std::set<std::string_view> machines;
  for (size_t index = 0; index < replies.size() && machines.size() < kMaxEndorserCount; ++index) {
    if (replies[index] && machines.insert(nodes[index].machine()).second) {
      *claim.add_endorsements() = replies[index]->message;
    }
  }
  return claim;
}

}  // namespace

std::set<uint32_t> list_preferred_holders(const MachineList& machines, uint64_t sequence) {
  const auto compute_rank = std::bind_front(compute_node_rank, sequence);
  std::vector<uint32_t> holder_ids;
  for (const auto& [machine, node_ids] : machines) {
    if (!node_ids.empty()) holder_ids.push_back(std::ranges::min(node_ids, {}, compute_rank));
  }
  std::ranges::sort(holder_ids, {}, compute_rank);
  holder_ids.resize(std::min(holder_ids.size(), kRecordMachineCount));
  return {holder_ids.begin(), holder_ids.end()};
}

RecordReplicas::RecordReplicas(RpcClient& rpc_client, const NodeList& live_nodes)
    : rpc_client_(rpc_client) {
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

MachineList RecordReplicas::list_machines() const {
  MachineList machines;
  for (const auto& node : nodes_) machines[node.machine()].insert(node.node_id());
  return machines;
}

Status RecordReplicas::check_coverage(const MachineList& expected) const {
  MachineList machines = list_machines();
  std::set<std::string> unresponsive_machines;
  std::set<uint32_t> unresponsive_node_ids;
  for (const auto& [machine, node_ids] : expected) {
    if (!machines.contains(machine)) unresponsive_machines.insert(machine);
    // A record is on only one node of a machine.
    for (const uint32_t node_id : node_ids) {
      if (has_node(machines, machine, node_id)) continue;
      unresponsive_machines.insert(machine);
      unresponsive_node_ids.insert(node_id);
    }
  }
  for (const std::string& machine : unresponsive_machines) machines.erase(machine);
  if (has_coverage(machines.size(), unresponsive_machines.size())) return {};
  return make_error(ErrorCode::kUnavailable,
                    "too few machines have listed their records: machine_count={} "
                    "unresponsive_machines=[{}] unresponsive_node_ids=[{}]",
                    machines.size(), fmt::join(unresponsive_machines, ", "),
                    fmt::join(unresponsive_node_ids, ", "));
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
    summary.watermark =
        std::max(summary.watermark, {record.epoch_number(), record.sequence(), record.revision()});
  }
  return summary;
}

Status RecordReplicas::claim_epoch(uint32_t epoch_number) const {
  proto::ClaimEpochRequest request = collect_endorsements(rpc_client_, nodes_);
  request.set_epoch_number(epoch_number);
  const auto replies =
      call_nodes<proto::Empty>(rpc_client_, nodes_, request, {.timeout = kRecordTimeout});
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

Status RecordReplicas::write_watermark(CatalogPosition position) const {
  proto::WatermarkRecord record;
  record.set_epoch_number(position.epoch_number);
  record.set_sequence(position.sequence);
  record.set_revision(position.revision);
  std::set<std::string> machines;
  WriteState state;
  return spread_record(make_put_request(kWatermarkName, position.epoch_number),
                       serialize_record(record), 0, machines, state);
}

proto::MachineListRecord RecordReplicas::read_machine_record(size_t max_copy_count) const {
  std::vector<MachineListCopy> copies;
  for (auto& [index, record] :
       read_copies<proto::MachineListRecord>(kMachineListName, max_copy_count)) {
    copies.push_back({nodes_[index].machine(), nodes_[index].is_writable(), std::move(record)});
  }
  return select_machine_list(copies);
}

Status RecordReplicas::write_machine_list(const proto::MachineListRecord& record) const {
  const auto replies = call_nodes<proto::Empty>(
      rpc_client_, nodes_, make_put_request(kMachineListName, record.epoch_number()),
      {.timeout = kRecordTimeout, .attachment = {serialize_record(record)}});
  for (size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index] && nodes_[index].is_writable()) return replies[index].get_error();
  }
  return {};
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
  WriteState state;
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
             return !copy.second.paged_content().empty() || !publishes_content(copy.second.event());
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
  const auto get_content_size = [](const auto& copy) { return copy.second.paged_content().size(); };
  auto& best_copy = *std::ranges::max_element(copies, {}, get_content_size);
  std::erase_if(holders, [&](size_t index) {
    return is_unread(index) || get_content_size(*copies.find(index)) < get_content_size(best_copy);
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
  WriteState state;
  const auto replicate_event = [&](const proto::CatalogEvent& event) {
    return replicate_record(
        make_put_request(make_record_name(event), epoch_number), event.sequence(),
        [&] { return serialize_record(make_record(event)); }, state);
  };
  std::vector<const proto::CatalogEvent*> durable_events;
  for (const proto::CatalogEvent& event : events) {
    const std::string name = make_record_name(event);
    if (list_holder_machines(name).size() >= kRecordMachineCount) continue;
    if (&event != &events.back() &&
        list_holder_machines(name, &load_machine_list(state)).size() > kToleratedLossCount) {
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
  return {};
}

std::set<std::string> RecordReplicas::list_holder_machines(const std::string& name,
                                                           const MachineList* machine_list) const {
  std::set<std::string> machines;
  const auto holders = holders_.find(name);
  if (holders == holders_.end()) return machines;
  for (const size_t index : holders->second) {
    const proto::HeartbeatRequest& node = nodes_[index];
    if (!drained_machines_.contains(node.machine()) &&
        (machine_list == nullptr || has_node(*machine_list, node.machine(), node.node_id()))) {
      machines.insert(node.machine());
    }
  }
  return machines;
}

const MachineList& RecordReplicas::load_machine_list(WriteState& state) const {
  if (!state.machine_list) state.machine_list = read_machine_list(kMachineListSampleSize);
  return *state.machine_list;
}

Status RecordReplicas::replicate_record(const proto::PutRecordRequest& request, uint64_t seed,
                                        const std::function<Buffer()>& make_content,
                                        WriteState& state) const {
  std::set<std::string> machines = list_holder_machines(request.name());
  if (machines.size() >= kRecordMachineCount) return {};
  FIDELIS_TRY(spread_record(request, make_content(), seed, machines, state));
  if (machines.size() > kToleratedLossCount) return {};
  return make_error(ErrorCode::kUnavailable, "the record {} is on machine_count={}, and needs {}",
                    request.name(), machines.size(), kToleratedLossCount + 1);
}

Status RecordReplicas::spread_record(const proto::PutRecordRequest& request, const Buffer& content,
                                     uint64_t seed, std::set<std::string>& machines,
                                     WriteState& state) const {
  const MachineList& machine_list = load_machine_list(state);
  std::set<std::string>& unreachable_machines = state.unreachable_machines;
  NodeList candidates = nodes_;
  std::erase_if(candidates,
                [&](const auto& node) { return drained_machines_.contains(node.machine()); });
  // A restarted catalog waits only for the listed nodes, so one that has just appeared comes last.
  // Then rendezvous hashing: coordinators that spread one record at once choose the same nodes.
  std::ranges::sort(candidates, {}, [&](const proto::HeartbeatRequest& node) {
    return std::pair(!has_node(machine_list, node.machine(), node.node_id()),
                     compute_node_rank(seed, node.node_id()));
  });
  // After a round that has waited for a hung disk, the next one tolerates the remaining faults.
  size_t spare_count = 0;
  while (machines.size() < kRecordMachineCount && !candidates.empty()) {
    NodeList targets;
    std::erase_if(candidates, [&](const proto::HeartbeatRequest& node) {
      if (machines.contains(node.machine()) || unreachable_machines.contains(node.machine())) {
        return true;
      }
      if (machines.size() + targets.size() == kRecordMachineCount + spare_count ||
          std::ranges::count(targets, node.machine(), &proto::HeartbeatRequest::machine) != 0) {
        return false;
      }
      targets.push_back(node);
      return true;
    });
    const auto replies = call_nodes<proto::Empty>(
        rpc_client_, targets, request, {.timeout = kRecordTimeout, .attachment = {content}});
    for (size_t index = 0; index < targets.size(); ++index) {
      if (replies[index]) {
        machines.insert(targets[index].machine());
      } else if (replies[index].has_code(ErrorCode::kConflict)) {
        return Error{ErrorCode::kUnavailable, replies[index].get_error().message};
      } else if (replies[index].get_error().is_retryable()) {
        unreachable_machines.insert(targets[index].machine());
        if (!replies[index].has_code(ErrorCode::kUnavailable))
          spare_count = kToleratedLossCount - 1;
      }
    }
    // This coordinator is probably the one that is cut off, so the client must ask another.
    if (unreachable_machines.size() > kToleratedLossCount) {
      return make_error(ErrorCode::kUnavailable,
                        "cannot store record {}: unreachable_machines=[{}]", request.name(),
                        fmt::join(unreachable_machines, ", "));
    }
  }
  return {};
}

}  // namespace fidelis
