#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <set>
#include <string>

#include "base/time.h"
#include "cluster/fault_policy.h"
#include "model/epoch_fence.h"

// How a catalog is compared with the records on the nodes, as pure functions.
// docs/internals/catalog-protocol.md has the invariants.

namespace fidelis {

/// Orders states of the catalog, also across recoveries.
struct CatalogPosition {
  uint32_t epoch_number = 0;
  uint64_t sequence = 0;
  int64_t revision = 0;

  auto operator<=>(const CatalogPosition&) const = default;
};

struct CatalogSummary {
  CatalogPosition position;
  /// Of its events, and of those that they merged from other histories.
  std::set<std::string> record_names;
  /// kRecoveryKey exists.
  bool is_refused = false;
};

/// What the nodes of one listing hold.
struct RecordSummary {
  EpochFence lowest_fence;
  EpochFence highest_fence;
  CatalogPosition watermark;
  std::set<std::string> event_record_names;
  /// Of maintenance at `watermark`.
  bool is_paused = false;
};

/// Whether `machine_count` machines include a holder of every acknowledged record, when
/// `unresponsive_count` others may hold records too.
bool has_coverage(size_t machine_count, size_t unresponsive_count);

enum class CatalogVerdict : uint8_t {
  kCurrent,
  /// A later epoch has been claimed.
  kFenced,
  /// It is the empty catalog of a new epoch.
  kUnrestored,
  /// It is an old copy, or its history lacks a record.
  kBehind,
};

/// `catalog` must have been read after `records`.
CatalogVerdict judge_catalog(const CatalogSummary& catalog, const RecordSummary& records);

struct RecoveryStep {
  enum class Kind : uint8_t {
    kNone,
    /// Claim `epoch_number` on the nodes, and start an empty etcd cluster for it.
    kStartEpoch,
    /// Repeat the claim of `epoch_number` for nodes that missed it, and list their records again.
    kExtendFence,
    /// Write the records into the empty catalog.
    kRestore,
  };
  Kind kind = Kind::kNone;
  uint32_t epoch_number = 0;
};

/// Returns a recovery's next step on a coordinator of `epoch_number`. `catalog` is null when etcd
/// cannot provide one.
RecoveryStep plan_recovery(uint32_t epoch_number, const CatalogSummary* catalog,
                           const RecordSummary& records);

inline constexpr Duration kEpochLeaseDuration = 3s;
/// A recovery waits this long after the fence. The margin is for clocks that run at other rates.
inline constexpr Duration kLeaseExpiryDelay = kEpochLeaseDuration * 11 / 10;

/// The fences that some machines reported after `start_time`.
struct FenceProbe {
  TimePoint start_time;
  size_t machine_count = 0;
  uint32_t highest_epoch_number = 0;
};

/// Whether `probe` shows that no epoch after `epoch_number` had acknowledged a change at `time`.
bool is_lease_valid(const FenceProbe& probe, uint32_t epoch_number, TimePoint time);

}  // namespace fidelis
