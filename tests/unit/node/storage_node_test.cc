#include "base/byte_io.h"
#include "catalog/node_calls.h"
#include "proto/deletion.pb.h"
#include "tests/unit/node/node_fixture.h"

namespace fidelis {
namespace {

class StorageNodeTest : public NodeFixture {
 protected:
  StorageNodeTest() { start_nodes(1); }

  Result<Buffer> read_slot(uint32_t slot_index) {
    return FIDELIS_TRY(read_chunk(get_client(Role::kReader), endpoints_, stripe_.record, slot_index,
                                  false, make_read_options()))
        .load_all();
  }

  TransferOptions make_read_options() {
    return {.access = {.grant = sign_grant(make_grant(stripe_.record, 0b111))}};
  }

  Result<proto::Empty> call_node(Role role, const google::protobuf::MessageLite& request) {
    return get_client(role).call_method<proto::Empty>(get_address(1), request);
  }

  TestStripe stripe_ = make_test_stripe({11'000'000, 512 * kPagePayloadBytes, 1});
};

TEST_F(StorageNodeTest, ChunksAndRangesRoundTrip) {
  for (const uint32_t slot : {0, 1, 2}) {
    ASSERT_TRUE(place_chunk(stripe_, slot, false, 1));
    EXPECT_TRUE(copy_bytes(*read_slot(slot)) == stripe_.payloads[slot]);
  }
  Bytes range;
  ASSERT_TRUE(read_chunk_range(get_client(Role::kReader), get_address(1),
                               make_chunk_key(stripe_.record, 0, false), {4090, 5},
                               make_read_options(), [&](ByteSpan part) {
                                 append_bytes(range, part);
                                 return Status();
                               }));
  EXPECT_EQ(range, Bytes(&stripe_.payloads[0][4090], &stripe_.payloads[0][4095]));
}

TEST_F(StorageNodeTest, CorruptChunkIsRefusedReportedAndReplaceable) {
  ASSERT_TRUE(place_chunk(stripe_, 2, false, 1));
  corrupt_primary(stripe_, 2);
  EXPECT_TRUE(read_slot(2).has_code(ErrorCode::kCorruption));
  ASSERT_TRUE(wait_until([&] { return get_inventory(1).chunks(0).is_corrupt(); }));
  ASSERT_TRUE(place_chunk(stripe_, 2, false, 1, Role::kServer));
  EXPECT_FALSE(get_inventory(1).chunks(0).is_corrupt());
  EXPECT_TRUE(read_slot(2));
}

TEST_F(StorageNodeTest, InventoryOmitsADeletedFileAtOnce) {
  ASSERT_TRUE(place_chunk(stripe_, 2, false, 1));
  std::filesystem::remove(get_primary_path(stripe_, 2));
  EXPECT_EQ(get_inventory(1).chunks_size(), 0);
}

TEST_F(StorageNodeTest, InventoryListsAFileThatReturns) {
  ASSERT_TRUE(place_chunk(stripe_, 2, false, 1));
  const std::filesystem::path other_path = directory_.get_path() / "moved";
  std::filesystem::rename(get_primary_path(stripe_, 2), other_path);
  ASSERT_EQ(get_inventory(1).chunks_size(), 0);
  std::filesystem::rename(other_path, get_primary_path(stripe_, 2));
  EXPECT_EQ(get_inventory(1).chunks_size(), 1);
}

TEST_F(StorageNodeTest, InventoryListsUnreadableChunksAsCorruptWithoutAScrub) {
  for (const uint32_t slot_index : {1, 2}) {
    ASSERT_TRUE(place_chunk(stripe_, slot_index, false, 1));
    // A directory can be opened, and fails every read.
    std::filesystem::remove(get_primary_path(stripe_, slot_index));
    std::filesystem::create_directory(get_primary_path(stripe_, slot_index));
  }
  EXPECT_EQ(std::ranges::count_if(get_inventory(1).chunks(), &proto::InventoryEntry::is_corrupt),
            2);
}

TEST_F(StorageNodeTest, UnfinishedUploadIsListedAndDeletedByItsTombstone) {
  const ChunkKey key = make_chunk_key(stripe_.record, 0, false);
  proto::WriteChunkRequest write;
  *write.mutable_chunk_id() = make_chunk_id(key);
  ASSERT_TRUE(get_client().call_method<proto::NodeLoad>(
      get_address(1), write,
      {.attachment = {seal_pages(key, 0, make_random_bytes(kPagePayloadBytes, 1))}}));
  const proto::GetInventoryResponse inventory = get_inventory(1);
  ASSERT_EQ(inventory.chunks_size(), 1);
  EXPECT_TRUE(inventory.chunks(0).is_corrupt());

  proto::DeleteChunksRequest deletion;
  proto::Tombstone& tombstone = *deletion.add_tombstones();
  *tombstone.mutable_chunk_id() = inventory.chunks(0).chunk_id();
  tombstone.set_generation(inventory.chunks(0).generation());
  tombstone.set_node_id(1);
  ASSERT_TRUE(call_node(Role::kServer, deletion));
  for (const auto& entry : std::filesystem::directory_iterator(get_data_directory(1))) {
    EXPECT_NE(entry.path().extension(), ChunkFileWriter::kExtension);
  }
  EXPECT_TRUE(place_chunk(stripe_, 0, false, 1));
}

TEST_F(StorageNodeTest, RequestsForAnotherNodeAreRefused) {
  const auto expect_refusal = [&](auto request) {
    request.set_node_id(2);
    const Result<proto::Empty> response = call_node(Role::kServer, request);
    ASSERT_FALSE(response) << request.GetTypeName();
    EXPECT_TRUE(response.get_error().message.ends_with("node_id=2 reaches node_id=1"))
        << request.GetTypeName();
  };
  expect_refusal(proto::WriteChunkRequest());
  expect_refusal(proto::BuildChunkRequest());
  expect_refusal(proto::GetInventoryRequest());
  expect_refusal(proto::GetDescriptorsRequest());
  expect_refusal(proto::ScrubNodeRequest());
  expect_refusal(proto::PutRecordRequest());
  expect_refusal(proto::ListRecordsRequest());
  expect_refusal(proto::ClaimEpochRequest());
  expect_refusal(proto::GetAttemptEvidenceRequest());

  std::vector<proto::HeartbeatRequest> nodes(2);
  for (const uint32_t node_id : {1, 2}) {
    nodes[node_id - 1].set_node_id(node_id);
    nodes[node_id - 1].set_address(get_address(1));
  }
  const auto replies =
      call_nodes<proto::ListRecordsResponse>(get_client(), nodes, proto::ListRecordsRequest(), {});
  EXPECT_TRUE(replies[0]);
  EXPECT_FALSE(replies[1]);
}

TEST_F(StorageNodeTest, IngesterCannotReplaceAChunk) {
  ASSERT_TRUE(place_chunk(stripe_, 2, false, 1));
  TestStripe other = make_test_stripe({1, 1, 50}, 2);
  EXPECT_TRUE(place_chunk(other, 2, false, 1).has_code(ErrorCode::kAlreadyExists));
  EXPECT_EQ(copy_bytes(*read_slot(2)), stripe_.payloads[2]);
}

TEST_F(StorageNodeTest, UserWritesOnlyWhatItsGrantPlaces) {
  get_mutable_chunk(stripe_.record, 2, false).set_node_id(1);
  const auto write_slot = [&](const TransferOptions& options) {
    return write_chunk(get_client(Role::kIngester), get_address(1), stripe_.record, 2, false,
                       ByteSource(Buffer::copy_from(stripe_.payloads[2])), options);
  };
  std::vector<proto::Stripe> other_placements(5, stripe_.record);
  other_placements[0].set_attempt_id(stripe_.record.attempt_id() + 1);
  other_placements[1].set_stripe_index(stripe_.record.stripe_index() + 1);
  get_mutable_chunk(other_placements[2], 2, false).set_node_id(2);
  get_mutable_chunk(other_placements[3], 2, false).set_generation(7);
  get_mutable_chunk(other_placements[4], 2, false).mutable_digest()->front() ^= 1;
  for (const proto::Stripe& placement : other_placements) {
    EXPECT_TRUE(write_slot(make_write_options(placement)).has_code(ErrorCode::kPermissionDenied));
  }
  EXPECT_TRUE(write_slot({}).has_code(ErrorCode::kPermissionDenied));
  EXPECT_TRUE(write_slot(make_write_options(stripe_.record, Role::kAdmin))
                  .has_code(ErrorCode::kPermissionDenied));
  const auto read_grant = sign_grant(make_grant(stripe_.record, 1 << 2), Role::kIngester);
  EXPECT_TRUE(write_slot({.access = {.grant = read_grant}}).has_code(ErrorCode::kPermissionDenied));
  EXPECT_EQ(get_inventory(1).chunks_size(), 0);
  EXPECT_TRUE(write_slot(make_write_options(stripe_.record)));
}

TEST_F(StorageNodeTest, OnlyServersDeleteBuildOrWriteRecords) {
  EXPECT_TRUE(
      call_node(Role::kReader, proto::WriteChunkRequest()).has_code(ErrorCode::kPermissionDenied));
  for (const Role role : {Role::kReader, Role::kIngester, Role::kAdmin}) {
    EXPECT_TRUE(
        call_node(role, proto::DeleteChunksRequest()).has_code(ErrorCode::kPermissionDenied));
    EXPECT_TRUE(call_node(role, proto::PutRecordRequest()).has_code(ErrorCode::kPermissionDenied));
    EXPECT_TRUE(
        call_node(role, proto::VerifyStripeRequest()).has_code(ErrorCode::kPermissionDenied));
    EXPECT_TRUE(call_node(role, proto::BuildChunkRequest()).has_code(ErrorCode::kPermissionDenied));
  }
}

TEST_F(StorageNodeTest, TombstoneForAnotherNodeDeletesNothing) {
  ASSERT_TRUE(place_chunk(stripe_, 2, false, 1));
  proto::DeleteChunksRequest request;
  proto::Tombstone& tombstone = *request.add_tombstones();
  *tombstone.mutable_chunk_id() = make_chunk_id(stripe_.record, 2, false);
  tombstone.set_generation(1);
  tombstone.set_node_id(1);
  proto::MarkChunksRequest mark;
  *mark.add_tombstones() = tombstone;
  ASSERT_TRUE(call_node(Role::kServer, mark));
  tombstone.set_node_id(2);
  EXPECT_FALSE(call_node(Role::kServer, request));
  EXPECT_TRUE(read_slot(2));
  tombstone.set_node_id(1);
  EXPECT_TRUE(call_node(Role::kServer, request));
  EXPECT_TRUE(read_slot(2).has_code(ErrorCode::kNotFound));
}

TEST_F(StorageNodeTest, ProbeOfACoordinatorIsAnswered) {
  EXPECT_TRUE(call_node(Role::kServer, proto::ReadChunksRequest()));
}

TEST_F(StorageNodeTest, InvalidRequestsAreRefused) {
  proto::ReadChunksRequest read;
  read.add_reads()->add_first_pages(0);
  EXPECT_TRUE(call_node(Role::kReader, read).has_code(ErrorCode::kInvalidArgument));
  read.mutable_reads(0)->add_page_counts(kMaxReadPageCount + 1);
  EXPECT_TRUE(call_node(Role::kReader, read).has_code(ErrorCode::kInvalidArgument));

  proto::WriteChunkRequest write;
  write.mutable_final_stripe();
  EXPECT_TRUE(call_node(Role::kServer, write).has_code(ErrorCode::kInvalidArgument));
  write.set_first_page(7);
  EXPECT_FALSE(call_node(Role::kServer, write));
  EXPECT_TRUE(
      call_node(Role::kServer, proto::BuildChunkRequest()).has_code(ErrorCode::kInvalidArgument));
  EXPECT_EQ(get_inventory(1).chunks_size(), 0);
}

}  // namespace
}  // namespace fidelis
