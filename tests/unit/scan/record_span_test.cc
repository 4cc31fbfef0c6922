#include "model/record_span.h"

#include <gtest/gtest.h>

#include "query/exec/pipeline/batch_plan.h"

namespace fidelis {
namespace {

/// Returns the bound that a scan uses for a stored end of 100.
int64_t plan_end_bound(const proto::Manifest& manifest) {
  const ScanBatch batch{.manifest = std::make_shared<proto::Manifest>(manifest)};
  return plan_batch(batch, {}, std::nullopt)->bound_end(100);
}

void add_integer_key(const char* name, proto::Manifest& manifest) {
  proto::KeyDefinition& key = *manifest.add_info_keys();
  key.set_name(name);
  key.set_type("Integer");
}

TEST(RecordSpan, StoredEndsAreIgnoredOnlyInEarlierBatchesWithEndOrSvlen) {
  for (const char* const name : {"END", "SVLEN"}) {
    for (const bool has_complete_spans : {false, true}) {
      proto::Manifest manifest;
      manifest.set_has_complete_spans(has_complete_spans);
      EXPECT_EQ(plan_end_bound(manifest), 100);
      add_integer_key(name, manifest);
      EXPECT_EQ(plan_end_bound(manifest), PositionRange().end);
      manifest.set_profile_version(1);
      EXPECT_EQ(plan_end_bound(manifest), 100);
    }
  }
}

int64_t round_max_end(int64_t last_position, int64_t max_end) {
  proto::SiteGroup group;
  proto::SiteSpan& span = *group.add_spans();
  span.set_last_position(last_position);
  span.set_max_end(max_end);
  round_max_ends(group);
  return span.max_end();
}

TEST(RecordSpan, OverhangIsRoundedUpToPowerOfTwo) {
  const std::pair<int64_t, int64_t> cases[] = {
      {0, 65'536}, {1, 65'536}, {65'536, 65'536}, {65'537, 131'072}, {INT32_MAX, int64_t{1} << 31}};
  for (const int64_t position : {-1, 0, 65'535, INT32_MAX - 1}) {
    for (const auto& [overhang, expected] : cases) {
      EXPECT_EQ(round_max_end(position, position + overhang), position + expected);
      EXPECT_EQ(round_max_end(position, position + expected), position + expected);
    }
  }
  EXPECT_EQ(round_max_end(-1, INT64_MAX), INT64_MAX);
  EXPECT_EQ(round_max_end(INT64_MIN, 1), 1);
}

}  // namespace
}  // namespace fidelis
