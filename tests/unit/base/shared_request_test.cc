#include "base/shared_request.h"

#include <gtest/gtest.h>

namespace fidelis {
namespace {

TEST(SharedRequest, ResultServesOnlyCallersThatWaitedBeforeItsRequestBegan) {
  int request_count = 0;
  TimePoint request_time;
  SharedRequest<int> request([&] {
    request_time = Clock::now();
    return ++request_count;
  });
  const TimePoint arrival_time = Clock::now() - 1ms;
  EXPECT_EQ(*request.get_result(arrival_time), 1);
  EXPECT_EQ(*request.get_result(arrival_time), 1);
  // This caller arrived while the first request was in progress.
  EXPECT_EQ(*request.get_result(request_time), 2);
  EXPECT_EQ(*request.get_result(), 3);
}

}  // namespace
}  // namespace fidelis
