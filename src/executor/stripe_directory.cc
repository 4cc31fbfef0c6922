#include "executor/stripe_directory.h"

#include "executor/coordinator_call.h"
#include "executor/snapshot_token.h"
#include "executor/tuning.h"

namespace fidelis {

SlotGroups get_slot_groups(const proto::Slot& slot) {
  return {slot.site_group_index(), slot.kind() == proto::SLOT_KIND_TILE
                                       ? std::optional(slot.sample_group_index())
                                       : std::nullopt};
}

void StripeDirectory::fetch_stripe(const ScanBatch& batch, uint32_t stripe_index,
                                   const proto::Slot& slot, TimePoint min_time, Callback callback) {
  const auto found = entries_.find({&batch, stripe_index});
  if (found != entries_.end() && found->second.request_time >= min_time) {
    loop_.post_event(
        [callback = std::move(callback), record = found->second.record] { callback(record); });
    return;
  }
  queued_waiters_[&batch].emplace(stripe_index, Waiter{get_slot_groups(slot), std::move(callback)});
}

void StripeDirectory::report_missed_version(const ScanBatch& batch, Duration follow_duration) {
  follow_durations_[&batch] = std::max(follow_durations_[&batch], follow_duration);
}

void StripeDirectory::flush_requests() {
  for (auto& [batch, waiters] : std::exchange(queued_waiters_, {})) {
    while (!waiters.empty()) {
      Waiters page;
      while (!waiters.empty() && page.size() < tuning::kMaxRequestedStripeCount) {
        page.insert(waiters.extract(waiters.begin()));
      }
      send_request(*batch, std::move(page));
    }
  }
}

void StripeDirectory::send_request(const ScanBatch& batch, Waiters waiters) {
  proto::GetStripesRequest request;
  request.set_attempt_id(batch.manifest->attempt_id());
  if (const auto follow_duration = follow_durations_.extract(&batch))
    request.set_follow_milliseconds(static_cast<uint32_t>(follow_duration.mapped() / 1ms));
  for (const auto& [stripe_index, waiter] : waiters) {
    if (request.slots().empty() || request.slots().rbegin()->stripe_index() != stripe_index)
      request.add_stripe_indexes(stripe_index);
    proto::GetStripesRequest::PlannedSlot& slot = *request.add_slots();
    slot.set_stripe_index(stripe_index);
    slot.set_site_group_index(waiter.groups.first);
    if (waiter.groups.second) slot.set_sample_group_index(*waiter.groups.second);
  }

  auto call = [transport = resources_.transport, request, token = batch.token,
               stop_token = loop_.get_stop_token()]() -> Result<proto::GetStripesResponse> {
    const CoordinatorCallScope scope(stop_token);
    auto response = FIDELIS_TRY(
        SnapshotToken::check_reply(token.get(), *transport, transport->get_stripes(request)));
    for (const proto::Stripe& stripe : response.stripes()) FIDELIS_TRY(validate_stripe(stripe));
    return response;
  };
  auto deliver = [this, &batch, waiters = std::move(waiters),
                  request_time = resources_.get_time()](Result<proto::GetStripesResponse> reply) {
    const Result<Records> records = store_response(batch, request_time, std::move(reply));
    std::map<uint32_t, std::shared_ptr<const LocatedStripe>> records_by_index;
    std::map<SlotGroups, std::shared_ptr<const LocatedStripe>> records_by_groups;
    for (const auto& record : records ? *records : Records()) {
      const proto::Stripe& stripe = record->stripe;
      records_by_index[stripe.stripe_index()] = record;
      for (uint32_t index = 0; index < get_data_slot_count(stripe); ++index)
        records_by_groups[get_slot_groups(stripe.slots(static_cast<int>(index)))] = record;
    }
    for (const auto& [stripe_index, waiter] : waiters) {
      if (!records) {
        waiter.callback(records.get_error());
      } else if (records_by_index.contains(stripe_index)) {
        waiter.callback(records_by_index.at(stripe_index));
      } else if (records_by_groups.contains(waiter.groups)) {
        waiter.callback(records_by_groups.at(waiter.groups));
      } else {
        waiter.callback(
            make_error(ErrorCode::kNotFound, "no record of stripe_index={}", stripe_index));
      }
    }
  };
  loop_.offload_task(resources_.coordinator_pool, std::move(call), std::move(deliver));
}

Result<StripeDirectory::Records> StripeDirectory::store_response(
    const ScanBatch& batch, TimePoint request_time, Result<proto::GetStripesResponse> reply) {
  proto::GetStripesResponse response = FIDELIS_TRY(std::move(reply));
  fetcher_.update_nodes(response.nodes());
  const auto nodes = std::make_shared<const NodeEndpoints>(std::move(*response.mutable_nodes()));
  Records records;
  for (proto::Stripe& stripe : *response.mutable_stripes()) {
    Entry& entry = entries_[{&batch, stripe.stripe_index()}];
    if (!entry.record || entry.request_time <= request_time) {
      entry = {std::make_shared<const LocatedStripe>(LocatedStripe{std::move(stripe), nodes}),
               request_time};
    }
    records.push_back(entry.record);
  }
  return records;
}

}  // namespace fidelis
