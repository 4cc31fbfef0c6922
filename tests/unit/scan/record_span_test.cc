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

}  // namespace
}  // namespace fidelis
