#include "executor/link_share.h"

#include <gtest/gtest.h>

#include <deque>

namespace fidelis {
namespace {

TEST(LinkShare, ActiveScansDivideTheLimit) {
  LinkShare first;
  first.set_active(true);
  first.set_active(true);
  {
    LinkShare second;
    EXPECT_EQ(first.get_limit_bytes(1s), LinkShare::kProcessLimitBytes);
    second.set_active(true);
    EXPECT_EQ(first.get_limit_bytes(1s), LinkShare::kProcessLimitBytes / 2);
    EXPECT_EQ(second.get_limit_bytes(1s), LinkShare::kProcessLimitBytes / 2);
  }
  EXPECT_EQ(first.get_limit_bytes(1s), LinkShare::kProcessLimitBytes);
}

TEST(LinkShare, ScanGrowsToItsShareWithSlowNodesOrWithItsLength) {
  LinkShare share;
  EXPECT_EQ(share.get_limit_bytes(1ms), LinkShare::kInitialLimitBytes);
  EXPECT_EQ(share.get_limit_bytes(200ms), LinkShare::kProcessLimitBytes);
  share.record_response(uint64_t{1} << 30);
  EXPECT_EQ(share.get_limit_bytes(1ms), LinkShare::kProcessLimitBytes);
}

TEST(LinkShare, EveryScanKeepsAMinimum) {
  std::deque<LinkShare> shares(1000);
  for (LinkShare& share : shares) share.set_active(true);
  EXPECT_EQ(shares.front().get_limit_bytes(1s), LinkShare::kMinLimitBytes);
}

}  // namespace
}  // namespace fidelis
