#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "catalog/history_merge.h"
#include "catalog/part_set.h"
#include "catalog/restripe_state.h"
#include "catalog/value_parsing.h"
#include "tests/unit/catalog/test_history.h"

namespace fidelis {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

/// Two histories that share batch 1.
class RestripeMerge : public ::testing::Test {
 protected:
  RestripeMerge() {
    kept_.commit_batch(1, "base", "abc");
    other_ = kept_;
  }

  /// Returns the record of `attempt_id`, and checks that a second recovery gives the same values.
  proto::BatchRecord merge_both(uint64_t attempt_id = 1) {
    while (kept_.records.size() <= other_.records.size())
      kept_.create_freeze(std::to_string(kept_.records.size()));
    std::vector<proto::EventRecord> records = kept_.records;
    records.insert(records.end(), other_.records.begin() + 1, other_.records.end());
    merged_ = merge_histories(records, {}, 1);
    EXPECT_THAT(merged_.losses, IsEmpty());
    for (const proto::CatalogEvent& event : merged_.events) {
      if (event.epoch_number() == 1) *records.emplace_back().mutable_event() = event;
    }
    EXPECT_EQ(merge_histories(records, {}, 2).values, merged_.values);
    return parse_value<proto::BatchRecord>(merged_.values, make_batch_key(attempt_id));
  }

  std::vector<uint64_t> list_other_writers() {
    std::vector<uint64_t> writer_ids;
    for (const auto& record : merged_.other_commits[1])
      writer_ids.push_back(record.current_stripes().writer_id());
    return writer_ids;
  }

  TestHistory kept_;
  TestHistory other_;
  MergedHistory merged_;
};

TEST_F(RestripeMerge, OneHistoryKeepsItsLatestStripes) {
  kept_.restripe_batch(1, 7);
  kept_.withdraw_sample(1, 2);
  kept_.restripe_batch(1, 8);
  EXPECT_EQ(merge_both().SerializeAsString(), kept_.batches[1].SerializeAsString());
  EXPECT_THAT(list_other_writers(), UnorderedElementsAre(0, 7));
}

TEST_F(RestripeMerge, RestripeAndWithdrawalOfDifferentHistoriesBothApply) {
  for (const bool is_restripe_kept : {false, true}) {
    kept_ = {};
    kept_.commit_batch(1, "base", "abc");
    other_ = kept_;
    (is_restripe_kept ? kept_ : other_).restripe_batch(1, 7);
    (is_restripe_kept ? other_ : kept_).withdraw_sample(1, 2);
    const proto::BatchRecord record = merge_both();
    EXPECT_EQ(record.current_stripes().writer_id(), 7);
    EXPECT_EQ(record.issued_stripe_count(), 11);
    EXPECT_THAT(record.withdrawn_sample_indexes(), ElementsAre(2));
    EXPECT_THAT(list_other_writers(), ElementsAre(0));
  }
}

TEST_F(RestripeMerge, RivalRestripesStayCandidatesAndIssueNoIndexAgain) {
  kept_.restripe_batch(1, 7);
  other_.restripe_batch(1, 8);
  other_.restripe_batch(1, 9);
  const proto::BatchRecord record = merge_both();
  EXPECT_EQ(record.current_stripes().writer_id(), 7);
  EXPECT_EQ(record.issued_stripe_count(), 22);
  EXPECT_THAT(list_other_writers(), UnorderedElementsAre(0, 8, 9));
}

TEST_F(RestripeMerge, RenamedBatchKeepsItsRestripe) {
  kept_.commit_batch(2, "week", "d");
  other_.commit_batch(3, "week", "e");
  other_.restripe_batch(3, 7);
  const proto::BatchRecord record = merge_both(3);
  EXPECT_NE(record.batch_name(), "week");
  EXPECT_EQ(record.current_stripes().writer_id(), 7);
}

TEST(RestripeState, OnlyCurrentAndReservedStripesAreKept) {
  TestHistory history;
  history.commit_batch(1, "base", "abc");
  history.restripe_batch(1, 7);
  Batch batch{.record = history.batches[1]};
  proto::StripeRange& reserved = *batch.record.mutable_restripe()->mutable_stripes();
  reserved.set_first_stripe_index(13);
  reserved.set_end_stripe_index(15);
  std::vector<uint32_t> abandoned_indexes;
  for (uint32_t index = 0; index < 16; ++index) {
    if (is_stripe_abandoned(batch, index)) abandoned_indexes.push_back(index);
  }
  EXPECT_THAT(abandoned_indexes, ElementsAre(0, 11, 12, 15));
  EXPECT_FALSE(has_unerased_restripe(batch.record));
  batch.record.add_withdrawn_sample_indexes(0);
  EXPECT_TRUE(has_unerased_restripe(batch.record));
}

}  // namespace
}  // namespace fidelis
