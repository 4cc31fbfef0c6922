#include "query/scan/pipeline/batch_context.h"

namespace fidelis {

std::shared_ptr<SlotState> BatchContext::get_slot_state(const proto::LocatedSlot& located) {
  return share_slot_state(*plan.batch, located, slot_states_[&located]);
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
