#include "catalog/record_replicas.h"

#include "tests/unit/node/node_fixture.h"

namespace fidelis {
namespace {

/// Real nodes, and stubs that answer the listing and then fail as a partitioned node does.
class RecordReplicasTest : public NodeFixture {
 protected:
  static constexpr uint64_t kEventCount = 10;

  RecordReplicasTest() {
    stub_->add_async_method<proto::ListRecordsRequest>(
        Access::kServerOnly,
        [](const auto&, const auto& call) { call->send_response(proto::ListRecordsResponse()); });
    stub_->add_async_method<proto::PutRecordRequest>(
        Access::kServerOnly, [this](const auto&, const auto& call) {
          ++failed_call_count_;
          call->send_error({ErrorCode::kUnavailable, "no response"});
        });
    stub_->start_serving();
  }

  Status replicate_events(uint32_t node_count, uint32_t stub_count) {
    start_nodes(node_count);
    for (uint32_t node_id = 1; node_id <= node_count + stub_count; ++node_id) {
      proto::HeartbeatRequest& node = live_nodes_.emplace_back();
      node.set_node_id(node_id);
      node.set_machine(fmt::format("machine-{}", node_id));
      node.set_address(node_id <= node_count ? get_address(node_id)
                                             : format_address(stub_->get_port()));
    }
    std::vector<proto::CatalogEvent> events(kEventCount);
    for (size_t index = 0; index < events.size(); ++index) events[index].set_sequence(index + 1);
    return RecordReplicas(get_client(), live_nodes_).replicate_events(0, events, [](const auto&) {
      return proto::EventRecord();
    });
  }

  std::vector<proto::HeartbeatRequest> live_nodes_;
  std::atomic<int> failed_call_count_ = 0;
  std::unique_ptr<RpcServer> stub_ =
      RpcServer::create_server({"127.0.0.1:0", get_tls_files(Role::kServer)}).take_value();
};

TEST_F(RecordReplicasTest, CallsAnUnreachableMachineOnceForAllEvents) {
  EXPECT_TRUE(replicate_events(4, 3));
  EXPECT_EQ(failed_call_count_, 3);
  EXPECT_EQ(RecordReplicas(get_client(), live_nodes_).get_listing().event_record_names.size(),
            kEventCount);
}

TEST_F(RecordReplicasTest, FailsAfterOneRoundOfCallsWhenItIsCutOff) {
  EXPECT_TRUE(replicate_events(1, 100).has_code(ErrorCode::kUnavailable));
  EXPECT_LE(failed_call_count_, 7);
}

}  // namespace
}  // namespace fidelis
