#include "catalog/stripe_recovery.h"

#include <gtest/gtest.h>

#include "catalog/stripe_origins.h"
#include "tests/support/synthetic_batch.h"

namespace fidelis {
namespace {

class StripeRecoveryTest : public ::testing::Test {
 protected:
  void add_copy(const proto::Stripe& stripe, uint32_t slot_index, bool is_secondary,
                uint32_t node_id, uint64_t generation = 1) {
    DescribedChunk& copy = copies_.emplace_back(DescribedChunk{node_id, std::to_string(node_id)});
    *copy.descriptor.mutable_chunk_id() = make_chunk_id(stripe, slot_index, is_secondary);
    *copy.descriptor.mutable_stripe() = stripe;
    copy.descriptor.set_generation(generation);
  }

  /// Slot i is on node `first_node_id` + i.
  void add_primaries(const proto::Stripe& stripe, uint32_t slot_count, uint32_t first_node_id) {
    for (uint32_t index = 0; index < slot_count; ++index) {
      add_copy(stripe, index, false, first_node_id + index);
    }
  }

  proto::Stripe make_erased_version() const {
    proto::Stripe stripe = stripe_;
    stripe.set_version(1);
    for (proto::Slot& slot : *stripe.mutable_slots()) slot.mutable_primary()->set_version(1);
    return stripe;
  }

  /// 4 data slots and 3 parity slots.
  const proto::Stripe stripe_ = SyntheticBatch().make_stripes().front();
  std::vector<DescribedChunk> copies_;
};

TEST_F(StripeRecoveryTest, LocationsComeFromTheNewestCopies) {
  add_primaries(stripe_, 6, 101);
  add_copy(stripe_, 2, false, 200, 5);
  const RecoveredStripe recovered = recover_stripe(copies_);
  EXPECT_TRUE(recovered.is_readable);
  EXPECT_EQ(recovered.stripe.slots(0).primary().node_id(), 101U);
  EXPECT_EQ(recovered.stripe.slots(0).secondary().node_id(), 0U);
  EXPECT_EQ(recovered.stripe.slots(2).primary().node_id(), 200U);
  EXPECT_EQ(recovered.stripe.slots(6).primary().node_id(), 0U);
  EXPECT_GT(recovered.stripe.generation(), 5U);
  EXPECT_EQ(recovered.stripe.tombstones_size(), 0);
}

TEST_F(StripeRecoveryTest, LaterEpochIssuesHigherGenerationsFromTheSameCopies) {
  add_primaries(stripe_, 7, 101);
  const auto get_generation = [&](uint32_t epoch_number) {
    return recover_writer_stripe(copies_, {}, nullptr, epoch_number)
        .parse_stripe()
        .stripe.generation();
  };
  for (const uint32_t epoch_number : {1U, 2U, 5000U}) {
    EXPECT_GT(get_generation(epoch_number + 1), get_generation(epoch_number) + 1'000'000);
  }
}

TEST_F(StripeRecoveryTest, EpochsDifferWhenGenerationsAreAheadOfThem) {
  constexpr uint64_t kGeneration = (10 << 20) + 3;
  add_copy(stripe_, 0, false, 101, kGeneration);
  const uint64_t first_generation = recover_stripe(copies_, 1).stripe.generation();
  EXPECT_GT(first_generation, kGeneration + 500'000);
  EXPECT_GT(recover_stripe(copies_, 2).stripe.generation(), first_generation + 4000);
}

TEST_F(StripeRecoveryTest, OriginIdSelectsAmongItsOwnVersions) {
  const uint64_t origin_id = compute_origin_id(stripe_);
  proto::Stripe stale_stripe = stripe_;
  for (proto::Slot& slot : *stale_stripe.mutable_slots())
    slot.mutable_primary()->set_digest("stale");
  add_primaries(stale_stripe, 7, 301);
  EXPECT_FALSE(recover_origin_stripe(copies_, {origin_id}));

  const auto recover_origins = [&](const std::set<uint64_t>& origin_ids) {
    return recover_origin_stripe(copies_, origin_ids).value_or(SerializedStripe());
  };
  const auto find_first_node_id = [&] {
    return recover_origins({origin_id}).parse_stripe().stripe.slots().at(0).primary().node_id();
  };
  proto::Stripe erased_stripe = make_erased_version();
  erased_stripe.set_origin_id(origin_id);
  get_mutable_chunk(erased_stripe, 0, false).set_digest("erased");
  add_primaries(erased_stripe, 4, 201);
  EXPECT_EQ(find_first_node_id(), 201U);
  add_primaries(stripe_, 7, 101);
  EXPECT_EQ(find_first_node_id(), 101U);
  EXPECT_TRUE(recover_origins({origin_id, compute_origin_id(stale_stripe)}).is_ambiguous);
}

TEST_F(StripeRecoveryTest, IncompleteContentOfAReissuableIndexNeedsProof) {
  proto::Stripe stripe = stripe_;
  stripe.set_stripe_index(kStripeIndexGap);
  add_primaries(stripe, 3, 101);
  EXPECT_TRUE(recover_writer_stripe(copies_, {}).is_ambiguous);
  add_copy(stripe, 3, false, 104);
  EXPECT_TRUE(recover_writer_stripe(copies_, {}).is_readable);
}

TEST_F(StripeRecoveryTest, ContentsOfOneVersionAreNotMixed) {
  proto::Stripe stale_stripe = make_erased_version();
  for (const uint32_t index : {0, 4, 5, 6})
    get_mutable_chunk(stale_stripe, index, false).set_digest("stale");
  add_copy(stale_stripe, 0, false, 1);
  add_copy(stale_stripe, 0, true, 2);
  add_primaries(make_erased_version(), 7, 101);
  const proto::Slot slot = recover_stripe(copies_).stripe.slots(0);
  EXPECT_EQ(slot.primary().digest(), stripe_.slots(0).primary().digest());
  EXPECT_EQ(slot.primary().node_id(), 101U);
  EXPECT_EQ(slot.secondary().node_id(), 0U);
}

TEST_F(StripeRecoveryTest, RecordedLocationsLinkAnInterruptedErasure) {
  proto::Manifest manifest = SyntheticBatch().make_manifest();
  manifest.add_part_digests("digest");
  proto::Stripe erased_stripe = stripe_;
  erased_stripe.set_version(1);
  for (uint32_t index = 0; index < 7; ++index) {
    get_mutable_chunk(erased_stripe, index, false).set_node_id(101 + index);
    if (index >= 3) get_mutable_chunk(erased_stripe, index, false).set_version(1);
  }
  for (uint32_t index = 0; index < 7; ++index)
    add_copy(index == 3 ? erased_stripe : stripe_, index, false, 101 + index);
  const RecoveredStripe recovered = recover_writer_stripe(copies_, {}, &manifest).parse_stripe();
  EXPECT_TRUE(recovered.is_readable);
  EXPECT_EQ(recovered.stripe.version(), 0U);
}

TEST_F(StripeRecoveryTest, ErasedCandidateNeedsTheMostReadableSlots) {
  proto::Stripe stale_stripe = stripe_;
  for (uint32_t index = 0; index < 7; ++index)
    get_mutable_chunk(stale_stripe, index, false).set_digest("stale");
  proto::Stripe erased_stripe = stripe_;
  erased_stripe.set_version(1);
  for (uint32_t index = 3; index < 7; ++index)
    get_mutable_chunk(erased_stripe, index, false).set_version(1);
  add_primaries(stale_stripe, 4, 1);
  add_primaries(stripe_, 7, 101);
  for (uint32_t index = 3; index < 7; ++index) {
    add_copy(erased_stripe, index, false, 101 + index);
    const SerializedStripe recovered = recover_writer_stripe(copies_, {});
    EXPECT_TRUE(recovered.is_ambiguous);
    EXPECT_EQ(recovered.candidates.size(), index == 6 ? 1U : 0U) << "index=" << index;
  }
}

TEST_F(StripeRecoveryTest, SecondaryTakesItsContentFromItsOwnDescriptor) {
  proto::Stripe ingested = stripe_;
  get_mutable_chunk(ingested, 1, true).clear_digest();
  proto::Stripe built = ingested;
  const ChunkSummary content{12345, 67, compute_digest({})};
  set_content(content, get_mutable_chunk(built, 1, true));
  add_primaries(ingested, 7, 101);
  add_copy(built, 1, true, 200);
  const ChunkSummary recovered = get_content(get_chunk(recover_stripe(copies_).stripe, 1, true));
  EXPECT_EQ(recovered.size_bytes, content.size_bytes);
  EXPECT_EQ(recovered.index_size_bytes, content.index_size_bytes);
  EXPECT_EQ(recovered.digest, content.digest);
}

TEST_F(StripeRecoveryTest, MachinesStayDistinct) {
  add_primaries(stripe_, 7, 101);
  add_copy(stripe_, 1, false, 101, 2);
  add_copy(stripe_, 3, true, 104);
  const proto::Stripe stripe = recover_stripe(copies_).stripe;
  EXPECT_EQ(stripe.slots(1).primary().node_id(), 101U);
  EXPECT_EQ(stripe.slots(0).primary().node_id(), 0U);
  EXPECT_EQ(stripe.slots(3).secondary().node_id(), 0U);
}

TEST_F(StripeRecoveryTest, FinishedErasureReplacesTheOldVersion) {
  add_primaries(stripe_, 7, 101);
  add_primaries(make_erased_version(), 7, 201);
  const proto::Stripe stripe = recover_stripe(copies_).stripe;
  EXPECT_EQ(stripe.version(), 1U);
}

TEST_F(StripeRecoveryTest, UnfinishedErasureIsDiscarded) {
  add_primaries(stripe_, 7, 101);
  for (uint32_t slot_index = 0; slot_index < 6; ++slot_index) {
    add_copy(make_erased_version(), slot_index, false, 201 + slot_index);
    const RecoveredStripe recovered = recover_stripe(copies_);
    EXPECT_TRUE(recovered.is_readable);
    EXPECT_EQ(recovered.stripe.version(), 0U) << "last written slot_index=" << slot_index;
  }
}

TEST_F(StripeRecoveryTest, UnreadableStripeDeletesNothing) {
  add_primaries(stripe_, 3, 101);
  add_copy(stripe_, 0, false, 200, 2);
  RecoveredStripe recovered = recover_stripe(copies_);
  EXPECT_FALSE(recovered.is_readable);
  EXPECT_EQ(recovered.stripe.tombstones_size(), 0);
  add_copy(stripe_, 3, true, 300);
  EXPECT_TRUE(recover_stripe(copies_).is_readable);
}

TEST_F(StripeRecoveryTest, WriterIdSelectsTheContentOfAReissuedIndex) {
  const auto add_writer_chunks = [&](uint64_t writer_id, uint32_t slot_count) {
    proto::Stripe stripe = stripe_;
    stripe.set_writer_id(writer_id);
    get_mutable_chunk(stripe, 0, false).set_digest(std::to_string(copies_.size()));
    add_primaries(stripe, slot_count, 101 + copies_.size());
  };
  add_writer_chunks(1, 7);
  EXPECT_TRUE(recover_writer_stripe(copies_, {}).is_readable);
  EXPECT_TRUE(recover_writer_stripe(copies_, {2}).is_ambiguous);
  // The chunks of formats 1 and 2 have no writer ID.
  add_writer_chunks(0, 7);
  EXPECT_TRUE(recover_writer_stripe(copies_, {2}).is_readable);
  add_writer_chunks(0, 4);
  EXPECT_TRUE(recover_writer_stripe(copies_, {2}).is_ambiguous);
  add_writer_chunks(2, 4);
  EXPECT_TRUE(recover_writer_stripe(copies_, {}).is_ambiguous);
  const RecoveredStripe recovered = recover_writer_stripe(copies_, {2, 3}).parse_stripe();
  EXPECT_TRUE(recovered.is_readable);
  EXPECT_EQ(recovered.stripe.writer_id(), 2U);
  EXPECT_EQ(recovered.stripe.slots(4).primary().node_id(), 0U);
}

TEST_F(StripeRecoveryTest, ManifestSelectsTheContentWithoutWriterIds) {
  const proto::Manifest manifest = SyntheticBatch().make_manifest();
  proto::Stripe stale_stripe = stripe_;
  get_mutable_chunk(stale_stripe, 0, false).set_digest("stale");
  add_primaries(stripe_, 4, 101);
  add_primaries(stale_stripe, 7, 201);
  EXPECT_TRUE(recover_writer_stripe(copies_, {}, &manifest).is_ambiguous);

  copies_.resize(4);
  stale_stripe.mutable_slots(0)->mutable_intervals(0)->set_end(1);
  add_primaries(stale_stripe, 7, 201);
  const RecoveredStripe recovered = recover_writer_stripe(copies_, {}, &manifest).parse_stripe();
  ASSERT_TRUE(recovered.is_readable);
  EXPECT_EQ(recovered.stripe.slots(0).primary().node_id(), 101U);
  EXPECT_EQ(recovered.stripe.slots(4).primary().node_id(), 0U);
}

TEST_F(StripeRecoveryTest, ErasedVersionOfPartsReplacesAnUnlinkedIngestedVersion) {
  proto::Manifest manifest = SyntheticBatch().make_manifest();
  const auto recover_version = [&] {
    return recover_writer_stripe(copies_, {}, &manifest).parse_stripe().stripe.version();
  };
  add_primaries(stripe_, 7, 101);
  add_primaries(make_erased_version(), 4, 201);
  EXPECT_EQ(recover_version(), 0U);
  manifest.add_part_digests("digest");
  EXPECT_EQ(recover_version(), 1U);
  copies_.pop_back();
  EXPECT_EQ(recover_version(), 0U);

  // An interrupted erasure leaves both versions on its nodes.
  copies_.resize(7);
  add_primaries(make_erased_version(), 4, 101);
  EXPECT_EQ(recover_version(), 0U);
}

TEST_F(StripeRecoveryTest, IncompleteUnreadableContentIsIgnored) {
  proto::Stripe stale_stripe = stripe_;
  get_mutable_chunk(stale_stripe, 0, false).set_digest("stale");
  add_primaries(stale_stripe, 3, 1);
  add_primaries(stripe_, 3, 101);
  EXPECT_TRUE(recover_writer_stripe(copies_, {}).is_ambiguous);
  add_copy(stripe_, 3, false, 104);
  const RecoveredStripe recovered = recover_writer_stripe(copies_, {}).parse_stripe();
  ASSERT_TRUE(recovered.is_readable);
  EXPECT_EQ(recovered.stripe.slots(0).primary().node_id(), 101U);

  // A secondary shows that a catalog has recorded the other content too.
  add_copy(stale_stripe, 0, true, 2);
  EXPECT_TRUE(recover_writer_stripe(copies_, {}).is_ambiguous);
  // An erased version can derive from either content.
  copies_.pop_back();
  add_copy(make_erased_version(), 0, false, 301);
  EXPECT_TRUE(recover_writer_stripe(copies_, {}).is_ambiguous);
}

}  // namespace
}  // namespace fidelis
