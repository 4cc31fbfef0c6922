#include "rpc/access_control.h"

#include "rpc/revocation_poller.h"
#include "tests/unit/access/credential_fixture.h"

namespace fidelis {
namespace {

class AccessControlTest : public CredentialFixture {
 protected:
  ~AccessControlTest() override { server_->stop_serving(); }

  void start_server(Duration lease_duration) {
    const auto fetch_list = [this](const auto&) -> Result<proto::GetAccessListResponse> {
      if (!has_coordinator_) return Error{ErrorCode::kUnavailable, "no coordinator"};
      proto::GetAccessListResponse response;
      response.set_digest("digest");
      *response.mutable_list() = list_;
      return response;
    };
    *list_.add_keys() = describe_key(user_files_);
    control_ = std::make_unique<AccessControl>(
        *server_, AccessControlOptions{.cluster_id = "test",
                                       .data_directory = directory_.get_path(),
                                       .tls = server_files_,
                                       .fetch_list = fetch_list,
                                       .lease_duration = lease_duration});
    server_->start_serving();
  }

  Result<proto::ListRevokedServersResponse> call_server(const RpcServer& server) {
    return client_->call_method<proto::ListRevokedServersResponse>(
        get_address(server), proto::ListRevokedServersRequest());
  }

  static std::string get_address(const RpcServer& server) {
    return fmt::format("127.0.0.1:{}", server.get_port());
  }

  proto::AccessList list_;
  std::atomic<bool> has_coordinator_ = true;
  const std::unique_ptr<RpcServer> server_ =
      RpcServer::create_server({"127.0.0.1:0", server_files_}).take_value();
  std::unique_ptr<AccessControl> control_;
  std::unique_ptr<RpcClient> client_ = RpcClient::create_client({user_files_}).take_value();
};

TEST_F(AccessControlTest, UsersAreServedOnlyWhileTheListIsConfirmed) {
  has_coordinator_ = false;
  start_server(500ms);
  EXPECT_TRUE(call_server(*server_).has_code(ErrorCode::kUnavailable));
  has_coordinator_ = true;
  bool was_served = false;
  EXPECT_TRUE(wait_until([&] { return was_served = was_served || call_server(*server_).is_ok(); }));
  has_coordinator_ = false;
  EXPECT_TRUE(wait_until([&] { return call_server(*server_).has_code(ErrorCode::kUnavailable); }));
}

TEST_F(AccessControlTest, OpenConnectionEndsWithItsCertificate) {
  start_server(1h);
  ASSERT_TRUE(control_->refresh_list());
  bool was_served = false;
  // A stalled machine may need more than one certificate to connect in time.
  ASSERT_TRUE(wait_until([&] {
    if (was_served) return true;
    client_ = RpcClient::create_client({issue_files({.name = "ada", .validity = 2s})}).take_value();
    return was_served = call_server(*server_).is_ok();
  }));
  EXPECT_TRUE(wait_until([&] { return !call_server(*server_); }));
}

TEST_F(AccessControlTest, ClientRefusesAServerThatAnotherReportsAsRevoked) {
  const TlsFiles lost_files = issue_files({"lost", Role::kServer});
  const auto lost_server = RpcServer::create_server({"127.0.0.1:0", lost_files}).take_value();
  proto::ListRevokedServersResponse response;
  response.add_key_fingerprints(describe_key(lost_files).fingerprint());
  for (RpcServer* server : {server_.get(), lost_server.get()}) {
    server->add_async_method<proto::ListRevokedServersRequest>(
        Access::kAnyRole,
        [response](const auto&, const auto& call) { call->send_response(response); });
    server->start_serving();
  }
  ASSERT_TRUE(call_server(*lost_server));
  RevocationPoller().poll_server(*client_, get_address(*server_));
  ASSERT_TRUE(call_server(*server_));
  // On the open connection, and then on a new one.
  for (int call_index = 0; call_index < 2; ++call_index) {
    const auto result = call_server(*lost_server);
    ASSERT_FALSE(result);
    EXPECT_NE(result.get_error().message.find("is revoked"), std::string::npos);
  }
}

}  // namespace
}  // namespace fidelis
