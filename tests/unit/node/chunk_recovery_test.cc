#include "executor/chunk_recovery.h"

#include <gmock/gmock.h>

#include "tests/unit/node/node_fixture.h"

namespace fidelis {
namespace {

using testing::ElementsAre;

/// Slots 0 to 2 are data and 3 to 5 parity, on the nodes with ids 1 to 6. Node 7 is spare.
class ChunkRecoveryTest : public NodeFixture {
 protected:
  ChunkRecoveryTest() { start_nodes(7); }

  void lose_primaries(std::initializer_list<uint32_t> slots) {
    for (const uint32_t slot : slots) get_mutable_chunk(stripe_.record, slot, false).set_node_id(0);
  }

  Result<RecoveredChunk> recover_primary(uint32_t slot_index) {
    auto chunk = recover_chunk(get_client(), endpoints_, stripe_.record, slot_index, false,
                               {.source_concurrency = 2});
    if (chunk) EXPECT_TRUE(copy_bytes(*chunk->payload.load_all()) == stripe_.payloads[slot_index]);
    return chunk;
  }

  void miscompute_parity(uint32_t slot_index) {
    stripe_.payloads[slot_index][0] ^= 1;
    describe_payload(stripe_.payloads[slot_index],
                     get_mutable_chunk(stripe_.record, slot_index, false));
  }

  TestStripe stripe_ = make_test_stripe({50'000, 20'000, 49'000});
};

// Regression test for D76.
TEST_F(ChunkRecoveryTest, ParityReplacesACounterpartOnANodeThatIsAvoided) {
  place_primaries(stripe_);
  ASSERT_TRUE(place_chunk(stripe_, 1, true, 7));
  lose_primaries({1});
  for (proto::NodeEndpoint& node : endpoints_) node.set_is_live(node.node_id() != 7);
  EXPECT_THAT(recover_primary(1)->source_node_ids, ElementsAre(1, 3, 4));
  lose_primaries({0, 2, 3});
  EXPECT_THAT(recover_primary(1)->source_node_ids, ElementsAre(7));
}

TEST_F(ChunkRecoveryTest, CounterpartIsTheOnlySource) {
  place_primaries(stripe_);
  ASSERT_TRUE(place_chunk(stripe_, 1, true, 7));
  lose_primaries({1});
  const auto chunk = recover_primary(1);
  EXPECT_THAT(chunk->source_node_ids, ElementsAre(7));
  EXPECT_EQ(chunk->bytes_read, 20'000);
}

TEST_F(ChunkRecoveryTest, SecondaryStandsInAfterThreeLossesAndACorruptChunk) {
  place_primaries(stripe_);
  lose_primaries({0, 1, 4});
  corrupt_primary(stripe_, 2);
  EXPECT_TRUE(recover_primary(0).has_code(ErrorCode::kCorruption));
  ASSERT_TRUE(place_chunk(stripe_, 1, true, 7));
  EXPECT_THAT(recover_primary(0)->source_node_ids, ElementsAre(4, 6, 7));
  EXPECT_TRUE(recover_primary(4));
}

TEST_F(ChunkRecoveryTest, UnreachableSourcesGiveARetryableError) {
  place_primaries(stripe_);
  for (const size_t index : {0, 1, 2}) nodes_[index].reset();
  EXPECT_TRUE(recover_primary(0));
  nodes_[3].reset();
  EXPECT_TRUE(recover_primary(0).has_code(ErrorCode::kUnavailable));
}

TEST_F(ChunkRecoveryTest, WrongParityWithItsOwnDigestIsAvoidedAndFoundByVerification) {
  const std::string correct_digest = get_chunk(stripe_.record, 3, false).digest();
  miscompute_parity(3);
  place_primaries(stripe_);
  corrupt_primary(stripe_, 0);
  EXPECT_TRUE(recover_primary(0));

  proto::VerifyStripeRequest request;
  *request.mutable_stripe() = stripe_.record;
  *request.mutable_nodes() = endpoints_;
  const auto response =
      get_client().call_method<proto::VerifyStripeResponse>(get_address(7), request);
  EXPECT_THAT(response->mismatched_slot_indexes(), ElementsAre(0, 3));
  EXPECT_EQ(response->parity_digests(0), correct_digest);
}

TEST_F(ChunkRecoveryTest, NodeRebuildsItsOwnCorruptChunkWithANewGeneration) {
  place_primaries(stripe_);
  corrupt_primary(stripe_, 0);
  proto::BuildChunkRequest request;
  *request.mutable_stripe() = stripe_.record;
  *request.mutable_nodes() = endpoints_;
  request.set_generation(2);
  ASSERT_TRUE(get_client().call_method<proto::BuildChunkResponse>(get_address(1), request));
  EXPECT_EQ(get_inventory(1).chunks(0).generation(), 2);
  EXPECT_TRUE(read_chunk(get_client(), endpoints_, stripe_.record, 0, false, {}));
}

}  // namespace
}  // namespace fidelis
