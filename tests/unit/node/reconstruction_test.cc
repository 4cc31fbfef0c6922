#include "base/metrics.h"
#include "executor/decoder_choice.h"
#include "executor/parity_read.h"
#include "tests/unit/node/tile_stripe_fixture.h"

namespace fidelis {
namespace {

class ReconstructionTest : public TileStripeFixture {
 protected:
  static double count_pages(const char* source) {
    return get_counter("fidelis_node_reconstructed_pages_total", "", {{"source", source}})
        .get_value();
  }

  ByteRange get_whole_range(uint32_t slot_index) const {
    return {0, stripe_.payloads[slot_index].size()};
  }

  Result<Bytes> read_tile(uint32_t slot_index, proto::Reconstruction reconstruction) {
    return read_range(locate_decoder(slot_index, reconstruction), get_whole_range(slot_index));
  }

  using ReadReply = std::shared_future<Result<Reply<proto::ReadChunksResponse>>>;

  /// Asks `node_id` to decode slot 0 from parity.
  ReadReply submit_whole_read(uint32_t node_id) {
    proto::ReadChunksRequest request;
    proto::ChunkRead& read = *request.add_reads();
    *read.mutable_chunk_id() = make_chunk_id(stripe_.record, 0, false);
    read.mutable_access()->set_reconstruction(proto::RECONSTRUCTION_PARITY);
    read.add_first_pages(0);
    read.add_page_counts(get_page_count(stripe_.payloads[0].size()));
    return get_client().submit_call<proto::ReadChunksResponse>(get_address(node_id), request);
  }

  void check_whole_read(const ReadReply& reply) const {
    const Buffer expected =
        seal_pages(make_chunk_key(stripe_.record, 0, false), 0, stripe_.payloads[0]);
    ASSERT_TRUE(reply.get().is_ok());
    EXPECT_TRUE(copy_bytes(reply.get()->attachment) == copy_bytes(expected));
  }

  ChunkFragments decode_in_client(uint32_t slot_index) {
    const auto record = std::make_shared<LocatedStripe>(LocatedStripe{stripe_.record});
    return run_fetcher<Result<ChunkFragments>>(Role::kServer,
                                               [&](FetchContext& context, auto callback) {
                                                 return ParityRead::start_read(
                                                     context, record, slot_index,
                                                     {get_whole_range(slot_index)}, callback);
                                               })
        .take_value();
  }
};

TEST_F(ReconstructionTest, EveryOperatorGivesTheSameBytesOnEveryMachineAndFromEverySource) {
  const uint32_t index_size_bytes = tiles_[1].sample_major.index_size_bytes;
  const proto::Chunk& secondary = get_chunk(stripe_.record, 1, true);
  const ChunkFragments primary_pages(
      Buffer::copy_from(read_range(locate_chunk(1, false), get_whole_range(1)).take_value()));
  const ChunkFragments secondary_pages(Buffer::copy_from(
      read_range(locate_chunk(1, true), {0, secondary.size_bytes()}).take_value()));
  const ChunkFragments decoded_pages = decode_in_client(1);
  for (const proto::TileTask& task : make_tasks()) {
    SCOPED_TRACE(task.ShortDebugString().substr(0, 200));
    const Bytes expected = run_local_task(task, primary_pages, index_size_bytes);
    EXPECT_EQ(run_local_task(task, secondary_pages, secondary.index_size_bytes()), expected);
    EXPECT_EQ(run_local_task(task, decoded_pages, index_size_bytes), expected);
    for (const ChunkLocation& location : {locate_chunk(1, false), locate_chunk(1, true),
                                          locate_decoder(1, proto::RECONSTRUCTION_PARITY),
                                          locate_decoder(1, proto::RECONSTRUCTION_RECOVERY)}) {
      EXPECT_EQ(run_node_task(location, task).take_value(), expected);
    }
  }
}

TEST_F(ReconstructionTest, SitesOperatorGivesTheSameBytesOnEveryMachineAndFromEverySource) {
  const uint32_t index_size_bytes =
      get_chunk(stripe_.record, kSiteSlotIndex, false).index_size_bytes();
  proto::TileTask task;
  task.mutable_sites()->set_columns(kAllSiteColumns);
  proto::SitePageRows& rows = *task.mutable_sites()->add_pages();
  rows.set_page_index(1);
  rows.add_run_lengths(10);
  rows.add_run_lengths(300);
  const Bytes expected = run_local_task(
      task, ChunkFragments(Buffer::copy_from(stripe_.payloads[kSiteSlotIndex])), index_size_bytes);
  EXPECT_EQ(run_local_task(task, decode_in_client(kSiteSlotIndex), index_size_bytes), expected);
  for (const ChunkLocation& location :
       {locate_chunk(kSiteSlotIndex, false),
        locate_decoder(kSiteSlotIndex, proto::RECONSTRUCTION_PARITY),
        locate_decoder(kSiteSlotIndex, proto::RECONSTRUCTION_RECOVERY)}) {
    EXPECT_EQ(run_node_task(location, task).take_value(), expected);
  }
}

TEST_F(ReconstructionTest, ConcurrentAndLaterReadsShareOneDecodeOfEachPage) {
  nodes_[0].reset();
  const uint64_t page_count = get_page_count(stripe_.payloads[0].size());
  const double decoded_count = count_pages("decode");
  std::vector<ReadReply> replies(8);
  for (auto& reply : replies) reply = submit_whole_read(kSecondaryNodeId);
  for (const auto& reply : replies) check_whole_read(reply);
  nodes_[1].reset();
  nodes_[2].reset();
  nodes_[3].reset();
  EXPECT_EQ(read_tile(0, proto::RECONSTRUCTION_PARITY).take_value(), stripe_.payloads[0]);
  EXPECT_EQ(count_pages("decode") - decoded_count, page_count);
}

/// Its first chunk is longer than what one node decodes at once.
class DelegationTest : public ReconstructionTest {
 protected:
  DelegationTest() {
    stripe_ = make_test_stripe({5'000'000, 900'000, 4'000'000});
    stripe_.record.set_stripe_index(1);
    place_primaries(stripe_);
    publish_stripe(stripe_.record);
    nodes_[0].reset();
  }
};

TEST_F(DelegationTest, DecodersThatDelegateToEachOtherDoNotDeadlock) {
  const uint64_t page_count = get_page_count(stripe_.payloads[0].size());
  const double delegated_count = count_pages("delegate");
  const std::deque<uint32_t> node_ids = rank_decoder_nodes(stripe_.record, 0);
  const std::array replies = {submit_whole_read(node_ids[1]), submit_whole_read(node_ids[2])};
  for (const auto& reply : replies) check_whole_read(reply);
  EXPECT_EQ(count_pages("delegate") - delegated_count, 2 * page_count);
}

/// Regression test for H161. Late responses, as in an overload, lower the link's limit to less than
/// the delegated pages.
TEST_F(DelegationTest, DelegatedPagesLeaveRoomForSourcesOnCongestedLink) {
  LinkShare share(ClientLink::get_process_link(), [] {});
  share.record_response(0, {}, {}, Clock::now());
  share.record_response(2 * tuning::kMaxLinkLimitBytes, 2 * tuning::kTargetQueueDelay, {},
                        Clock::now());
  std::vector<ReadReply> replies;
  for (const uint32_t node_id : rank_decoder_nodes(stripe_.record, 0))
    replies.push_back(submit_whole_read(node_id));
  for (const auto& reply : replies) check_whole_read(reply);
}

TEST_F(DelegationTest, PagesOfFailedDelegatesAreDecodedLocally) {
  const std::deque<uint32_t> node_ids = rank_decoder_nodes(stripe_.record, 0);
  nodes_[node_ids[1] - 1].reset();
  nodes_[node_ids[2] - 1].reset();
  check_whole_read(submit_whole_read(node_ids[0]));
}

TEST_F(ReconstructionTest, CorruptSourcesAreReplaced) {
  for (const uint32_t slot_index : {0, 1, 3}) corrupt_primary(stripe_, slot_index);
  EXPECT_EQ(read_tile(0, proto::RECONSTRUCTION_PARITY).take_value(), stripe_.payloads[0]);
}

TEST_F(ReconstructionTest, FourCorruptPrimariesAreRefusedByParityAndRecoveredFromSecondaries) {
  for (const uint32_t slot_index : {0, 1, 3, 4}) corrupt_primary(stripe_, slot_index);
  EXPECT_TRUE(read_tile(0, proto::RECONSTRUCTION_PARITY).has_code(ErrorCode::kCorruption));
  EXPECT_EQ(read_tile(0, proto::RECONSTRUCTION_RECOVERY).take_value(), stripe_.payloads[0]);
}

TEST_F(ReconstructionTest, OnlyPagesOfCurrentPrimariesAreDecoded) {
  const ChunkLocation valid = locate_decoder(0, proto::RECONSTRUCTION_PARITY);
  std::vector<ChunkLocation> locations(3, valid);
  locations[0].chunk.is_secondary = true;
  locations[1].chunk.version = 1;
  locations[2].chunk.slot_index = 7;
  for (const ChunkLocation& location : locations) {
    EXPECT_TRUE(read_range(location, {0, 1}).has_code(ErrorCode::kNotFound));
  }
  EXPECT_TRUE(read_range(valid, {1 << 20, 1}).has_code(ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace fidelis
