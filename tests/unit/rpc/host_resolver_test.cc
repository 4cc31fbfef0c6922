#include "rpc/host_resolver.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

namespace fidelis {
namespace {

HostAddresses make_addresses(unsigned number) { return {boost::asio::ip::address_v4(number)}; }

HostAddresses wait_for_addresses(const HostResolver::Lookup& lookup) {
  for (const TimePoint deadline = Clock::now() + 30s; Clock::now() < deadline;) {
    if (auto result = lookup.poll_result()) return result->take_value();
    std::this_thread::sleep_for(1ms);
  }
  return {};
}

/// The Nth lookup of "slow" returns the address N once `released_count_` reaches N.
class HostResolverTest : public ::testing::Test {
 protected:
  std::atomic<unsigned> started_count_ = 0;
  std::atomic<unsigned> released_count_ = 0;
  HostResolver resolver_{[this](const std::string& host) -> Result<HostAddresses> {
    const unsigned number = host == "slow" ? ++started_count_ : 0;
    while (released_count_ < number) std::this_thread::sleep_for(1ms);
    return make_addresses(number);
  }};
};

TEST_F(HostResolverTest, SlowLookupIsSharedAndDelaysNoOtherName) {
  const auto first = resolver_.start_lookup("slow").take_value();
  const auto second = resolver_.start_lookup("slow").take_value();
  EXPECT_EQ(wait_for_addresses(resolver_.start_lookup("fast").take_value()), make_addresses(0));
  EXPECT_FALSE(first.poll_result().has_value());
  released_count_ = 2;
  EXPECT_EQ(wait_for_addresses(first), make_addresses(1));
  EXPECT_EQ(wait_for_addresses(second), make_addresses(1));
}

TEST_F(HostResolverTest, LateResultServesUntilTheNextLookupEnds) {
  released_count_ = 1;
  resolver_.start_lookup("slow").take_value().result.wait();
  const auto lookup = resolver_.start_lookup("slow").take_value();
  EXPECT_EQ(wait_for_addresses(lookup), make_addresses(1));
  released_count_ = 2;
  lookup.result.wait();
  EXPECT_EQ(wait_for_addresses(lookup), make_addresses(2));
}

}  // namespace
}  // namespace fidelis
