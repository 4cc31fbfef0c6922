#include "client/scan/fetch/link_share.h"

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
    EXPECT_EQ(first.get_limit_bytes(), LinkShare::kProcessLimitBytes);
    second.set_active(true);
    EXPECT_EQ(first.get_limit_bytes(), LinkShare::kProcessLimitBytes / 2);
    EXPECT_EQ(second.get_limit_bytes(), LinkShare::kProcessLimitBytes / 2);
  }
  EXPECT_EQ(first.get_limit_bytes(), LinkShare::kProcessLimitBytes);
}

TEST(LinkShare, EveryScanKeepsAMinimum) {
  std::deque<LinkShare> shares(1000);
  for (LinkShare& share : shares) share.set_active(true);
  EXPECT_EQ(shares.front().get_limit_bytes(), LinkShare::kMinLimitBytes);
}

}  // namespace
}  // namespace fidelis
