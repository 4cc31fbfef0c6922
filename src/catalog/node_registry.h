#pragma once

#include <google/protobuf/repeated_ptr_field.h>

#include <atomic>
#include <map>
#include <optional>
#include <vector>

#include "base/mutex.h"
#include "base/periodic_task.h"
#include "catalog/catalog.h"
#include "cluster/failure_monitor.h"
#include "proto/coordinator.pb.h"

namespace fidelis {

struct NodeStatus {
  proto::NodeRecord record;
  /// The latest one; empty when this coordinator has received none.
  proto::HeartbeatRequest heartbeat;
  /// Since the latest heartbeat, or since this coordinator began to expect one.
  Duration inactivity_duration{};
  /// A heartbeat arrived within the liveness timeout.
  bool is_live = false;
};

proto::NodeRecord make_node_record(const proto::HeartbeatRequest& heartbeat);

/// Keeps the nodes' heartbeats in memory, and writes a node's record to the catalog when it is
/// new or its address, disk or rack has changed. Thread-safe.
class NodeRegistry {
 public:
  /// `clock` must outlive the registry. With a RunningClock, a coordinator does not take every node
  /// for down after a pause of its own.
  NodeRegistry(Catalog& catalog, std::string cluster_id, Duration liveness_timeout,
               const MonotonicClock& clock);

  /// Does not block. Errors: kFailedPrecondition for another cluster's node, or for a node ID
  /// that belongs to another machine, or to another address and disk.
  Status record_heartbeat(const proto::HeartbeatRequest& heartbeat);

  /// For one that another coordinator has accepted. It may be late, so it never replaces the
  /// heartbeat of another live process.
  void record_relayed_heartbeat(const proto::HeartbeatRequest& heartbeat);

  /// Of the catalog in which the nodes are registered.
  uint64_t get_epoch() const { return catalog_.get_snapshot()->get_epoch(); }
  /// Counts the nodes that have ever sent a heartbeat.
  size_t count_contacts() const;
  /// Returns the registered nodes in ID order.
  std::vector<NodeStatus> list_nodes() const;
  /// Returns the nodes with a recent heartbeat in ID order, registered or not.
  std::vector<proto::HeartbeatRequest> list_live_nodes() const;
  /// Returns the running nodes that hold chunks, and are refused because another node has their ID.
  std::vector<proto::NodeRecord> list_displaced_nodes() const;
  /// Fails with kUnavailable until every running node has had the time to send a heartbeat.
  Status check_first_contact() const;
  /// Whether a node process has started so recently that others may still be starting.
  bool has_recent_node_start() const;
  /// Returns the live nodes whose heartbeat is overdue, and which have not failed a probe.
  std::vector<proto::HeartbeatRequest> list_overdue_nodes() const;
  /// Makes add_endpoints() report an overdue node as not live, until its next heartbeat.
  /// Maintenance and ingest wait for the liveness timeout.
  void record_failed_probe(uint32_t node_id);
  void add_endpoints(google::protobuf::RepeatedPtrField<proto::NodeEndpoint>& endpoints) const;

  /// The catalog revision of the latest registration when the nodes' disks were last found to leave
  /// every batch readable, or 0.
  int64_t get_checked_revision() const { return checked_revision_; }
  void set_checked_revision(int64_t revision) { checked_revision_ = revision; }

 private:
  struct Contact {
    proto::HeartbeatRequest heartbeat;
    PeerObservations observations;
  };

  std::optional<proto::NodeRecord> find_other_owner(const CatalogSnapshot& snapshot,
                                                    const proto::HeartbeatRequest& heartbeat) const
      FIDELIS_REQUIRES(mutex_);
  Health get_health(const Contact& contact, TimePoint now) const;
  /// Whether no other coordinator can have a much newer heartbeat of the node.
  bool is_recent(const Contact& contact, TimePoint now) const;
  void store_contact(const proto::HeartbeatRequest& heartbeat) FIDELIS_REQUIRES(mutex_);
  Duration get_inactivity_duration(uint32_t node_id, TimePoint now) const FIDELIS_REQUIRES(mutex_);
  void register_nodes();

  Catalog& catalog_;
  const std::string cluster_id_;
  const FailureThresholds thresholds_;
  const MonotonicClock& clock_;
  std::atomic<int64_t> checked_revision_ = 0;
  mutable Mutex mutex_;
  /// When the first heartbeat arrived. A standby coordinator gets none until it becomes a voter.
  std::optional<TimePoint> first_contact_time_ FIDELIS_GUARDED_BY(mutex_);
  TimePoint last_node_start_time_ FIDELIS_GUARDED_BY(mutex_) = TimePoint::min();
  std::map<uint32_t, Contact> contacts_ FIDELIS_GUARDED_BY(mutex_);
  /// By address.
  std::map<std::string, Contact> refused_contacts_ FIDELIS_GUARDED_BY(mutex_);
  PeriodicTask registration_task_;
};

}  // namespace fidelis
