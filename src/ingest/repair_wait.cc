#include "ingest/repair_wait.h"

#include <utility>

namespace fidelis {
namespace {

/// Covers the election of a maintenance leader.
constexpr Duration kStatusTimeout = 15s;

uint64_t count_repaired_chunks(const proto::RepairStatus& repair) {
  return repair.repaired_data().chunk_count() + repair.repaired_parity().chunk_count();
}

}  // namespace

bool RepairMonitor::detect_progress(const proto::ClusterStatus& status) {
  const proto::RepairStatus& repair = status.repair();
  const auto previous = std::exchange(previous_repair_, repair);
  // A commit also waits for the moves and the second layout that let its stripes survive a rack.
  const auto count_placed_chunks = [](const proto::RepairStatus& totals) {
    return totals.moved().chunk_count() + totals.transposed().chunk_count();
  };
  const uint64_t placed_count = count_placed_chunks(repair);
  if (status.rack_violation_count() != 0 && placed_count != 0 &&
      (!previous || placed_count != count_placed_chunks(*previous))) {
    return true;
  }
  const bool has_missing_chunks = status.missing_chunk_count() != 0;
  const uint64_t repaired_count = count_repaired_chunks(repair);
  // The transfers may be those of other batches, which cannot help an unreadable stripe.
  const bool is_running = has_missing_chunks && repair.active_transfer_count() != 0 &&
                          status.unreadable_stripe_count() == 0;
  if (!previous) return is_running || (has_missing_chunks && repaired_count != 0);
  // The totals restart at 0 with each leader.
  return (repaired_count != 0 && repaired_count != count_repaired_chunks(*previous)) ||
         (is_running && repair.failed_transfer_count() <= previous->failed_transfer_count());
}

bool RepairMonitor::detect_progress(Session& session) {
  const auto status =
      session.call_coordinator<proto::ClusterStatus>(proto::GetStatusRequest(), kStatusTimeout);
  return status && detect_progress(*status);
}

}  // namespace fidelis
