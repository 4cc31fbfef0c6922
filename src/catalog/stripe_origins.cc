#include "catalog/stripe_origins.h"

#include <ranges>

#include "base/byte_io.h"
#include "base/digest.h"
#include "catalog/part_set.h"
#include "model/record_span.h"
#include "proto/stripe_origins.pb.h"

namespace fidelis {
namespace {

/// An entry takes up to 15 bytes, and EventLog::append_event() accepts 700 KiB.
constexpr int kMaxEntryCount = 1 << 15;

std::string make_origins_prefix(uint64_t attempt_id) {
  return fmt::format("stripe_origins/{:016x}/", attempt_id);
}

/// `origins` has only its owner. `recorded_indexes` need no entry.
Transaction make_origins_write(const Batch& batch, proto::StripeOrigins origins,
                               const auto& stripe_indexes,
                               const std::set<uint32_t>& recorded_indexes) {
  for (const uint32_t index : stripe_indexes) {
    const StoredStripe* stripe = batch.find_stripe(index);
    if (stripe == nullptr || stripe->has_writer_id || recorded_indexes.contains(index)) continue;
    proto::StripeOrigins::Entry& entry = *origins.add_entries();
    entry.set_stripe_index(index);
    entry.set_origin_id(compute_origin_id(stripe->parse_stripe()));
    if (origins.entries_size() == kMaxEntryCount) break;
  }
  if (origins.entries().empty()) return {};
  // The value determines the key, so a merge of histories has no conflict.
  const std::string value = origins.SerializeAsString();
  return Transaction().put_value(make_origins_prefix(batch.record.attempt_id()) +
                                     compute_digest(view_as_bytes(value)).format_hex(),
                                 value);
}

/// Returns the stripes that have an ID of the manifest of `batch`, or of one of `writer_ids`.
std::set<uint32_t> list_recorded_indexes(const CatalogSnapshot& snapshot, const Batch& batch,
                                         const std::set<uint64_t>& writer_ids) {
  std::set<uint32_t> indexes;
  for (const KeyValue* stored :
       snapshot.list_values(make_origins_prefix(batch.record.attempt_id()))) {
    const auto origins = snapshot.parse_value<proto::StripeOrigins>(stored->key);
    if (origins.has_writer_id() ? writer_ids.contains(origins.writer_id())
                                : origins.manifest_digest() == batch.record.manifest().digest()) {
      for (const auto& entry : origins.entries()) indexes.insert(entry.stripe_index());
    }
  }
  return indexes;
}

/// Ignores the batch name, which a merge may have changed, and the ends that an erasure removes.
bool is_manifest_digest(const MergedHistory& history, const std::string& digest,
                        proto::Manifest manifest) {
  proto::BatchRecord record;
  record.mutable_manifest()->set_digest(digest);
  proto::Manifest recorded = history.load_manifest(record);
  recorded.set_batch_name(manifest.batch_name());
  erase_block_ends(recorded);
  erase_block_ends(manifest);
  return recorded.SerializeAsString() == manifest.SerializeAsString();
}

}  // namespace

uint64_t compute_origin_id(const proto::Stripe& stripe) {
  if (stripe.origin_id() != 0) return stripe.origin_id();
  Bytes content;
  append_fixed(content, stripe.attempt_id());
  append_fixed(content, stripe.stripe_index());
  for (const proto::Slot& slot : stripe.slots()) {
    // A scrub can replace the parity.
    if (slot.kind() == proto::SLOT_KIND_PARITY) continue;
    append_fixed(content, std::array{static_cast<uint32_t>(slot.kind()), slot.site_group_index(),
                                     slot.sample_group_index()});
    append_bytes(content, view_as_bytes(slot.primary().digest()));
  }
  const Digest digest = compute_digest(content);
  return ByteReader(digest.bytes).read_fixed<uint64_t>();
}

Transaction find_missing_origins(const CatalogSnapshot& snapshot, const Batch& batch) {
  proto::StripeOrigins origins;
  if (batch.is_committed()) {
    if (batch.manifest->part_digests().empty()) return {};
    const auto& writer_ids = batch.manifest->part_writer_ids();
    origins.set_manifest_digest(batch.record.manifest().digest());
    return make_origins_write(
        batch, origins, std::views::iota(size_t{0}, batch.stripes.size()),
        list_recorded_indexes(snapshot, batch, {writer_ids.begin(), writer_ids.end()}));
  }
  const std::optional<PartSet> parts = PartSet::load_parts(snapshot, batch.record.attempt_id());
  if (!parts) return {};
  for (const auto& [part_index, part] : parts->finished_parts) {
    origins.set_writer_id(part.writer().writer_id());
    Transaction transaction =
        make_origins_write(batch, origins, part.writer().stripe_indexes(),
                           list_recorded_indexes(snapshot, batch, {origins.writer_id()}));
    if (!transaction.puts.empty()) return transaction;
  }
  return {};
}

StripeOriginIds list_origin_ids(const MergedHistory& history, uint64_t attempt_id,
                                const std::set<uint64_t>& writer_ids,
                                const proto::Manifest* manifest) {
  const std::string prefix = make_origins_prefix(attempt_id);
  StripeOriginIds origin_ids;
  for (const auto& [key, value] : history.values) {
    proto::StripeOrigins origins;
    if (!key.starts_with(prefix) || !origins.ParseFromString(value)) continue;
    const bool is_owner =
        origins.has_writer_id()
            ? writer_ids.contains(origins.writer_id())
            : manifest != nullptr &&
                  is_manifest_digest(history, origins.manifest_digest(), *manifest);
    if (!is_owner) continue;
    for (const auto& entry : origins.entries())
      origin_ids[entry.stripe_index()].insert(entry.origin_id());
  }
  return origin_ids;
}

}  // namespace fidelis
