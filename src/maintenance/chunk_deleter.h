#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>
#include <utility>

#include "base/mutex.h"
#include "catalog/catalog_snapshot.h"
#include "maintenance/call_group.h"
#include "model/record_content.h"
#include "proto/catalog.pb.h"
#include "proto/stripe.pb.h"

namespace fidelis {

/// The only sender of DeleteChunksRequest. Its arguments come from the catalog and may be wrong, so
/// it deletes only what the nodes themselves show to be unneeded. Thread-safe; the methods block.
class ChunkDeleter {
 public:
  /// Returns "" for an unknown node.
  using AddressLookup = std::function<std::string(uint32_t node_id)>;
  /// As AttemptEvidence::confirm_record().
  using RecordCheck = std::function<Status(const proto::BatchRecord&)>;

  ChunkDeleter(CallGroup& calls, AddressLookup find_address, RecordCheck check_record)
      : calls_(calls),
        find_address_(std::move(find_address)),
        check_record_(std::move(check_record)) {}

  /// Succeeds once the nodes hold the abort or the withdrawals in `record`. An erasure needs this
  /// before it rewrites a stripe, because a complete new version lets the old one be deleted.
  Status confirm_record(const proto::BatchRecord& record);

  /// Deletes every chunk of an aborted or withdrawn attempt from `node_ids`, after
  /// confirm_record(), and erases `contents` from their event records.
  Status delete_attempt(const proto::BatchRecord& record, const std::set<uint32_t>& node_ids,
                        const std::set<RecordContent>& contents = {},
                        bool allows_record_deletion = false);

  /// Has `node_ids` erase the block ends of `contents`, which no recovery needs.
  Status replace_contents(const std::set<uint32_t>& node_ids,
                          const std::set<RecordContent>& contents, bool allows_record_deletion);

  /// Deletes the copies that `tombstones` cover if every primary of `stripe` exists without them.
  /// Concurrent calls with contradictory records, from any processes, leave one complete stripe.
  /// After an error, some of the copies may have been deleted. For tombstones of replaced
  /// versions, up to 3 `omitted_slot_indexes` need not exist, which leaves a readable stripe.
  Status delete_surplus_chunks(const proto::Stripe& stripe,
                               std::span<const proto::Tombstone> tombstones,
                               const std::set<uint32_t>& omitted_slot_indexes = {});

  /// Whether `tombstone` names a readable copy of another part writer than that of `stripe`.
  Result<bool> is_foreign_copy(const proto::Stripe& stripe, const proto::Tombstone& tombstone);

  /// Deletes copies of the stripes that the committed `batch` has abandoned, after
  /// confirm_record() and `check_catalog`, which may be empty.
  Status delete_abandoned_chunks(const Batch& batch, std::span<const proto::Tombstone> tombstones,
                                 const std::function<Status()>& check_catalog = {});

  /// Marks the copies, and deletes them if `check_deletion`, which must consult the nodes, then
  /// succeeds.
  Status delete_copies(std::span<const proto::Tombstone> tombstones,
                       const std::function<Status()>& check_deletion);

 private:
  Status retain_primaries(const proto::Stripe& stripe,
                          const std::set<uint32_t>& omitted_slot_indexes);
  /// `requests` is by node ID. Waits for all responses, and returns the first error.
  template <typename Request>
  Status send_requests(const std::map<uint32_t, Request>& requests);

  CallGroup& calls_;
  const AddressLookup find_address_;
  const RecordCheck check_record_;
  /// Held during `check_record_`, so that the jobs of one erasure share one check.
  Mutex mutex_;
  /// The last serialized record that passed, by attempt ID.
  std::map<uint64_t, std::string> confirmed_records_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
