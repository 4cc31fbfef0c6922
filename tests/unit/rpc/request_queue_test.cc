#include "rpc/request_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <latch>
#include <optional>

#include "base/mutex.h"

namespace fidelis {
namespace {

using ::testing::ElementsAre;

struct FakeCall : ServerCall {
  const PeerIdentity& get_peer() const override { return peer; }
  uint64_t get_connection_id() const override { return 1; }
  const Buffer& get_attachment() const override { return attachment; }
  const RequestId& get_request_id() const override { return request_id; }
  TimePoint get_arrival_time() const override { return {}; }
  TimePoint get_deadline() const override { return deadline; }
  const std::stop_token& get_stop_token() const override { return stop_token; }
  void set_queued(bool value) override { is_queued = value; }
  void send_response(const google::protobuf::MessageLite&, Attachment) override {}
  void send_error(const Error& error) override { is_refused = error.code == ErrorCode::kBusy; }

  PeerIdentity peer;
  Buffer attachment;
  RequestId request_id;
  TimePoint deadline;
  std::stop_source stop_source;
  const std::stop_token stop_token = stop_source.get_token();
  std::atomic<bool> is_queued = false;
  std::atomic<bool> is_refused = false;
};

class RequestQueueTest : public ::testing::Test {
 protected:
  void start_pool(unsigned thread_count) {
    pool_ = std::make_unique<ThreadPool>(thread_count);
    queue_ = std::make_shared<RequestQueue>(*pool_);
  }

  /// The call's task blocks until finish_calls().
  std::shared_ptr<FakeCall> submit_call(const std::string& user_name,
                                        MethodPriority priority = MethodPriority::kScan,
                                        Duration timeout = 1h, size_t size_bytes = 0) {
    auto call = std::make_shared<FakeCall>();
    call->peer.name = user_name;
    call->deadline = Clock::now() + timeout;
    queue_->submit_call(priority, call, size_bytes, [this, user_name] {
      release_latch_.wait();
      const MutexLock lock(mutex_);
      served_user_names_.push_back(user_name);
    });
    return call;
  }

  /// Returns the users of the calls that ran, in order.
  std::vector<std::string> finish_calls() {
    release_latch_.count_down();
    pool_.reset();
    const MutexLock lock(mutex_);
    return served_user_names_;
  }

  std::latch release_latch_{1};
  Mutex mutex_;
  std::vector<std::string> served_user_names_ FIDELIS_GUARDED_BY(mutex_);
  std::unique_ptr<ThreadPool> pool_;
  std::shared_ptr<RequestQueue> queue_;
};

TEST_F(RequestQueueTest, CallsStartByPriorityAndThenByUserInTurn) {
  start_pool(1);
  for (const char* name : {"a", "a", "a", "a", "b", "b", "c"}) submit_call(name);
  submit_call("ingester", MethodPriority::kNormal);
  submit_call("server", MethodPriority::kControl);
  EXPECT_THAT(finish_calls(), ElementsAre("a", "server", "ingester", "a", "b", "c", "a", "b", "a"));
}

TEST_F(RequestQueueTest, UsersWithOneCallEachAreServedInOrderOfArrival) {
  start_pool(1);
  for (const char* name : {"b", "d", "a", "c"}) submit_call(name);
  EXPECT_THAT(finish_calls(), ElementsAre("b", "d", "a", "c"));
}

TEST_F(RequestQueueTest, EachPriorityLeavesThreadsToHigherOnes) {
  start_pool(16);
  for (const auto priority :
       {MethodPriority::kScan, MethodPriority::kNormal, MethodPriority::kControl}) {
    EXPECT_FALSE(submit_call("a", priority)->is_queued);
    for (int index = 0; index < 16; ++index) submit_call("a", priority);
  }
  EXPECT_EQ(finish_calls().size(), 3 * 17U);
}

TEST_F(RequestQueueTest, FullQueueRefusesTheUserWithTheMostCalls) {
  start_pool(1);
  std::shared_ptr<FakeCall> last_call;
  for (size_t index = 0; index <= RequestQueue::kMaxQueuedCallCount; ++index)
    last_call = submit_call("heavy");
  EXPECT_FALSE(last_call->is_refused);
  EXPECT_TRUE(submit_call("heavy")->is_refused);
  EXPECT_FALSE(submit_call("light")->is_refused);
  EXPECT_TRUE(last_call->is_refused);
  EXPECT_TRUE(
      submit_call("large", MethodPriority::kScan, 1h, RequestQueue::kMaxQueuedBytes)->is_refused);
  EXPECT_EQ(finish_calls().size(), RequestQueue::kMaxQueuedCallCount + 1);
}

TEST_F(RequestQueueTest, CancelledCallDoesNotRun) {
  start_pool(1);
  submit_call("a");
  submit_call("b")->stop_source.request_stop();
  submit_call("c");
  EXPECT_THAT(finish_calls(), ElementsAre("a", "c"));
}

TEST_F(RequestQueueTest, CallIsRefusedAfterHalfOfItsTimeout) {
  start_pool(1);
  submit_call("a");
  const auto call = submit_call("b", MethodPriority::kScan, 400ms);
  std::this_thread::sleep_for(200ms);
  EXPECT_THAT(finish_calls(), ElementsAre("a"));
  EXPECT_TRUE(call->is_refused);
}

}  // namespace
}  // namespace fidelis
