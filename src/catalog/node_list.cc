#include "catalog/node_list.h"

#include <utility>
#include <vector>

#include "catalog/node_calls.h"
#include "etcd/voter_set.h"
#include "proto/node.pb.h"
#include "proto/node_list.pb.h"

namespace fidelis {
namespace {

constexpr Duration kWriteInterval = 500ms;
constexpr Duration kCallTimeout = 10s;

}  // namespace

NodeListWriter::NodeListWriter(const NodeRegistry& registry, RpcClient& rpc_client)
    : registry_(registry),
      rpc_client_(rpc_client),
      task_(kWriteInterval, [this] { write_missing_copies(); }) {}

void NodeListWriter::write_missing_copies() {
  proto::NodeListRecord list;
  for (NodeStatus& node : registry_.list_nodes()) *list.add_nodes() = std::move(node.record);
  // The snapshot is empty while the etcd member restarts.
  if (list.nodes().empty()) return;
  if (std::string serialized = list.SerializeAsString(); serialized != serialized_list_) {
    serialized_list_ = std::move(serialized);
    written_incarnation_ids_.clear();
  }
  std::vector<proto::HeartbeatRequest> nodes = registry_.list_live_nodes();
  std::erase_if(nodes, [&](const proto::HeartbeatRequest& node) {
    return !node.is_writable() || written_incarnation_ids_.contains(node.incarnation_id());
  });
  proto::PutRecordRequest request;
  request.set_name(kNodeListName);
  request.set_epoch_number(get_epoch_number(registry_.get_epoch()));
  const Buffer content = Buffer::copy_from(view_as_bytes(serialized_list_));
  const auto replies = call_nodes<proto::Empty>(rpc_client_, nodes, request,
                                                {.timeout = kCallTimeout, .attachment = {content}});
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (replies[index]) written_incarnation_ids_.insert(nodes[index].incarnation_id());
  }
}

std::map<uint32_t, proto::NodeRecord> recover_node_list(
    RpcClient& rpc_client, std::span<const proto::HeartbeatRequest> live_nodes) {
  std::map<uint32_t, proto::NodeRecord> nodes;
  for (const proto::HeartbeatRequest& node : live_nodes) {
    nodes.emplace(node.node_id(), make_node_record(node));
  }
  proto::GetRecordRequest request;
  request.set_name(kNodeListName);
  for (const auto& reply :
       call_nodes<proto::Empty>(rpc_client, live_nodes, request, {.timeout = kCallTimeout})) {
    proto::NodeListRecord list;
    if (!reply || !list.ParseFromString(std::string(view_as_text(reply->attachment)))) continue;
    for (const proto::NodeRecord& node : list.nodes()) nodes.emplace(node.node_id(), node);
  }
  return nodes;
}

}  // namespace fidelis
