#include "catalog/record_replicas.h"

#include "catalog/catalog_keys.h"
#include "catalog/event_history.h"
#include "tests/unit/node/node_fixture.h"

namespace fidelis {
namespace {

/// Real nodes, and stubs that answer the listing and then fail as a partitioned node does.
class RecordReplicasTest : public NodeFixture {
 protected:
  static constexpr uint64_t kEventCount = 10;

  RecordReplicasTest() {
    stub_->add_async_method<proto::ListRecordsRequest>(
        Access::kServerOnly, [this](const auto&, const auto& call) {
          proto::ListRecordsResponse response;
          if (stub_lists_events_) {
            for (const auto& event : events_) response.add_names(make_record_name(event));
          }
          call->send_response(response);
        });
    stub_->add_async_method<proto::GetRecordRequest>(
        Access::kServerOnly, [this](const auto&, const auto& call) {
          ++failed_call_count_;
          call->send_error({ErrorCode::kIoError, "Input/output error"});
        });
    stub_->add_async_method<proto::PutRecordRequest>(
        Access::kServerOnly, [this](const auto&, const auto& call) {
          ++failed_call_count_;
          call->send_error({ErrorCode::kUnavailable, "no response"});
        });
    stub_->start_serving();
  }

  Status replicate_events(uint32_t node_count, uint32_t stub_count, const std::string& key = "") {
    start_nodes(node_count);
    for (uint32_t node_id = 1; node_id <= node_count + stub_count; ++node_id) {
      proto::HeartbeatRequest& node = live_nodes_.emplace_back();
      node.set_node_id(node_id);
      node.set_machine(fmt::format("machine-{}", node_id));
      node.set_address(node_id <= node_count ? get_address(node_id)
                                             : format_address(stub_->get_port()));
    }
    events_.resize(kEventCount);
    for (size_t index = 0; index < events_.size(); ++index) {
      events_[index].set_sequence(index + 1);
      events_[index].add_writes()->set_key(key);
    }
    return RecordReplicas(get_client(), live_nodes_)
        .replicate_events(0, events_, [](const auto& event) {
          proto::EventRecord record;
          *record.mutable_event() = event;
          return record;
        });
  }

  /// Stores records without content of events that write `key`, on 4 nodes and an unreadable stub.
  RecordReplicas store_with_unreadable_copy(const std::string& key) {
    EXPECT_TRUE(replicate_events(4, 0, key));
    stub_lists_events_ = true;
    proto::HeartbeatRequest& node = live_nodes_.emplace_back();
    node.set_node_id(5);
    node.set_address(format_address(stub_->get_port()));
    return {get_client(), live_nodes_};
  }

  std::vector<proto::CatalogEvent> events_;
  std::atomic<bool> stub_lists_events_ = false;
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

TEST_F(RecordReplicasTest, AsksAnUnreadableNodeOnceIfOtherCopiesAreComplete) {
  const auto records = store_with_unreadable_copy(kDrainsKey).read_events();
  ASSERT_TRUE(records);
  EXPECT_EQ(records->size(), kEventCount);
  EXPECT_EQ(failed_call_count_, 1);
}

TEST_F(RecordReplicasTest, SkipsACopyThatMayHaveTheContentOnlyIfAllowed) {
  RecordReplicas replicas = store_with_unreadable_copy(kAnnotationKey);
  EXPECT_TRUE(replicas.read_events().has_code(ErrorCode::kUnavailable));
  EXPECT_TRUE(replicas.read_events(true));
}

/// 8 machines with 2 real nodes each. Node N is on machine N modulo 8.
class RecordPlacementTest : public NodeFixture {
 protected:
  RecordPlacementTest() {
    start_nodes(16);
    event_.set_sequence(1);
  }

  /// Lists the nodes from `first_id` to `last_id`.
  RecordReplicas list_replicas(uint32_t first_id = 1, uint32_t last_id = 16) {
    std::vector<proto::HeartbeatRequest> nodes;
    for (uint32_t node_id = first_id; node_id <= last_id; ++node_id) {
      proto::HeartbeatRequest& node = nodes.emplace_back();
      node.set_node_id(node_id);
      node.set_machine(std::to_string(node_id % 8));
      node.set_address(get_address(node_id));
      node.set_is_writable(true);
    }
    return {get_client(), nodes};
  }

  Status replicate_event(const RecordReplicas& replicas, const std::string& content = "") const {
    return replicas.replicate_events(0, {&event_, 1}, [&](const proto::CatalogEvent& event) {
      proto::EventRecord record;
      *record.mutable_event() = event;
      record.set_paged_content(content);
      return record;
    });
  }

  static Status write_machine_list(const RecordReplicas& replicas) {
    return replicas.write_machine_list(
        make_machine_list(replicas.read_machine_record(), {}, replicas.list_machines()));
  }

  /// Counts the nodes up to `last_id` whose copy has `content`.
  size_t count_copies(uint32_t last_id, const std::string& content = "") {
    size_t copy_count = 0;
    for (uint32_t node_id = 1; node_id <= last_id; ++node_id) {
      const auto records = list_replicas(node_id, node_id).read_events().take_value();
      copy_count += std::ranges::count(records, content, &proto::EventRecord::paged_content);
    }
    return copy_count;
  }

  proto::CatalogEvent event_;
};

TEST_F(RecordPlacementTest, MachineHasAnsweredOnlyWithAllOfItsListedNodes) {
  ASSERT_TRUE(write_machine_list(list_replicas()));
  const MachineList expected = list_replicas(1, 1).read_machine_list();
  EXPECT_TRUE(list_replicas(1, 13).check_coverage(expected));
  EXPECT_TRUE(list_replicas(1, 12).check_coverage(expected).has_code(ErrorCode::kUnavailable));
}

TEST_F(RecordPlacementTest, LaterMachineListPrevailsOverMoreCopies) {
  ASSERT_TRUE(write_machine_list(list_replicas()));
  ASSERT_TRUE(write_machine_list(list_replicas(1, 4)));
  EXPECT_EQ(list_replicas().read_machine_list(kMachineListSampleSize),
            list_replicas(1, 4).list_machines());
}

TEST_F(RecordPlacementTest, RecordAvoidsNodesThatTheMachineListLacks) {
  ASSERT_TRUE(write_machine_list(list_replicas(1, 7)));
  ASSERT_TRUE(replicate_event(list_replicas()));
  EXPECT_EQ(count_copies(7), 7);
}

TEST_F(RecordPlacementTest, CopiesOnDrainedMachinesDoNotCount) {
  ASSERT_TRUE(replicate_event(list_replicas(1, 7)));
  RecordReplicas replicas = list_replicas(1, 8);
  replicas.set_drained_machines({"1"});
  ASSERT_TRUE(replicate_event(replicas));
  EXPECT_EQ(count_copies(8), 8);
  EXPECT_FALSE(replicas.list_undrained_machines().contains("1"));
  replicas.set_drained_machines({"1", "2", "3", "4", "5"});
  EXPECT_EQ(replicas.list_undrained_machines().size(), 8);
}

TEST_F(RecordPlacementTest, TopUpTimeoutSkipsOnlyEarlierRecordsOnFourListedMachines) {
  ASSERT_TRUE(replicate_event(list_replicas(1, 4)));
  const std::array events{event_, make_next_event(event_, 0)};
  const auto replicate_both = [&] {
    RecordReplicas replicas = list_replicas(1, 7);
    replicas.set_top_up_timeout(0s);
    return replicas.replicate_events(0, events, [](const proto::CatalogEvent& event) {
      proto::EventRecord record;
      *record.mutable_event() = event;
      return record;
    });
  };
  ASSERT_TRUE(write_machine_list(list_replicas(1, 7)));
  ASSERT_TRUE(replicate_both());
  EXPECT_EQ(count_copies(7), 4 + 7);
  ASSERT_TRUE(write_machine_list(list_replicas(2, 7)));
  ASSERT_TRUE(replicate_both());
  EXPECT_EQ(count_copies(7), 7 + 7);
}

TEST_F(RecordPlacementTest, TheOnlyCompleteCopyIsReadAndReplicated) {
  ASSERT_FALSE(replicate_event(list_replicas(5, 5), "manifest"));
  ASSERT_TRUE(replicate_event(list_replicas(1, 7)));
  RecordReplicas replicas = list_replicas(1, 7);
  EXPECT_EQ(replicas.read_events()->at(0).paged_content(), "manifest");
  ASSERT_TRUE(replicate_event(replicas, "manifest"));
  EXPECT_EQ(count_copies(7, "manifest"), 7);
}

}  // namespace
}  // namespace fidelis
