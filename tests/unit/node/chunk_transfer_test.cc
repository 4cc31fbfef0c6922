#include "tests/unit/node/node_fixture.h"

namespace fidelis {
namespace {

constexpr size_t kSmallPart = PartWindow::kMaintenancePartBytes;
constexpr size_t kIngestPart = PartWindow::kIngestPartBytes;

class ChunkTransferTest : public NodeFixture {
 protected:
  /// Writes 3 full-size parts to a server whose responses have the given user counts; the last
  /// count repeats. Returns the size of each request.
  std::vector<size_t> list_part_sizes(proto::TrafficClass traffic_class,
                                      const std::vector<float>& user_counts) {
    std::vector<size_t> sizes;
    const auto server =
        RpcServer::create_server({"127.0.0.1:0", get_tls_files(Role::kServer)}).take_value();
    server->add_async_method<proto::WriteChunkRequest>(
        Access::kServerOnly, [&](const auto&, const auto& call) {
          proto::NodeLoad load;
          load.set_active_user_count(user_counts[std::min(sizes.size(), user_counts.size() - 1)]);
          sizes.push_back(call->get_attachment().size());
          call->send_response(load);
        });
    server->start_serving();
    EXPECT_TRUE(write_chunk(get_client(), format_address(server->get_port()), stripe_.record, 0,
                            false, ByteSource(Buffer::copy_from(stripe_.payloads[0])),
                            {.traffic_class = traffic_class, .max_pending_part_count = 1}));
    server->stop_serving();
    return sizes;
  }

  TestStripe stripe_ = make_test_stripe({3 * kTransferPartBytes / kPageBytes * kPagePayloadBytes});
};

TEST_F(ChunkTransferTest, BackgroundPartsAreSmallWhileTheNodeServesScans) {
  EXPECT_EQ(list_part_sizes(proto::TRAFFIC_CLASS_INGEST, {0.01F}),
            std::vector(3 * kTransferPartBytes / kIngestPart, kIngestPart));
  EXPECT_EQ(list_part_sizes(proto::TRAFFIC_CLASS_MAINTENANCE, {0, 1, 0}),
            (std::vector{kSmallPart, kTransferPartBytes, kSmallPart, kTransferPartBytes,
                         kTransferPartBytes - (2 * kSmallPart)}));
  EXPECT_EQ(list_part_sizes(proto::TRAFFIC_CLASS_SCAN, {1}), std::vector(3, kTransferPartBytes));
}

TEST_F(ChunkTransferTest, YieldingTransferHasOnePendingPart) {
  PartWindow window(proto::TRAFFIC_CLASS_INGEST, 4);
  EXPECT_EQ(window.get_part_count(), 1);
  window.record_load({});
  EXPECT_EQ(window.get_part_count(), 4);
}

TEST_F(ChunkTransferTest, WriteResponseShowsEarlierScans) {
  start_nodes(1);
  ASSERT_TRUE(place_chunk(stripe_, 0, false, 1));
  const auto get_user_count = [&] {
    return get_client()
        .call_method<proto::NodeLoad>(get_address(1), proto::WriteChunkRequest())
        ->active_user_count();
  };
  EXPECT_EQ(get_user_count(), 0);
  ASSERT_TRUE(read_chunk(get_client(), endpoints_, stripe_.record, 0, false, {}));
  EXPECT_GT(get_user_count(), 0);
}

}  // namespace
}  // namespace fidelis
