#include <fmt/core.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <utility>

#include "base/thread_pool.h"
#include "tests/unit/catalog_simulation/simulated_cluster.h"

namespace fidelis::simulation {
namespace {

#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
constexpr uint64_t kScheduleCount = 3'000;
#else
constexpr uint64_t kScheduleCount = 100'000;
#endif

TEST(CatalogSimulation, NoScheduleViolatesAnInvariant) {
  if (const char* seed = std::getenv("FIDELIS_SEED")) {
    EXPECT_EQ(run_schedule(std::stoull(seed), {}, true).violation, Violation::kNone);
    return;
  }
  std::vector<Outcome> outcomes(kScheduleCount);
  ASSERT_TRUE(ThreadPool(4).run_parallel(kScheduleCount, [&](size_t seed) {
    outcomes[seed] = run_schedule(seed, {});
    return Status();
  }));
  Outcome total;
  for (uint64_t seed = 0; seed < kScheduleCount; ++seed) {
    ASSERT_EQ(outcomes[seed].violation, Violation::kNone) << fmt::format(
        "replay: FIDELIS_SEED={} catalog_simulation_test --gtest_filter='*NoSchedule*'", seed);
    total.read_count += outcomes[seed].read_count;
    total.acknowledgment_count += outcomes[seed].acknowledgment_count;
    total.recovery_count += outcomes[seed].recovery_count;
    total.merge_count += outcomes[seed].merge_count;
  }
  fmt::print(
      "seeds 0 to {}: read_count={} acknowledgment_count={} recovery_count={} merge_count={}\n",
      kScheduleCount - 1, total.read_count, total.acknowledgment_count, total.recovery_count,
      total.merge_count);
  EXPECT_GT(total.read_count, kScheduleCount);
  EXPECT_GT(total.acknowledgment_count, kScheduleCount / 2);
  EXPECT_GT(total.recovery_count, kScheduleCount / 4);
  EXPECT_GT(total.merge_count, 0);
}

/// Whether a schedule has `violation` under `rules`, and none under the product's.
bool find_violation(const Rules& rules, Violation violation) {
  for (uint64_t seed = 0; seed < 100'000; ++seed) {
    if (run_schedule(seed, rules).violation != violation) continue;
    fmt::print("found at seed={}\n", seed);
    return run_schedule(seed, {}).violation == Violation::kNone;
  }
  return false;
}

TEST(CatalogSimulation, FindsAStaleReadWhenOneMemberIsTrusted) {
  const auto trust_member = [](auto, auto, auto, const auto&) { return MemberVerdict::kVerified; };
  EXPECT_TRUE(find_violation({.judge_member = trust_member}, Violation::kStaleMember));
}

TEST(CatalogSimulation, FindsALostChangeWhenHistoriesAreComparedByNumber) {
  const auto compare_numbers = [](const CatalogSummary& catalog, const RecordSummary& records) {
    RecordSummary later = records;
    std::erase_if(later.event_record_names, [&](const std::string& name) {
      return std::stoull(name.substr(name.find('.') + 1)) <= catalog.position.sequence;
    });
    return judge_catalog(catalog, later);
  };
  EXPECT_TRUE(find_violation({.judge_catalog = compare_numbers}, Violation::kLostChange));
}

std::optional<EpochFence> keep_fence(EpochFence fence, uint32_t) { return fence; }

TEST(CatalogSimulation, FindsAnEpochRegressionWhenTheNodesRecordNoEpoch) {
  const auto plan_without_nodes = [](uint32_t epoch_number, const CatalogSummary* catalog,
                                     const RecordSummary&) -> RecoveryStep {
    if (catalog != nullptr && !catalog->is_refused) return {};
    if (catalog != nullptr && catalog->position.sequence == 0) {
      return {RecoveryStep::Kind::kRestore, epoch_number};
    }
    return {RecoveryStep::Kind::kStartEpoch, epoch_number + 1};
  };
  EXPECT_TRUE(find_violation({.plan_recovery = plan_without_nodes,
                              .apply_epoch_claim = keep_fence,
                              .apply_record_write = keep_fence},
                             Violation::kEpochRegression));
}

TEST(CatalogSimulation, FindsAStaleReadWithoutTheEpochLease) {
  const auto skip_lease = [](const FenceProbe&, uint32_t, TimePoint) { return true; };
  EXPECT_TRUE(find_violation({.is_lease_valid = skip_lease}, Violation::kStaleEpoch));
}

TEST(CatalogSimulation, FindsAStaleReadWhenARecoveryDoesNotAwaitTheLeases) {
  EXPECT_TRUE(find_violation({.lease_expiry_delay = 0s}, Violation::kStaleEpoch));
}

TEST(CatalogSimulation, FindsALostChangeWhenNodesAcceptAFormerEpoch) {
  const auto accept_write = [](EpochFence fence, uint32_t epoch_number) {
    return std::optional(apply_record_write(fence, epoch_number).value_or(fence));
  };
  EXPECT_TRUE(find_violation({.apply_record_write = accept_write}, Violation::kLostChange));
}

}  // namespace
}  // namespace fidelis::simulation
