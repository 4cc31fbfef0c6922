#include "catalog/history_merge.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "catalog/catalog.h"
#include "catalog/catalog_keys.h"
#include "catalog/event_history.h"
#include "catalog/part_recovery.h"
#include "catalog/returned_batches.h"
#include "model/manifest_encoding.h"
#include "proto/user.pb.h"
#include "tests/unit/catalog/test_history.h"

namespace fidelis {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

/// Two histories that share batch 1.
class HistoryMergeTest : public ::testing::Test {
 protected:
  HistoryMergeTest() {
    kept_.commit_batch(1, "base", "abc");
    other_ = kept_;
  }

  /// Also checks that a second recovery gives the same values.
  void merge_both() {
    std::vector<proto::EventRecord> records = kept_.records;
    records.insert(records.end(), other_.records.begin() + 1, other_.records.end());
    merged_ = merge_histories(records, {}, 1);
    for (const proto::CatalogEvent& event : merged_.events) {
      if (event.epoch_number() == 1) *records.emplace_back().mutable_event() = event;
    }
    const MergedHistory repeated = merge_histories(records, {}, 2);
    EXPECT_EQ(repeated.values, merged_.values);
    EXPECT_EQ(repeated.events.size(), merged_.events.size() + 1);
  }

  proto::BatchRecord get_batch(uint64_t attempt_id) {
    proto::BatchRecord record;
    record.ParseFromString(merged_.values.at(make_batch_key(attempt_id)));
    return record;
  }

  /// Makes `kept_` the longer history first.
  void extend_and_merge() {
    while (kept_.records.size() <= other_.records.size()) {
      kept_.create_freeze(std::to_string(kept_.records.size()));
    }
    merge_both();
    EXPECT_THAT(merged_.losses, IsEmpty());
  }

  std::vector<uint64_t> list_frozen_attempts(const std::string& name) const {
    proto::FreezeRecord freeze;
    freeze.ParseFromString(merged_.values.at(kFreezePrefix + name));
    std::vector<uint64_t> attempt_ids;
    for (const proto::BatchRecord& record : list_batch_records(merged_.values)) {
      if (is_in_freeze(record, freeze)) attempt_ids.push_back(record.attempt_id());
    }
    return attempt_ids;
  }

  TestHistory kept_;
  TestHistory other_;
  MergedHistory merged_;
};

TEST_F(HistoryMergeTest, WithdrawalsOfBothApplyAndAreErasedAgain) {
  kept_.withdraw_sample(1, 2);
  other_.withdraw_sample(1, 0);
  merge_both();
  EXPECT_THAT(get_batch(1).withdrawn_sample_indexes(), ElementsAre(2, 0));
  EXPECT_THAT(merged_.reordered_attempt_ids, ElementsAre(1));
}

TEST_F(HistoryMergeTest, EqualNamesAreRenamedAndFreezesKeepTheirBatches) {
  kept_.commit_batch(2, "week", "de");
  kept_.create_freeze("v1");
  other_.commit_batch(3, "week", "fg");
  other_.create_freeze("v1");
  merge_both();
  EXPECT_THAT(merged_.losses, IsEmpty());
  EXPECT_THAT(get_batch(3).batch_name(), HasSubstr("week.recovered-"));
  EXPECT_EQ(decompress_manifest(merged_.paged_contents.at(get_batch(3).manifest().digest()))
                ->batch_name(),
            get_batch(3).batch_name());
  std::vector<std::string> members;
  for (const auto& [key, value] : merged_.values) {
    proto::FreezeRecord freeze;
    if (!key.starts_with(kFreezePrefix) || !freeze.ParseFromString(value)) continue;
    members.emplace_back();
    for (const int id : {1, 2, 3}) {
      if (is_in_freeze(get_batch(id), freeze)) members.back() += std::to_string(id);
    }
  }
  EXPECT_THAT(members, ElementsAre("12", "13"));
}

TEST_F(HistoryMergeTest, RepeatedIngestTakesOverTheWithdrawals) {
  kept_.commit_batch(2, "week", "de");
  kept_.create_freeze("v1");
  other_.commit_batch(3, "week", "de");
  other_.withdraw_sample(3, 1);
  merge_both();
  EXPECT_THAT(merged_.losses, IsEmpty());
  EXPECT_FALSE(merged_.values.contains(make_batch_key(3)));
  EXPECT_THAT(get_batch(2).withdrawn_sample_indexes(), ElementsAre(1));
}

TEST_F(HistoryMergeTest, OtherContentForASampleIsReportedAsALoss) {
  kept_.commit_batch(2, "one", "de");
  other_.commit_batch(3, "two", "ef");
  merge_both();
  EXPECT_THAT(merged_.losses, ElementsAre(HasSubstr("batch \"two\"")));
}

TEST_F(HistoryMergeTest, RevocationCoversARenewalInTheOtherHistory) {
  proto::UserRecord user;
  user.add_certificates()->set_serial_number("01");
  user.mutable_certificates(0)->set_is_revoked(true);
  other_.add_event("users/u", user);
  user.mutable_certificates(0)->set_is_revoked(false);
  user.add_certificates()->set_serial_number("02");
  kept_.add_event("users/u", user);
  merge_both();
  user.ParseFromString(merged_.values.at("users/u"));
  ASSERT_EQ(user.certificates_size(), 2);
  for (const auto& certificate : user.certificates()) EXPECT_TRUE(certificate.is_revoked());
}

/// The hashes of 1,400,000 names exceed one request to etcd.
class WideHistoryMergeTest : public HistoryMergeTest {
 protected:
  static constexpr uint64_t kHashCount = 1'400'000;

  static void add_hashes(uint64_t begin, uint64_t end, proto::BatchRecord& record) {
    for (uint64_t hash = begin; hash < end; ++hash) record.add_withdrawn_name_hashes(hash);
  }

  void check_pages() const {
    std::vector<bool> is_stored(kHashCount);
    for (const proto::BatchRecord& record : list_batch_records(merged_.values)) {
      EXPECT_LT(record.ByteSizeLong(), 10 << 20);
      for (const uint64_t hash : record.withdrawn_name_hashes()) is_stored.at(hash) = true;
    }
    EXPECT_EQ(std::ranges::count(is_stored, true), kHashCount);
  }
};

TEST_F(WideHistoryMergeTest, NameTombstoneIsPaged) {
  merge_both();
  proto::BatchRecord tombstone;
  tombstone.set_attempt_id(2);
  tombstone.set_state(proto::BATCH_STATE_WITHDRAWN);
  add_hashes(0, kHashCount, tombstone);
  merged_.record_batch(tombstone);
  check_pages();
  const size_t value_count = merged_.values.size();
  merged_.record_batch(tombstone);
  EXPECT_EQ(merged_.values.size(), value_count);
}

TEST_F(WideHistoryMergeTest, UnionOfWithdrawnNamesIsPaged) {
  add_hashes(0, kHashCount / 2, kept_.batches[1]);
  add_hashes(kHashCount / 2, kHashCount, other_.batches[1]);
  kept_.withdraw_batch(1);
  other_.withdraw_batch(1);
  merge_both();
  check_pages();
}

TEST_F(HistoryMergeTest, MissingRecordsAreLosses) {
  kept_.create_freeze("v1");
  EXPECT_THAT(merge_histories({kept_.records.back()}, {.sequence = 3}, 1).losses,
              ElementsAre(HasSubstr("sequence=1"), HasSubstr("sequence=3")));
}

TEST_F(HistoryMergeTest, ReturnedBatchIsOnlyInTheFreezesThatHadIt) {
  kept_.create_freeze("before");
  kept_.end_recovery({1});
  kept_.commit_batch(2, "next", "de");
  kept_.create_freeze("after");
  merged_ = merge_histories(kept_.records, {}, 2);
  EXPECT_THAT(list_frozen_attempts("before"), ElementsAre(1));
  EXPECT_THAT(list_frozen_attempts("after"), ElementsAre(2));
}

TEST_F(HistoryMergeTest, ReturnedBatchYieldsToItsRepeatedIngest) {
  kept_.withdraw_sample(1, 0);
  kept_.end_recovery({1, 2});
  kept_.commit_batch(2, "again", "abc");
  merged_ = merge_histories(kept_.records, {}, 2);
  EXPECT_THAT(merged_.losses, IsEmpty());
  EXPECT_FALSE(merged_.values.contains(make_batch_key(1)));
  EXPECT_THAT(get_batch(2).withdrawn_sample_indexes(), ElementsAre(0));

  kept_.withdraw_batch(2);
  merged_ = merge_histories(kept_.records, {}, 2);
  EXPECT_FALSE(merged_.values.contains(make_batch_key(1)));
  EXPECT_THAT(merged_.absent_sequences, ElementsAre(1));
}

TEST_F(HistoryMergeTest, ReusedNameOfAWithdrawnSampleSupersedesNothing) {
  kept_.withdraw_sample(1, 0);
  kept_.commit_batch(2, "reuse", "ad");
  merged_ = merge_histories(kept_.records, {}, 1);
  EXPECT_EQ(list_batch_records(merged_.values).size(), 2);
  EXPECT_THAT(get_batch(2).withdrawn_sample_indexes(), IsEmpty());
}

TEST_F(HistoryMergeTest, BatchThatReusesAWithdrawnNameIsMergedWhole) {
  kept_.commit_batch(2, "week", "de");
  other_.commit_batch(3, "week", "de");
  other_.withdraw_sample(1, 0);
  other_.withdraw_sample(3, 0);
  other_.commit_batch(4, "reuse", "adf");
  other_.withdraw_sample(3, 1);
  extend_and_merge();
  EXPECT_THAT(get_batch(2).withdrawn_sample_indexes(), ElementsAre(0, 1));
  EXPECT_THAT(get_batch(4).withdrawn_sample_indexes(), IsEmpty());
}

TEST_F(HistoryMergeTest, KeptWithdrawalAppliesToAMergedBatchWithOtherContent) {
  kept_.commit_batch(2, "one", "de");
  kept_.withdraw_sample(2, 1);
  other_.commit_batch(3, "two", "ef");
  extend_and_merge();
  EXPECT_THAT(get_batch(3).withdrawn_sample_indexes(), ElementsAre(0));
}

TEST_F(HistoryMergeTest, BatchWithdrawalReachesTheRepeatedIngestButNoLaterOne) {
  kept_.commit_batch(2, "week", "de");
  other_.commit_batch(3, "week", "de");
  other_.withdraw_batch(3);
  other_.commit_batch(4, "week", "de");
  extend_and_merge();
  EXPECT_EQ(get_batch(2).state(), proto::BATCH_STATE_WITHDRAWN);
  EXPECT_EQ(get_batch(4).state(), proto::BATCH_STATE_COMMITTED);

  kept_.withdraw_batch(2);
  kept_.commit_batch(5, "week", "de");
  extend_and_merge();
  EXPECT_FALSE(merged_.values.contains(make_batch_key(4)));
  EXPECT_EQ(get_batch(5).state(), proto::BATCH_STATE_COMMITTED);
}

TEST_F(HistoryMergeTest, InfoKeysStayVisibleOnlyIfEveryWithdrawalHasADecision) {
  other_.withdraw_sample(1, 0);
  other_.decide_info_keys(1);
  kept_.withdraw_sample(1, 1);
  extend_and_merge();
  EXPECT_EQ(get_batch(1).decided_withdrawal_count(), 0);
  kept_.decide_info_keys(1);
  extend_and_merge();
  EXPECT_EQ(get_batch(1).decided_withdrawal_count(), 2);
}

TEST_F(HistoryMergeTest, WithdrawalReachesTheBatchThatReplacedItsOwn) {
  kept_.withdraw_sample(1, 1);
  other_.withdraw_batch(1);
  other_.commit_batch(2, "base", "abc");
  for (int order = 0; order < 2; ++order) {
    extend_and_merge();
    EXPECT_THAT(get_batch(2).withdrawn_sample_indexes(), ElementsAre(1));
    std::swap(kept_, other_);
  }
}

TEST_F(HistoryMergeTest, MergedPartsConflictWithAKeptBatchOfAnySequence) {
  TestHistory draft;
  draft.commit_batch(3, "draft", "de");
  proto::PartPlan plan;
  *plan.mutable_reservation() = draft.batches[3];
  plan.set_sequence(2);
  other_.add_event(PartKeys(3).plan, plan);
  other_.records.back().set_paged_content(draft.records[0].paged_content());
  kept_.commit_batch(2, "final", "de");
  extend_and_merge();
  EXPECT_TRUE(check_reservation(merged_, plan).has_code(ErrorCode::kConflict));
}

TEST_F(HistoryMergeTest, ReturnedWithdrawalsAndRevocationsAreNotOverwritten) {
  kept_.commit_batch(2, "week", "de");
  const auto former_batches = kept_.batches;
  kept_.withdraw_sample(1, 0);
  kept_.withdraw_batch(2);
  proto::UserRecord user;
  user.add_certificates()->set_is_revoked(true);
  kept_.add_event("users/u", user);
  kept_.end_recovery({3, 4, 5});
  kept_.batches = former_batches;
  kept_.withdraw_sample(1, 1);
  kept_.withdraw_sample(2, 1);
  user.mutable_certificates(0)->set_is_revoked(false);
  kept_.add_event("users/u", user);
  merged_ = merge_histories(kept_.records, {}, 2);
  EXPECT_THAT(get_batch(1).withdrawn_sample_indexes(), ElementsAre(1, 0));
  EXPECT_TRUE(merged_.reordered_attempt_ids.contains(1));
  EXPECT_EQ(get_batch(2).state(), proto::BATCH_STATE_WITHDRAWN);
  user.ParseFromString(merged_.values.at("users/u"));
  EXPECT_TRUE(user.certificates(0).is_revoked());
}

TEST_F(HistoryMergeTest, MergedFreezeGainsNoLaterIngestOfItsContent) {
  for (const uint32_t index : {0, 1, 2}) kept_.withdraw_sample(1, index);
  kept_.commit_batch(2, "again", "abc");
  other_.create_freeze("paper");
  extend_and_merge();
  EXPECT_THAT(list_frozen_attempts("paper"), ElementsAre(1));
}

TEST_F(HistoryMergeTest, ReturnedWithdrawalSparesTheSampleThatItsCatalogIngestedAgain) {
  const auto former_batches = kept_.batches;
  kept_.withdraw_sample(1, 0);
  kept_.withdraw_batch(1);
  kept_.commit_batch(2, "base", "abc", "corrected");
  kept_.end_recovery({2, 3, 4});
  kept_.batches = former_batches;
  kept_.withdraw_batch(1);
  kept_.commit_batch(3, "base", "abc", "corrected");
  merged_ = merge_histories(kept_.records, {}, 2);
  EXPECT_THAT(get_batch(3).withdrawn_sample_indexes(), IsEmpty());
}

TEST_F(HistoryMergeTest, SupersededBatchSparesTheNameThatItsCatalogReused) {
  kept_.withdraw_sample(1, 0);
  kept_.commit_batch(2, "reuse", "a");
  kept_.end_recovery({1});
  kept_.commit_batch(3, "base", "bc");
  merged_ = merge_histories(kept_.records, {}, 2);
  EXPECT_THAT(get_batch(2).withdrawn_sample_indexes(), IsEmpty());
}

TEST_F(HistoryMergeTest, BatchWithAWithdrawnSuccessorLeavesItsWithdrawnNames) {
  kept_.withdraw_sample(1, 0);
  kept_.end_recovery({1, 2});
  kept_.commit_batch(2, "base", "bc");
  kept_.withdraw_batch(2);
  merged_ = merge_histories(kept_.records, {}, 2);
  EXPECT_THAT(list_batch_records(merged_.values).back().withdrawn_name_hashes(),
              ElementsAre(hash_sample_name("a")));
}

TEST_F(HistoryMergeTest, ReturnedEndDateAppliesUnlessALaterEventChangedIt) {
  proto::UserRecord user;
  user.add_certificates();
  const auto write_user = [&](const std::string& name, int64_t end_unix_seconds) {
    user.set_end_unix_seconds(end_unix_seconds);
    kept_.add_event(kUserPrefix + name, user);
  };
  write_user("before", 10);
  write_user("before", 0);
  write_user("after", 20);
  write_user("after", 10);
  write_user("renewed", 10);
  write_user("renewed", 0);
  kept_.end_recovery({2, 5, 7});
  write_user("after", 30);
  user.add_certificates()->set_serial_number("02");
  write_user("renewed", 10);
  merged_ = merge_histories(kept_.records, {}, 2);
  for (const auto& [name, expected] : {std::pair("before", 0), {"after", 30}, {"renewed", 0}}) {
    user.ParseFromString(merged_.values.at(kUserPrefix + name));
    EXPECT_EQ(user.end_unix_seconds(), expected) << name;
  }
  EXPECT_THAT(merged_.warnings, ElementsAre(HasSubstr("users/after"), HasSubstr("users/renewed")));
}

TEST_F(HistoryMergeTest, RevocationOfAMachineExtendsThatOfItsKey) {
  proto::ListedKey key;
  key.set_is_revoked(true);
  kept_.add_event("revocations/keys/k", key);
  key.set_revokes_machine(true);
  other_.add_event("revocations/keys/k", key);
  extend_and_merge();
  EXPECT_EQ(merged_.values.at("revocations/keys/k"), key.SerializeAsString());
}

/// Release 0.1.0 lost the commit of batch 3, and its recovery continued without it.
class ReleaseHistoryTest : public HistoryMergeTest {
 protected:
  ReleaseHistoryTest() {
    kept_.has_digests = other_.has_digests = false;
    other_.commit_batch(3, "late", "fg");
    kept_.end_recovery();
  }

  /// The lost history has more copies.
  void merge_records(const std::set<std::string>& history_names) {
    std::vector<proto::EventRecord> records = other_.records;
    records.insert(records.end(), kept_.records.begin() + 1, kept_.records.end());
    merged_ = merge_histories(records, {}, 1, history_names);
  }
};

TEST_F(ReleaseHistoryTest, HistoryRecordSeparatesHistoriesOfAnyLength) {
  kept_.commit_batch(2, "next", "de");
  kept_.create_freeze("paper");
  for (const char* name : {"v1", "v2", "v3", "v4"}) {
    other_.create_freeze(name);
    merge_records(kept_.list_record_names());
    EXPECT_THAT(merged_.losses, IsEmpty());
    EXPECT_THAT(merged_.warnings, IsEmpty());
    EXPECT_THAT(list_frozen_attempts("paper"), ElementsAre(1, 2));
    EXPECT_THAT(list_frozen_attempts(name), ElementsAre(1, 3));
  }
}

TEST_F(ReleaseHistoryTest, RecoveryEventIsPreferredWithoutAHistoryRecord) {
  kept_.commit_batch(2, "late", "fg");
  kept_.create_freeze("paper");
  merge_records({});
  EXPECT_THAT(merged_.losses, IsEmpty());
  EXPECT_THAT(list_frozen_attempts("paper"), ElementsAre(1, 2));
  EXPECT_FALSE(merged_.values.contains(make_batch_key(3)));
}

TEST_F(ReleaseHistoryTest, UndecidableHistoryIsReportedAndKeepsEveryWithdrawal) {
  other_.withdraw_sample(1, 0);
  kept_.create_freeze("paper");
  kept_.withdraw_sample(1, 1);
  merge_records({});
  EXPECT_THAT(merged_.losses, ElementsAre(HasSubstr("sequence=3")));
  EXPECT_THAT(get_batch(1).withdrawn_sample_indexes(), ElementsAre(1, 0));
}

/// Regression test for W229. Event 2 is a recovery that leaves the batch out, and event 3 is lost.
TEST_F(HistoryMergeTest, FreezeWithoutItsOwnEventExcludesAnAbsentBatch) {
  MergedHistory merged;
  for (uint64_t sequence = 1; sequence <= 3; ++sequence)
    merged.events.emplace_back().set_sequence(sequence);
  merged.events[1].set_epoch_number(1);
  merged.events[1].add_absent_sequences(1);
  proto::BatchRecord batch;
  batch.set_attempt_id(7);
  batch.set_state(proto::BATCH_STATE_COMMITTED);
  batch.set_commit_sequence(1);
  merged.values[make_batch_key(7)] = batch.SerializeAsString();
  proto::FreezeRecord freeze;
  freeze.set_name("release");
  freeze.set_sequence(3);
  const std::string key = kFreezePrefix + freeze.name();
  merged.values[key] = freeze.SerializeAsString();
  ASSERT_TRUE(freeze.ParseFromString(exclude_absent_batches(merged)[key]));
  EXPECT_THAT(freeze.excluded_attempt_ids(), ElementsAre(7));
}

}  // namespace
}  // namespace fidelis
