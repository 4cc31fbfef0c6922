#include "rpc/write_queue.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <string>
#include <string_view>

namespace fidelis {
namespace {

class WriteQueueTest : public testing::Test {
 protected:
  /// The address of `label` identifies the connection.
  void submit_writes(const char& label, int write_count) {
    if (write_count == 0) return;
    WriteQueue::submit_write(context_.get_executor(), &label, WriteQueue::kMaxWriteBytes,
                             [this, &label, write_count] {
                               order_ += label;
                               submit_writes(label, write_count - 1);
                             });
  }

  static constexpr std::string_view kLabels = "abcd";
  boost::asio::io_context context_;
  std::string order_;
};

TEST_F(WriteQueueTest, OtherHandlersWaitForOneWrite) {
  for (const char& label : kLabels) submit_writes(label, 2);
  boost::asio::post(context_, [this] { order_ += '-'; });
  context_.run();
  EXPECT_EQ(order_, "a-bcdabcd");
}

TEST_F(WriteQueueTest, ConnectionThatWasIdleGoesFirst) {
  for (const char& label : kLabels.substr(0, 3)) submit_writes(label, 3);
  for (int count = 0; count < 4; ++count) context_.run_one();
  submit_writes(kLabels[3], 1);
  context_.run();
  EXPECT_EQ(order_, "abcadbcabc");
}

}  // namespace
}  // namespace fidelis
