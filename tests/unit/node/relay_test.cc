#include <gmock/gmock.h>

#include "executor/relay_router.h"
#include "node/relay_service.h"
#include "proto/coordinator.pb.h"
#include "proto/node.pb.h"
#include "proto/relay.pb.h"
#include "rpc/certificate_authority.h"
#include "tests/unit/storage/test_support.h"

namespace fidelis {
namespace {

using testing::HasSubstr;

/// Only timeouts that a test shortens can expire.
constexpr RelayOptions kOptions{.min_node_count = 2,
                                .group_size = 4,
                                .max_relayed_call_count = 3,
                                .timeout = 60s,
                                .inactivity_timeout = 60s};

/// Answers a read with its caller's name and role, and `scan_id` bytes.
struct RelayTestNode {
  ~RelayTestNode() { server->stop_serving(); }

  std::unique_ptr<RpcServer> server;
  std::unique_ptr<RelayService> service;
  std::atomic<bool> refuses_users = false;
  std::atomic<int> read_count = 0;
};

class RelayTest : public testing::Test {
 protected:
  /// Nodes 0 to 3 are one group, and 4 and 5 another. The coordinator lists all but node 5.
  RelayTest() {
    proto::ListNodesResponse listed;
    for (uint32_t node_id = 0; node_id < nodes_.size(); ++node_id) {
      proto::NodeEndpoint& endpoint = *endpoints_.Add();
      endpoint.set_node_id(node_id);
      endpoint.set_is_live(true);
      endpoint.set_address(create_node(nodes_[node_id]));
      if (node_id != 5) *listed.add_nodes() = endpoint;
    }
    coordinator_->add_async_method<proto::ListNodesRequest>(
        Access::kServerOnly,
        [listed](const auto&, const auto& call) { call->send_response(listed); });
    coordinator_->start_serving();
  }

  TlsFiles issue_files(const std::string& name, Role role) {
    const std::filesystem::path path = directory_.get_path() / name;
    const TlsFiles files{path / "ca.crt", path / "peer.crt", path / "peer.key"};
    authority_.issue_certificate({name, role}, files).take_value();
    return files;
  }

  static std::string get_address(const RpcServer& server) {
    return fmt::format("127.0.0.1:{}", server.get_port());
  }
  const std::string& get_address(int node_id) const { return endpoints_[node_id].address(); }

  std::string create_node(RelayTestNode& node) {
    node.server = RpcServer::create_server({"127.0.0.1:0", server_files_}).take_value();
    const auto accept_call = [](const auto&, const auto&) { return Status(); };
    node.service =
        RelayService::create_service(*node.server, session_, accept_call, 60s).take_value();
    node.server->set_authorizer([&node](const PeerIdentity& peer, const MethodInfo&) -> Status {
      if (peer.role == Role::kServer || !node.refuses_users) return {};
      return Error{ErrorCode::kPermissionDenied, "revoked: " + peer.name};
    });
    node.server->add_async_method<proto::ReadChunksRequest>(
        Access::kAnyRole, [&node](const auto& request, const auto& call) {
          ++node.read_count;
          proto::ReadOutcome response;
          const PeerIdentity& peer = call->get_peer();
          response.set_error_message(fmt::format("{} {}", peer.name, get_role_name(peer.role)));
          call->send_response(response, {Buffer::copy_from(Bytes(request.scan_id(), 7))});
        });
    const auto answer_call = [](const auto&, const auto& call) {
      call->send_response(proto::Empty());
    };
    node.server->add_async_method<proto::GetSlotsRequest>(Access::kServerOnly, answer_call);
    node.server->add_async_method<proto::ReportCorruptionRequest>(Access::kAnyRole, answer_call);
    return get_address(*node.server);
  }

  /// A node that does not serve accepts connections and sends nothing, as a paused one does.
  void start_nodes(const RelayOptions& options = kOptions, size_t first_node_id = 0) {
    for (RelayTestNode& node : std::span(nodes_).subspan(first_node_id)) {
      node.server->start_serving();
    }
    router_.emplace(*client_, options).assign_relays(endpoints_);
  }

  std::pair<std::future<Result<Reply<Buffer>>>, std::stop_source> start_read(int node_id,
                                                                             uint32_t size_bytes) {
    proto::ReadChunksRequest request;
    request.set_scan_id(size_bytes);
    const auto promise = std::make_shared<std::promise<Result<Reply<Buffer>>>>();
    auto future = promise->get_future();
    const std::stop_source stop_source;
    router_->start_call(get_address(node_id), request,
                        {.timeout = 120s, .stop_token = stop_source.get_token()},
                        [promise](auto reply) { promise->set_value(std::move(reply)); });
    return {std::move(future), stop_source};
  }

  /// Checks the answer, and returns whether the client has a connection to the node.
  bool is_read_direct(int node_id, uint32_t size_bytes = 100) {
    const auto reply =
        RpcClient::parse_reply<proto::ReadOutcome>(start_read(node_id, size_bytes).first.get())
            .take_value();
    EXPECT_EQ(reply.message.error_message(), "alice reader");
    EXPECT_EQ(copy_bytes(reply.attachment), Bytes(size_bytes, 7));
    return client_->has_called(get_address(node_id));
  }

  Result<proto::RelayCallResponse> call_relay(const std::string& address,
                                              const std::string& method) {
    proto::RelayCallRequest request;
    request.set_address(address);
    request.set_method("fidelis.proto." + method);
    return client_->call_method<proto::RelayCallResponse>(get_address(0), request);
  }

  ScratchDirectory directory_;
  CertificateAuthority authority_ =
      CertificateAuthority::open_directory(directory_.get_path() / "authority").take_value();
  const TlsFiles server_files_ = issue_files("server", Role::kServer);
  const std::unique_ptr<RpcServer> coordinator_ =
      RpcServer::create_server({"127.0.0.1:0", server_files_}).take_value();
  const std::shared_ptr<Session> session_ =
      Session::create_session({{get_address(*coordinator_)}, {}, server_files_}).take_value();
  std::array<RelayTestNode, 6> nodes_;
  NodeEndpoints endpoints_;
  const std::unique_ptr<RpcClient> client_ =
      RpcClient::create_client({issue_files("alice", Role::kReader), 1, 60s}).take_value();
  std::optional<RelayRouter> router_;
};

TEST_F(RelayTest, GroupIsReadAsTheUserThroughItsFirstLiveNode) {
  endpoints_[0].set_is_live(false);
  start_nodes();
  for (const int node_id : {2, 3}) {
    EXPECT_FALSE(is_read_direct(node_id));
    EXPECT_EQ(nodes_[node_id].read_count, 1);
  }
  EXPECT_TRUE(client_->has_called(get_address(1)));
  EXPECT_FALSE(client_->has_called(get_address(0)));
  EXPECT_FALSE(client_->has_called(get_address(4)));
}

TEST_F(RelayTest, OnlyAWideScanConnectsToAllRelaysInAdvance) {
  RelayRouter(*client_, kOptions).assign_relays(endpoints_, 2);
  EXPECT_FALSE(client_->has_called(get_address(4)));
  RelayRouter(*client_, kOptions).assign_relays(endpoints_, 100);
  EXPECT_TRUE(client_->has_called(get_address(4)));
  EXPECT_FALSE(client_->has_called(get_address(1)));
}

TEST_F(RelayTest, SmallClusterIsReadDirectly) {
  start_nodes({.min_node_count = 7});
  EXPECT_TRUE(is_read_direct(1));
}

TEST_F(RelayTest, FrequentlyReadNodeGetsAConnection) {
  start_nodes();
  for (uint32_t count = 0; count < kOptions.max_relayed_call_count; ++count) {
    EXPECT_FALSE(is_read_direct(1));
  }
  EXPECT_TRUE(is_read_direct(1));
}

TEST_F(RelayTest, LargeResponseIsReadDirectlyAndTheRelayStaysInUse) {
  start_nodes();
  EXPECT_TRUE(is_read_direct(1, RelayService::kMaxResponseBytes));
  EXPECT_FALSE(is_read_direct(2));
}

TEST_F(RelayTest, DeadRelayIsBypassed) {
  start_nodes();
  nodes_[0].server->stop_serving();
  EXPECT_TRUE(is_read_direct(1));
}

TEST_F(RelayTest, PausedRelayIsBypassedAndNotUsedAgain) {
  RelayOptions options = kOptions;
  options.inactivity_timeout = 1ms;
  start_nodes(options, 1);
  EXPECT_TRUE(is_read_direct(1));
  nodes_[0].server->start_serving();
  const auto [reply, stop_source] = start_read(2, 1);
  EXPECT_TRUE(client_->has_called(get_address(2)));
}

TEST_F(RelayTest, CancelledCallIsNotRepeated) {
  start_nodes(kOptions, 1);
  auto [reply, stop_source] = start_read(1, 1);
  stop_source.request_stop();
  EXPECT_TRUE(reply.get().has_code(ErrorCode::kCancelled));
  EXPECT_FALSE(client_->has_called(get_address(1)));
}

TEST_F(RelayTest, NodeRefusesAUserWhomTheRelayStillAdmits) {
  start_nodes();
  nodes_[1].refuses_users = true;
  const auto reply = start_read(1, 1).first.get();
  ASSERT_TRUE(reply.has_code(ErrorCode::kPermissionDenied));
  EXPECT_THAT(reply.get_error().message, HasSubstr("revoked: alice"));
  EXPECT_EQ(nodes_[1].read_count, 0);
}

TEST_F(RelayTest, OnlyTheUsersScanReadsOnListedNodesAreRelayed) {
  start_nodes();
  EXPECT_FALSE(call_relay(get_address(1), "ReadChunksRequest")->has_failed());
  for (const char* method : {"GetSlotsRequest", "ReportCorruptionRequest", "RelayCallRequest",
                             "DelegatedCallRequest", "Unknown"}) {
    EXPECT_TRUE(call_relay(get_address(1), method)->has_failed()) << method;
  }
  EXPECT_TRUE(call_relay(get_address(5), "ReadChunksRequest").has_code(ErrorCode::kNotFound));
  EXPECT_EQ(nodes_[5].read_count, 0);
  EXPECT_TRUE(is_read_direct(5));
}

TEST_F(RelayTest, OnlyAServerDelegatesAndOnlyForAnUnexpiredUser) {
  start_nodes();
  proto::DelegatedCallRequest request;
  request.set_method("fidelis.proto.ReadChunksRequest");
  request.mutable_user()->set_role("admin");
  request.mutable_user()->set_expiry_unix_seconds(INT64_MAX);
  const auto is_served = [&](RpcClient& client) {
    return client.call_method<proto::ReadOutcome>(get_address(1), request).is_ok();
  };
  EXPECT_TRUE(is_served(session_->get_rpc_client()));
  EXPECT_FALSE(is_served(*client_));
  request.mutable_user()->set_role("server");
  EXPECT_FALSE(is_served(session_->get_rpc_client()));
  request.mutable_user()->set_role("admin");
  request.mutable_user()->set_expiry_unix_seconds(1);
  EXPECT_FALSE(is_served(session_->get_rpc_client()));
}

}  // namespace
}  // namespace fidelis
