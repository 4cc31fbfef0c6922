#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "catalog/snapshot_builder.h"
#include "coordinator/operations/grant_keys.h"
#include "coordinator/planning/scan_planner.h"
#include "executor/batch_grants.h"
#include "executor/catalog_queries.h"
#include "maintenance/sparse_request.h"
#include "node/grant_verifier.h"
#include "tests/support/synthetic_batch.h"

namespace fidelis {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

/// The first sample group of a chunk, and the number of its tiles.
using Range = std::pair<uint32_t, uint32_t>;
constexpr Range kCounts{0, 20};
constexpr Range kFirstHalf{0, 10};
constexpr Range kSecondHalf{10, 10};

std::vector<Range> list_ranges(const proto::BatchPlan& plan) {
  std::vector<Range> ranges;
  for (const proto::LocatedSparseSlot& chunk : plan.sparse_slots()) {
    ranges.emplace_back(chunk.slot().first_sample_group_index(), chunk.slot().sample_group_count());
  }
  return ranges;
}

class SparsePlanningTest : public ::testing::Test {
 protected:
  void SetUp() override {
    *access_list_.mutable_grant_keys() = rotate_grant_keys({});
    verifier_.update_keys(access_list_);
    apply_writes({{std::string(kGrantKeysKey), access_list_.grant_keys().SerializeAsString()}});
    apply_writes(batch_.make_writes(batch_.make_manifest()));
  }

  void apply_writes(const std::vector<Transaction::Put>& writes) {
    SnapshotBuilder builder(*snapshot_);
    const int64_t revision = snapshot_->get_revision() + 1;
    for (const auto& [key, value] : writes) {
      builder.apply_change({{key, value, revision}}).take_value();
    }
    snapshot_ = builder.build_snapshot(revision).take_value();
    index_ = MatrixIndex::build_index(*snapshot_, index_.get()).take_value();
  }

  /// Only the catalog and the node's access list change.
  void withdraw_sample(uint32_t sample_index) {
    apply_writes({batch_.make_writes(batch_.make_manifest(), {sample_index}).back()});
    access_list_.set_withdrawal_revision(snapshot_->get_revision());
    proto::BatchWithdrawals& withdrawals = *access_list_.add_withdrawals();
    withdrawals.set_attempt_id(batch_.get_attempt_id());
    withdrawals.set_withdrawn_sample_count(1);
    withdrawals.add_sample_group_indexes(sample_index / batch_.samples_per_group);
    withdrawals.add_sample_indexes(sample_index % batch_.samples_per_group);
    verifier_.update_keys(access_list_);
  }

  void change_stripes(const std::function<void(proto::Stripe&)>& change_stripe) {
    std::vector<Transaction::Put> writes;
    for (const auto& stored : get_batch().stripes) {
      proto::Stripe stripe = stored->parse_stripe();
      change_stripe(stripe);
      writes.push_back({make_stripe_key(stripe.attempt_id(), stripe.stripe_index()),
                        stripe.SerializeAsString()});
    }
    apply_writes(writes);
  }

  const Batch& get_batch() const { return *snapshot_->find_batch(batch_.get_attempt_id()); }

  proto::BatchPlan get_plan() const {
    const GrantIssuer issuer = *GrantIssuer::create_issuer(*snapshot_, reader_);
    return parse_scan_plan(*plan_scan(*snapshot_, *index_, request_, 1000, nullptr, issuer))
        ->batches(0);
  }

  Status authorize_read(const proto::BatchPlan& plan, const proto::LocatedSparseSlot& chunk,
                        bool is_grant_renewed = false) const {
    proto::ChunkAccess access;
    // One grant has all sparse chunks of these plans.
    const proto::LocatedSparseSlot& granted = plan.sparse_slots(0);
    const auto grants = *BatchGrants::parse_grants(plan.grants(), nullptr);
    access.set_grant(
        *grants->find_grant(granted.stripe_index(), granted.slot().slot_index()).signed_grant);
    access.set_is_grant_renewed(is_grant_renewed);
    const ChunkKey key{batch_.get_attempt_id(), chunk.stripe_index(), chunk.slot().slot_index(),
                       false, chunk.slot().primary().version()};
    return verifier_.authorize_pages(reader_, key, access);
  }

  const SyntheticBatch batch_{
      .sample_count = 160, .samples_per_group = 8, .site_group_count = 1, .has_genotypes = true};
  const PeerIdentity reader_{.role = Role::kReader, .key_fingerprint = std::string(64, 'a')};
  SnapshotPointer snapshot_ = std::make_shared<CatalogSnapshot>();
  std::shared_ptr<const MatrixIndex> index_;
  proto::PlanScanRequest request_;
  proto::GetAccessListResponse access_list_;
  GrantVerifier verifier_{[] {}, [] { return Status(); }};
};

TEST_F(SparsePlanningTest, ChunkIsPlannedAndGrantedOnlyWithAllItsTiles) {
  const proto::BatchPlan full_plan = get_plan();
  ASSERT_THAT(list_ranges(full_plan), ElementsAre(kCounts, kFirstHalf, kSecondHalf));
  for (const auto& chunk : full_plan.sparse_slots()) EXPECT_TRUE(authorize_read(full_plan, chunk));

  request_.set_excludes_samples(true);
  for (uint32_t index = 8; index < 16; ++index) {
    request_.add_sample_names(batch_.get_sample_name(index));
  }
  const proto::BatchPlan plan = get_plan();
  EXPECT_THAT(list_ranges(plan), ElementsAre(kSecondHalf));
  for (const int index : {0, 1}) {
    EXPECT_TRUE(
        authorize_read(plan, full_plan.sparse_slots(index)).has_code(ErrorCode::kPermissionDenied));
  }
  proto::LocatedSparseSlot chunk = full_plan.sparse_slots(2);
  EXPECT_TRUE(authorize_read(plan, chunk));
  chunk.mutable_slot()->mutable_primary()->set_version(5);
  EXPECT_TRUE(authorize_read(plan, chunk).has_code(ErrorCode::kNotFound));

  request_.set_omits_tiles(true);
  EXPECT_THAT(list_ranges(get_plan()), IsEmpty());
}

TEST_F(SparsePlanningTest, DeferredSlotsAndRenewedGrantsCoverTheChunks) {
  const proto::BatchPlan plan = get_plan();
  const GrantIssuer issuer = *GrantIssuer::create_issuer(*snapshot_, reader_);
  proto::GetSlotsRequest slots_request;
  slots_request.set_attempt_id(plan.attempt_id());
  *slots_request.mutable_sample_runs() = plan.sample_runs();
  const proto::BatchPlan page = *list_slots(*snapshot_, *index_, slots_request, 1, issuer);
  EXPECT_EQ(list_ranges(page), list_ranges(plan));
  EXPECT_TRUE(authorize_read(page, plan.sparse_slots(0)));

  proto::GetGrantsRequest grants_request;
  grants_request.set_attempt_id(plan.attempt_id());
  *grants_request.mutable_sample_runs() = plan.sample_runs();
  withdraw_sample(79);
  const auto grants = *BatchGrants::parse_grants(
      renew_grants(*snapshot_, *index_, grants_request, issuer)->grants(), nullptr);
  for (int index = 0; const auto& chunk : plan.sparse_slots()) {
    const SlotGrant grant = grants->find_grant(chunk.stripe_index(), chunk.slot().slot_index());
    EXPECT_EQ(grant.signed_grant != nullptr, index++ == 2);
  }
}

TEST_F(SparsePlanningTest, WithdrawalEndsThePlansAndEarlierGrantsOfItsChunks) {
  const proto::BatchPlan plan = get_plan();
  EXPECT_TRUE(verifier_.check_withdrawn_sample_count(plan.attempt_id(), 0));
  withdraw_sample(80);
  EXPECT_FALSE(verifier_.check_withdrawn_sample_count(plan.attempt_id(), 0));
  EXPECT_THAT(list_ranges(get_plan()), ElementsAre(kFirstHalf));
  for (int index = 0; const auto& chunk : plan.sparse_slots()) {
    EXPECT_TRUE(authorize_read(plan, chunk).has_code(ErrorCode::kConflict));
    EXPECT_EQ(authorize_read(plan, chunk, /*is_grant_renewed=*/true).is_ok(), index++ == 1);
  }
  size_t slot_count = 0;
  change_stripes([&](proto::Stripe& stripe) {
    remove_erased_sparse_slots(get_batch(), 1, stripe);
    stripe.set_erased_sample_count(1);
    slot_count += stripe.sparse_slots_size();
  });
  EXPECT_EQ(slot_count, 1);
  EXPECT_THAT(list_ranges(get_plan()), ElementsAre(kFirstHalf));

  access_list_.mutable_withdrawals(0)->set_is_batch_withdrawn(true);
  verifier_.update_keys(access_list_);
  EXPECT_FALSE(authorize_read(plan, plan.sparse_slots(1), /*is_grant_renewed=*/true));
}

TEST_F(SparsePlanningTest, ChunkOfAReplacedTileIsNotPlanned) {
  withdraw_sample(80);
  change_stripes([](proto::Stripe& stripe) {
    for (proto::Slot& slot : *stripe.mutable_slots()) {
      if (slot.sample_group_index() == 9) slot.mutable_primary()->set_version(3);
    }
  });
  EXPECT_THAT(list_ranges(get_plan()), IsEmpty());
}

}  // namespace
}  // namespace fidelis
