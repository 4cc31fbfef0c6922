#include "catalog/lost_events.h"

#include <algorithm>

#include "catalog/event_history.h"
#include "catalog/history_merge.h"

namespace fidelis {

std::vector<uint64_t> list_lost_sequences(std::span<const proto::CatalogEvent> events) {
  std::vector<uint64_t> sequences;
  for (size_t index = 0; index < events.size(); ++index) {
    if (!is_placeholder(events[index])) continue;
    const auto later_events = events.subspan(index + 1);
    // In every release, the recovery that inserts a placeholder ends with an event without writes.
    const bool precedes_recovery =
        std::ranges::any_of(later_events, [](const proto::CatalogEvent& event) {
          return is_placeholder(event) || ends_recovery(event);
        });
    const auto is_former_recovery = [&](const proto::CatalogEvent& event) {
      return std::ranges::count(event.former_recovery_sequences(), events[index].sequence()) != 0;
    };
    if (!precedes_recovery || std::ranges::any_of(later_events, is_former_recovery)) continue;
    // Only a recovery of 0.1.0 stayed in epoch 0, so this event was the last at the upgrade.
    const proto::CatalogEvent& next = later_events.front();
    if (next.epoch_number() == 0 && next.previous_digest() == compute_event_digest(events[index]))
      continue;
    sequences.push_back(events[index].sequence());
  }
  return sequences;
}

}  // namespace fidelis
