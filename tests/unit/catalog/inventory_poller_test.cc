#include "maintenance/inventory_poller.h"

#include <gtest/gtest.h>

#include "tests/support/local_etcd.h"

namespace fidelis {
namespace {

// Regression test for H108 and T15.
TEST(InventoryPoller, FirstPollCountsTheGracePeriodFromTheLastHeartbeat) {
  constexpr uint32_t kNodeId = 1;
  constexpr Duration kInactivityDuration = 12s;
  const LocalEtcd member(uint64_t{1} << 30);
  const auto client = RpcClient::create_client({.tls = member.get_tls()}).take_value();
  EtcdClient etcd(member.get_address(), member.get_tls());
  Catalog catalog(etcd);
  DamageRecorder damage_recorder(catalog, {});
  StripeTable table(/*spreads_across_batches=*/false);
  table.update_nodes({{.node_id = kNodeId, .machine = "machine"}});
  EventQueue events;
  InventoryPoller poller(*client, events, table, damage_recorder);
  NodeStatus node{.inactivity_duration = kInactivityDuration};
  node.record.set_node_id(kNodeId);
  // The poll fails without a connection.
  node.record.set_address("no-port");

  poller.poll_nodes({&node, 1}, /*revision=*/1, /*erasure_revision=*/0);
  const TimePoint poll_time = Clock::now();
  for (const EventQueue::Event& event : events.take_events(1min)) event();
  const auto unreachable_since = table.get_inventories().find_node(kNodeId)->unreachable_since;
  EXPECT_LE(unreachable_since.value_or(TimePoint::max()), poll_time - kInactivityDuration);
}

}  // namespace
}  // namespace fidelis
