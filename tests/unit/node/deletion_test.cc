#include "catalog/attempt_evidence.h"
#include "catalog/catalog_keys.h"
#include "maintenance/chunk_deleter.h"
#include "tests/unit/node/node_fixture.h"

namespace fidelis {
namespace {

/// Real nodes on 7 machines, and one stripe of 2 data slots on nodes 1 to 5.
class DeletionTest : public NodeFixture {
 protected:
  static constexpr uint32_t kNodeCount = 7;

  DeletionTest() {
    start_nodes(kNodeCount);
    place_primaries(stripe_);
  }

  AttemptEvidence make_evidence() {
    AttemptEvidence::NodeList nodes(kNodeCount);
    for (uint32_t node_id = 1; node_id <= kNodeCount; ++node_id) {
      nodes[node_id - 1].set_machine(std::to_string(node_id));
      nodes[node_id - 1].set_address(get_address(node_id));
    }
    const auto check_coverage = [this](const AttemptEvidence::NodeList& responders) -> Status {
      if (after_first_responses_) std::exchange(after_first_responses_, nullptr)();
      if (responders.size() + 3 >= kNodeCount) return {};
      return Error{ErrorCode::kUnavailable, "too few machines"};
    };
    return {get_client(), nodes, check_coverage, stripe_.record.attempt_id()};
  }

  proto::BatchRecord make_record(proto::BatchState state) const {
    proto::BatchRecord record;
    record.set_attempt_id(stripe_.record.attempt_id());
    record.set_state(state);
    return record;
  }

  void put_event(proto::BatchState state, std::initializer_list<uint32_t> node_ids) {
    proto::EventRecord record;
    proto::CatalogWrite& write = *record.mutable_event()->add_writes();
    write.set_key(make_batch_key(stripe_.record.attempt_id()));
    write.set_value(make_record(state).SerializeAsString());
    proto::PutRecordRequest request;
    request.set_name(fmt::format("event.{}", static_cast<int>(state)));
    const Buffer content = Buffer::copy_from(view_as_bytes(record.SerializeAsString()));
    for (const uint32_t node_id : node_ids) {
      ASSERT_TRUE(get_client().call_method<proto::Empty>(get_address(node_id), request,
                                                         {.attachment = {content}}));
    }
  }

  Status delete_attempt(proto::BatchState state) {
    return deleter_.delete_attempt(make_record(state), {1, 2, 3});
  }

  static std::vector<proto::Tombstone> make_tombstones(const proto::Stripe& stripe) {
    std::vector<proto::Tombstone> tombstones(1);
    *tombstones[0].mutable_chunk_id() = make_chunk_id(stripe, 0, false);
    tombstones[0].set_node_id(get_chunk(stripe, 0, false).node_id());
    tombstones[0].set_generation(1);
    return tombstones;
  }

  /// Copies slot 0 to node 6, and returns the record with that location.
  proto::Stripe copy_first_chunk() {
    TestStripe moved = stripe_;
    place_chunk(moved, 0, false, 6).take_value();
    return moved.record;
  }

  bool has_first_chunk() const { return exists(get_primary_path(stripe_, 0)); }

  TestStripe stripe_ = make_test_stripe({100, 200});
  std::function<void()> after_first_responses_;
  std::function<void()> before_each_call_ = [] {};
  CallGroup calls_{get_client()};
  ChunkDeleter deleter_{
      calls_,
      [this](uint32_t node_id) {
        before_each_call_();
        return get_address(node_id);
      },
      [this](const proto::BatchRecord& record) { return make_evidence().confirm_record(record); }};
};

TEST_F(DeletionTest, OneCommitRecordPreventsAnAbort) {
  put_event(proto::BATCH_STATE_COMMITTED, {7});
  EXPECT_TRUE(delete_attempt(proto::BATCH_STATE_ABORTED).has_code(ErrorCode::kFailedPrecondition));
  EXPECT_TRUE(has_first_chunk());
  EXPECT_TRUE(make_evidence().check_not_aborted());
}

TEST_F(DeletionTest, OnlyACommitRecordContradictsARunningIngest) {
  put_event(proto::BATCH_STATE_INGESTING, {1, 2, 3, 4});
  EXPECT_TRUE(make_evidence().check_not_committed());
  put_event(proto::BATCH_STATE_COMMITTED, {7});
  EXPECT_TRUE(make_evidence().check_not_committed().has_code(ErrorCode::kFailedPrecondition));
}

TEST_F(DeletionTest, ChunkThatACommitHasConfirmedSurvivesADelayedDeletion) {
  const Status status = deleter_.delete_copies(make_tombstones(stripe_.record), [&]() -> Status {
    proto::GetInventoryRequest request;
    request.set_attempt_id(stripe_.record.attempt_id());
    FIDELIS_TRY(get_client().call_method<proto::GetInventoryResponse>(get_address(1), request, {}));
    return {};
  });
  EXPECT_TRUE(status.has_code(ErrorCode::kConflict));
  EXPECT_TRUE(has_first_chunk());
}

TEST_F(DeletionTest, AbortNeedsAllButThreeMachines) {
  nodes_.resize(3);
  EXPECT_TRUE(delete_attempt(proto::BATCH_STATE_ABORTED).has_code(ErrorCode::kUnavailable));
  EXPECT_TRUE(has_first_chunk());
}

TEST_F(DeletionTest, RecordedAbortPreventsALaterAcknowledgment) {
  nodes_.resize(4);
  EXPECT_TRUE(delete_attempt(proto::BATCH_STATE_ABORTED));
  EXPECT_FALSE(has_first_chunk());
  EXPECT_TRUE(make_evidence().check_not_aborted().has_code(ErrorCode::kFailedPrecondition));
}

TEST_F(DeletionTest, CommitDuringAnAbortKeepsItsChunks) {
  after_first_responses_ = [this] { put_event(proto::BATCH_STATE_COMMITTED, {4, 5, 6, 7}); };
  EXPECT_TRUE(delete_attempt(proto::BATCH_STATE_ABORTED).has_code(ErrorCode::kFailedPrecondition));
  EXPECT_TRUE(has_first_chunk());
}

TEST_F(DeletionTest, WithdrawalNeedsItsRecordOnFourMachines) {
  put_event(proto::BATCH_STATE_COMMITTED, {1, 2, 3, 4});
  put_event(proto::BATCH_STATE_WITHDRAWN, {5, 6, 7});
  EXPECT_FALSE(delete_attempt(proto::BATCH_STATE_WITHDRAWN));
  EXPECT_TRUE(has_first_chunk());
  put_event(proto::BATCH_STATE_WITHDRAWN, {4});
  EXPECT_TRUE(delete_attempt(proto::BATCH_STATE_WITHDRAWN));
  EXPECT_FALSE(has_first_chunk());
}

TEST_F(DeletionTest, SurplusCopyStaysUntilTheStripeIsComplete) {
  const proto::Stripe moved = copy_first_chunk();
  std::filesystem::remove(get_primary_path(stripe_, 4));
  EXPECT_FALSE(deleter_.delete_surplus_chunks(moved, make_tombstones(stripe_.record)));
  EXPECT_TRUE(has_first_chunk());
  ASSERT_TRUE(place_chunk(stripe_, 4, false, 5, Role::kServer));
  EXPECT_TRUE(deleter_.delete_surplus_chunks(moved, make_tombstones(stripe_.record)));
  EXPECT_FALSE(has_first_chunk());
}

TEST_F(DeletionTest, WrongStripeRecordDeletesNothing) {
  const proto::Stripe moved = copy_first_chunk();
  std::vector<proto::Stripe> records = {stripe_.record, moved, moved};
  records[1].set_stripe_index(1);
  get_mutable_chunk(records[2], 1, false).set_digest("another digest");
  // A new version of one data chunk, beside the parity of the old one.
  TestStripe mixed = stripe_;
  mixed.payloads[0] = make_random_bytes(100, 9);
  describe_payload(mixed.payloads[0], get_mutable_chunk(mixed.record, 0, false));
  get_mutable_chunk(mixed.record, 0, false).set_version(1);
  ASSERT_TRUE(place_chunk(mixed, 0, false, 1));
  records.push_back(mixed.record);
  for (const proto::Stripe& record : records) {
    EXPECT_FALSE(deleter_.delete_surplus_chunks(record, make_tombstones(stripe_.record)));
    EXPECT_TRUE(has_first_chunk());
  }
}

/// The parameter is the index of the call before which the other deletion runs.
class ContradictoryDeletionTest : public DeletionTest, public testing::WithParamInterface<int> {};

TEST_P(ContradictoryDeletionTest, LeavesExactlyOneCopy) {
  const proto::Stripe moved = copy_first_chunk();
  int call_index = 0;
  before_each_call_ = [&] {
    if (call_index++ != GetParam()) return;
    static_cast<void>(deleter_.delete_surplus_chunks(stripe_.record, make_tombstones(moved)));
  };
  EXPECT_FALSE(deleter_.delete_surplus_chunks(moved, make_tombstones(stripe_.record)));
  EXPECT_TRUE(has_first_chunk());
  // Both may have failed, and a retry then succeeds.
  EXPECT_TRUE(wait_until([&] {
    return deleter_.delete_surplus_chunks(stripe_.record, make_tombstones(moved)).is_ok();
  }));
  EXPECT_EQ(get_inventory(6).chunks_size(), 0);
}

// One mark, 5 retentions and one deletion.
INSTANTIATE_TEST_SUITE_P(EachCall, ContradictoryDeletionTest, testing::Range(0, 7));

}  // namespace
}  // namespace fidelis
