#include "backup/snapshot_merge.h"

#include <gtest/gtest.h>

#include "backup/chunk_list.h"
#include "model/sample_name_hash.h"

namespace fidelis {
namespace {

/// Sample i of every batch has the name "s<i>".
proto::BackupBatch& add_batch(proto::BackupSnapshot& snapshot, uint64_t batch_id,
                              const std::vector<uint32_t>& withdrawn_indexes = {}) {
  proto::BackupBatch& batch = *snapshot.add_batches();
  batch.set_batch_id(batch_id);
  batch.mutable_record()->set_batch_name("batch");
  batch.mutable_record()->set_state(proto::BATCH_STATE_COMMITTED);
  for (const uint32_t index : withdrawn_indexes) {
    batch.mutable_record()->add_withdrawn_sample_indexes(index);
    batch.add_withdrawn_name_hashes(hash_sample_name("s" + std::to_string(index)));
  }
  return batch;
}

void add_files(proto::BackupBatch& batch) {
  batch.mutable_files()->set_erased_sample_count(batch.record().withdrawn_sample_indexes_size());
}

void add_freeze(proto::BackupSnapshot& snapshot, int64_t unix_seconds, uint64_t batch_id) {
  proto::BackupFreeze& freeze = *snapshot.add_freezes();
  freeze.mutable_record()->set_name("freeze");
  freeze.mutable_record()->set_creation_unix_seconds(unix_seconds);
  freeze.add_batch_ids(batch_id);
}

TEST(SnapshotMerge, LostWithdrawalIsKeptUntilTheClusterRepeatsIt) {
  proto::BackupSnapshot previous;
  add_files(add_batch(previous, 1, {4}));
  proto::BackupSnapshot catalog;
  add_batch(catalog, 1, {7});
  const proto::BackupSnapshot diverged = merge_catalog(previous, catalog);
  EXPECT_EQ(diverged.batches(0).divergence(), proto::DIVERGENCE_LOST_WITHDRAWAL);
  EXPECT_EQ(diverged.batches(0).record().withdrawn_sample_indexes(0), 4);

  catalog.clear_batches();
  add_batch(catalog, 1, {7, 4});
  const proto::BackupBatch batch = merge_catalog(diverged, catalog).batches(0);
  EXPECT_TRUE(follows_cluster(batch));
  ASSERT_TRUE(batch.has_files());
  // The files still hold sample 7, which is now the first one.
  EXPECT_EQ(batch.files().erased_sample_count(), 0);
}

TEST(SnapshotMerge, LostWithdrawalOfABatchIsKept) {
  proto::BackupSnapshot previous;
  add_batch(previous, 1).mutable_record()->set_state(proto::BATCH_STATE_WITHDRAWN);
  proto::BackupSnapshot catalog;
  add_batch(catalog, 1);
  const proto::BackupBatch batch = merge_catalog(previous, catalog).batches(0);
  EXPECT_FALSE(is_committed(batch));
  EXPECT_EQ(batch.divergence(), proto::DIVERGENCE_LOST_WITHDRAWAL);
}

TEST(SnapshotMerge, LostBatchFreezeAndAnnotationAreKeptByEveryRun) {
  proto::BackupSnapshot previous;
  add_files(add_batch(previous, 1));
  add_freeze(previous, 16, 1);
  previous.set_annotation_frame("genes");
  proto::BackupSnapshot catalog;
  add_batch(catalog, 2);
  add_freeze(catalog, 32, 2);
  const proto::BackupSnapshot merged = merge_catalog(previous, catalog);
  ASSERT_EQ(merged.batches_size(), 2);
  EXPECT_EQ(merged.batches(0).divergence(), proto::DIVERGENCE_OMITTED);
  ASSERT_EQ(merged.freezes_size(), 2);
  EXPECT_EQ(merged.freezes(1).record().name(), "freeze.recovered-00000010");
  EXPECT_EQ(merged.annotation_frame(), "genes");
  EXPECT_EQ(merge_catalog(merged, catalog).SerializeAsString(), merged.SerializeAsString());
}

std::vector<uint64_t> list_batch_ids(const proto::BackupSnapshot& snapshot) {
  std::vector<uint64_t> batch_ids;
  for (const proto::BackupBatch& batch : snapshot.batches()) batch_ids.push_back(batch.batch_id());
  return batch_ids;
}

TEST(SnapshotMerge, OmittedBatchesKeepTheirPositions) {
  proto::BackupSnapshot previous;
  for (const uint64_t batch_id : {1, 2, 3, 4, 5}) add_files(add_batch(previous, batch_id));
  proto::BackupSnapshot catalog;
  for (const uint64_t batch_id : {2, 5, 6}) add_batch(catalog, batch_id);
  const std::vector<uint64_t> expected_ids{1, 2, 3, 4, 5, 6};
  EXPECT_EQ(list_batch_ids(merge_catalog(previous, catalog)), expected_ids);

  proto::BackupSnapshot earlier_release;
  for (const uint64_t batch_id : {2, 5, 6, 3, 4, 1}) {
    proto::BackupBatch& batch = add_batch(earlier_release, batch_id);
    add_files(batch);
    batch.mutable_record()->set_commit_sequence(batch_id);
    if (find_batch(catalog, batch_id) == nullptr) batch.set_divergence(proto::DIVERGENCE_OMITTED);
  }
  reorder_omitted_batches(earlier_release);
  EXPECT_EQ(list_batch_ids(earlier_release), expected_ids);
}

TEST(SnapshotMerge, WithdrawnBatchesKeepTheirPositions) {
  proto::BackupSnapshot previous;
  for (const uint64_t batch_id : {1, 2, 3, 4}) add_files(add_batch(previous, batch_id));
  proto::BackupSnapshot catalog;
  // A restore imports the withdrawn batches first.
  for (const uint64_t batch_id : {4, 1})
    add_batch(catalog, batch_id).mutable_record()->set_state(proto::BATCH_STATE_WITHDRAWN);
  add_batch(catalog, 3);
  EXPECT_EQ(list_batch_ids(merge_catalog(previous, catalog)), list_batch_ids(previous));
}

/// Each character stands for the frame of one import.
proto::BackupSnapshot import_annotations(std::string_view frames) {
  proto::BackupSnapshot snapshot;
  for (const char frame : frames) {
    snapshot.set_annotation_frame(std::string(1, frame));
    snapshot.add_annotation_digests(
        compute_digest(view_as_bytes(snapshot.annotation_frame())).serialize_bytes());
  }
  return snapshot;
}

TEST(SnapshotMerge, OnlyALaterImportReplacesTheAnnotation) {
  const auto merge_frames = [](const proto::BackupSnapshot& previous, std::string_view frames) {
    return merge_catalog(previous, import_annotations(frames)).annotation_frame();
  };
  proto::BackupSnapshot previous = import_annotations("ab");
  EXPECT_EQ(merge_frames(previous, "a"), "b");
  EXPECT_EQ(merge_frames(previous, "aa"), "a");
  EXPECT_EQ(merge_frames(previous, "aba"), "a");
  EXPECT_EQ(merge_frames(import_annotations("aba"), "ab"), "a");
  // As an earlier release wrote it.
  previous.clear_annotation_digests();
  EXPECT_EQ(merge_frames(previous, "abc"), "c");
  EXPECT_EQ(merge_frames(previous, "a"), "b");
  EXPECT_EQ(merge_frames(merge_catalog(previous, import_annotations("a")), "ac"), "c");
}

TEST(SnapshotMerge, OnlyALaterWithdrawalAppliesToAReusedName) {
  proto::Manifest manifest;
  for (const char* name : {"s0", "s1", "s2"}) manifest.add_sample_names(name);
  proto::BackupSnapshot backup;
  add_batch(backup, 1, {0, 1});
  proto::BackupBatch& reusing_batch = add_batch(backup, 2);
  proto::BackupSnapshot catalog;
  add_batch(catalog, 1, {0, 1});
  add_batch(catalog, 3, {1});
  add_batch(catalog, 4, {0}).set_source_batch_id(1);
  const NameHashes names = find_added_withdrawals(catalog, backup);
  ASSERT_EQ(withdraw_names(names, manifest, reusing_batch), 1);
  EXPECT_EQ(reusing_batch.record().withdrawn_sample_indexes(0), 1);
  EXPECT_EQ(withdraw_names(names, manifest, reusing_batch), 0);
}

TEST(SnapshotMerge, AmbiguousNameSelectsNoBatch) {
  proto::BackupSnapshot snapshot;
  const std::vector<const proto::BackupBatch*> batches{&add_batch(snapshot, 1),
                                                       &add_batch(snapshot, 2)};
  EXPECT_TRUE(select_batch(batches, "batch").has_code(ErrorCode::kInvalidArgument));
  EXPECT_TRUE(select_batch(batches, "").has_code(ErrorCode::kNotFound));
  EXPECT_EQ(*select_batch(batches, "0000000000000002"), batches[1]);
}

TEST(ChunkList, TruncatedOrUnorderedListIsRefused) {
  ChunkList chunks{{.site_group_index = 1}, {.site_group_index = 2}};
  EXPECT_EQ(parse_chunk_list(view_chunk_list(chunks))->size(), 2);
  EXPECT_FALSE(parse_chunk_list(view_chunk_list(chunks).first(100)));
  chunks[1].site_group_index = 1;
  EXPECT_FALSE(parse_chunk_list(view_chunk_list(chunks)));
}

}  // namespace
}  // namespace fidelis
