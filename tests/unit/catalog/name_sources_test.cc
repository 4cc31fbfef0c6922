#include "coordinator/backup/name_sources.h"

#include <gtest/gtest.h>

#include "catalog/catalog_keys.h"
#include "catalog/name_hash_pages.h"
#include "catalog/snapshot_builder.h"

namespace fidelis {
namespace {

TEST(NameSources, PageOfALargeWithdrawnBatchNamesThatBatch) {
  proto::BatchRecord withdrawn;
  withdrawn.set_attempt_id(7);
  withdrawn.set_state(proto::BATCH_STATE_WITHDRAWN);
  for (uint64_t hash = 0; hash < 300'000; ++hash) withdrawn.add_withdrawn_name_hashes(hash);
  const std::vector<proto::BatchRecord> pages = take_name_hash_pages(withdrawn);
  ASSERT_EQ(pages.size(), 1);
  SnapshotBuilder builder;
  ASSERT_TRUE(builder.apply_change({{make_batch_key(7), withdrawn.SerializeAsString(), 1}}));
  const auto snapshot = builder.build_snapshot(1).take_value();
  EXPECT_EQ(find_source_batch_id(*snapshot, {.record = pages[0]}), 7);
  EXPECT_EQ(find_source_batch_id(*snapshot, {.record = withdrawn}), 0);
}

}  // namespace
}  // namespace fidelis
