// The invariants of the merge in docs/internals/catalog-protocol.md, over seeded random forks.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "catalog/history_merge.h"
#include "proto/user.pb.h"
#include "tests/unit/catalog/test_history.h"

namespace fidelis {
namespace {

constexpr uint64_t kSeedCount = 2000;
const std::string kUserKey = kUserPrefix + "u";

/// A content digest and a sample name.
using Sample = std::pair<std::string, std::string>;

struct StoredSample {
  uint64_t attempt_id = 0;
  uint32_t index = 0;
  Sample sample;
};

void add_remaining_samples(const proto::BatchRecord& record, const proto::Manifest& manifest,
                           std::vector<StoredSample>& samples) {
  if (record.state() != proto::BATCH_STATE_COMMITTED) return;
  for (int index = 0; index < manifest.sample_names_size(); ++index) {
    if (std::ranges::count(record.withdrawn_sample_indexes(), static_cast<uint32_t>(index)) != 0)
      continue;
    samples.push_back({record.attempt_id(),
                       static_cast<uint32_t>(index),
                       {manifest.content_digest(), manifest.sample_names(index)}});
  }
}

bool has_sample(const std::vector<StoredSample>& samples, const Sample& sample) {
  return std::ranges::count(samples, sample, &StoredSample::sample) != 0;
}

/// What a history has done since the fork.
struct Changes {
  std::multiset<std::string> withdrawn_names;
  std::set<Sample> withdrawn_samples;
  std::multiset<std::string> ingested_contents;
  std::set<int64_t> end_dates;
};

/// Makes only the changes that a coordinator accepts.
struct RandomHistory : TestHistory {
  std::vector<StoredSample> list_samples() const {
    std::vector<StoredSample> samples;
    for (const auto& [id, record] : batches)
      add_remaining_samples(record, manifests.at(id), samples);
    return samples;
  }

  void add_changes(size_t event_count, std::mt19937_64& random) {
    for (const size_t end = records.size() + event_count; records.size() < end;) {
      const std::vector<StoredSample> samples = list_samples();
      const uint64_t kind = random() % 10;
      if (kind < 5) {
        ingest_file(samples, random);
      } else if (kind == 5) {
        change_user(random);
      } else if (!samples.empty()) {
        withdraw_data(samples[random() % samples.size()], kind < 8);
      }
    }
  }

  void ingest_file(const std::vector<StoredSample>& samples, std::mt19937_64& random) {
    const std::string names = std::array{"a", "ab", "ab", "bc", "c"}[random() % 5];
    for (const StoredSample& stored : samples) {
      if (names.find(stored.sample.second) != std::string::npos) return;
    }
    const uint64_t attempt_id = random();
    const std::string version = std::to_string(random() % 2);
    commit_batch(attempt_id, fmt::format("batch{}", records.size()), names, version);
    changes.ingested_contents.insert(names + version);
    steps += fmt::format(" ingest({}{})", names, version);
  }

  void withdraw_data(const StoredSample& target, bool is_whole_batch) {
    const auto& [content, name] = target.sample;
    steps += fmt::format(" withdraw({})", is_whole_batch ? content : name);
    if (is_whole_batch) {
      for (const std::string& other : manifests[target.attempt_id].sample_names()) {
        changes.withdrawn_samples.emplace(content, other);
      }
      return withdraw_batch(target.attempt_id);
    }
    withdraw_sample(target.attempt_id, target.index);
    changes.withdrawn_samples.insert(target.sample);
    changes.withdrawn_names.insert(name);
    withdrawn_hashes.insert(hash_sample_name(name));
  }

  void change_user(std::mt19937_64& random) {
    if (user.certificates().empty() || random() % 3 == 0) {
      user.add_certificates()->set_serial_number(std::to_string(random()));
    } else {
      user.set_end_unix_seconds(static_cast<int64_t>(random() % 4));
    }
    // Equal first events of both histories would move the fork.
    create_freeze(std::to_string(random()));
    add_event(kUserKey, user);
    changes.end_dates.insert(user.end_unix_seconds());
    steps += fmt::format(" user(end={})", user.end_unix_seconds());
  }

  /// Continues from the result of a recovery.
  void adopt_history(const MergedHistory& merged) {
    for (const proto::CatalogEvent& event : std::span(merged.events).subspan(records.size())) {
      proto::EventRecord& record = records.emplace_back();
      *record.mutable_event() = event;
      for (const proto::CatalogWrite& write : event.writes()) {
        if (proto::BatchRecord batch;
            write.key().starts_with(kBatchPrefix) && batch.ParseFromString(write.value()) &&
            batch.has_manifest() && batch.commit_sequence() == event.sequence()) {
          record.set_paged_content(merged.paged_contents.at(batch.manifest().digest()));
        }
      }
    }
    for (const proto::BatchRecord& record : list_batch_records(merged.values)) {
      batches[record.attempt_id()] = record;
      manifests[record.attempt_id()] = merged.load_manifest(record);
      withdrawn_hashes.merge(merged.list_withdrawn_hashes(record));
    }
    user.ParseFromString(merged.values.at(kUserKey));
    epoch_number = merged.events.back().epoch_number();
  }

  proto::UserRecord user;
  std::set<uint64_t> withdrawn_hashes;
  Changes changes;
  std::string steps;
};

class MergePropertyTest : public ::testing::Test {
 protected:
  /// Forks `base_`, and merges both histories with the records of earlier forks.
  void merge_random_fork(std::mt19937_64& random) {
    base_.changes = {};
    base_.steps += " fork";
    kept_ = other_ = base_;
    kept_.add_changes(random() % 7, random);
    other_.add_changes(random() % 7, random);
    while (kept_.records.size() <= other_.records.size()) {
      kept_.create_freeze(std::to_string(kept_.records.size()));
    }
    store_records(kept_);
    store_records(other_);
    merged_ = merge_records();
    samples_.clear();
    for (const proto::BatchRecord& record : list_batch_records(merged_.values)) {
      add_remaining_samples(record, merged_.load_manifest(record), samples_);
    }
  }

  void store_records(const TestHistory& history) {
    for (const auto& record : history.records) records_[make_record_name(record.event())] = record;
  }

  MergedHistory merge_records() const {
    std::vector<proto::EventRecord> records;
    records.reserve(records_.size());
    for (const auto& [name, record] : records_) records.push_back(record);
    return merge_histories(records, {}, base_.epoch_number + 1);
  }

  bool is_reported_lost(uint64_t attempt_id) const {
    return std::ranges::any_of(merged_.losses, [&](const std::string& loss) {
      return loss.find(fmt::format("{:016x}", attempt_id)) != std::string::npos;
    });
  }

  /// Checks the samples that `own` ends with against the changes of `rival`.
  void check_samples(const RandomHistory& own, const RandomHistory& rival) const {
    for (const auto& [attempt_id, index, sample] : own.list_samples()) {
      const auto& [content, name] = sample;
      SCOPED_TRACE(fmt::format("name={} content={}", name, content));
      const bool is_name_withdrawn =
          rival.changes.withdrawn_names.count(name) > own.changes.withdrawn_names.count(name);
      const bool is_withdrawn = rival.changes.withdrawn_samples.contains(sample);
      const bool is_ingested_again = own.changes.ingested_contents.count(content) >
                                     rival.changes.ingested_contents.count(content);
      if (has_sample(rival.list_samples(), sample) ||
          (!is_name_withdrawn && (!is_withdrawn || is_ingested_again))) {
        const auto is_excused = [&](const StoredSample& stored) {
          return stored.sample.first == content && is_reported_lost(stored.attempt_id);
        };
        EXPECT_TRUE(has_sample(samples_, sample) ||
                    std::ranges::any_of(other_.list_samples(), is_excused));
      } else {
        EXPECT_FALSE(has_sample(samples_, sample));
      }
    }
  }

  void check_names() const {
    std::set<std::string> names;
    for (const auto& [attempt_id, index, sample] : samples_) {
      EXPECT_TRUE(names.insert(sample.second).second);
      EXPECT_TRUE(has_sample(kept_.list_samples(), sample) ||
                  has_sample(other_.list_samples(), sample));
    }
    std::set<uint64_t> conflicting_ids;
    for (const auto& [attempt_id, index, sample] : other_.list_samples()) {
      if (names.contains(sample.second) && !has_sample(samples_, sample)) {
        conflicting_ids.insert(attempt_id);
      }
    }
    for (const auto& [attempt_id, record] : other_.batches) {
      EXPECT_TRUE(!is_reported_lost(attempt_id) || conflicting_ids.contains(attempt_id));
    }
    std::set<uint64_t> hashes;
    for (const proto::BatchRecord& record : list_batch_records(merged_.values)) {
      const auto manifest = std::make_shared<proto::Manifest>(merged_.load_manifest(record));
      for (const uint64_t hash : hash_withdrawn_names({.record = record, .manifest = manifest})) {
        hashes.insert(hash);
      }
    }
    std::set<uint64_t> expected = kept_.withdrawn_hashes;
    expected.insert(other_.withdrawn_hashes.begin(), other_.withdrawn_hashes.end());
    EXPECT_EQ(hashes, expected);
  }

  void check_end_date() const {
    const int64_t base_end = base_.user.end_unix_seconds();
    const int64_t kept_end = kept_.user.end_unix_seconds();
    const int64_t other_end = other_.user.end_unix_seconds();
    proto::UserRecord user;
    user.ParseFromString(merged_.values.at(kUserKey));
    const int64_t end = user.end_unix_seconds();
    // The other history has made the same change, and then a later one.
    if (end == other_end && kept_end != base_end && other_.changes.end_dates.contains(kept_end))
      return;
    if (kept_end == base_end || other_end == base_end) {
      EXPECT_EQ(end, kept_end == base_end ? other_end : kept_end);
    } else {
      const auto [low, high] = std::minmax(kept_end, other_end);
      EXPECT_EQ(end, low == 0 ? high : low);
    }
  }

  RandomHistory base_;
  RandomHistory kept_;
  RandomHistory other_;
  /// By record name.
  std::map<std::string, proto::EventRecord> records_;
  MergedHistory merged_;
  std::vector<StoredSample> samples_;
};

TEST_F(MergePropertyTest, SuccessiveForksKeepTheInvariants) {
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    std::mt19937_64 random(seed);
    records_.clear();
    base_ = {};
    base_.user.set_end_unix_seconds(static_cast<int64_t>(random() % 4));
    base_.change_user(random);
    base_.add_changes(random() % 4, random);
    for (int fork_index = 0; fork_index < 2 && !HasFailure(); ++fork_index) {
      merge_random_fork(random);
      SCOPED_TRACE(fmt::format("seed={}\nkept: {}\nother:{}", seed, kept_.steps, other_.steps));
      check_samples(kept_, other_);
      check_samples(other_, kept_);
      check_names();
      check_end_date();
      base_ = kept_;
      base_.steps += fmt::format(" merge[{} ]", other_.steps);
      base_.adopt_history(merged_);
      store_records(base_);
      EXPECT_EQ(merge_records().values, merged_.values);
    }
  }
}

}  // namespace
}  // namespace fidelis
