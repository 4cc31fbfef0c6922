#include "cluster/leader_choice.h"

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

#include "base/result.h"
#include "cluster/timeouts.h"

namespace fidelis {
namespace {

struct FaultInfo {
  std::string_view description;
  /// Zero for a fault whose detection already takes several observations.
  Duration delay{};
};

FaultInfo get_fault_info(LeaderFault fault) {
  using enum LeaderFault;
  switch (fault) {
    case kSlowDisk:
      return {"its disk is slow"};
    case kDrained:
      return {"it is to be replaced"};
    case kFailingTransfers:
      return {"its transfers fail", kMaintenanceTransferDelay};
    case kFewerMachines:
      return {"it reaches far fewer machines", kMaintenanceTransferDelay};
    case kNoRepairTarget:
      return {"it reaches too few writable machines", kMaintenanceTransferDelay};
    case kUnreachableMachines:
      return {"it reaches too few machines", kMaintenanceTransferDelay};
    case kNoStandby:
      return {"no standby reaches it", kEtcdTransferDelay};
    case kPacketLoss:
      return {"its large packets are lost"};
    case kNoVotingMajority:
      return {"too few of its followers can vote", kEtcdTransferDelay};
    case kBlocksJoin:
      return {"a joining member cannot end its term", kEtcdTransferDelay};
    case kUnsupervised:
      return {"its supervisor does not report", kReportLifetime};
    case kRemoved:
      return {"it is being removed"};
    case kDown:
      return {"no probe reaches it"};
  }
  return {};
}

uint32_t get_mask(LeaderFault fault) { return 1U << static_cast<unsigned>(fault); }

}  // namespace

std::string_view describe_fault(LeaderFault fault) { return get_fault_info(fault).description; }

void LeaderCandidate::set_fault(LeaderFault fault, bool is_present) {
  faults = is_present ? faults | get_mask(fault) : faults & ~get_mask(fault);
}

bool LeaderCandidate::has_fault(LeaderFault fault) const { return (faults & get_mask(fault)) != 0; }

const LeaderCandidate* choose_leader(std::span<const LeaderCandidate> candidates,
                                     std::string_view leader) {
  if (candidates.empty()) return nullptr;
  return &*std::ranges::min_element(candidates, {}, [&](const LeaderCandidate& candidate) {
    return std::tuple(candidate.faults, candidate.name != leader, candidate.cost);
  });
}

std::optional<LeaderFault> LeaderHysteresis::update_candidates(
    std::span<const LeaderCandidate> candidates, std::string_view leader, TimePoint now) {
  if (std::exchange(leader_, leader) != leader) timer_ = {};
  const auto incumbent = std::ranges::find(candidates, leader, &LeaderCandidate::name);
  FIDELIS_CHECK(incumbent != candidates.end());
  const uint32_t faults = incumbent->faults & ~choose_leader(candidates, leader)->faults;
  const Duration duration = timer_.update_condition(faults != 0, now);
  if (faults == 0) return std::nullopt;
  const auto fault = static_cast<LeaderFault>(std::bit_width(faults) - 1);
  if (duration < get_fault_info(fault).delay) return std::nullopt;
  timer_ = {};
  return fault;
}

}  // namespace fidelis
