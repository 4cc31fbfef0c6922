#include "catalog/record_replicas.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/random.h"
#include "catalog/event_history.h"
#include "catalog/node_calls.h"
#include "proto/node.pb.h"

namespace fidelis {
namespace {

constexpr size_t kRecordMachineCount = 2 * kToleratedLossCount + 1;
constexpr Duration kRecordTimeout = 10s;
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

}  // namespace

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

std::set<std::string> RecordReplicas::list_machines() const {
  std::set<std::string> machines;
  for (const proto::HeartbeatRequest& node : nodes_) machines.insert(node.machine());
  return machines;
}

template <typename Record>
std::vector<Record> RecordReplicas::read_copies(const std::string& name, size_t max_count) const {
  NodeList nodes;
  if (const auto holders = holders_.find(name); holders != holders_.end()) {
    for (const size_t index : holders->second) nodes.push_back(nodes_[index]);
  }
  nodes.resize(std::min(nodes.size(), max_count));
  proto::GetRecordRequest request;
  request.set_name(name);
  std::vector<Record> records;
  for (const auto& reply :
       call_nodes<proto::Empty>(rpc_client_, nodes, request, {.timeout = kRecordTimeout})) {
    Record record;
    if (reply && record.ParseFromArray(reply->attachment.data(),
                                       static_cast<int>(reply->attachment.size()))) {
      records.push_back(std::move(record));
    }
  }
  return records;
}

RecordSummary RecordReplicas::read_summary() const {
  RecordSummary summary = listing_;
  for (const auto& record : read_copies<proto::WatermarkRecord>(kWatermarkName)) {
    summary.watermark =
        std::max(summary.watermark, {record.epoch_number(), record.sequence(), record.revision()});
  }
  return summary;
}

Status RecordReplicas::claim_epoch(uint32_t epoch_number) const {
  proto::ClaimEpochRequest request;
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
  std::set<std::string> unreachable_machines;
  return spread_record(make_put_request(kWatermarkName, position.epoch_number),
                       serialize_record(record), 0, machines, unreachable_machines);
}

std::set<std::string> RecordReplicas::read_machine_list() const {
  std::map<std::set<std::string>, size_t> node_counts;
  for (const auto& record : read_copies<proto::MachineListRecord>(kMachineListName)) {
    ++node_counts[{record.machines().begin(), record.machines().end()}];
  }
  if (node_counts.empty()) return {};
  return std::ranges::max_element(node_counts, {}, [](const auto& entry) { return entry.second; })
      ->first;
}

Status RecordReplicas::write_machine_list(uint32_t epoch_number) const {
  proto::MachineListRecord record;
  for (const std::string& machine : list_machines()) record.add_machines(machine);
  NodeList writable_nodes = nodes_;
  std::erase_if(writable_nodes, [](const auto& node) { return !node.is_writable(); });
  for (const auto& reply : call_nodes<proto::Empty>(
           rpc_client_, writable_nodes, make_put_request(kMachineListName, epoch_number),
           {.timeout = kRecordTimeout, .attachment = {serialize_record(record)}})) {
    if (!reply) return reply.get_error();
  }
  return {};
}

Result<std::vector<proto::EventRecord>> RecordReplicas::read_events() const {
  std::vector names(listing_.event_record_names.begin(), listing_.event_record_names.end());
  std::ranges::sort(names, std::greater(),
                    [&](const std::string& name) { return holders_.at(name).size(); });
  std::vector<proto::EventRecord> records;
  for (const std::string& name : names) {
    std::vector<proto::EventRecord> copies = read_copies<proto::EventRecord>(name, 1);
    if (copies.empty()) copies = read_copies<proto::EventRecord>(name);
    if (copies.empty() || make_record_name(copies.front().event()) != name) {
      return make_error(ErrorCode::kUnavailable, "no node has returned its record {}", name);
    }
    records.push_back(std::move(copies.front()));
  }
  return records;
}

Status RecordReplicas::replicate_events(
    uint32_t epoch_number, std::span<const proto::CatalogEvent> events,
    const std::function<proto::EventRecord(const proto::CatalogEvent&)>& make_record) const {
  std::set<std::string> unreachable_machines;
  for (const proto::CatalogEvent& event : events) {
    const std::string name = make_record_name(event);
    std::set<std::string> machines;
    if (const auto holders = holders_.find(name); holders != holders_.end()) {
      for (const size_t index : holders->second) machines.insert(nodes_[index].machine());
    }
    if (machines.size() >= kRecordMachineCount) continue;

    FIDELIS_TRY(spread_record(make_put_request(name, epoch_number),
                              serialize_record(make_record(event)), event.sequence(), machines,
                              unreachable_machines));
    if (machines.size() <= kToleratedLossCount) {
      return make_error(ErrorCode::kUnavailable,
                        "the record of sequence={} is on machine_count={}, and needs {}",
                        event.sequence(), machines.size(), kToleratedLossCount + 1);
    }
  }
  return {};
}

Status RecordReplicas::spread_record(const proto::PutRecordRequest& request, const Buffer& content,
                                     uint64_t seed, std::set<std::string>& machines,
                                     std::set<std::string>& unreachable_machines) const {
  // Rendezvous hashing: coordinators that spread one record at once choose the same nodes.
  NodeList candidates = nodes_;
  std::ranges::sort(candidates, {}, [&](const proto::HeartbeatRequest& node) {
    return mix_bits(mix_bits(seed) ^ node.node_id());
  });
  while (machines.size() < kRecordMachineCount && !candidates.empty()) {
    NodeList targets;
    std::erase_if(candidates, [&](const proto::HeartbeatRequest& node) {
      if (machines.contains(node.machine()) || unreachable_machines.contains(node.machine())) {
        return true;
      }
      if (machines.size() + targets.size() == kRecordMachineCount ||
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
