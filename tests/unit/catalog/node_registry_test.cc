// Overdue nodes and failed probes, with a manual clock.

#include "catalog/node_registry.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <atomic>

#include "coordinator/node_probe.h"
#include "proto/node.pb.h"
#include "rpc/rpc_server.h"
#include "tests/support/local_etcd.h"

namespace fidelis {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr Duration kLivenessTimeout = 6s;

class NodeRegistryTest : public ::testing::Test {
 protected:
  NodeRegistryTest() {
    send_heartbeat(1);
    send_heartbeat(2);
  }

  void send_heartbeat(uint32_t node_id, const std::string& address = "") {
    proto::HeartbeatRequest heartbeat;
    heartbeat.set_cluster_id("cluster");
    heartbeat.set_node_id(node_id);
    heartbeat.set_machine(fmt::format("machine-{}", node_id));
    heartbeat.set_address(address.empty() ? fmt::format("machine-{}:7401", node_id) : address);
    ASSERT_TRUE(registry_.record_heartbeat(heartbeat));
  }

  void advance_time(Duration duration) { clock_.advance_time(duration); }

  std::vector<uint32_t> list_overdue_node_ids() const {
    std::vector<uint32_t> node_ids;
    for (const auto& node : registry_.list_overdue_nodes()) node_ids.push_back(node.node_id());
    return node_ids;
  }

  bool is_live_in_plans(uint32_t node_id) const {
    google::protobuf::RepeatedPtrField<proto::NodeEndpoint> endpoints;
    // The catalog is inactive, so it lists no node itself.
    endpoints.Add()->set_node_id(node_id);
    registry_.add_endpoints(endpoints);
    return endpoints[0].is_live();
  }

  LocalEtcd member_{uint64_t{1} << 30};
  EtcdClient etcd_{member_.get_address(), member_.get_tls()};
  Catalog catalog_{etcd_};
  SimulatedClock clock_;
  NodeRegistry registry_{catalog_, "cluster", kLivenessTimeout, clock_};
};

TEST_F(NodeRegistryTest, NodeIsOverdueFromAThirdOfTheTimeoutUntilItExpires) {
  advance_time(kLivenessTimeout / 3);
  EXPECT_THAT(list_overdue_node_ids(), IsEmpty());
  send_heartbeat(2);
  advance_time(1ms);
  EXPECT_THAT(list_overdue_node_ids(), ElementsAre(1));
  EXPECT_TRUE(is_live_in_plans(1));

  advance_time(kLivenessTimeout * 2 / 3);
  EXPECT_THAT(list_overdue_node_ids(), ElementsAre(2));
  EXPECT_FALSE(is_live_in_plans(1));
}

TEST_F(NodeRegistryTest, FailedProbeAffectsOnlyPlansAndOnlyUntilTheNextHeartbeat) {
  advance_time(kLivenessTimeout / 2);
  registry_.record_failed_probe(1);
  EXPECT_FALSE(is_live_in_plans(1));
  EXPECT_TRUE(is_live_in_plans(2));
  EXPECT_THAT(list_overdue_node_ids(), ElementsAre(2));
  EXPECT_EQ(registry_.list_live_nodes().size(), 2U);

  send_heartbeat(1);
  EXPECT_TRUE(is_live_in_plans(1));
}

TEST_F(NodeRegistryTest, UnregisteredIdBelongsToTheNodeWithChunks) {
  const proto::HeartbeatRequest empty_node = registry_.list_live_nodes().front();
  proto::HeartbeatRequest sibling = empty_node;
  sibling.set_address("machine-1:7403");
  sibling.set_disk_id(2);
  EXPECT_FALSE(registry_.record_heartbeat(sibling));
  sibling.set_used_bytes(8192);
  EXPECT_TRUE(registry_.record_heartbeat(sibling));
  EXPECT_FALSE(registry_.record_heartbeat(empty_node));
  EXPECT_THAT(registry_.list_displaced_nodes(), IsEmpty());

  proto::HeartbeatRequest displaced_node = empty_node;
  displaced_node.set_used_bytes(4096);
  EXPECT_FALSE(registry_.record_heartbeat(displaced_node));
  EXPECT_EQ(registry_.list_displaced_nodes().size(), 1U);
  EXPECT_EQ(registry_.list_live_nodes().front().address(), sibling.address());
}

TEST_F(NodeRegistryTest, ProbeThatFailsAfterAHeartbeatIsIgnored) {
  advance_time(kLivenessTimeout / 2);
  send_heartbeat(1);
  registry_.record_failed_probe(1);
  EXPECT_TRUE(is_live_in_plans(1));
}

TEST_F(NodeRegistryTest, ProbeMarksOnlyAnOverdueNodeThatDoesNotAnswer) {
  std::vector<std::unique_ptr<RpcServer>> servers;
  std::vector<std::string> addresses;
  std::array<std::atomic<int>, 4> call_counts{};
  for (const uint32_t node_id : {1, 2, 3}) {
    RpcServer& server = *servers.emplace_back(
        RpcServer::create_server({"127.0.0.1:0", member_.get_tls()}).take_value());
    // A call that is dropped fails.
    server.add_async_method<proto::ReadChunksRequest>(
        Access::kAnyRole, [&, node_id](const auto&, const auto& call) {
          ++call_counts[node_id];
          if (node_id == 1) call->send_response(proto::ReadChunksResponse());
        });
    server.start_serving();
    addresses.push_back(fmt::format("127.0.0.1:{}", server.get_port()));
    send_heartbeat(node_id, addresses.back());
  }
  advance_time(kLivenessTimeout / 2);
  send_heartbeat(3, addresses.back());

  const auto client = RpcClient::create_client({.tls = member_.get_tls()}).take_value();
  CallGroup calls(*client);
  probe_overdue_nodes(registry_, calls, 1h);
  // These replies follow those of the probes.
  for (const std::string& address : addresses) {
    std::ignore =
        client->call_method<proto::ReadChunksResponse>(address, proto::ReadChunksRequest());
  }
  EXPECT_THAT(std::vector<int>(call_counts.begin(), call_counts.end()), ElementsAre(0, 2, 2, 1));
  EXPECT_TRUE(is_live_in_plans(1));
  EXPECT_FALSE(is_live_in_plans(2));
  EXPECT_TRUE(is_live_in_plans(3));
}

}  // namespace
}  // namespace fidelis
