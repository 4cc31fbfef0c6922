// The etcd client and the cache, against a real etcd member.

#include "catalog/catalog.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>
#include <nlohmann/json.hpp>

#include "base/thread_pool.h"
#include "catalog/catalog_keys.h"
#include "catalog/request_log.h"
#include "model/format_version.h"
#include "proto/request_log.pb.h"
#include "tests/support/local_etcd.h"
#include "tests/support/synthetic_batch.h"

namespace fidelis {
namespace {

using ::testing::HasSubstr;

class CatalogTest : public ::testing::Test {
 protected:
  explicit CatalogTest(uint64_t quota_bytes = 1 << 30) : member_(quota_bytes) {
    catalog_.set_active(true);
    admit_next_epoch();
  }

  void admit_next_epoch() {
    ASSERT_TRUE(wait_until([&] {
      const Result<uint64_t> load_id = catalog_.get_load_id();
      if (!load_id || catalog_.is_admitted(*load_id)) return false;
      EXPECT_TRUE(catalog_.synchronize_snapshot().has_code(ErrorCode::kUnavailable));
      catalog_.admit_load(*load_id);
      return true;
    }));
  }

  /// Bypasses the catalog, as another coordinator's write does.
  int64_t put_value(const std::string& key, const std::string& value) {
    return etcd_.commit_transaction(Transaction().put_value(key, value)).take_value();
  }

  LocalEtcd member_;
  EtcdClient etcd_{member_.get_address(), member_.get_tls()};
  Catalog catalog_{etcd_};
};

TEST_F(CatalogTest, TransactionAppliesOnlyWhenEveryGuardHolds) {
  const std::string value("\0\xff\n binary", 10);
  const int64_t revision = put_value("a", value);
  for (Transaction transaction :
       {Transaction().require_revision("a", 0), Transaction().require_revision("a", revision + 1),
        Transaction().require_revision("a", revision).require_presence("b")}) {
    EXPECT_TRUE(
        catalog_.commit_transaction(transaction.delete_key("a")).has_code(ErrorCode::kConflict));
  }
  EXPECT_EQ((*catalog_.synchronize_snapshot())->find_value("a")->value, value);

  Transaction transaction;
  transaction.require_revision("a", revision).require_presence("a").require_revision("b", 0);
  ASSERT_TRUE(catalog_.commit_transaction(transaction.delete_prefix("a").put_value("b", "")));
  EXPECT_EQ(catalog_.get_snapshot()->find_value("a"), nullptr);
  EXPECT_EQ(catalog_.get_snapshot()->get_mod_revision("b"), revision + 1);
}

TEST_F(CatalogTest, SynchronizedSnapshotHasEveryEarlierWrite) {
  // A slow listener makes the cache lag behind etcd.
  const auto subscription =
      catalog_.add_listener([](const SnapshotPointer&) { std::this_thread::sleep_for(1ms); });
  ThreadPool pool(8);
  ASSERT_TRUE(pool.run_parallel(200, [&](size_t index) -> Status {
    const std::string key = fmt::format("key-{}", index);
    put_value(key, "value");
    EXPECT_NE(FIDELIS_TRY(catalog_.synchronize_snapshot())->find_value(key), nullptr);
    return {};
  }));
}

TEST_F(CatalogTest, PagedValueExceedsTheRequestLimit) {
  const std::string value(3'000'001, 'x');
  EXPECT_FALSE(catalog_.commit_transaction(Transaction().put_value("large", value)));
  const proto::PagedValue reference = catalog_.write_paged_value("large/", value).take_value();
  EXPECT_EQ(*catalog_.get_snapshot()->read_paged_value(reference), value);
  const int64_t revision = catalog_.get_snapshot()->get_revision();
  ASSERT_TRUE(catalog_.write_paged_value("large/", value));
  EXPECT_EQ(catalog_.get_snapshot()->get_revision(), revision);

  put_value(make_page_key(reference.key_prefix(), 1), "other");
  EXPECT_TRUE((*catalog_.synchronize_snapshot())
                  ->read_paged_value(reference)
                  .has_code(ErrorCode::kCorruption));
}

TEST_F(CatalogTest, StripeReplacementChecksRevisionFenceAndMachines) {
  const SyntheticBatch batch;
  ASSERT_TRUE(catalog_.commit_transaction({.puts = batch.make_node_writes()}));
  const proto::Stripe stripe = batch.make_stripes().front();
  const int64_t revision = catalog_.replace_stripe(stripe, 0).take_value();
  EXPECT_TRUE(catalog_.replace_stripe(stripe, 0).has_code(ErrorCode::kConflict));
  EXPECT_TRUE(catalog_.replace_stripe(stripe, revision, Transaction().require_presence("leader"))
                  .has_code(ErrorCode::kConflict));

  const uint32_t node_id = stripe.slots(0).primary().node_id();
  for (const auto& [slot_index, is_secondary] : {std::pair(5, false), std::pair(0, true)}) {
    proto::Stripe changed = stripe;
    get_mutable_chunk(changed, slot_index, is_secondary).set_node_id(node_id);
    EXPECT_THAT(catalog_.replace_stripe(changed, revision).get_error().message,
                HasSubstr(fmt::format("share machine=machine-{}", node_id)));
  }

  const SnapshotPointer before = catalog_.get_snapshot();
  ASSERT_TRUE(catalog_.replace_stripe(stripe, revision));
  std::vector<int64_t> revisions;
  visit_stripe_changes(*before, *catalog_.get_snapshot(), [&](auto* previous, auto* current) {
    revisions = {previous->mod_revision, current->mod_revision};
  });
  EXPECT_THAT(revisions, ::testing::ElementsAre(revision, revision + 1));
}

TEST_F(CatalogTest, WatchBehindACompactionEnds) {
  const int64_t first_revision = put_value("a", "1");
  put_value("a", "2");
  const int64_t last_revision = put_value("a", "3");
  ASSERT_TRUE(catalog_.synchronize_snapshot());
  ASSERT_TRUE(etcd_.post_request("/v3/kv/compaction", {{"revision", last_revision}}));
  const Status status =
      etcd_.watch_keys(first_revision, [](const auto&) { return Status(); }, [] { return false; });
  EXPECT_TRUE(status.has_code(ErrorCode::kNotFound));
  EXPECT_EQ((*catalog_.synchronize_snapshot())->find_value("a")->value, "3");
}

TEST_F(CatalogTest, MemberWithAnotherHistoryIsLoadedAgain) {
  put_value("lost", "1");
  ASSERT_TRUE(catalog_.synchronize_snapshot());
  member_.kill_member();
  EXPECT_TRUE(catalog_.synchronize_snapshot().has_code(ErrorCode::kUnavailable));
  std::filesystem::remove_all(member_.get_data_directory());
  member_.start_member();
  put_value("new", "1");
  admit_next_epoch();
  const SnapshotPointer snapshot = catalog_.synchronize_snapshot().take_value();
  EXPECT_EQ(snapshot->find_value("lost"), nullptr);
  EXPECT_NE(snapshot->find_value("new"), nullptr);
}

TEST(CatalogLoad, PageOfTheLargestValuesFitsAResponse) {
  constexpr int64_t kMaxValueBytes = 10 << 20;
  for (const std::string& key : {std::string(kAllKeys), kBatchPrefix, kUserPrefix})
    EXPECT_LE(make_page_request(key, 1).limit * kMaxValueBytes, INT32_MAX) << key;
  // A longer page has only stripes.
  EXPECT_EQ(make_page_request(kStripePrefix + "1", 1).range_end, get_prefix_end(kStripePrefix));
}

TEST_F(CatalogTest, PausedMemberGivesNoStaleSnapshot) {
  member_.signal_member(SIGSTOP);
  waitpid(member_.get_process_id(), nullptr, WUNTRACED);
  EXPECT_TRUE(catalog_.synchronize_snapshot().has_code(ErrorCode::kUnavailable));
  member_.signal_member(SIGCONT);
  EXPECT_TRUE(wait_until([&] { return catalog_.synchronize_snapshot().is_ok(); }));
}

TEST_F(CatalogTest, ReadWithoutARecentConfirmationPassesThroughTheLog) {
  const auto get_log_index = [&] {
    const auto status = etcd_.post_request("/v3/maintenance/status", {});
    return std::stoull(status->at("raftIndex").get<std::string>());
  };
  const int64_t revision = put_value("a", "1");
  const uint64_t log_index = get_log_index();
  EXPECT_EQ(*RevisionReader(etcd_).read_revision(), revision);
  EXPECT_GT(get_log_index(), log_index);
}

TEST_F(CatalogTest, RecoveryKeyStopsReadsAndWrites) {
  put_value(kRecoveryKey, "behind");
  EXPECT_THAT(catalog_.synchronize_snapshot().get_error().message, HasSubstr("recover-catalog"));
  EXPECT_FALSE(catalog_.commit_transaction(Transaction().put_value("a", "1")));
}

TEST_F(CatalogTest, LaterFormatIsRefused) {
  proto::CatalogHead head;
  head.set_format_version(kCatalogFormat.version + 1);
  put_value(kHeadKey, head.SerializeAsString());
  ASSERT_TRUE(wait_until([&] { return !catalog_.get_load_id(); }));
  EXPECT_THAT(catalog_.synchronize_snapshot().get_error().message, HasSubstr("format_version=2"));
}

class SmallCatalogTest : public CatalogTest {
 protected:
  SmallCatalogTest() : CatalogTest(1 << 20) {}
};

TEST_F(SmallCatalogTest, FullCatalogRefusesWritesAndStillServesReads) {
  Result<int64_t> result = 0;
  ASSERT_TRUE(wait_until([&] {
    result = catalog_.commit_transaction(Transaction().put_value("a", std::string(200'000, 'x')));
    return !result;
  }));
  EXPECT_TRUE(result.has_code(ErrorCode::kResourceExhausted)) << result.get_error().message;
  EXPECT_TRUE(etcd_.commit_barrier());
  EXPECT_TRUE(catalog_.synchronize_snapshot());
}

class RequestLogTest : public CatalogTest {
 protected:
  static constexpr size_t kCapacity = 4;

  RequestId make_request_id() {
    return {++request_count_, catalog_.get_snapshot()->get_revision()};
  }

  Status execute_write(const RequestId& id, const std::function<Status()>& handler) {
    proto::GetRevisionResponse response;
    return log_.execute_write(id, response, handler);
  }

  /// As another coordinator does while this thread's copy is paused in its handler.
  Status execute_concurrently(const RequestId& id, const std::function<Status()>& handler) {
    return std::async(std::launch::async, [&] { return execute_write(id, handler); }).get();
  }

  /// A write that is not idempotent.
  Status append_character() {
    return retry_transaction(catalog_, [&](const CatalogSnapshot&) -> Status {
      FIDELIS_TRY(catalog_.commit_transaction(
          Transaction().put_value("text", get_text() + "x").set_response()));
      return {};
    });
  }

  std::string get_text() {
    const SnapshotPointer snapshot = catalog_.synchronize_snapshot().take_value();
    const KeyValue* entry = snapshot->find_value("text");
    return entry == nullptr ? "" : entry->value;
  }

  uint64_t request_count_ = 0;
  Status durability_status_;
  RequestLog log_{catalog_, [this] { return durability_status_; }, kCapacity};
};

TEST_F(RequestLogTest, CopyGetsTheCommittedResponseOnlyOnceItIsDurable) {
  const RequestId id = make_request_id();
  proto::GetRevisionResponse response;
  int execution_count = 0;
  const auto commit_and_fail = [&]() -> Status {
    response.set_revision(++execution_count);
    FIDELIS_TRY(
        catalog_.commit_transaction(Transaction().set_response(response.SerializeAsString())));
    return durability_status_;
  };
  durability_status_ = Error{ErrorCode::kUnavailable, "too few records"};
  EXPECT_TRUE(log_.execute_write(id, response, commit_and_fail).has_code(ErrorCode::kUnavailable));
  EXPECT_TRUE(log_.execute_write(id, response, commit_and_fail).has_code(ErrorCode::kUnavailable));
  durability_status_ = {};
  response.Clear();
  EXPECT_TRUE(log_.execute_write(id, response, commit_and_fail));
  EXPECT_EQ(response.revision(), 1);
  EXPECT_EQ(execution_count, 1);
}

TEST_F(RequestLogTest, EveryCopyGetsAResponseThatIsTooLargeToStore) {
  const RequestId id = make_request_id();
  const std::string content(4 << 20, 'x');
  for (const bool is_replay : {false, true}) {
    proto::RequestOutcome response;
    EXPECT_TRUE(log_.execute_write(id, response, [&]() -> Status {
      EXPECT_EQ(is_replaying_write(), is_replay);
      response.set_content(content);
      const auto revision =
          catalog_.commit_transaction(Transaction()
                                          .put_value("text", get_text() + "x")
                                          .set_response(response.SerializeAsString()));
      EXPECT_EQ(revision.has_code(ErrorCode::kAlreadyExists), is_replay);
      return {};
    }));
    EXPECT_TRUE(response.content() == content);
  }
  EXPECT_EQ(get_text(), "x");
}

TEST_F(RequestLogTest, RunningCopyHasNoEffectAfterAnotherOneHasCommitted) {
  const RequestId id = make_request_id();
  EXPECT_TRUE(execute_write(id, [&] {
    EXPECT_TRUE(execute_concurrently(id, [&] { return append_character(); }));
    return append_character();
  }));
  EXPECT_EQ(get_text(), "x");
}

TEST_F(RequestLogTest, RunningCopyHasNoEffectAfterAnotherOneWasRefused) {
  const RequestId id = make_request_id();
  const Status status = execute_write(id, [&] {
    Transaction transaction;
    EXPECT_TRUE(add_request_guards(*catalog_.get_snapshot(), transaction.put_value("text", "x")));
    EXPECT_FALSE(execute_concurrently(id, [] { return Error{ErrorCode::kNotFound, "unknown"}; }));
    // etcd also refuses a transaction that was prepared before the refusal.
    EXPECT_TRUE(etcd_.commit_transaction(transaction).has_code(ErrorCode::kConflict));
    return append_character();
  });
  EXPECT_TRUE(status.has_code(ErrorCode::kNotFound));
  EXPECT_EQ(get_text(), "");
}

TEST_F(RequestLogTest, SpaceIsBoundedAndACopyWithADeletedOutcomeIsRefused) {
  const auto handler = [&] { return append_character(); };
  const RequestId id = make_request_id();
  const Status status = execute_write(id, [&] {
    EXPECT_TRUE(execute_concurrently(id, handler));
    for (size_t index = 0; index < 2 * kCapacity; ++index) {
      EXPECT_TRUE(execute_concurrently(make_request_id(), handler));
    }
    return handler();
  });
  EXPECT_TRUE(status.has_code(ErrorCode::kFailedPrecondition));
  EXPECT_TRUE(execute_write(id, handler).has_code(ErrorCode::kFailedPrecondition));
  EXPECT_EQ(get_text().size(), 1 + (2 * kCapacity));
  EXPECT_EQ(catalog_.get_snapshot()->list_values("outcomes/").size(), kCapacity);
}

}  // namespace
}  // namespace fidelis
