#include "coordinator/heartbeat_service.h"

#include <ctime>

#include "cluster/timeouts.h"
#include "coordinator/node_probe.h"
#include "rpc/expired_servers.h"

namespace fidelis {
namespace {

/// With fewer nodes, the batches would be about as many calls as they save.
constexpr size_t kMinRelayedNodeCount = 32;
constexpr Duration kRelayInterval = 250ms;

/// A node's open connections can outlive the certificate that it presents to new clients.
Status check_node_certificate(const proto::HeartbeatRequest& heartbeat) {
  const int64_t expiry = heartbeat.certificate_expiry_unix_seconds();
  if (expiry == 0 || std::time(nullptr) < expiry) return {};
  report_expired_server(heartbeat.machine());
  return make_error(ErrorCode::kFailedPrecondition, "the certificate of machine={} has expired",
                    heartbeat.machine());
}

}  // namespace

HeartbeatService::HeartbeatService(const CoordinatorContext& context,
                                   const EtcdSupervisor& supervisor, const AccessService& access,
                                   const MonotonicClock& clock)
    : context_(context),
      supervisor_(supervisor),
      access_(access),
      relay_monitor_(clock, kRelayThresholds),
      calls_(context.session.get_rpc_client()),
      relay_task_(kRelayInterval, [this] {
        relay_heartbeats();
        probe_overdue_nodes(context_.registry, calls_, kNodeProbeTimeout);
      }) {
  context.server.add_async_method<proto::HeartbeatRequest>(
      Access::kServerOnly, [this](proto::HeartbeatRequest request, const auto& call) {
        const auto response = answer_heartbeat(std::move(request));
        response ? call->send_response(*response) : call->send_error(response.get_error());
      });
  context.server.add_async_method<proto::RelayHeartbeatsRequest>(
      Access::kServerOnly, [this](const proto::RelayHeartbeatsRequest& request, const auto& call) {
        for (const proto::HeartbeatRequest& heartbeat : request.heartbeats()) {
          context_.registry.record_relayed_heartbeat(heartbeat);
        }
        call->send_response(proto::Empty());
      });
}

Result<proto::HeartbeatResponse> HeartbeatService::answer_heartbeat(
    proto::HeartbeatRequest request) {
  FIDELIS_TRY(check_node_certificate(request));
  FIDELIS_TRY(context_.registry.record_heartbeat(request));
  proto::HeartbeatResponse response;
  response.set_revision(context_.catalog.get_snapshot()->get_revision());
  for (std::string& address : supervisor_.get_coordinator_addresses()) {
    response.add_coordinator_addresses(std::move(address));
  }
  response.set_access_list_digest(access_.get_confirmed_digest());
  const MutexLock lock(mutex_);
  response.set_is_relaying(is_relaying_);
  if (request.needs_relay()) *batch_.add_heartbeats() = std::move(request);
  return response;
}

void HeartbeatService::relay_heartbeats() {
  VoterSet voters = supervisor_.get_voter_set();
  const size_t quorum_count = voters.get_quorum_count();
  std::vector<std::string>& peers = voters.coordinator_addresses;
  const bool is_voter = std::erase(peers, context_.config.advertise_address) != 0;
  const bool offers_relay = is_voter && context_.registry.count_contacts() >= kMinRelayedNodeCount;
  std::erase(peers, "");

  const size_t reached_count = std::ranges::count_if(
      peers, [&](const std::string& address) { return !relay_monitor_.is_down(address); });
  MutexLock lock(mutex_);
  is_relaying_ = offers_relay && reached_count + 1 >= quorum_count;
  const proto::RelayHeartbeatsRequest batch = std::exchange(batch_, {});
  lock.unlock();

  // An empty batch finds out which voters can be reached.
  if (!offers_relay && batch.heartbeats().empty()) return;
  for (const std::string& address : peers) {
    calls_.start_call<proto::Empty>(address, batch, kRelayThresholds.down_inactivity,
                                    [this, address](auto response) {
                                      if (response) relay_monitor_.record_response(address);
                                    });
  }
}

}  // namespace fidelis
