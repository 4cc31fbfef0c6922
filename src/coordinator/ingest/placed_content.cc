#include "coordinator/ingest/placed_content.h"

#include "base/digest.h"
#include "catalog/batch_transitions.h"
#include "catalog/catalog_keys.h"
#include "catalog/restripe_state.h"

namespace fidelis {
namespace {

std::string make_placement_key(const proto::Stripe& stripe) {
  return fmt::format("{}{:08}", make_placement_prefix(stripe.attempt_id()), stripe.stripe_index());
}

/// Covers every field that a placement does not change.
std::string compute_stripe_digest(proto::Stripe stripe) {
  stripe.clear_generation();
  for (proto::Slot& slot : *stripe.mutable_slots()) {
    slot.mutable_primary()->clear_node_id();
    slot.mutable_primary()->clear_generation();
  }
  return compute_digest(view_as_bytes(stripe.SerializeAsString())).serialize_bytes();
}

Status check_placed_content(const CatalogSnapshot& snapshot, const proto::Stripe& stripe) {
  const KeyValue* placed = snapshot.find_value(make_placement_key(stripe));
  if (placed == nullptr || placed->value == compute_stripe_digest(stripe)) return {};
  return make_error(ErrorCode::kAlreadyExists,
                    "stripe_index={} of attempt_id={:016x} was placed with other content",
                    stripe.stripe_index(), stripe.attempt_id());
}

}  // namespace

Status reserve_placed_content(Catalog& catalog, const CatalogSnapshot& snapshot,
                              const proto::Stripe& stripe) {
  FIDELIS_TRY(check_unrecorded_stripe(snapshot, stripe));
  const std::string key = make_placement_key(stripe);
  if (snapshot.find_value(key) != nullptr) return check_placed_content(snapshot, stripe);
  FIDELIS_TRY(catalog.commit_transaction(
      require_writable_batch(*snapshot.find_batch(stripe.attempt_id()))
          .require_revision(make_stripe_key(stripe.attempt_id(), stripe.stripe_index()), 0)
          .require_revision(key, 0)
          .put_value(key, compute_stripe_digest(stripe))));
  return {};
}

Status release_placed_content(const CatalogSnapshot& snapshot, const proto::Stripe& stripe,
                              Transaction& transaction) {
  FIDELIS_TRY(check_placed_content(snapshot, stripe));
  const std::string key = make_placement_key(stripe);
  transaction.require_revision(key, snapshot.get_mod_revision(key)).delete_key(key);
  return {};
}

Status check_unrecorded_stripe(const CatalogSnapshot& snapshot, const proto::Stripe& stripe) {
  const Batch* batch = FIDELIS_TRY(get_writable_batch(snapshot, stripe));
  if (batch->find_stripe(stripe.stripe_index()) == nullptr) return {};
  return make_error(ErrorCode::kAlreadyExists, "stripe_index={} of attempt_id={:016x} is recorded",
                    stripe.stripe_index(), stripe.attempt_id());
}

}  // namespace fidelis
