#include "catalog/record_survey.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/digest.h"
#include "base/random.h"
#include "catalog/node_calls.h"
#include "proto/node.pb.h"

namespace fidelis {
namespace {

constexpr size_t kRecordMachineCount = 2 * kToleratedLossCount + 1;
constexpr Duration kRecordTimeout = 10s;
constexpr std::string_view kEventNamePrefix = "event.";
const std::string kMachineListName = "machines";
const std::string kWatermarkName = "watermark";

std::string make_record_prefix(uint64_t sequence) {
  return fmt::format("{}{:010}.", kEventNamePrefix, sequence);
}

Buffer serialize_record(const google::protobuf::MessageLite& record) {
  return Buffer::copy_from(view_as_bytes(record.SerializeAsString()));
}

}  // namespace

std::string make_record_name(const proto::CatalogEvent& event) {
  return make_record_prefix(event.sequence()) +
         compute_digest(view_as_bytes(event.SerializeAsString())).format_hex();
}

RecordSurvey::RecordSurvey(RpcClient& rpc_client, const NodeList& live_nodes)
    : rpc_client_(rpc_client) {
  const auto replies = call_nodes<proto::ListRecordsResponse>(
      rpc_client, live_nodes, proto::ListRecordsRequest(), {.timeout = kRecordTimeout});
  for (size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index]) continue;
    for (const std::string& name : replies[index]->message.names()) {
      holders_[name].push_back(nodes_.size());
    }
    nodes_.push_back(live_nodes[index]);
  }
}

std::set<std::string> RecordSurvey::list_machines() const {
  std::set<std::string> machines;
  for (const proto::HeartbeatRequest& node : nodes_) machines.insert(node.machine());
  return machines;
}

template <typename Record>
std::vector<Record> RecordSurvey::read_copies(const std::string& name) const {
  NodeList nodes;
  if (const auto holders = holders_.find(name); holders != holders_.end()) {
    for (const size_t index : holders->second) nodes.push_back(nodes_[index]);
  }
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

CatalogPosition RecordSurvey::read_position() const {
  CatalogPosition position;
  for (const auto& [name, holders] : holders_) {
    if (!name.starts_with(kEventNamePrefix)) continue;
    std::from_chars(name.data() + kEventNamePrefix.size(), name.data() + name.size(),
                    position.sequence);
  }
  for (const auto& record : read_copies<proto::WatermarkRecord>(kWatermarkName)) {
    position = std::max(position, {record.sequence(), record.revision()});
  }
  return position;
}

Status RecordSurvey::write_watermark(CatalogPosition position) const {
  proto::WatermarkRecord record;
  record.set_sequence(position.sequence);
  record.set_revision(position.revision);
  std::set<std::string> machines;
  std::set<std::string> unreachable_machines;
  return spread_record(kWatermarkName, serialize_record(record), 0, machines, unreachable_machines);
}

std::set<std::string> RecordSurvey::read_machine_list() const {
  std::map<std::set<std::string>, size_t> node_counts;
  for (const auto& record : read_copies<proto::MachineListRecord>(kMachineListName)) {
    ++node_counts[{record.machines().begin(), record.machines().end()}];
  }
  if (node_counts.empty()) return {};
  return std::ranges::max_element(node_counts, {}, [](const auto& entry) { return entry.second; })
      ->first;
}

Status RecordSurvey::write_machine_list() const {
  proto::MachineListRecord record;
  for (const std::string& machine : list_machines()) record.add_machines(machine);
  NodeList writable_nodes = nodes_;
  std::erase_if(writable_nodes, [](const auto& node) { return !node.is_writable(); });
  for (const auto& reply : put_record(writable_nodes, kMachineListName, serialize_record(record))) {
    if (!reply) return reply.get_error();
  }
  return {};
}

Result<proto::EventRecord> RecordSurvey::read_event(uint64_t sequence) const {
  const std::string prefix = make_record_prefix(sequence);
  std::vector<std::pair<std::string, std::vector<size_t>>> variants;
  for (auto entry = holders_.lower_bound(prefix);
       entry != holders_.end() && entry->first.starts_with(prefix); ++entry) {
    variants.emplace_back(*entry);
  }
  // Only the acknowledged variant has been topped up, so it has the most copies.
  std::ranges::sort(variants, std::greater(),
                    [](const auto& variant) { return variant.second.size(); });
  for (const auto& [name, holders] : variants) {
    for (proto::EventRecord& record : read_copies<proto::EventRecord>(name)) {
      if (make_record_name(record.event()) == name) return std::move(record);
    }
  }
  return make_error(ErrorCode::kNotFound, "no live node holds the record of sequence={}", sequence);
}

Status RecordSurvey::replicate_events(
    std::span<const proto::CatalogEvent> events,
    const std::function<proto::EventRecord(const proto::CatalogEvent&)>& make_record) const {
  std::set<std::string> unreachable_machines;
  for (const proto::CatalogEvent& event : events) {
    const std::string name = make_record_name(event);
    std::set<std::string> machines;
    if (const auto holders = holders_.find(name); holders != holders_.end()) {
      for (const size_t index : holders->second) machines.insert(nodes_[index].machine());
    }
    if (machines.size() >= kRecordMachineCount) continue;

    FIDELIS_TRY(spread_record(name, serialize_record(make_record(event)), event.sequence(),
                              machines, unreachable_machines));
    if (machines.size() <= kToleratedLossCount) {
      return make_error(ErrorCode::kUnavailable,
                        "the record of sequence={} is on machine_count={}, and needs {}",
                        event.sequence(), machines.size(), kToleratedLossCount + 1);
    }
  }
  return {};
}

Status RecordSurvey::spread_record(const std::string& name, const Buffer& content, uint64_t seed,
                                   std::set<std::string>& machines,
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
    const auto replies = put_record(targets, name, content);
    for (size_t index = 0; index < targets.size(); ++index) {
      if (replies[index]) {
        machines.insert(targets[index].machine());
      } else if (replies[index].get_error().is_retryable()) {
        unreachable_machines.insert(targets[index].machine());
      }
    }
    // This coordinator is probably the one that is cut off, so the client must ask another.
    if (unreachable_machines.size() > kToleratedLossCount) {
      return make_error(ErrorCode::kUnavailable,
                        "cannot store record {}: unreachable_machines=[{}]", name,
                        fmt::join(unreachable_machines, ", "));
    }
  }
  return {};
}

std::vector<Result<Reply<proto::Empty>>> RecordSurvey::put_record(const NodeList& nodes,
                                                                  const std::string& name,
                                                                  const Buffer& content) const {
  proto::PutRecordRequest request;
  request.set_name(name);
  return call_nodes<proto::Empty>(rpc_client_, nodes, request,
                                  {.timeout = kRecordTimeout, .attachment = {content}});
}

}  // namespace fidelis
