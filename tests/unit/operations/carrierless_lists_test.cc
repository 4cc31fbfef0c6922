#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/data_management.h"
#include "rpc/message.h"

namespace fidelis {
namespace {

constexpr int kFullListCount = 32;

proto::WithdrawResponse make_scope(int batch_count) {
  proto::WithdrawResponse scope;
  for (int index = 1; index <= batch_count; ++index)
    (*scope.mutable_unmarked_batches())[index] = std::to_string(index);
  return scope;
}

/// Each batch has `run_count` runs, of which the search returns at most `max_run_count`.
CarrierlessSearch make_search(size_t run_count) {
  return [=](uint64_t, const std::string&, size_t max_run_count) -> Result<proto::SiteRuns> {
    proto::SiteRuns runs;
    runs.mutable_bound_gaps()->Resize(static_cast<int>(2 * std::min(run_count, max_run_count)), 1);
    return runs;
  };
}

/// Regression test for S94.
TEST(CarrierlessListsTest, RefusesListsThatExceedOneRequest) {
  proto::WithdrawRequest request;
  const Status status =
      add_carrierless_sites(make_scope(kFullListCount + 1), make_search(SIZE_MAX), request);
  ASSERT_TRUE(status.has_code(ErrorCode::kInvalidArgument));
  EXPECT_THAT(status.get_error().message, testing::HasSubstr("up to 32 batches at a time"));
}

TEST(CarrierlessListsTest, AcceptsTheBatchCountThatTheRefusalNames) {
  proto::WithdrawRequest request;
  ASSERT_TRUE(add_carrierless_sites(make_scope(kFullListCount), make_search(SIZE_MAX), request));
  ASSERT_EQ(request.carrierless_sites_size(), kFullListCount);
  for (const auto& [attempt_id, runs] : request.carrierless_sites())
    EXPECT_EQ(runs.bound_gaps_size(), 2 * 262'144);
  EXPECT_LT(request.ByteSizeLong(), kMaxMessageBytes);
}

TEST(CarrierlessListsTest, AcceptsMoreBatchesWithShortLists) {
  proto::WithdrawRequest request;
  ASSERT_TRUE(add_carrierless_sites(make_scope(1000), make_search(100), request));
  EXPECT_EQ(request.carrierless_sites_size(), 1000);
}

}  // namespace
}  // namespace fidelis
