#include "executor/task_parts.h"
#include "tests/unit/node/tile_stripe_fixture.h"

namespace fidelis {
namespace {

class GrantTest : public TileStripeFixture {
 protected:
  /// Returns every way to the cells of a tile: either chunk, and each reconstruction.
  std::vector<ChunkLocation> list_locations(uint32_t slot_index,
                                            const std::shared_ptr<const std::string>& grant) const {
    std::vector<ChunkLocation> locations = {
        locate_chunk(slot_index, false), locate_chunk(slot_index, true),
        locate_decoder(slot_index, proto::RECONSTRUCTION_PARITY),
        locate_decoder(slot_index, proto::RECONSTRUCTION_RECOVERY)};
    for (ChunkLocation& location : locations) location.access.grant = grant;
    return locations;
  }

  /// Without `code`, every read must succeed.
  void expect_reads(uint32_t slot_index, const std::shared_ptr<const std::string>& grant,
                    std::optional<ErrorCode> code, Role role = Role::kReader) {
    for (const ChunkLocation& location : list_locations(slot_index, grant)) {
      for (const Result<Bytes>& result :
           {read_range(location, {0, 1}, role), run_node_task(location, make_tasks()[0], role)}) {
        EXPECT_EQ(result ? std::nullopt : std::optional(result.get_error().code), code)
            << format_chunk_key(location.chunk) << " node_id=" << location.node_id;
      }
    }
  }
};

TEST_F(GrantTest, UserReadsOnlyTheSlotsThatWereGrantedToTheirKey) {
  const auto grant = sign_grant(make_grant(stripe_.record, 0b010));
  expect_reads(1, grant, std::nullopt);
  expect_reads(0, grant, ErrorCode::kPermissionDenied);
  expect_reads(1, nullptr, ErrorCode::kPermissionDenied);
  expect_reads(1, grant, ErrorCode::kPermissionDenied, Role::kAdmin);
  ChunkLocation parity = locate_chunk(kSiteSlotIndex + 1, false);
  parity.access.grant = grant;
  EXPECT_TRUE(read_range(parity, {0, 1}, Role::kReader).has_code(ErrorCode::kPermissionDenied));

  proto::Grant other_stripe = make_grant(stripe_.record, 0b010);
  other_stripe.set_stripe_indexes(0, 1);
  expect_reads(1, sign_grant(other_stripe), ErrorCode::kPermissionDenied);
  proto::Grant other_batch = make_grant(stripe_.record, 0b010);
  other_batch.set_attempt_id(1);
  expect_reads(1, sign_grant(other_batch), ErrorCode::kPermissionDenied);

  ChunkLocation location = locate_chunk(1, false);
  for (size_t index = 0; index < grant->size(); ++index) {
    std::string changed = *grant;
    changed[index] ^= 1;
    location.access.grant = std::make_shared<std::string>(changed);
    EXPECT_FALSE(read_range(location, {0, 1}, Role::kReader)) << "index=" << index;
  }
}

TEST_F(GrantTest, WithdrawnSampleReadsAsErasedInEveryOperatorAndItsPagesAreRefused) {
  const std::vector<uint32_t> withdrawn = {2, 5};
  proto::Grant grant = make_grant(stripe_.record, 0b011);
  proto::HiddenSamples& hidden = *grant.add_hidden_samples();
  hidden.set_slot_index(1);
  hidden.mutable_sample_indexes()->Assign(withdrawn.begin(), withdrawn.end());
  const EncodedTile erased =
      erase_samples(tiles_[1].sample_major_chunk, tiles_[1].cell_digest, withdrawn).take_value();
  const ChunkFragments erased_chunk(erased.sample_major_chunk.load_all().take_value());
  for (const ChunkLocation& location : list_locations(1, sign_grant(grant))) {
    EXPECT_TRUE(read_range(location, {0, 1}, Role::kReader).has_code(ErrorCode::kPermissionDenied));
    for (proto::TileTask& task : make_tasks()) {
      for (const bool selects_all_samples : {false, true}) {
        if (selects_all_samples) task.clear_sample_indexes();
        const Bytes expected =
            run_local_task(task, erased_chunk, erased.sample_major.index_size_bytes);
        EXPECT_EQ(run_node_task(location, task, Role::kReader).take_value(), expected);
        if (selects_all_samples) continue;
        EXPECT_NE(run_node_task(location, task, Role::kServer).take_value(), expected);
      }
    }
  }
  expect_reads(0, sign_grant(grant), std::nullopt);
}

TEST_F(GrantTest, LargeCellsTaskWithoutPagesIsSentInPartsWithTheSameResult) {
  const auto task = std::make_shared<proto::TileTask>(make_tasks()[0]);
  for (const bool requires_node : {false, true}) {
    TaskParts parts(task, 4 * kMaxAttachmentBytes, requires_node);
    std::optional<TaskResult> result;
    size_t part_count = 0;
    for (; !result; ++part_count) {
      const Bytes bytes = run_node_task(locate_chunk(0, true), *parts.get_next_part()).take_value();
      result = parts.add_result({Buffer::copy_from(bytes), 1}).take_value();
    }
    // The task's sites lie in 4 frames.
    EXPECT_EQ(part_count, requires_node ? 4 : 1);
    EXPECT_EQ(result->useful_bytes, part_count);
    EXPECT_EQ(copy_bytes(result->bytes), run_node_task(locate_chunk(0, true), *task).take_value());
  }
}

TEST_F(GrantTest, EveryOperatorsResultIsJoinedFromByteRanges) {
  for (const proto::TileTask& task : make_tasks()) {
    const Bytes expected = run_node_task(locate_chunk(0, true), task).take_value();
    const size_t range_bytes = (expected.size() / 3) + 1;
    for (const uint32_t checksum_error : {0, 1}) {
      TaskParts parts(std::make_shared<proto::TileTask>(task), 1, /*requires_node=*/true);
      Result<std::optional<TaskResult>> result = std::nullopt;
      while (result && !*result) {
        const Bytes rest =
            run_node_task(locate_chunk(0, true), *parts.get_next_part()).take_value();
        const ByteSpan range = ByteSpan(rest).first(std::min(rest.size(), range_bytes));
        result = parts.add_result({Buffer::copy_from(range), 1, rest.size() - range.size(),
                                   compute_crc32c(expected) ^ checksum_error});
      }
      ASSERT_EQ(result.is_ok(), checksum_error == 0);
      if (result) EXPECT_EQ(copy_bytes((*result)->bytes), expected);
    }
  }
}

TEST_F(GrantTest, GrantEndsWithItsKeyWithAWithdrawalAndWithItsChunksVersion) {
  proto::Grant grant = make_grant(stripe_.record, 0b101);
  grant.set_revision(7);
  const auto first_grant = sign_grant(grant);
  const auto rotate_keys = [](proto::GetAccessListResponse& list) {
    *list.mutable_grant_keys() = rotate_grant_keys(list.grant_keys());
  };
  change_access_list(rotate_keys);
  expect_reads(0, first_grant, std::nullopt);
  change_access_list(rotate_keys);
  expect_reads(0, first_grant, ErrorCode::kConflict);

  change_access_list([](auto& list) { list.set_withdrawal_revision(8); });
  expect_reads(0, sign_grant(grant), ErrorCode::kConflict);
  grant.set_revision(8);
  grant.add_min_versions(0);
  grant.add_min_versions(1);
  expect_reads(0, sign_grant(grant), std::nullopt);
  expect_reads(2, sign_grant(grant), ErrorCode::kNotFound);
}

TEST_F(GrantTest, RenewedGrantOutlivesWithdrawalsOfCellsThatAreNotRead) {
  proto::Grant grant = make_grant(stripe_.record, 0b011);
  grant.set_revision(7);
  grant.set_withdrawn_sample_count(1);
  grant.add_sample_group_numbers(kFirstTileGroupNumber);
  grant.add_sample_group_numbers(kFirstTileGroupNumber + 1);
  proto::BatchWithdrawals withdrawals;
  const auto is_accepted = [&](uint32_t slot_index, std::optional<uint32_t> sample_index) {
    change_access_list([&](proto::GetAccessListResponse& list) {
      list.set_withdrawal_revision(list.withdrawal_revision() + 8);
      list.clear_withdrawals();
      *list.add_withdrawals() = withdrawals;
    });
    ChunkLocation location = locate_chunk(slot_index, false);
    location.access = {.grant = sign_grant(grant), .is_grant_renewed = true};
    proto::TileTask task = make_tasks()[0];
    task.clear_sample_indexes();
    task.add_sample_indexes(sample_index.value_or(0));
    const Result<Bytes> result = sample_index ? run_node_task(location, task, Role::kReader)
                                              : read_range(location, {0, 1}, Role::kReader);
    EXPECT_TRUE(result || result.has_code(ErrorCode::kConflict));
    return result.is_ok();
  };
  constexpr std::nullopt_t kPages = std::nullopt;

  withdrawals.set_attempt_id(grant.attempt_id() + 1);
  withdrawals.set_is_batch_withdrawn(true);
  EXPECT_TRUE(is_accepted(1, kPages));
  withdrawals.set_attempt_id(grant.attempt_id());
  EXPECT_FALSE(is_accepted(1, kPages));

  withdrawals.set_is_batch_withdrawn(false);
  withdrawals.set_withdrawn_sample_count(2);
  withdrawals.add_sample_group_indexes(1);
  withdrawals.add_sample_indexes(5);
  EXPECT_TRUE(is_accepted(0, kPages));
  EXPECT_TRUE(is_accepted(0, 5));
  EXPECT_TRUE(is_accepted(1, 4));
  EXPECT_FALSE(is_accepted(1, 5));
  EXPECT_FALSE(is_accepted(1, kPages));

  // The list lacks one of the samples that were withdrawn after the grant.
  withdrawals.set_withdrawn_sample_count(3);
  EXPECT_FALSE(is_accepted(0, kPages));
}

}  // namespace
}  // namespace fidelis
