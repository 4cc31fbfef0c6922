#include "maintenance/attempt_collector.h"

#include <algorithm>

#include "base/failpoint.h"
#include "base/log.h"

namespace fidelis {
namespace {

constexpr Duration kDeletionTimeout = 10min;
/// Leaves time for the next inventory.
constexpr Duration kRetryInterval = 1s;

}  // namespace

void AttemptCollector::update_remainders(std::span<const uint32_t> changed_node_ids) {
  if (std::exchange(has_new_attempt_, false)) {
    for (const auto& [node_id, inventory] : inventories_.get_nodes()) check_node(node_id);
  } else {
    for (const uint32_t node_id : changed_node_ids) check_node(node_id);
  }
}

void AttemptCollector::check_node(uint32_t node_id) {
  Remainder remainder;
  for (const uint64_t attempt_id : removed_attempt_ids_) {
    const size_t chunk_count = inventories_.find_node(node_id)->count_attempt_chunks(attempt_id);
    if (chunk_count != 0) remainder.request.add_removed_attempt_ids(attempt_id);
    remainder.chunk_count += chunk_count;
  }
  remainders_.erase(node_id);
  if (remainder.chunk_count != 0) remainders_.emplace(node_id, std::move(remainder));
}

void AttemptCollector::start_deletions(const CatalogSnapshot& snapshot) {
  for (const auto& [node_id, remainder] : remainders_) {
    const proto::NodeRecord* node = snapshot.find_node(node_id);
    if (node == nullptr || !inventories_.find_node(node_id)->is_reachable() ||
        Clock::now() < request_times_[node_id]) {
      continue;
    }
    request_times_[node_id] = TimePoint::max();
    hit_failpoint("maintenance_before_reclaim");
    calls_.start_call<proto::Empty>(
        node->address(), remainder.request, kDeletionTimeout, [this, id = node_id](auto response) {
          if (!response) {
            log_warning("cannot delete removed attempts: node_id={}: {}", id,
                        response.get_error().message);
          }
          events_.post_event([this, id] {
            request_times_[id] = Clock::now() + kRetryInterval;
            poller_.request_poll(id);
          });
        });
  }
}

uint64_t AttemptCollector::count_remaining_chunks() const {
  uint64_t chunk_count = 0;
  for (const auto& [node_id, remainder] : remainders_) {
    if (!inventories_.find_node(node_id)->is_retired()) chunk_count += remainder.chunk_count;
  }
  return chunk_count;
}

bool AttemptCollector::has_due_deletion() const {
  return std::ranges::any_of(remainders_, [&](const auto& entry) {
    return inventories_.find_node(entry.first)->is_reachable();
  });
}

}  // namespace fidelis
