#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace fidelis {

// The keys of docs/internals/format/catalog.md. Other components keep theirs under other prefixes.

/// Holds a proto::AcceptedDamage.
inline const std::string kAcceptedDamageKey = "maintenance/accepted_damage";
/// Holds the PagedValue of the gene annotation.
inline const std::string kAnnotationKey = "genes/annotation";
inline const std::string kAnnotationPagePrefix = "genes/pages/";
inline const std::string kBatchPrefix = "batches/";
/// Holds the `drained_machines` of a proto::MaintenanceSettings.
inline const std::string kDrainsKey = "maintenance/drains";
inline const std::string kEventPrefix = "events/";
inline const std::string kFreezePrefix = "freezes/";
inline const std::string kHeadKey = "head";
inline const std::string kLeasePrefix = "leases/";
/// Holds a proto::MaintenanceLeader.
inline const std::string kMaintenanceLeaderKey = "maintenance/leader";
inline const std::string kNodePrefix = "nodes/";
inline const std::string kPartPrefix = "parts/";
inline const std::string kPartPlanSuffix = "plan";
/// Holds `is_paused` of proto::MaintenanceSettings. Unlike kDrainsKey it is in no event, since a
/// pause must take effect without writable disks. The watermark has a copy.
inline const std::string kPauseKey = "maintenance/settings";
/// Rewritten with each key of make_ploidy_key(), make_record_kinds_key() and make_block_ends_key().
inline const std::string kPloidyRevisionKey = "ploidy_revision";
/// While it exists, the catalog is neither read nor written except by recovery. Its value says why.
inline const std::string kRecoveryKey = "recovery";
/// A running recovery keeps rewriting it.
inline const std::string kRecoveryLeaseKey = "recovery_lease";
inline const std::string kRevocationPrefix = "revocations/";
inline const std::string kStripePrefix = "stripes/";
inline const std::string kUserPrefix = "users/";

inline std::string make_batch_key(uint64_t attempt_id) {
  return fmt::format("{}{:016x}", kBatchPrefix, attempt_id);
}
inline std::string make_event_key(uint64_t sequence) {
  return fmt::format("{}{:010}", kEventPrefix, sequence);
}
/// Exists exactly while the attempt is ingesting; each renewal rewrites it.
inline std::string make_lease_key(uint64_t attempt_id) {
  return fmt::format("{}{:016x}", kLeasePrefix, attempt_id);
}
inline std::string make_manifest_prefix(uint64_t attempt_id) {
  return fmt::format("manifests/{:016x}/", attempt_id);
}
/// Holds the PagedValue of a compressed Manifest with only `measured_ploidies`. It is deleted with
/// the batch's manifest.
inline std::string make_ploidy_key(uint64_t attempt_id) {
  return make_manifest_prefix(attempt_id) + "ploidies";
}
/// Holds a Manifest with only `record_kinds`. It is deleted with the batch's manifest.
inline std::string make_record_kinds_key(uint64_t attempt_id) {
  return make_manifest_prefix(attempt_id) + "record_kinds";
}
/// Holds the BlockEnds of a batch. It is deleted with the batch's manifest.
inline std::string make_block_ends_key(uint64_t attempt_id) {
  return make_manifest_prefix(attempt_id) + "block_ends";
}
/// Holds the PagedValue that is read instead of the one whose pages were under `key_prefix`.
inline std::string make_replacement_key(const std::string& key_prefix) {
  return key_prefix + "replacement";
}
inline std::string make_node_key(uint32_t node_id) {
  return fmt::format("{}{:010}", kNodePrefix, node_id);
}
inline std::string make_page_key(const std::string& key_prefix, uint32_t page_index) {
  return fmt::format("{}{:06}", key_prefix, page_index);
}
inline std::string make_stripe_prefix(uint64_t attempt_id) {
  return fmt::format("{}{:016x}/", kStripePrefix, attempt_id);
}
inline std::string make_stripe_key(uint64_t attempt_id, uint32_t stripe_index) {
  return fmt::format("{}{:08}", make_stripe_prefix(attempt_id), stripe_index);
}

/// The keys of an attempt that is ingested in parts. They exist until its commit or abort.
struct PartKeys {
  explicit PartKeys(uint64_t attempt_id)
      : prefix(fmt::format("{}{:016x}/", kPartPrefix, attempt_id)) {}

  std::string make_finished_key(uint32_t part_index) const {
    return fmt::format("{}{:04}", finished_prefix, part_index);
  }
  /// Exists until the writer finishes or is fenced; each renewal rewrites it.
  std::string make_lease_key(uint64_t writer_id) const {
    return fmt::format("{}leases/{:016x}", prefix, writer_id);
  }

  std::string prefix;
  std::string allocation = prefix + "allocation";
  std::string finished_prefix = prefix + "finished/";
  std::string page_prefix = prefix + "pages/";
  std::string plan = prefix + kPartPlanSuffix;
};

}  // namespace fidelis
