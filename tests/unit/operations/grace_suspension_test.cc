#include "maintenance/grace_suspension.h"

#include <gtest/gtest.h>

namespace fidelis {
namespace {

proto::GetStatusRequest make_request(uint64_t wait_id, uint64_t poll_index) {
  proto::GetStatusRequest request;
  request.set_wait_id(wait_id);
  request.set_poll_index(poll_index);
  return request;
}

TEST(GraceSuspension, LateCopyOfAnAnsweredRequestSuspendsNothing) {
  const TimePoint now = Clock::now();
  GraceSuspension suspension(4s);
  suspension.record_request(make_request(7, 1), now);
  EXPECT_TRUE(suspension.is_active(now + 3s));
  EXPECT_FALSE(suspension.is_active(now + 4s));

  suspension.record_settled_response(make_request(7, 1));
  for (const uint64_t poll_index : {0, 1}) {
    suspension.record_request(make_request(7, poll_index), now);
    EXPECT_FALSE(suspension.is_active(now));
  }
  for (const auto& request : {make_request(7, 2), make_request(8, 0)}) {
    suspension.record_request(request, now);
    EXPECT_TRUE(suspension.is_active(now));
    suspension.record_settled_response(request);
    EXPECT_FALSE(suspension.is_active(now));
  }
}

}  // namespace
}  // namespace fidelis
