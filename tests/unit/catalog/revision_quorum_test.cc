// One real coordinator's cache and quorum, with two scripted voters.

#include "catalog/revision_quorum.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <latch>
#include <thread>

#include "base/mutex.h"
#include "catalog/catalog_keys.h"
#include "proto/quorum.pb.h"
#include "tests/support/local_etcd.h"

namespace fidelis {
namespace {

using ::testing::HasSubstr;

constexpr int64_t kRefusal = -1;

class RevisionQuorumTest : public ::testing::Test {
 protected:
  void SetUp() override {
    catalog_.set_active(true);
    ASSERT_TRUE(wait_until([&] { return catalog_.get_load_id().is_ok(); }));
    catalog_.admit_load(*catalog_.get_load_id());
    for (auto& server : servers_) {
      server = RpcServer::create_server({"127.0.0.1:0", member_.get_tls()}).take_value();
      addresses_.push_back(fmt::format("127.0.0.1:{}", server->get_port()));
    }
    voter_check_.emplace(
        catalog_, *servers_[0], *client_, [this] { return VoterSet{voter_set_id_, addresses_}; },
        [this](MemberFault fault) { is_discarded_ = fault == MemberFault::kDamaged; });
    quorum_.emplace(
        catalog_, *voter_check_, *servers_[0], *client_, [](uint32_t) { return Status(); }, 250ms);
    for (const auto& server : std::span(servers_).subspan(1)) {
      server->add_async_method<proto::RequireVersionRequest>(
          Access::kServerOnly, std::bind_front(&RevisionQuorumTest::cast_peer_vote, this));
      server->add_async_method<proto::ReadVersionRequest>(
          Access::kServerOnly, [this](const auto&, const auto& call) { send_peer_reading(*call); });
    }
    for (const auto& server : servers_) server->start_serving();
    ASSERT_TRUE(wait_until([&] { return request_vote(voter_set_id_).is_ok(); }));
  }

  void TearDown() override {
    for (const auto& server : servers_) server->stop_serving();
  }

  /// A call that is dropped fails with kUnavailable.
  void cast_peer_vote(const proto::RequireVersionRequest& request,
                      const std::shared_ptr<ServerCall>& call) {
    const int64_t peer_revision = peer_revision_;
    if (peer_revision == kRefusal) return;
    const MutexLock lock(mutex_);
    requested_revision_ = std::max(requested_revision_.load(), request.revision());
    proto::RequireVersionResponse response;
    response.set_revision(std::max(peer_revision, request.revision()));
    response.set_digest(get_peer_digest(response.revision()));
    if (request.revision() == 0) {
      ++read_vote_count_;
      std::this_thread::sleep_for(read_vote_delay_.load());
    }
    call->send_response(response);
  }

  void send_peer_reading(ServerCall& call) const {
    proto::ReadVersionResponse response;
    response.set_revision(catalog_.get_snapshot()->get_revision() + peer_revision_offset_);
    response.set_digest(get_peer_digest(response.revision()));
    response.set_is_verified(true);
    call.send_response(response);
  }

  uint64_t get_peer_digest(int64_t revision) const {
    return catalog_.find_digest(1, revision).value_or(0) + peer_digest_offset_;
  }

  std::unique_ptr<RpcClient> make_client() const {
    return RpcClient::create_client({.tls = member_.get_tls()}).take_value();
  }

  Result<proto::RequireVersionResponse> request_vote(uint64_t voter_set_id) const {
    proto::RequireVersionRequest request;
    request.set_voter_set_id(voter_set_id);
    return make_client()->call_method<proto::RequireVersionResponse>(addresses_[0], request);
  }

  int64_t commit_head() {
    return catalog_.commit_transaction(Transaction().put_value(kHeadKey, "")).take_value();
  }

  /// A loaded machine can make a voter seem unresponsive, so this retries as a client does.
  bool wait_for_read(int64_t revision) {
    return wait_until([&] {
      const Result<SnapshotPointer> snapshot = quorum_->read_snapshot();
      return snapshot && (*snapshot)->get_revision() == revision;
    });
  }

  LocalEtcd member_;
  EtcdClient etcd_{member_.get_address(), member_.get_tls()};
  Catalog catalog_{etcd_};
  std::array<std::unique_ptr<RpcServer>, 3> servers_;
  std::vector<std::string> addresses_;
  std::atomic<uint64_t> voter_set_id_ = 1;
  std::atomic<int64_t> peer_revision_ = 1;
  Mutex mutex_;
  /// The highest that a scripted voter was asked to require.
  std::atomic<int64_t> requested_revision_ = 0;
  /// How the scripted voters' content differs from the real one's.
  std::atomic<int64_t> peer_revision_offset_ = 0;
  std::atomic<uint64_t> peer_digest_offset_ = 0;
  std::atomic<int> read_vote_count_ = 0;
  std::atomic<Duration> read_vote_delay_;
  std::atomic<bool> is_discarded_ = false;
  const std::unique_ptr<RpcClient> client_ = make_client();
  std::optional<VoterCheck> voter_check_;
  std::optional<RevisionQuorum> quorum_;
};

TEST_F(RevisionQuorumTest, ReadsWhileEtcdIsPaused) {
  peer_revision_ = commit_head();
  kill(member_.get_process_id(), SIGSTOP);
  EXPECT_TRUE(wait_for_read(peer_revision_));
  kill(member_.get_process_id(), SIGCONT);
}

TEST_F(RevisionQuorumTest, RefusesAReadWhileTheCacheLacksARevisionThatAVoterRequires) {
  peer_revision_ = commit_head() + 1;
  EXPECT_TRUE(quorum_->read_snapshot().has_code(ErrorCode::kUnavailable));
  commit_head();
  EXPECT_TRUE(wait_for_read(peer_revision_));
}

TEST_F(RevisionQuorumTest, ShowsAnEventOnlyOnceAMajorityRequiresIt) {
  peer_revision_ = kRefusal;
  const int64_t revision = commit_head();
  EXPECT_TRUE(quorum_->read_snapshot().has_code(ErrorCode::kUnavailable));
  peer_revision_ = 1;
  EXPECT_TRUE(wait_for_read(revision));
  EXPECT_EQ(requested_revision_, revision);
}

TEST_F(RevisionQuorumTest, RequiresOtherRevisionsInTheBackground) {
  const int64_t revision = etcd_.commit_transaction(Transaction().put_value("a", "")).take_value();
  EXPECT_TRUE(wait_until([&] { return requested_revision_ == revision; }));
}

TEST_F(RevisionQuorumTest, ReadsFromEtcdWhileVotersRefuseButConfirmsNothingNew) {
  peer_revision_ = commit_head();
  ASSERT_TRUE(wait_for_read(peer_revision_));
  peer_revision_ = kRefusal;
  const int64_t revision = etcd_.commit_transaction(Transaction().put_value("a", "")).take_value();
  EXPECT_TRUE(wait_for_read(revision));
  const Status status = quorum_->confirm_revision(revision);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.get_error().message, HasSubstr("is not confirmed"));
}

TEST_F(RevisionQuorumTest, MemberWithOtherContentServesNothingAndIsDiscarded) {
  peer_revision_ = commit_head();
  ASSERT_TRUE(wait_for_read(peer_revision_));
  peer_digest_offset_ = 1;
  EXPECT_FALSE(quorum_->read_snapshot());
  EXPECT_TRUE(wait_until([&] { return is_discarded_.load(); }));
}

TEST_F(RevisionQuorumTest, MemberThatStaysBehindIsDiscardedWithoutARequest) {
  peer_revision_ = commit_head() + 1;
  peer_revision_offset_ = 1;
  EXPECT_TRUE(wait_until([&] { return is_discarded_.load(); }));
}

TEST_F(RevisionQuorumTest, WaitingReadersShareOneRound) {
  constexpr int kReaderCount = 64;
  read_vote_delay_ = 50ms;
  std::latch start(kReaderCount);
  std::vector<std::jthread> readers(kReaderCount);
  for (std::jthread& reader : readers) {
    reader = std::jthread([&] {
      start.arrive_and_wait();
      EXPECT_TRUE(wait_for_read(1));
    });
  }
  readers.clear();
  // A round for each reader would take 2 votes.
  EXPECT_LT(read_vote_count_, kReaderCount);
}

TEST_F(RevisionQuorumTest, VotesForANewVoterSetOnlyAfterALinearizableRead) {
  kill(member_.get_process_id(), SIGSTOP);
  ASSERT_TRUE(wait_until([&] { return !catalog_.synchronize_snapshot(); }));
  voter_set_id_ = 2;
  EXPECT_FALSE(request_vote(1));
  EXPECT_FALSE(request_vote(2));
  kill(member_.get_process_id(), SIGCONT);
  EXPECT_TRUE(wait_until([&] { return request_vote(2).is_ok(); }));
}

}  // namespace
}  // namespace fidelis
