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
    const auto fetch_reports = [this] {
      return has_reports_ ? AccessReports{reported_list_, true} : AccessReports();
    };
    *list_.add_keys() = describe_key(user_files_);
    control_ = std::make_unique<AccessControl>(
        *server_, AccessControlOptions{.cluster_id = "test",
                                       .data_directory = directory_.get_path(),
                                       .tls = server_files_,
                                       .fetch_list = fetch_list,
                                       .fetch_reports = fetch_reports,
                                       .lease_duration = lease_duration,
                                       .leased_server_methods = {
                                           &get_method_info<proto::ListRevokedServersRequest>()}});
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
  proto::AccessList reported_list_;
  std::atomic<bool> has_reports_ = false;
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

TEST_F(AccessControlTest, ServersNeedTheReportsOfAMajorityWhileThereIsNoCatalog) {
  const TlsFiles lost_files = issue_files({"lost", Role::kServer});
  (*reported_list_.add_keys() = describe_key(lost_files)).set_is_revoked(true);
  has_coordinator_ = false;
  start_server(1h);
  client_ = RpcClient::create_client({server_files_}).take_value();
  EXPECT_TRUE(call_server(*server_).has_code(ErrorCode::kUnavailable));
  const auto fetch_revocations = [&] {
    return client_->call_method<proto::GetAccessReportResponse>(get_address(*server_),
                                                                proto::GetAccessReportRequest());
  };
  EXPECT_TRUE(fetch_revocations());
  has_reports_ = true;
  ASSERT_TRUE(control_->refresh_reports());
  EXPECT_TRUE(call_server(*server_));
  EXPECT_EQ(fetch_revocations()->revocations().keys_size(), 0);
  client_ = RpcClient::create_client({lost_files}).take_value();
  EXPECT_FALSE(call_server(*server_));
}

TEST_F(AccessControlTest, RevokedMachineNeedsAKeyThatIsListedBesideARevokedOne) {
  const auto make_key = [](const std::string& fingerprint) {
    proto::ListedKey key;
    key.set_fingerprint(fingerprint);
    key.set_name("retired");
    key.set_role("server");
    return key;
  };
  const auto is_accepted = [](const std::string& fingerprint) {
    return check_connection_peer({.name = "retired",
                                  .role = Role::kServer,
                                  .key_fingerprint = fingerprint,
                                  .expiry_unix_seconds = INT64_MAX,
                                  .signer = Signer::kCurrentRoot})
        .is_ok();
  };
  proto::AccessState state;
  proto::ListedKey& revoked_key = *state.mutable_revocations()->add_keys() = make_key("revoked");
  revoked_key.set_is_revoked(true);
  revoked_key.set_revokes_machine(true);
  *state.mutable_setup_list()->add_keys() = make_key("of another directory");
  add_server_trust(AccessPolicy(state).make_server_trust());
  *state.mutable_setup_list()->mutable_keys(0) = make_key("revoked");
  *state.mutable_setup_list()->add_keys() = make_key("replacement");
  add_server_trust(AccessPolicy(state).make_server_trust());
  EXPECT_TRUE(is_accepted("replacement"));
  for (const char* fingerprint : {"revoked", "of another directory", "unlisted"}) {
    EXPECT_FALSE(is_accepted(fingerprint)) << fingerprint;
  }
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
