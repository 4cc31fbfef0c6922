#include "executor/relay_router.h"

#include <algorithm>
#include <map>

#include "proto/relay.pb.h"
#include "rpc/frame.h"

namespace fidelis {

class RelayRouter::RelayedCall : public std::enable_shared_from_this<RelayedCall> {
 public:
  RelayedCall(RpcClient& rpc_client, std::shared_ptr<Relay> relay, const std::string& address,
              const google::protobuf::MessageLite& request, CallOptions options, Callback callback)
      : rpc_client_(rpc_client),
        relay_(std::move(relay)),
        direct_request_(request.New()),
        direct_options_(std::move(options)),
        callback_(std::move(callback)) {
    relay_request_.set_address(address);
    relay_request_.set_method(get_method_name(request));
    request.SerializeToString(relay_request_.mutable_request());
  }

  void start_call(const RelayOptions& options) {
    rpc_client_.start_call<proto::RelayCallResponse>(
        relay_->address, relay_request_,
        {.timeout = std::min(options.timeout, direct_options_.timeout),
         .inactivity_timeout = options.inactivity_timeout,
         .stop_token = direct_options_.stop_token},
        std::bind_front(&RelayedCall::handle_reply, shared_from_this()));
  }

 private:
  void handle_reply(Result<Reply<proto::RelayCallResponse>> reply) {
    if (reply && !reply->message.has_failed()) {
      return callback_(Reply<Buffer>{Buffer::copy_from(view_as_bytes(reply->message.response())),
                                     std::move(reply->attachment)});
    }
    if (direct_options_.stop_token.stop_requested())
      return callback_(Error{ErrorCode::kCancelled, "the call was cancelled"});
    if (!reply) relay_->has_failed = true;
    FIDELIS_CHECK(direct_request_->ParseFromString(relay_request_.request()));
    direct_options_.timeout -= Clock::now() - start_time_;
    rpc_client_.start_raw_call(
        relay_request_.address(), *direct_request_, direct_options_,
        [self = shared_from_this()](auto reply) { self->callback_(std::move(reply)); });
  }

  RpcClient& rpc_client_;
  const std::shared_ptr<Relay> relay_;
  const std::unique_ptr<google::protobuf::MessageLite> direct_request_;
  CallOptions direct_options_;
  const Callback callback_;
  const TimePoint start_time_ = Clock::now();
  proto::RelayCallRequest relay_request_;
};

void RelayRouter::assign_relays(const NodeEndpoints& nodes, size_t slot_count) {
  const MutexLock lock(mutex_);
  if (std::exchange(has_assigned_relays_, true)) return;
  // A node that is its own relay is called directly.
  const uint32_t group_size =
      std::cmp_less(nodes.size(), options_.min_node_count) ? 1 : options_.group_size;
  std::map<uint32_t, const std::string*> live_addresses;
  for (const proto::NodeEndpoint& node : nodes) {
    if (node.is_live()) live_addresses.emplace(node.node_id(), &node.address());
  }
  std::map<uint32_t, std::shared_ptr<Relay>> group_relays;
  for (const auto& [node_id, address] : live_addresses) {
    std::shared_ptr<Relay>& relay = group_relays[node_id / group_size];
    if (relay) {
      routes_[*address].relay = relay;
    } else {
      relay = std::make_shared<Relay>(*address);
    }
  }
  constexpr size_t kMinSlotsPerRelay = 4;
  if (slot_count < kMinSlotsPerRelay * group_relays.size()) return;
  for (const auto& [group_index, relay] : group_relays) rpc_client_.open_connection(relay->address);
}

std::shared_ptr<RelayRouter::Relay> RelayRouter::choose_relay(const std::string& address) {
  const MutexLock lock(mutex_);
  const auto found = routes_.find(address);
  if (found == routes_.end()) return nullptr;
  Route& route = found->second;
  if (!route.relay->has_failed && route.relayed_call_count++ < options_.max_relayed_call_count &&
      !rpc_client_.has_called(address)) {
    return route.relay;
  }
  routes_.erase(found);
  return nullptr;
}

void RelayRouter::start_call(const std::string& address,
                             const google::protobuf::MessageLite& request, CallOptions options,
                             Callback callback) {
  std::shared_ptr<Relay> relay = choose_relay(address);
  if (!relay) {
    return rpc_client_.start_raw_call(address, request, std::move(options), std::move(callback));
  }
  const auto call = std::make_shared<RelayedCall>(rpc_client_, std::move(relay), address, request,
                                                  std::move(options), std::move(callback));
  call->start_call(options_);
}

}  // namespace fidelis
