#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "base/thread_pool.h"
#include "tests/unit/catalog_simulation/simulated_cluster.h"

namespace fidelis::simulation {
namespace {

#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
constexpr uint64_t kScheduleCount = 3'000;
#else
constexpr uint64_t kScheduleCount = 150'000;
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
    total.set_change_count += outcomes[seed].set_change_count;
  }
  const uint64_t excess_count = std::ranges::count(outcomes, true, &Outcome::has_excess_faults);
  fmt::print("set_change_count={} excess_count={}\n", total.set_change_count, excess_count);
  EXPECT_GT(total.set_change_count, kScheduleCount / 2);
  EXPECT_LT(excess_count, kScheduleCount * 3 / 4);
  fmt::print(
      "seeds 0 to {}: read_count={} acknowledgment_count={} recovery_count={} merge_count={}\n",
      kScheduleCount - 1, total.read_count, total.acknowledgment_count, total.recovery_count,
      total.merge_count);
  EXPECT_GT(total.read_count, kScheduleCount);
  EXPECT_GT(total.acknowledgment_count, kScheduleCount / 2);
  EXPECT_GT(total.recovery_count, kScheduleCount / 4);
  EXPECT_GT(total.merge_count, 0);
}

/// Whether a schedule has `violation` under `rules`, and none under the product's. `first_seed`
/// shortens the search for a rare one.
bool find_violation(const Rules& rules, Violation violation, uint64_t first_seed = 0) {
  for (uint64_t seed = first_seed; seed < first_seed + 100'000; ++seed) {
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

TEST(CatalogSimulation, FindsAnUnlistedChangeWhenAnyFourMachinesAcknowledge) {
  const auto accept_any = [](const RecordSet&, const MachineList& nodes) {
    return has_write_quorum({}, nodes);
  };
  EXPECT_TRUE(find_violation({.has_commit_quorum = accept_any}, Violation::kUnlistedChange));
}

TEST(CatalogSimulation, FindsAnUnlistedChangeWhenACommitIgnoresTheSuccessor) {
  const auto ignore_successor = [](const RecordSet& set, const MachineList& nodes) {
    return has_write_quorum({set.version, set.members, set.is_exclusive}, nodes);
  };
  EXPECT_TRUE(find_violation({.has_commit_quorum = ignore_successor}, Violation::kUnlistedChange));
}

TEST(CatalogSimulation, FindsAnUnlistedChangeWhenAColdStartIgnoresTheSuccessor) {
  const auto ignore_successor = [](const RecordSet& set, const MachineList& nodes) {
    return check_coverage(set.members, nodes);
  };
  EXPECT_TRUE(find_violation({.check_read_quorum = ignore_successor}, Violation::kUnlistedChange));
}

TEST(CatalogSimulation, FindsAnUnlistedChangeWhenTheOldSetDoesNotRecordItsSuccessor) {
  const auto ignore_members = [](const RecordSet& set, const MachineList& nodes) {
    return has_write_quorum({.successor = set.successor}, nodes);
  };
  EXPECT_TRUE(find_violation({.has_change_quorum = ignore_members}, Violation::kUnlistedChange));
}

TEST(CatalogSimulation, FindsAnUnlistedChangeWhenTheSuccessorGetsNoEvents) {
  EXPECT_TRUE(find_violation({.copies_events = false}, Violation::kUnlistedChange));
}

TEST(CatalogSimulation, FindsAnUnlistedChangeWhenALeaderReplacesASuccessor) {
  const auto replace_successor = [](RecordSet set, const MachineList& target) {
    set.successor.clear();
    return begin_set_change(std::move(set), target);
  };
  EXPECT_TRUE(
      find_violation({.begin_set_change = replace_successor}, Violation::kUnlistedChange, 45'000));
}

TEST(CatalogSimulation, FindsAnUnlistedChangeWhenAFormerLeaderReservesAVersion) {
  EXPECT_TRUE(find_violation({.checks_leader_term = false}, Violation::kUnlistedChange, 89'000));
}

TEST(CatalogSimulation, FindsAnUnlistedChangeWhenNodesAcceptAnEarlierSet) {
  EXPECT_TRUE(find_violation({.keeps_later_set = false}, Violation::kUnlistedChange));
}

TEST(CatalogSimulation, FindsAnUnlistedChangeWhenNoVersionIsReserved) {
  EXPECT_TRUE(find_violation({.reserves_version = false}, Violation::kUnlistedChange, 217'000));
}

TEST(CatalogSimulation, FindsAnUnlistedChangeWhenAnUnchangedSetRaisesItsRevision) {
  EXPECT_TRUE(find_violation({.keeps_revision_without_change = false}, Violation::kUnlistedChange,
                             153'000));
}

TEST(CatalogSimulation, FindsAStaleReadWhenAnyFourMachinesGrantALease) {
  const auto count_all = [](const RecordSet&, const MachineList& nodes) { return nodes.size(); };
  EXPECT_TRUE(find_violation({.count_lease_witnesses = count_all}, Violation::kStaleEpoch));
}

TEST(CatalogSimulation, FindsARackDependenceWhenMembersShareRacks) {
  const auto ignore_racks = [](const RecordSet& set, const MachineList& candidates,
                               const MachineSet& writable_machines, const FaultPolicy&) {
    return select_members(set, candidates, writable_machines, FaultPolicy());
  };
  EXPECT_TRUE(find_violation({.select_members = ignore_racks}, Violation::kRackDependence));
}

}  // namespace
}  // namespace fidelis::simulation
