#include "query/scan/pipeline/batch_context.h"

namespace fidelis {

std::shared_ptr<SlotState> BatchContext::get_slot_state(const proto::LocatedSlot& located) {
  std::weak_ptr<SlotState>& weak_state = slot_states_[&located];
  if (auto state = weak_state.lock()) return state;
  // Not make_shared, whose memory the expired weak pointer would keep.
  std::shared_ptr<SlotState> state = std::make_unique<SlotState>(
      SlotState{plan.batch, located.stripe_index(), located.slot_index(), located.slot()});
  weak_state = state;
  return state;
}

std::shared_ptr<SlotRead> BatchContext::start_index_read(
    const std::shared_ptr<const SlotSources>& sources) {
  std::weak_ptr<SlotRead>& weak_read = sources->state->index_reads[sources->ranking.front().source];
  if (auto read = weak_read.lock()) return read;
  auto read = SlotRead::start_read(fetch, sources);
  weak_read = read;
  return read;
}

}  // namespace fidelis
