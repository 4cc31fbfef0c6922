#include "ingest/damage_query.h"

namespace fidelis {

Result<uint64_t> visit_lost_slots(Session& session, bool includes_sample_names,
                                  const std::function<void(proto::LostSlot&)>& visit_slot) {
  proto::ListDamageRequest request;
  request.set_includes_sample_names(includes_sample_names);
  for (uint64_t revision = 0;;) {
    auto page = FIDELIS_TRY(session.call_coordinator<proto::ListDamageResponse>(request, 60s));
    if (revision == 0) revision = page.revision();
    for (proto::LostSlot& slot : *page.mutable_slots()) visit_slot(slot);
    if (page.next_attempt_id() == 0) return revision;
    request.set_first_attempt_id(page.next_attempt_id());
    request.set_first_stripe_index(page.next_stripe_index());
  }
}

Result<std::vector<proto::LostSlot>> list_lost_slots(Session& session) {
  std::vector<proto::LostSlot> slots;
  FIDELIS_TRY(visit_lost_slots(session, /*includes_sample_names=*/false,
                               [&](proto::LostSlot& slot) { slots.push_back(std::move(slot)); }));
  return slots;
}

}  // namespace fidelis
