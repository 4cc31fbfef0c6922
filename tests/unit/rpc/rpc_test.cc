#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <latch>

#include "base/digest.h"
#include "base/mutex.h"
#include "base/random.h"
#include "proto/node.pb.h"
#include "rpc/certificate_authority.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace fidelis {
namespace {

using ::testing::HasSubstr;
using EchoRequest = proto::GetRecordRequest;
using HoldRequest = proto::ListRecordsRequest;
using AdminRequest = proto::ScrubNodeRequest;

template <typename Condition>
bool wait_until(Condition condition, Duration timeout = 30s) {
  const TimePoint deadline = Clock::now() + timeout;
  while (!condition() && Clock::now() < deadline) std::this_thread::sleep_for(1ms);
  return condition();
}

Buffer make_random_buffer(size_t size_bytes, uint64_t seed) {
  Buffer buffer = Buffer::allocate(size_bytes);
  for (uint8_t& byte : buffer) byte = static_cast<uint8_t>(mix_bits(++seed));
  return buffer;
}

class RpcTest : public ::testing::Test {
 protected:
  void SetUp() override { start_server("127.0.0.1:0", Role::kServer); }
  void TearDown() override {
    server_.reset();
    std::filesystem::remove_all(directory_);
  }

  TlsFiles issue_files(const std::string& name, Role role, const std::string& authority = "ca") {
    const TlsFiles files{directory_ / name / "ca.crt", directory_ / name / "tls.crt",
                         directory_ / name / "tls.key"};
    CertificateAuthority::open_directory(directory_ / authority)
        ->issue_certificate({.name = name, .role = role}, files)
        .take_value();
    return files;
  }

  void start_server(const std::string& address, Role role) {
    server_.reset();
    server_ = RpcServer::create_server({address, issue_files("server", role), 2}).take_value();
    address_ = fmt::format("127.0.0.1:{}", server_->get_port());
    server_->add_async_method<EchoRequest>(
        Access::kAnyRole, [this](EchoRequest request, auto call) {
          std::this_thread::sleep_for(echo_delay_.exchange({}));
          request.set_name(call->get_peer().name + request.name());
          call->send_response(request, {call->get_attachment()});
        });
    server_->add_async_method<HoldRequest>(Access::kAnyRole, [this](const auto&, auto call) {
      const MutexLock lock(mutex_);
      held_call_ = std::move(call);
    });
    server_->add_method<AdminRequest>(Access::kAdminOrServer, pool_,
                                      [](const auto&, auto&) -> Result<proto::Empty> {
                                        return Error{ErrorCode::kNotFound, "no chunk"};
                                      });
    server_->set_admission_check([this](const MethodInfo& method) -> Status {
      if (&method == refused_method_) return Error{ErrorCode::kBusy, "refused"};
      return {};
    });
    server_->start_serving();
  }

  std::unique_ptr<RpcClient> create_client(Role role = Role::kReader, Duration inactivity = 30s) {
    return RpcClient::create_client({issue_files("alice", role), 2, inactivity}).take_value();
  }

  std::shared_ptr<ServerCall> wait_for_held_call() {
    std::shared_ptr<ServerCall> call;
    EXPECT_TRUE(wait_until([&] {
      const MutexLock lock(mutex_);
      return (call = held_call_) != nullptr;
    }));
    return call;
  }

  const std::filesystem::path directory_ =
      std::filesystem::temp_directory_path() / fmt::format("rpc-test-{:x}", generate_random_id());
  Mutex mutex_;
  std::shared_ptr<ServerCall> held_call_ FIDELIS_GUARDED_BY(mutex_);
  std::atomic<const MethodInfo*> refused_method_ = nullptr;
  /// Blocks the server's I/O thread once, as a lack of CPU does.
  std::atomic<Duration> echo_delay_{};
  ThreadPool pool_{2};
  std::unique_ptr<RpcServer> server_;
  std::string address_;
};

TEST_F(RpcTest, ConnectFailsAtAClosedPortButNotAtAStalledServer) {
  const auto client = create_client(Role::kReader, 1s);
  server_.reset();
  EXPECT_FALSE(client->call_method<EchoRequest>(address_, EchoRequest()));
  EXPECT_TRUE(client->has_connect_failed(address_));
  server_ = RpcServer::create_server({address_, issue_files("server", Role::kServer)}).take_value();
  EXPECT_TRUE(wait_until([&] {
    return !client->call_method<EchoRequest>(address_, EchoRequest()) &&
           !client->has_connect_failed(address_);
  }));
}

TEST_F(RpcTest, BacklogIsCongestedUntilTheServerAccepts) {
  server_ =
      RpcServer::create_server({"127.0.0.1:0", issue_files("server", Role::kServer)}).take_value();
  EXPECT_FALSE(server_->is_backlog_congested());
  boost::asio::io_context context;
  // A closed connection stays in the backlog.
  for (int count = 0; count < SOMAXCONN && !server_->is_backlog_congested(); ++count) {
    boost::asio::ip::tcp::socket socket(context);
    socket.connect({boost::asio::ip::address_v4::loopback(), server_->get_port()});
  }
  EXPECT_TRUE(server_->is_backlog_congested());
  server_->start_serving();
  EXPECT_TRUE(wait_until([&] { return !server_->is_backlog_congested(); }));
}

TEST_F(RpcTest, ConcurrentCallsReturnTheirOwnAttachments) {
  const auto client = create_client();
  std::vector<Buffer> buffers;
  std::vector<std::future<Result<Reply<EchoRequest>>>> replies;
  for (size_t index = 0; index < 3000; ++index) {
    const Buffer buffer = make_random_buffer(index % 250 == 1 ? 7'000'001 : index, index);
    const size_t split = buffer.size() / 3;
    EchoRequest request;
    request.set_name(std::to_string(index));
    buffers.push_back(buffer);
    replies.push_back(client->submit_call<EchoRequest>(
        address_, request,
        {120s, {buffer.get_slice(0, split), buffer.get_slice(split, buffer.size() - split)}}));
  }
  for (size_t index = 0; index < replies.size(); ++index) {
    const auto reply = replies[index].get();
    ASSERT_TRUE(reply) << reply.get_error().message;
    EXPECT_EQ(reply->message.name(), fmt::format("alice{}", index));
    EXPECT_EQ(compute_digest(reply->attachment), compute_digest(buffers[index]));
  }
}

TEST_F(RpcTest, RoleDecidesAccessAndErrorsKeepTheirCode) {
  const auto refused =
      create_client(Role::kIngester)->call_method<proto::Empty>(address_, AdminRequest());
  EXPECT_TRUE(refused.has_code(ErrorCode::kPermissionDenied));
  const auto allowed =
      create_client(Role::kAdmin)->call_method<proto::Empty>(address_, AdminRequest());
  ASSERT_TRUE(allowed.has_code(ErrorCode::kNotFound));
  EXPECT_EQ(allowed.get_error().message, "no chunk");
}

TEST_F(RpcTest, CertificateOfAnotherAuthorityIsRefused) {
  TlsFiles files = issue_files("mallory", Role::kAdmin, "other-ca");
  files.ca_file = directory_ / "ca" / "ca.crt";
  const auto client = RpcClient::create_client({files}).take_value();
  const auto reply = client->call_method<EchoRequest>(address_, EchoRequest());
  EXPECT_TRUE(reply.has_code(ErrorCode::kPermissionDenied)) << reply.get_error().message;
}

TEST_F(RpcTest, UserCertificateCannotActAsServer) {
  start_server("127.0.0.1:0", Role::kAdmin);
  const auto reply = create_client()->call_method<EchoRequest>(address_, EchoRequest());
  ASSERT_TRUE(reply.has_code(ErrorCode::kPermissionDenied));
  EXPECT_THAT(reply.get_error().message, HasSubstr("expected server"));
}

TEST_F(RpcTest, OversizedAttachmentIsRefusedAndConnectionStaysUsable) {
  const auto client = create_client();
  EXPECT_TRUE(
      client
          ->call_method<EchoRequest>(address_, EchoRequest(),
                                     {.attachment = {Buffer::allocate(kMaxAttachmentBytes + 1)}})
          .has_code(ErrorCode::kInvalidArgument));
  EXPECT_TRUE(client->call_method<EchoRequest>(address_, EchoRequest()));
}

TEST_F(RpcTest, CancellationReachesBothSides) {
  const auto client = create_client();
  std::latch done(1);
  const std::stop_source stop_source;
  client->start_call<proto::Empty>(address_, HoldRequest(), {.stop_token = stop_source.get_token()},
                                   [&](const auto& reply) {
                                     EXPECT_TRUE(reply.has_code(ErrorCode::kCancelled));
                                     done.count_down();
                                   });
  const auto call = wait_for_held_call();
  EXPECT_FALSE(call->is_cancelled());
  stop_source.request_stop();
  done.wait();
  EXPECT_TRUE(wait_until([&] { return call->is_cancelled(); }));
}

TEST_F(RpcTest, AdmissionCheckFailsOpenAndNewCallsOfItsMethod) {
  const auto client = create_client();
  auto pending = client->submit_call<proto::Empty>(address_, HoldRequest());
  const auto call = wait_for_held_call();
  refused_method_ = &get_method_info<HoldRequest>();
  server_->fail_inadmissible_calls();
  EXPECT_TRUE(pending.get().has_code(ErrorCode::kBusy));
  EXPECT_TRUE(wait_until([&] { return call->get_stop_token().stop_requested(); }));
  call->send_response(proto::Empty());
  EXPECT_TRUE(
      client->call_method<proto::Empty>(address_, HoldRequest()).has_code(ErrorCode::kBusy));
  EXPECT_TRUE(client->call_method<EchoRequest>(address_, EchoRequest()).is_ok());
}

TEST_F(RpcTest, DelayFailsACallWithoutADelayCallback) {
  const auto client = create_client();
  auto reply = client->submit_call<proto::Empty>(address_, HoldRequest());
  const std::shared_ptr<ServerCall> call = wait_for_held_call();
  refused_method_ = &get_method_info<HoldRequest>();
  server_->report_inadmissible_calls();
  EXPECT_TRUE(reply.get().has_code(ErrorCode::kBusy));
  EXPECT_TRUE(wait_until([&] { return call->get_stop_token().stop_requested(); }, 20s));
}

TEST_F(RpcTest, ServerThatHasAnsweredLateIsAwaitedPastTheInactivityTimeout) {
  const auto client = create_client(Role::kReader, 300ms);
  const auto send_echo = [&](bool waits_for_slow_server) {
    return client->call_method<EchoRequest>(address_, EchoRequest(),
                                            {.waits_for_slow_server = waits_for_slow_server});
  };
  echo_delay_ = 3s;
  EXPECT_TRUE(wait_until([&] { return send_echo(true).is_ok(); }));
  echo_delay_ = 1s;
  EXPECT_TRUE(send_echo(true));
  echo_delay_ = 3s;
  EXPECT_TRUE(send_echo(false).has_code(ErrorCode::kUnavailable));
}

TEST_F(RpcTest, SlowServerTimesOutWithoutCountingAsUnresponsive) {
  const auto reply = create_client(Role::kReader, 2s)
                         ->call_method<proto::Empty>(address_, HoldRequest(), {.timeout = 3s});
  EXPECT_TRUE(reply.has_code(ErrorCode::kTimeout)) << reply.get_error().message;
}

TEST_F(RpcTest, UnresponsiveServerIsUnavailable) {
  boost::asio::io_context context;
  const boost::asio::ip::tcp::acceptor listener(context,
                                                {boost::asio::ip::address_v4::loopback(), 0});
  const auto reply =
      create_client(Role::kReader, 100ms)
          ->call_method<EchoRequest>(fmt::format("127.0.0.1:{}", listener.local_endpoint().port()),
                                     EchoRequest());
  ASSERT_TRUE(reply.has_code(ErrorCode::kUnavailable));
  EXPECT_THAT(reply.get_error().message, HasSubstr("no response"));
}

TEST_F(RpcTest, StallOfTheClientIsNotInactivityOfTheServer) {
  const auto client = create_client();
  client->submit_call<proto::Empty>(address_, HoldRequest());
  std::latch done(1);
  client->start_call<EchoRequest>(address_, EchoRequest(), {}, [&](const auto&) {
    // The sleeps stall the connection's I/O thread.
    std::this_thread::sleep_for(200ms);
    const Duration inactivity = client->get_inactivity_duration(address_);
    std::this_thread::sleep_for(10ms);
    EXPECT_EQ(client->get_inactivity_duration(address_), inactivity);
    done.count_down();
  });
  done.wait();
}

TEST_F(RpcTest, ClientReconnectsAfterServerRestart) {
  const auto client = create_client();
  auto pending = client->submit_call<proto::Empty>(address_, HoldRequest());
  const auto call = wait_for_held_call();
  start_server(address_, Role::kServer);
  EXPECT_TRUE(pending.get().has_code(ErrorCode::kUnavailable));
  call->send_response(proto::Empty());
  EXPECT_TRUE(client->call_method<EchoRequest>(address_, EchoRequest()));
}

TEST_F(RpcTest, DestroyingTheClientCancelsPendingCalls) {
  auto client = create_client();
  auto pending = client->submit_call<proto::Empty>(address_, HoldRequest());
  client.reset();
  EXPECT_TRUE(pending.get().has_code(ErrorCode::kCancelled));
}

}  // namespace
}  // namespace fidelis
