#include "catalog/block_ends.h"

#include <algorithm>
#include <bit>

#include "catalog/catalog_keys.h"
#include "catalog/restripe_state.h"
#include "model/record_span.h"

namespace fidelis {
namespace {

/// A greater one stands for an unlimited bound.
constexpr uint8_t kMaxExponent = 32;

std::optional<proto::BlockEnds> find_current_ends(const CatalogSnapshot& snapshot,
                                                  const proto::BatchRecord& record) {
  const KeyValue* entry = snapshot.find_value(make_block_ends_key(record.attempt_id()));
  proto::BlockEnds ends;
  if (entry == nullptr || !ends.ParseFromString(entry->value) ||
      std::cmp_not_equal(ends.withdrawn_sample_count(), record.withdrawn_sample_indexes_size()) ||
      ends.writer_id() != record.current_stripes().writer_id()) {
    return std::nullopt;
  }
  return ends;
}

}  // namespace

bool apply_block_ends(const CatalogSnapshot& snapshot, const proto::BatchRecord& record,
                      proto::Manifest& manifest) {
  if (!record.withdrawn_sample_indexes().empty()) erase_block_ends(manifest);
  redact_block_ends(manifest);
  if (std::ranges::none_of(manifest.site_groups(), &proto::SiteGroup::has_erased_ends))
    return false;
  const std::optional<proto::BlockEnds> ends = find_current_ends(snapshot, record);
  if (!ends) return true;
  size_t span_index = 0;
  for (proto::SiteGroup& group : *manifest.mutable_site_groups()) {
    for (proto::SiteSpan& span : *group.mutable_spans()) {
      if (span_index == ends->overhang_exponents().size()) return true;
      const auto exponent = static_cast<uint8_t>(ends->overhang_exponents()[span_index++]);
      if (exponent <= kMaxExponent)
        span.set_max_end(span.last_position() + (int64_t{1} << exponent));
    }
  }
  return true;
}

bool has_outdated_block_ends(const CatalogSnapshot& snapshot, const Batch& batch) {
  if (!batch.has_erased_ends || !batch.is_committed()) return false;
  const proto::BatchRecord& record = batch.record;
  return snapshot.find_value(make_replacement_key(record.manifest().key_prefix())) == nullptr ||
         (snapshot.find_value(make_block_ends_key(record.attempt_id())) != nullptr &&
          !find_current_ends(snapshot, record));
}

bool needs_block_ends(const CatalogSnapshot& snapshot, const Batch& batch) {
  if (!batch.has_erased_ends || !batch.is_committed() || find_current_ends(snapshot, batch.record))
    return false;
  const int withdrawn_count = batch.record.withdrawn_sample_indexes_size();
  for (uint32_t index = 0; withdrawn_count != 0 && index < batch.stripes.size(); ++index) {
    const StoredStripe* stripe = find_current_stripe(batch, index);
    if (stripe != nullptr && std::ranges::any_of(stripe->data_slots, &SlotExtent::is_site) &&
        (std::cmp_less(stripe->erased_sample_count, withdrawn_count) ||
         !stripe->has_redacted_fields)) {
      return false;
    }
  }
  return true;
}

proto::BlockEnds make_block_ends(const proto::BatchRecord& record,
                                 google::protobuf::RepeatedPtrField<proto::SiteGroup> groups) {
  proto::BlockEnds ends;
  ends.set_withdrawn_sample_count(record.withdrawn_sample_indexes_size());
  ends.set_writer_id(record.current_stripes().writer_id());
  for (proto::SiteGroup& group : groups) {
    round_max_ends(group);
    for (const proto::SiteSpan& span : group.spans()) {
      const uint64_t overhang = static_cast<uint64_t>(span.max_end()) - span.last_position();
      ends.mutable_overhang_exponents()->push_back(static_cast<char>(std::bit_width(overhang - 1)));
    }
  }
  return ends;
}

}  // namespace fidelis
