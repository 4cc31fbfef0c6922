#include "coordinator/ingest/renewal_limiter.h"

#include <gtest/gtest.h>

namespace fidelis {
namespace {

/// Returns how many renewals are stored in 60 s, when each writer sends one every 2 s.
int count_stored_renewals(uint64_t writer_count) {
  RenewalLimiter limiter(10s);
  int stored_count = 0;
  for (TimePoint now(1h); now < TimePoint(1h + 60s); now += 2s) {
    for (uint64_t writer_id = 0; writer_id < writer_count; ++writer_id) {
      if (!limiter.is_renewal_due(writer_id, now)) continue;
      limiter.record_renewal(writer_id);
      ++stored_count;
    }
  }
  return stored_count;
}

TEST(RenewalLimiter, StoresEveryRenewalOfFewWriters) { EXPECT_EQ(count_stored_renewals(10), 300); }

TEST(RenewalLimiter, StoresOnePerMaximumPeriodOfManyWriters) {
  EXPECT_EQ(count_stored_renewals(1000), 6000);
}

}  // namespace
}  // namespace fidelis
