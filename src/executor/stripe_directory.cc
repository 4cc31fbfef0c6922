#include "executor/stripe_directory.h"

#include <algorithm>

#include "executor/tuning.h"
#include "model/sample_runs.h"

namespace fidelis {
namespace {

/// Returns nothing when the batch has been withdrawn.
Result<std::optional<proto::BatchSummary>> fetch_batch_summary(Transport& transport,
                                                               const proto::Manifest& manifest) {
  proto::ListBatchesRequest request;
  request.add_batch_names(manifest.batch_name());
  auto reply = transport.list_batches(request);
  if (reply.has_code(ErrorCode::kNotFound)) return std::nullopt;
  const proto::ListBatchesResponse response = FIDELIS_TRY(reply);
  for (const proto::BatchSummary& batch : response.batches()) {
    if (batch.attempt_id() == manifest.attempt_id()) return std::optional(batch);
  }
  return std::nullopt;
}

/// An erased sample decodes as missing, and a stripe does not say which samples it has lost.
Result<bool> is_any_sample_withdrawn(Transport& transport, const proto::Manifest& manifest,
                                     std::span<const uint32_t> sample_indexes) {
  const auto batch = FIDELIS_TRY(fetch_batch_summary(transport, manifest));
  if (!batch) return true;
  const auto current_indexes = FIDELIS_TRY(decode_sample_runs(batch->sample_runs()));
  return !std::ranges::includes(current_indexes, sample_indexes);
}

uint32_t find_max_erasure_count(const proto::GetStripesResponse& response) {
  uint32_t count = 0;
  for (const proto::Stripe& stripe : response.stripes()) {
    count = std::max(count, stripe.erased_sample_count());
  }
  return count;
}

}  // namespace

Error make_batch_withdrawal_error(const ScanBatch& batch) {
  return make_error(ErrorCode::kNotFound, "batch \"{}\" has been withdrawn",
                    batch.manifest->batch_name());
}

Error make_sample_withdrawal_error() {
  return {ErrorCode::kFailedPrecondition, "a selected sample was withdrawn during the scan"};
}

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

  auto call = [transport = resources_.transport, request, manifest = batch.manifest,
               sample_indexes = batch.sample_indexes,
               checked_count = checked_erasure_counts_[&batch]]() -> Result<StripeLookup> {
    auto reply = transport->get_stripes(request);
    if (reply.has_code(ErrorCode::kNotFound) &&
        !FIDELIS_TRY(fetch_batch_summary(*transport, *manifest))) {
      return StripeLookup{.is_batch_withdrawn = true};
    }
    auto response = FIDELIS_TRY(std::move(reply));
    for (const proto::Stripe& stripe : response.stripes()) FIDELIS_TRY(validate_stripe(stripe));
    const bool has_withdrawn_samples =
        find_max_erasure_count(response) > checked_count &&
        FIDELIS_TRY(is_any_sample_withdrawn(*transport, *manifest, sample_indexes));
    return StripeLookup{std::move(response), has_withdrawn_samples};
  };
  auto deliver = [this, &batch, waiters = std::move(waiters),
                  request_time = resources_.get_time()](Result<StripeLookup> lookup) {
    const Status status = lookup ? store_lookup(batch, request_time, *lookup) : lookup.get_error();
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

Status StripeDirectory::store_lookup(const ScanBatch& batch, TimePoint request_time,
                                     StripeLookup& lookup) {
  if (lookup.is_batch_withdrawn) {
    withdrawn_batches_.insert(&batch);
    return make_batch_withdrawal_error(batch);
  }
  if (lookup.has_withdrawn_samples && names_samples_) return make_sample_withdrawal_error();
  stats_.has_withdrawn_samples |= lookup.has_withdrawn_samples;
  proto::GetStripesResponse& response = lookup.response;
  uint32_t& checked_count = checked_erasure_counts_[&batch];
  checked_count = std::max(checked_count, find_max_erasure_count(response));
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
