#include "maintenance/erasure_request.h"

#include <algorithm>

#include "catalog/withdrawal.h"
#include "matrix/private_records.h"
#include "model/stripe_record.h"
#include "operators/info_recount.h"

namespace fidelis {
namespace {

void add_site_regions(const proto::Manifest& manifest, uint32_t site_group_index,
                      proto::SlotErasure& erasure) {
  for (const proto::SiteSpan& span :
       manifest.site_groups().at(static_cast<int>(site_group_index)).spans()) {
    proto::Interval& region = *erasure.add_regions();
    region.set_contig(manifest.contigs().at(static_cast<int>(span.contig_index())).name());
    region.set_start(std::max<int64_t>(span.first_position(), 0));
    region.set_end(std::max<int64_t>(span.last_position(), 0) + 1);
  }
}

void add_tile_samples(const proto::Manifest& manifest, uint32_t sample_group_index,
                      std::span<const uint32_t> sample_indexes, proto::SlotErasure& erasure) {
  const uint32_t start = manifest.sample_group_starts().at(static_cast<int>(sample_group_index));
  const uint32_t end = manifest.sample_group_starts().at(static_cast<int>(sample_group_index + 1));
  for (const uint32_t index : sample_indexes) {
    if (index >= start && index < end) erasure.add_sample_indexes(index - start);
  }
}

/// Returns `record` with the withdrawals that are within `limit`, or already erased from `stripe`.
proto::BatchRecord select_due_withdrawals(proto::BatchRecord record, const proto::Stripe& stripe,
                                          ErasureLimit limit) {
  const auto truncate_values = [](auto& values, uint32_t max_count) {
    while (std::cmp_greater(values.size(), max_count)) values.RemoveLast();
  };
  truncate_values(*record.mutable_withdrawn_sample_indexes(),
                  std::max(limit.sample_count, stripe.erased_sample_count()));
  truncate_values(*record.mutable_erased_info_keys(),
                  std::max(limit.info_key_count, stripe.erased_info_key_count()));
  return record;
}

}  // namespace

bool has_sample_dependent_sites(const Batch& batch) {
  const proto::Manifest& manifest = *batch.manifest;
  if (may_have_private_records(manifest) || batch.record.has_carrierless_sites()) return true;
  // A record's FORMAT keys and its span may be those of a withdrawn sample.
  return has_count_key(find_count_keys(manifest)) ||
         std::ranges::any_of(manifest.format_keys(), [](const auto& key) {
           return !key.name().empty() && key.name() != "GT";
         });
}

proto::EraseStripeRequest make_erasure_request(const Batch& batch, proto::Stripe stripe,
                                               ErasureLimit limit) {
  const proto::BatchRecord record = select_due_withdrawals(batch.record, stripe, limit);
  const auto& withdrawn = record.withdrawn_sample_indexes();
  const int erased_count = std::min<int>(stripe.erased_sample_count(), withdrawn.size());
  std::vector<uint32_t> sample_indexes(withdrawn.begin() + erased_count, withdrawn.end());
  std::ranges::sort(sample_indexes);
  const proto::CountKeys keys = find_count_keys(*batch.manifest);
  const bool recounts_sites = has_sample_dependent_sites(batch);
  const bool erases_info_keys =
      std::cmp_less(stripe.erased_info_key_count(), record.erased_info_keys_size());

  proto::EraseStripeRequest request;
  for (const int32_t index : find_erased_key_indexes(*batch.manifest, record)) {
    request.add_erased_info_key_indexes(index);
  }
  for (uint32_t slot_index = 0; slot_index < get_data_slot_count(stripe); ++slot_index) {
    const proto::Slot& slot = stripe.slots(static_cast<int>(slot_index));
    proto::SlotErasure erasure;
    erasure.set_slot_index(slot_index);
    if (slot.kind() == proto::SLOT_KIND_TILE) {
      add_tile_samples(*batch.manifest, slot.sample_group_index(), sample_indexes, erasure);
    } else if (recounts_sites || erases_info_keys) {
      add_site_regions(*batch.manifest, slot.site_group_index(), erasure);
    }
    if (!erasure.sample_indexes().empty() || !erasure.regions().empty()) {
      *request.add_slots() = std::move(erasure);
    }
  }
  stripe.set_erased_info_key_count(record.erased_info_keys_size());
  *request.mutable_stripe() = std::move(stripe);
  *request.mutable_count_keys() = keys;
  request.set_batch_name(record.batch_name());
  request.set_erased_sample_count(withdrawn.size());
  return request;
}

}  // namespace fidelis
