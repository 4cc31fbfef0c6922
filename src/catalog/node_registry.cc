#include "catalog/node_registry.h"

#include "base/log.h"
#include "catalog/catalog_keys.h"
#include "cluster/timeouts.h"

namespace fidelis {
namespace {

constexpr Duration kRegistrationInterval = 250ms;
/// Longer than the nodes' heartbeat interval.
constexpr Duration kFirstContactDuration = 1500ms;
constexpr Duration kRecentStartDuration = 30s;
constexpr size_t kMaxRegistrationsPerTransaction = 100;

bool is_registered_as(const proto::NodeRecord& record, const proto::HeartbeatRequest& heartbeat) {
  return record.address() == heartbeat.address() && record.disk_id() == heartbeat.disk_id() &&
         record.rack() == heartbeat.rack();
}

/// A node keeps its address when its disk is replaced, and its disk when its address is corrected.
bool is_same_node(const proto::NodeRecord& record, const proto::HeartbeatRequest& heartbeat) {
  return record.machine() == heartbeat.machine() &&
         (record.address() == heartbeat.address() || record.disk_id() == heartbeat.disk_id());
}

/// A catalog that awaits its recovery has registered whichever node with an ID came first. The ID
/// then belongs to the one with more chunks.
bool has_provisional_nodes(const CatalogSnapshot& snapshot) {
  return snapshot.get_last_sequence() == 0 || snapshot.find_value(kRecoveryKey) != nullptr;
}

}  // namespace

proto::NodeRecord make_node_record(const proto::HeartbeatRequest& heartbeat) {
  proto::NodeRecord record;
  record.set_node_id(heartbeat.node_id());
  record.set_machine(heartbeat.machine());
  record.set_rack(heartbeat.rack());
  record.set_address(heartbeat.address());
  record.set_disk_id(heartbeat.disk_id());
  return record;
}

NodeRegistry::NodeRegistry(Catalog& catalog, std::string cluster_id, Duration liveness_timeout,
                           const MonotonicClock& clock)
    : catalog_(catalog),
      cluster_id_(std::move(cluster_id)),
      thresholds_(make_node_thresholds(liveness_timeout)),
      clock_(clock),
      registration_task_(kRegistrationInterval, [this] { register_nodes(); }) {}

Status NodeRegistry::record_heartbeat(const proto::HeartbeatRequest& heartbeat) {
  if (heartbeat.cluster_id() != cluster_id_) {
    return make_error(ErrorCode::kFailedPrecondition, "node_id={} has cluster_id={}, expected {}",
                      heartbeat.node_id(), heartbeat.cluster_id(), cluster_id_);
  }
  if (heartbeat.node_id() == 0 || heartbeat.machine().empty() || heartbeat.address().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "invalid node: node_id={} machine={} address={}",
                      heartbeat.node_id(), heartbeat.machine(), heartbeat.address());
  }
  const SnapshotPointer snapshot = catalog_.get_snapshot();
  const MutexLock lock(mutex_);
  if (const std::optional<proto::NodeRecord> owner = find_other_owner(*snapshot, heartbeat)) {
    const Error error = make_error(ErrorCode::kFailedPrecondition,
                                   "node_id={} belongs to machine={} address={}, not to machine={} "
                                   "address={}; use a new node_id",
                                   heartbeat.node_id(), owner->machine(), owner->address(),
                                   heartbeat.machine(), heartbeat.address());
    Contact& contact = refused_contacts_[heartbeat.address()];
    if (contact.heartbeat.incarnation_id() != heartbeat.incarnation_id())
      log_error("{}", error.message);
    contact.heartbeat = heartbeat;
    contact.observations.record_response(clock_.get_time());
    return error;
  }
  refused_contacts_.erase(heartbeat.address());
  store_contact(heartbeat);
  return {};
}

std::optional<proto::NodeRecord> NodeRegistry::find_other_owner(
    const CatalogSnapshot& snapshot, const proto::HeartbeatRequest& heartbeat) const {
  const proto::NodeRecord* record = snapshot.find_node(heartbeat.node_id());
  const bool is_registered = record != nullptr && is_same_node(*record, heartbeat);
  if (record != nullptr && !has_provisional_nodes(snapshot)) {
    return is_registered ? std::nullopt : std::optional(*record);
  }
  if (record != nullptr && !is_registered && heartbeat.used_bytes() == 0) return *record;
  const auto contact = contacts_.find(heartbeat.node_id());
  if (contact == contacts_.end() ||
      get_health(contact->second, clock_.get_time()) == Health::kDown) {
    return std::nullopt;
  }
  const proto::NodeRecord other = make_node_record(contact->second.heartbeat);
  const uint64_t other_bytes = contact->second.heartbeat.used_bytes();
  const bool is_owner = is_same_node(other, heartbeat) || heartbeat.used_bytes() > other_bytes ||
                        (is_registered && heartbeat.used_bytes() == other_bytes);
  return is_owner ? std::nullopt : std::optional(other);
}

std::vector<proto::NodeRecord> NodeRegistry::list_displaced_nodes() const {
  std::vector<proto::NodeRecord> nodes;
  const MutexLock lock(mutex_);
  for (const auto& [address, contact] : refused_contacts_) {
    if (contact.heartbeat.used_bytes() != 0 &&
        get_health(contact, clock_.get_time()) != Health::kDown) {
      nodes.push_back(make_node_record(contact.heartbeat));
    }
  }
  return nodes;
}

void NodeRegistry::record_relayed_heartbeat(const proto::HeartbeatRequest& heartbeat) {
  const MutexLock lock(mutex_);
  const auto known = contacts_.find(heartbeat.node_id());
  if (known == contacts_.end() ||
      known->second.heartbeat.incarnation_id() == heartbeat.incarnation_id() ||
      !is_recent(known->second, clock_.get_time())) {
    store_contact(heartbeat);
  }
}

void NodeRegistry::store_contact(const proto::HeartbeatRequest& heartbeat) {
  Contact& contact = contacts_[heartbeat.node_id()];
  const TimePoint now = clock_.get_time();
  // A heartbeat also ends the failure of a probe, since only overdue nodes are probed.
  contact.observations.record_response(now);
  if (contact.heartbeat.incarnation_id() != heartbeat.incarnation_id()) {
    last_node_start_time_ = now;
  }
  contact.heartbeat = heartbeat;
  if (!first_contact_time_) first_contact_time_ = now;
}

size_t NodeRegistry::count_contacts() const {
  const MutexLock lock(mutex_);
  return contacts_.size();
}

std::vector<NodeStatus> NodeRegistry::list_nodes() const {
  const SnapshotPointer snapshot = catalog_.get_snapshot();
  std::vector<NodeStatus> nodes;
  nodes.reserve(snapshot->get_nodes().size());
  const MutexLock lock(mutex_);
  const TimePoint now = clock_.get_time();
  for (const auto& [node_id, node] : snapshot->get_nodes()) {
    NodeStatus& status = nodes.emplace_back();
    status.record = node.record;
    status.inactivity_duration = get_inactivity_duration(node_id, now);
    if (const auto contact = contacts_.find(node_id); contact != contacts_.end()) {
      status.heartbeat = contact->second.heartbeat;
      status.is_live = get_health(contact->second, now) != Health::kDown;
    }
  }
  return nodes;
}

std::vector<proto::HeartbeatRequest> NodeRegistry::list_live_nodes() const {
  std::vector<proto::HeartbeatRequest> nodes;
  const MutexLock lock(mutex_);
  const TimePoint now = clock_.get_time();
  for (const auto& [node_id, contact] : contacts_) {
    if (get_health(contact, now) != Health::kDown) nodes.push_back(contact.heartbeat);
  }
  return nodes;
}

Status NodeRegistry::check_first_contact() const {
  const MutexLock lock(mutex_);
  if (first_contact_time_ && clock_.get_time() >= *first_contact_time_ + kFirstContactDuration)
    return {};
  return make_error(ErrorCode::kUnavailable, "waiting for the nodes' first heartbeats");
}

bool NodeRegistry::has_recent_node_start() const {
  const MutexLock lock(mutex_);
  return clock_.get_time() < last_node_start_time_ + kRecentStartDuration;
}

Health NodeRegistry::get_health(const Contact& contact, TimePoint now) const {
  return contact.observations.get_health(thresholds_, now);
}

bool NodeRegistry::is_recent(const Contact& contact, TimePoint now) const {
  return contact.observations.get_message_time() >= now - (thresholds_.down_inactivity / 2);
}

std::vector<proto::HeartbeatRequest> NodeRegistry::list_overdue_nodes() const {
  std::vector<proto::HeartbeatRequest> nodes;
  const MutexLock lock(mutex_);
  const TimePoint now = clock_.get_time();
  for (const auto& [node_id, contact] : contacts_) {
    if (contact.observations.get_failure_count() == 0 && get_health(contact, now) == Health::kSlow)
      nodes.push_back(contact.heartbeat);
  }
  return nodes;
}

void NodeRegistry::record_failed_probe(uint32_t node_id) {
  const MutexLock lock(mutex_);
  const auto contact = contacts_.find(node_id);
  if (contact != contacts_.end() &&
      get_health(contact->second, clock_.get_time()) == Health::kSlow) {
    contact->second.observations.record_failure(clock_.get_time());
  }
}

void NodeRegistry::add_endpoints(
    google::protobuf::RepeatedPtrField<proto::NodeEndpoint>& endpoints) const {
  const SnapshotPointer snapshot = catalog_.get_snapshot();
  for (const auto& [node_id, node] : snapshot->get_nodes()) {
    proto::NodeEndpoint& endpoint = *endpoints.Add();
    endpoint.set_node_id(node_id);
    endpoint.set_machine(node.record.machine());
    endpoint.set_rack(node.record.rack());
    endpoint.set_address(node.record.address());
  }
  // A coordinator that has just started reports every node as live, so that its clients do not
  // read from parity for no reason.
  const MutexLock lock(mutex_);
  const TimePoint now = clock_.get_time();
  for (proto::NodeEndpoint& endpoint : endpoints) {
    endpoint.set_is_live(get_inactivity_duration(endpoint.node_id(), now) <
                         thresholds_.down_inactivity);
    if (const auto contact = contacts_.find(endpoint.node_id()); contact != contacts_.end()) {
      *endpoint.mutable_load() = contact->second.heartbeat.load();
      if (contact->second.observations.get_failure_count() != 0) endpoint.set_is_live(false);
    }
  }
}

Duration NodeRegistry::get_inactivity_duration(uint32_t node_id, TimePoint now) const {
  const auto contact = contacts_.find(node_id);
  const std::optional<TimePoint> time = contact != contacts_.end()
                                            ? contact->second.observations.get_message_time()
                                            : first_contact_time_;
  return now - time.value_or(now);
}

void NodeRegistry::register_nodes() {
  const SnapshotPointer snapshot = catalog_.get_snapshot();
  if (snapshot->get_revision() == 0) return;
  Transaction transaction;
  {
    const MutexLock lock(mutex_);
    const TimePoint now = clock_.get_time();
    for (const auto& [node_id, contact] : contacts_) {
      const auto node = snapshot->get_nodes().find(node_id);
      const bool is_new = node == snapshot->get_nodes().end();
      if (!is_new && is_registered_as(node->second.record, contact.heartbeat)) continue;
      if (!is_new && !is_same_node(node->second.record, contact.heartbeat)) continue;
      proto::NodeRecord record = make_node_record(contact.heartbeat);
      if (!is_new && node->second.record.disk_id() == record.disk_id()) {
        record.set_disk_revision(node->second.get_disk_revision());
      }
      // An old heartbeat must not undo what another coordinator registered from a newer one.
      if (!is_recent(contact, now)) continue;
      transaction.require_revision(make_node_key(node_id), is_new ? 0 : node->second.mod_revision)
          .put_value(make_node_key(node_id), record.SerializeAsString());
      if (transaction.puts.size() == kMaxRegistrationsPerTransaction) break;
    }
  }
  const size_t node_count = transaction.puts.size();
  // After a failure, the next run sees what is still missing.
  if (node_count != 0 && catalog_.commit_transaction(std::move(transaction))) {
    log_info("registered nodes: node_count={}", node_count);
  }
}

}  // namespace fidelis
