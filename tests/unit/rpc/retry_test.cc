// The retry policy, against servers whose answers the tests choose.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <latch>
#include <list>
#include <set>

#include "base/random.h"
#include "coordinator/operations/announcement.h"
#include "executor/coordinator_call.h"
#include "proto/coordinator.pb.h"
#include "rpc/certificate_authority.h"
#include "rpc/handshake_queue.h"
#include "rpc/rpc_server.h"

namespace fidelis {
namespace {

using ReadRequest = proto::PlanScanRequest;
using WriteRequest = proto::RecordStripeRequest;

class RetryTest : public ::testing::Test {
 protected:
  RetryTest() {
    CertificateAuthority::open_directory(directory_ / "ca")
        ->issue_certificate({.name = "server", .role = Role::kServer}, tls_)
        .take_value();
    client_ = RpcClient::create_client({.tls = tls_, .inactivity_timeout = 1h}).take_value();
  }
  ~RetryTest() override { std::filesystem::remove_all(directory_); }

  void add_server(const std::function<Status(ServerCall&)>& handler) {
    RpcServer& server =
        *servers_.emplace_back(RpcServer::create_server({"127.0.0.1:0", tls_}).take_value());
    const auto answer_call = [this, handler](const auto&,
                                             ServerCall& call) -> Result<proto::Empty> {
      ++call_count_;
      FIDELIS_TRY(handler(call));
      return proto::Empty();
    };
    server.add_method<ReadRequest>(Access::kAnyRole, pool_, answer_call);
    server.add_method<WriteRequest>(Access::kAnyRole, pool_, answer_call);
    server.set_admission_check([this](const MethodInfo&) {
      return is_stalled_ ? Error{ErrorCode::kBusy, "stalled"} : Status();
    });
    server.start_serving();
    addresses_.push_back(fmt::format("127.0.0.1:{}", server.get_port()));
  }

  void add_servers(int server_count, const Status& status) {
    for (int index = 0; index < server_count; ++index)
      add_server([status](ServerCall&) { return status; });
  }

  void add_paused_server() {
    const auto& listener = listeners_.emplace_back(
        context_, boost::asio::ip::tcp::endpoint(boost::asio::ip::address_v4::loopback(), 0));
    addresses_.push_back(fmt::format("127.0.0.1:{}", listener.local_endpoint().port()));
  }

  /// A listener with a full backlog answers no SYN.
  void add_unreachable_server() {
    add_paused_server();
    listeners_.back().listen(0);
    backlog_sockets_.emplace_back(context_).connect(listeners_.back().local_endpoint());
  }

  void add_server_of_another_authority() {
    const TlsFiles tls{directory_ / "old-ca.crt", directory_ / "old.crt", directory_ / "old.key"};
    CertificateAuthority::open_directory(directory_ / "old-ca")
        ->issue_certificate({.name = "server", .role = Role::kServer}, tls)
        .take_value();
    RpcServer& server =
        *servers_.emplace_back(RpcServer::create_server({"127.0.0.1:0", tls}).take_value());
    server.start_serving();
    addresses_.push_back(fmt::format("127.0.0.1:{}", server.get_port()));
  }

  template <typename Request>
  Result<Reply<Buffer>> send_request(Duration timeout = 60s, Duration inactivity_timeout = 1h) {
    return call_any_coordinator(
               *client_, budget_, [this] { return CoordinatorList{addresses_, addresses_.size()}; },
               {get_method_info<Request>(), Request(), timeout, inactivity_timeout, {}})
        .result;
  }

  void empty_budget() {
    while (budget_.take_tokens(1)) {
    }
  }

  const std::filesystem::path directory_ =
      std::filesystem::temp_directory_path() / fmt::format("retry-test-{:x}", generate_random_id());
  const TlsFiles tls_{directory_ / "ca.crt", directory_ / "tls.crt", directory_ / "tls.key"};
  std::atomic<int> call_count_ = 0;
  std::atomic<bool> is_stalled_ = false;
  std::latch release_latch_{1};
  ThreadPool pool_{1};
  std::vector<std::unique_ptr<RpcServer>> servers_;
  boost::asio::io_context context_;
  std::list<boost::asio::ip::tcp::acceptor> listeners_;
  std::list<boost::asio::ip::tcp::socket> backlog_sockets_;
  std::vector<std::string> addresses_;
  RetryBudget budget_;
  std::unique_ptr<RpcClient> client_;
};

TEST_F(RetryTest, ReadIsHedgedOnlyWhileTheBudgetLasts) {
  for (int index = 0; index < 3; ++index) add_paused_server();
  add_servers(1, {});
  EXPECT_TRUE(send_request<ReadRequest>());
  EXPECT_TRUE(send_request<ReadRequest>(500ms).has_code(ErrorCode::kTimeout));
  EXPECT_EQ(call_count_, 1);
  EXPECT_TRUE(send_request<ReadRequest>(60s, 100ms));
}

TEST_F(RetryTest, ReadIsNotHedgedSoonerThanRecentCallsWereAnswered) {
  add_paused_server();
  add_servers(1, {});
  budget_.record_latency(1h);
  EXPECT_TRUE(send_request<ReadRequest>(300ms, 100ms).has_code(ErrorCode::kTimeout));
  EXPECT_EQ(call_count_, 0);
}

TEST_F(RetryTest, OnlyAScanRecordsItsLatency) {
  add_servers(1, {});
  EXPECT_TRUE(send_request<WriteRequest>());
  EXPECT_EQ(budget_.get_recent_latency(), 0s);
  EXPECT_TRUE(send_request<ReadRequest>());
  EXPECT_GT(budget_.get_recent_latency(), 0s);
}

TEST_F(RetryTest, ReplyOfAServerIsPreferredToATransportError) {
  add_paused_server();
  listeners_.front().close();
  add_servers(1, Error{ErrorCode::kUnavailable, "no quorum"});
  // The timeout doubles until a loaded machine has had time for the handshake.
  std::string message;
  for (Duration timeout = 100ms; timeout < 20s && !message.ends_with("no quorum"); timeout *= 2) {
    message = send_request<ReadRequest>(timeout).get_error().message;
  }
  EXPECT_THAT(message, ::testing::EndsWith("no quorum"));
}

TEST_F(RetryTest, AnnouncementWaitsForASlowServerAndNotForAPausedOne) {
  std::atomic<bool> is_applied = false;
  add_paused_server();
  add_server([&](ServerCall&) {
    std::this_thread::sleep_for(2500ms);
    is_applied = true;
    return Status();
  });
  send_announcement(*client_, addresses_, ReadRequest(), 2s, 1h);
  EXPECT_TRUE(is_applied);
}

TEST_F(RetryTest, ConnectionOpensWithoutACall) {
  add_paused_server();
  client_->open_connection(addresses_[0]);
  auto socket = listeners_.front().accept();
  pollfd request{socket.native_handle(), POLLIN, 0};
  EXPECT_EQ(poll(&request, 1, 60'000), 1);
}

TEST_F(RetryTest, WriteIsNotHedgedButMovesOnAfterTheInactivityTimeout) {
  add_paused_server();
  add_servers(1, {});
  EXPECT_TRUE(send_request<WriteRequest>(500ms).has_code(ErrorCode::kTimeout));
  EXPECT_EQ(call_count_, 0);
  EXPECT_TRUE(send_request<WriteRequest>(60s, 200ms));
}

TEST_F(RetryTest, ThreeServersThatRefuseDoNotFailARequest) {
  add_servers(3, Error{ErrorCode::kPermissionDenied, "expired"});
  add_servers(1, {});
  EXPECT_TRUE(send_request<ReadRequest>());
}

// Regression test for H152.
TEST_F(RetryTest, CancelledHedgeIsRepeatedAfterTheQueuedCallFails) {
  std::atomic<bool> has_received_hedge = false;
  add_paused_server();
  add_server([&](ServerCall& call) -> Status {
    if (has_received_hedge.exchange(true)) return {};
    while (!call.is_cancelled()) std::this_thread::sleep_for(1ms);
    release_latch_.count_down();
    return Error{ErrorCode::kCancelled, "cancelled"};
  });
  auto read = std::async(std::launch::async, [&] { return send_request<ReadRequest>(); });
  auto socket = listeners_.front().accept();
  while (!has_received_hedge) std::this_thread::sleep_for(1ms);
  while (!release_latch_.try_wait()) {
    send(socket.native_handle(), &kHandshakeKeepaliveByte, 1, MSG_NOSIGNAL);
    std::this_thread::sleep_for(10ms);
  }
  // The queued handshake ends with a fatal TLS alert, which is a permanent error.
  constexpr std::array<uint8_t, 7> kAlert = {21, 3, 3, 0, 2, 2, 45};
  send(socket.native_handle(), kAlert.data(), kAlert.size(), MSG_NOSIGNAL);
  EXPECT_TRUE(read.get());
}

TEST_F(RetryTest, RefusalIsFinalOnceFourServersOrAllAgree) {
  add_servers(2, Error{ErrorCode::kPermissionDenied, "revoked"});
  EXPECT_TRUE(send_request<WriteRequest>().has_code(ErrorCode::kPermissionDenied));
  EXPECT_EQ(call_count_.exchange(0), 2);
  add_servers(3, Error{ErrorCode::kPermissionDenied, "revoked"});
  EXPECT_TRUE(send_request<WriteRequest>().has_code(ErrorCode::kPermissionDenied));
  EXPECT_EQ(call_count_, 4);
}

TEST_F(RetryTest, ReadsAndWritesPassManyUnreachableHosts) {
  for (int index = 0; index < 50; ++index) add_unreachable_server();
  add_servers(1, {});
  EXPECT_TRUE(send_request<WriteRequest>(30s, 1s));
  EXPECT_TRUE(send_request<ReadRequest>(30s, 1s));
}

TEST_F(RetryTest, FailedHandshakesAreFinalOnlyAfterAllServersWereTried) {
  add_unreachable_server();
  for (int index = 0; index < 5; ++index) add_server_of_another_authority();
  EXPECT_TRUE(send_request<WriteRequest>(30s, 1s).has_code(ErrorCode::kPermissionDenied));
  add_servers(1, {});
  EXPECT_TRUE(send_request<ReadRequest>(30s, 1s));
}

TEST_F(RetryTest, RetriesWithoutTokensAreDelayed) {
  add_servers(20, Error{ErrorCode::kUnavailable, "no quorum"});
  empty_budget();
  EXPECT_FALSE(send_request<ReadRequest>(250ms));
  EXPECT_LE(call_count_, 11);
}

TEST_F(RetryTest, ScanOutlastsItsTimeoutWhileTheServerIsBusy) {
  add_server([end_time = Clock::now() + 5s](ServerCall&) {
    return Clock::now() < end_time ? Error{ErrorCode::kBusy, "overloaded"} : Status();
  });
  auto write = std::async(std::launch::async, [&] { return send_request<WriteRequest>(3s); });
  EXPECT_TRUE(send_request<ReadRequest>(3s));
  EXPECT_FALSE(write.get());
}

TEST_F(RetryTest, DelayedWriteGoesToTheNextServerAndItsReplyStillCounts) {
  add_server([this](ServerCall&) {
    is_stalled_ = true;
    servers_[0]->report_inadmissible_calls();
    release_latch_.wait();
    return Status();
  });
  add_paused_server();
  auto write = std::async(std::launch::async, [&] { return send_request<WriteRequest>(); });
  const auto socket = listeners_.front().accept();
  release_latch_.count_down();
  EXPECT_TRUE(write.get());
  EXPECT_EQ(call_count_, 1);
}

TEST_F(RetryTest, ScanGetsMoreTimeWhileALiveServerIsSlow) {
  add_server([](ServerCall&) {
    std::this_thread::sleep_for(3500ms);
    return Status();
  });
  EXPECT_TRUE(send_request<ReadRequest>(3s));
}

TEST_F(RetryTest, ScanOutlastsItsTimeoutWhileItsQuorumNeedsASilentVoter) {
  add_servers(2, Error{ErrorCode::kUnavailable, "no quorum"});
  add_servers(2, Error{ErrorCode::kUnavailable, "a standby" + format_voter_redirect({})});
  add_paused_server();
  std::stop_source stop_source;
  auto read = std::async(std::launch::async, [&] {
    const CoordinatorCallScope scope(stop_source.get_token());
    return send_request<ReadRequest>(10s);
  });
  EXPECT_FALSE(send_request<WriteRequest>(12s));
  stop_source.request_stop();
  EXPECT_TRUE(read.get().has_code(ErrorCode::kCancelled));
}

TEST_F(RetryTest, ScanDoesNotAwaitUnreachableVotersOrThreeSilentOnes) {
  for (int index = 0; index < 3; ++index) add_paused_server();
  for (int index = 0; index < 4; ++index) add_unreachable_server();
  const TimePoint start_time = Clock::now();
  EXPECT_FALSE(send_request<ReadRequest>(2s, 100ms));
  EXPECT_LT(Clock::now() - start_time, 5min);
}

TEST_F(RetryTest, WriteOutlastsItsTimeoutWhileItWaitsInAQueue) {
  add_server([this](ServerCall&) {
    std::this_thread::sleep_for(2500ms);
    return call_count_ < 4 ? Error{ErrorCode::kBusy, "queued"} : Status();
  });
  EXPECT_TRUE(send_request<WriteRequest>(9s));
}

TEST_F(RetryTest, QueuedCallHasItsDeadlineAndIsNotTakenForInactivity) {
  add_server([this](ServerCall& call) {
    release_latch_.wait();
    EXPECT_THAT(call.get_deadline() - Clock::now(),
                ::testing::AllOf(::testing::Gt(30min), ::testing::Le(1h)));
    return Status();
  });
  const auto other_client = RpcClient::create_client({.tls = tls_}).take_value();
  auto running = other_client->submit_call<proto::Empty>(addresses_[0], ReadRequest(), {1h});
  while (call_count_ == 0) std::this_thread::sleep_for(1ms);
  auto queued = client_->submit_call<proto::Empty>(addresses_[0], ReadRequest(), {1h});
  // Between ordinary keepalives the inactivity is above zero.
  TimePoint inactivity_time = Clock::now();
  for (const TimePoint deadline = Clock::now() + 30s;
       Clock::now() < std::min(deadline, inactivity_time + 500ms);
       std::this_thread::sleep_for(5ms)) {
    if (client_->get_inactivity_duration(addresses_[0]) > 0ms) inactivity_time = Clock::now();
  }
  EXPECT_GE(Clock::now(), inactivity_time + 500ms);
  release_latch_.count_down();
  EXPECT_TRUE(running.get());
  EXPECT_TRUE(queued.get());
}

TEST_F(RetryTest, QueuedHandshakeIsNotTakenForInactivityAndEndsAsBusy) {
  add_paused_server();
  const auto client =
      RpcClient::create_client({.tls = tls_, .handshake_queue_timeout = 10s}).take_value();
  auto call = client->submit_call<proto::Empty>(addresses_[0], ReadRequest());
  auto socket = listeners_.front().accept();
  while (call.wait_for(100ms) == std::future_status::timeout) {
    send(socket.native_handle(), &kHandshakeKeepaliveByte, 1, MSG_NOSIGNAL);
  }
  EXPECT_TRUE(call.get().has_code(ErrorCode::kBusy));
}

TEST_F(RetryTest, ScanOutlastsItsTimeoutWhileItsHandshakeIsQueued) {
  add_paused_server();
  add_servers(1, {});
  empty_budget();
  auto read = std::async(std::launch::async, [&] { return send_request<ReadRequest>(3s); });
  auto socket = listeners_.front().accept();
  do {
    send(socket.native_handle(), &kHandshakeKeepaliveByte, 1, MSG_NOSIGNAL);
  } while (read.wait_for(100ms) == std::future_status::timeout);
  EXPECT_TRUE(read.get());
}

TEST_F(RetryTest, CancelledCallClosesItsConnectionBeforeTheHandshake) {
  add_paused_server();
  const std::stop_source stop_source;
  client_->start_raw_call(addresses_[0], ReadRequest(),
                          {.timeout = 1h, .stop_token = stop_source.get_token()},
                          [](const auto&) {});
  auto socket = listeners_.front().accept();
  stop_source.request_stop();
  pollfd request{socket.native_handle(), POLLRDHUP, 0};
  EXPECT_EQ(poll(&request, 1, 60'000), 1);
}

TEST(RetryBudget, RecentLatencyIsAMaximumThatDecays) {
  RetryBudget budget;
  const TimePoint now = Clock::now();
  budget.record_latency(8s, now);
  budget.record_latency(1s, now + RetryBudget::kLatencyHalfLife);
  EXPECT_EQ(budget.get_recent_latency(now + (2 * RetryBudget::kLatencyHalfLife)), 2s);
}

TEST(Backoff, DelaysDoubleUpToTheLimitAndHaveJitter) {
  Backoff backoff(10ms, 40ms);
  std::set<Duration> delays;
  for (const Duration limit : {10ms, 20ms, 40ms, 40ms, 40ms, 40ms}) {
    const Duration delay = backoff.take_delay();
    EXPECT_GE(delay, limit / 2);
    EXPECT_LE(delay, limit);
    delays.insert(delay);
  }
  EXPECT_GT(delays.size(), 3U);
}

}  // namespace
}  // namespace fidelis
