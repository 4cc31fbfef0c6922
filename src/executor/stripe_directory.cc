#include "executor/stripe_directory.h"

#include "executor/snapshot_token.h"
#include "executor/tuning.h"

namespace fidelis {

void StripeDirectory::fetch_stripe(const ScanBatch& batch, uint32_t stripe_index,
                                   TimePoint min_time, Callback callback) {
  const auto found = entries_.find({&batch, stripe_index});
  if (found != entries_.end() && found->second.request_time >= min_time) {
    loop_.post_event(
        [callback = std::move(callback), record = found->second.record] { callback(record); });
    return;
  }
  queued_waiters_[&batch][stripe_index].push_back(std::move(callback));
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
  for (const auto& [stripe_index, callbacks] : waiters) request.add_stripe_indexes(stripe_index);

  auto call = [transport = resources_.transport, request,
               token = batch.token]() -> Result<proto::GetStripesResponse> {
    auto response = FIDELIS_TRY(
        SnapshotToken::check_reply(token.get(), *transport, transport->get_stripes(request)));
    for (const proto::Stripe& stripe : response.stripes()) FIDELIS_TRY(validate_stripe(stripe));
    return response;
  };
  auto deliver = [this, &batch, waiters = std::move(waiters),
                  request_time = resources_.get_time()](Result<proto::GetStripesResponse> reply) {
    const Status status = store_response(batch, request_time, std::move(reply));
    for (const auto& [stripe_index, callbacks] : waiters) {
      const auto found = entries_.find({&batch, stripe_index});
      for (const Callback& callback : callbacks) {
        if (!status) {
          callback(status.get_error());
        } else if (found == entries_.end()) {
          callback(make_error(ErrorCode::kNotFound, "no record of stripe_index={}", stripe_index));
        } else {
          callback(found->second.record);
        }
      }
    }
  };
  loop_.offload_task(resources_.coordinator_pool, std::move(call), std::move(deliver));
}

Status StripeDirectory::store_response(const ScanBatch& batch, TimePoint request_time,
                                       Result<proto::GetStripesResponse> reply) {
  proto::GetStripesResponse response = FIDELIS_TRY(std::move(reply));
  fetcher_.update_nodes(response.nodes());
  const auto nodes = std::make_shared<const NodeEndpoints>(std::move(*response.mutable_nodes()));
  for (proto::Stripe& stripe : *response.mutable_stripes()) {
    Entry& entry = entries_[{&batch, stripe.stripe_index()}];
    if (entry.record && entry.request_time > request_time) continue;
    entry = {std::make_shared<const LocatedStripe>(LocatedStripe{std::move(stripe), nodes}),
             request_time};
  }
  return {};
}

}  // namespace fidelis
