#include "etcd/coordinator_probe.h"

#include "etcd/etcd_config.h"
#include "etcd/membership_policy.h"

namespace fidelis {

bool CoordinatorProbe::detect_isolation(const proto::Membership& membership,
                                        const std::vector<proto::SupervisorReport>& peer_reports) {
  int failure_count = 0;
  for (const proto::SupervisorReport& report : peer_reports) {
    if (find_member(membership, report.candidate().supervisor_address()) == nullptr) continue;
    const std::string& address = report.candidate().coordinator_address();
    Link& link = links_[address];
    if (link.call.valid() && link.call.wait_for(0s) == std::future_status::ready) {
      const auto reply = link.call.get();
      link.has_failed = !reply && RpcClient::is_transport_error(address, reply.get_error()) &&
                        !reply.has_code(ErrorCode::kBusy) && !reply.has_code(ErrorCode::kTimeout);
    }
    if (!link.call.valid()) {
      link.call = client_->submit_call<proto::GetMembershipResponse>(
          address, proto::GetMembershipRequest(), {.waits_for_slow_server = true});
    }
    failure_count += link.has_failed;
  }
  return failure_count >= kQuorumCount;
}

}  // namespace fidelis
