#include "node/relay_service.h"

#include "base/metrics.h"
#include "base/random.h"
#include "proto/coordinator.pb.h"
#include "proto/relay.pb.h"

namespace fidelis {
namespace {

constexpr Duration kMaxRelayTimeout = 10s;
constexpr Duration kRefreshInterval = 1s;
constexpr Duration kRefreshTimeout = 5s;

/// A relay's call, as its handler would see it on the user's own connection.
class DelegatedCall final : public ServerCall {
 public:
  DelegatedCall(PeerIdentity user, uint64_t user_connection_id, std::shared_ptr<ServerCall> call)
      : user_(std::move(user)),
        connection_id_(mix_bits(mix_bits(call->get_connection_id()) + user_connection_id)),
        call_(std::move(call)) {}

  const PeerIdentity& get_peer() const override { return user_; }
  uint64_t get_connection_id() const override { return connection_id_; }
  const Buffer& get_attachment() const override { return call_->get_attachment(); }
  const RequestId& get_request_id() const override { return call_->get_request_id(); }
  TimePoint get_arrival_time() const override { return call_->get_arrival_time(); }
  TimePoint get_deadline() const override { return call_->get_deadline(); }
  const std::stop_token& get_stop_token() const override { return call_->get_stop_token(); }
  void set_queued(bool is_queued) override { call_->set_queued(is_queued); }
  void send_error(const Error& error) override { call_->send_error(error); }

  void send_response(const google::protobuf::MessageLite& response,
                     Attachment attachment) override {
    size_t size_bytes = response.ByteSizeLong();
    for (const Buffer& part : attachment) size_bytes += part.size();
    if (size_bytes <= RelayService::kMaxResponseBytes) {
      return call_->send_response(response, std::move(attachment));
    }
    send_error(make_error(ErrorCode::kResourceExhausted,
                          "too large to relay: size_bytes={} limit_bytes={}", size_bytes,
                          RelayService::kMaxResponseBytes));
  }

 private:
  const PeerIdentity user_;
  const uint64_t connection_id_;
  const std::shared_ptr<ServerCall> call_;
};

Status dispatch_delegated_call(RpcServer& server, const proto::DelegatedCallRequest& request,
                               const std::shared_ptr<ServerCall>& call) {
  const proto::DelegatedUser& user = request.user();
  const std::optional<Role> role = parse_role(user.role());
  if (!role || role == Role::kServer) {
    return make_error(ErrorCode::kPermissionDenied, "role=\"{}\" cannot be delegated", user.role());
  }
  PeerIdentity identity{.name = user.name(),
                        .role = *role,
                        .serial_number = user.serial_number(),
                        .key_fingerprint = user.key_fingerprint(),
                        .expiry_unix_seconds = user.expiry_unix_seconds(),
                        .handshake_time = Clock::now()};
  return server.dispatch_scan_read(
      request.method(), Buffer::copy_from(view_as_bytes(request.request())),
      std::make_shared<DelegatedCall>(std::move(identity), user.connection_id(), call));
}

proto::DelegatedUser describe_user(const ServerCall& call) {
  const PeerIdentity& peer = call.get_peer();
  proto::DelegatedUser user;
  user.set_name(peer.name);
  user.set_role(std::string(get_role_name(peer.role)));
  user.set_serial_number(peer.serial_number);
  user.set_key_fingerprint(peer.key_fingerprint);
  user.set_expiry_unix_seconds(peer.expiry_unix_seconds);
  user.set_connection_id(call.get_connection_id());
  return user;
}

void return_reply(ServerCall& call, const Result<Reply<Buffer>>& reply) {
  static Metric& relayed_count =
      get_counter("fidelis_node_relayed_calls_total", "Reads that another node has answered.");
  proto::RelayCallResponse response;
  response.set_has_failed(!reply);
  if (!reply) return call.send_response(response);
  relayed_count.add_value();
  response.set_response(std::string(view_as_text(reply->message)));
  call.send_response(response, {reply->attachment});
}

}  // namespace

Result<std::unique_ptr<RelayService>> RelayService::create_service(RpcServer& server,
                                                                   std::shared_ptr<Session> session,
                                                                   Authorizer authorizer,
                                                                   Duration inactivity_timeout) {
  auto rpc_client = FIDELIS_TRY(RpcClient::create_client({.tls = session->get_config().tls}));
  std::unique_ptr<RelayService> service(new RelayService(
      std::move(session), std::move(rpc_client), std::move(authorizer), inactivity_timeout));
  server.add_async_method<proto::RelayCallRequest>(
      Access::kAnyRole, std::bind_front(&RelayService::handle_request, service.get()));
  server.add_async_method<proto::DelegatedCallRequest>(
      Access::kServerOnly, [&server](const auto& request, const auto& call) {
        const Status status = dispatch_delegated_call(server, request, call);
        if (!status) call->send_error(status.get_error());
      });
  return service;
}

void RelayService::handle_request(proto::RelayCallRequest request,
                                  std::shared_ptr<ServerCall> call) {
  if (const Status status = authorizer_(call->get_peer(), request); !status) {
    // An expired grant, for example, is no reason for the client to stop using this relay.
    return status.has_code(ErrorCode::kPermissionDenied) ? call->send_error(status.get_error())
                                                         : return_reply(*call, status.get_error());
  }
  if (is_node_address(request.address())) return forward_call(std::move(request), std::move(call));
  refresh_pool_.submit_task([this, request = std::move(request), call = std::move(call)] {
    if (call->is_cancelled()) return;
    if (!is_node_address(request.address())) refresh_addresses();
    if (is_node_address(request.address())) return forward_call(request, call);
    call->send_error({ErrorCode::kNotFound, "no node of the cluster has the address"});
  });
}

void RelayService::forward_call(proto::RelayCallRequest request, std::shared_ptr<ServerCall> call) {
  proto::DelegatedCallRequest delegated;
  *delegated.mutable_user() = describe_user(*call);
  delegated.set_method(std::move(*request.mutable_method()));
  delegated.set_request(std::move(*request.mutable_request()));
  const Duration timeout = std::min(call->get_deadline() - Clock::now(), kMaxRelayTimeout);
  rpc_client_->start_raw_call(
      request.address(), delegated, {.timeout = timeout, .inactivity_timeout = inactivity_timeout_},
      [call = std::move(call)](const Result<Reply<Buffer>>& reply) { return_reply(*call, reply); });
}

bool RelayService::is_node_address(const std::string& address) const {
  const MutexLock lock(mutex_);
  return node_addresses_.contains(address);
}

void RelayService::refresh_addresses() {
  if (Clock::now() < next_refresh_time_) return;
  const auto response = session_->call_coordinator<proto::ListNodesResponse>(
      proto::ListNodesRequest(), kRefreshTimeout);
  next_refresh_time_ = Clock::now() + kRefreshInterval;
  if (!response) return;
  const MutexLock lock(mutex_);
  node_addresses_.clear();
  for (const proto::NodeEndpoint& node : response->nodes()) node_addresses_.insert(node.address());
}

}  // namespace fidelis
