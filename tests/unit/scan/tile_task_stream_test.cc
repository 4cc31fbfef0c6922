#include "query/exec/tile_task_stream.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <string>

namespace fidelis {
namespace {

TaskFuture make_future(Result<Buffer> result) {
  std::promise<Result<Buffer>> promise;
  promise.set_value(std::move(result));
  return promise.get_future();
}

class TileTaskStreamTest : public testing::Test {
 protected:
  /// Adds a task whose result is `letter`.
  Status add_task(char letter, size_t partition_index, uint64_t size_bytes) {
    return stream_.add_task(make_future(Buffer::copy_from(view_as_bytes(std::string(1, letter)))),
                            partition_index, size_bytes, [=, this](const Buffer& result) {
                              outputs_[partition_index] += view_as_text(result.get_span());
                              return Status();
                            });
  }

  ThreadPool thread_pool_{3};
  TileTaskStream stream_{thread_pool_, 100};
  std::array<std::string, 3> outputs_;
};

TEST_F(TileTaskStreamTest, MergesEachPartitionInTaskOrder) {
  for (char letter = 'a'; letter <= 'f'; ++letter)
    ASSERT_TRUE(add_task(letter, letter % 2 == 0 ? 2 : 0, 1).is_ok());
  EXPECT_THAT(outputs_, testing::Each(""));
  ASSERT_TRUE(stream_.merge_results().is_ok());
  ASSERT_TRUE(stream_.merge_results().is_ok());
  EXPECT_THAT(outputs_, testing::ElementsAre("ace", "", "bdf"));
}

TEST_F(TileTaskStreamTest, MergesTheOldestHalfAtTheLimit) {
  for (char letter = 'a'; letter <= 'e'; ++letter) ASSERT_TRUE(add_task(letter, 0, 25).is_ok());
  EXPECT_EQ(outputs_[0], "ab");
  ASSERT_TRUE(add_task('f', 0, 1000).is_ok());
  EXPECT_EQ(outputs_[0], "abcdef");
}

TEST_F(TileTaskStreamTest, ReturnsTheErrorOfATask) {
  ASSERT_TRUE(stream_
                  .add_task(make_future(Error{ErrorCode::kConflict, "withdrawn"}), 0, 1,
                            [](const Buffer&) { return Status(); })
                  .is_ok());
  EXPECT_TRUE(add_task('a', 0, 100).has_code(ErrorCode::kConflict));
  EXPECT_EQ(outputs_[0], "");
}

TEST_F(TileTaskStreamTest, StopsAPartitionAtTheErrorOfAMerge) {
  const auto fail_merge = [](const Buffer&) -> Status {
    return Error{ErrorCode::kCorruption, "invalid result"};
  };
  ASSERT_TRUE(stream_.add_task(make_future(Buffer()), 0, 1, fail_merge).is_ok());
  ASSERT_TRUE(add_task('a', 0, 1).is_ok());
  EXPECT_TRUE(stream_.merge_results().has_code(ErrorCode::kCorruption));
  EXPECT_EQ(outputs_[0], "");
}

}  // namespace
}  // namespace fidelis
