#include "model/record_span.h"

#include <gtest/gtest.h>

#include "query/scan/pipeline/batch_plan.h"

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

TEST(RecordSpan, StoredEndsAreIgnoredOnlyWhereTheyMayLackSvlen) {
  proto::Manifest manifest;
  manifest.set_header_text("##fileformat=VCFv4.2\n");
  EXPECT_EQ(plan_end_bound(manifest), 100);
  add_integer_key("SVLEN", manifest);
  EXPECT_EQ(plan_end_bound(manifest), PositionRange().end);
  add_integer_key("END", manifest);
  EXPECT_EQ(plan_end_bound(manifest), 100);
  manifest.set_header_text("##fileformat=VCFv4.4\n");
  EXPECT_EQ(plan_end_bound(manifest), PositionRange().end);
  manifest.set_has_complete_spans(true);
  EXPECT_EQ(plan_end_bound(manifest), 100);
}

TEST(RecordSpan, StoredEndsAreIgnoredWhereEndMayHaveSeveralValues) {
  proto::Manifest manifest;
  manifest.set_has_complete_spans(true);
  add_integer_key("END", manifest);
  manifest.mutable_info_keys(0)->set_number("A");
  EXPECT_EQ(plan_end_bound(manifest), PositionRange().end);
  manifest.set_profile_version(1);
  EXPECT_EQ(plan_end_bound(manifest), 100);
}

}  // namespace
}  // namespace fidelis
