#include "node/connection_quota.h"

#include <gtest/gtest.h>

namespace fidelis {
namespace {

TEST(ConnectionQuota, LimitsEachConnectionByItselfUntilItReleases) {
  const auto quota = std::make_shared<ConnectionQuota>(100);
  std::shared_ptr<void> reservation = quota->reserve_bytes(1, 60).take_value();
  EXPECT_TRUE(quota->reserve_bytes(1, 41).has_code(ErrorCode::kUnavailable));
  EXPECT_TRUE(quota->reserve_bytes(1, 40));
  EXPECT_TRUE(quota->reserve_bytes(2, 100));
  reservation.reset();
  EXPECT_TRUE(quota->reserve_bytes(1, 100));
}

}  // namespace
}  // namespace fidelis
