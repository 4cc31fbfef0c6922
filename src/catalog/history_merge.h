#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/result.h"
#include "catalog/epoch_policy.h"
#include "proto/catalog.pb.h"
#include "proto/manifest.pb.h"

namespace fidelis {

/// The last value that events wrote to each key.
using EventValues = std::map<std::string, std::string>;

/// How often a history has withdrawn each name, by hash_sample_name().
using WithdrawalCounts = std::unordered_map<uint64_t, int>;

/// What the merge compares of a manifest. It outlives the manifest's erasure.
struct ManifestSummary {
  std::string content_digest;
  /// Both by sample index.
  std::vector<uint64_t> name_hashes;
  std::map<uint32_t, uint32_t> long_name_sizes;
};

/// Applies the writes of `event` to `values`.
void replay_event(const proto::CatalogEvent& event, EventValues& values);

/// Returns the batches in any state, in commit order.
std::vector<proto::BatchRecord> list_batch_records(const EventValues& values);

/// Whether a recovery has ended with `event`.
bool ends_recovery(const proto::CatalogEvent& event);

/// Returns, by attempt ID, the `commit_sequence` that each batch had before any recovery has
/// committed it again.
std::map<uint64_t, uint64_t> find_first_commits(std::span<const proto::CatalogEvent> events);

/// Fails unless two batches that no ingest has compared can be in one matrix.
using BatchComparison =
    std::function<Status(const proto::Manifest& manifest, const proto::Manifest& earlier)>;

struct MergedHistory {
  /// Whether `events` has committed the batch, even if it was withdrawn later.
  bool has_commit(const proto::BatchRecord& record) const;
  /// Whether a restore has added `record` as withdrawn. Its `commit_sequence` is then that of the
  /// restore, and it has never had its name or its samples in this cluster.
  bool is_imported_withdrawal(const proto::BatchRecord& record) const;
  /// Returns an empty manifest when no record holds it.
  proto::Manifest load_manifest(const proto::BatchRecord& record) const;
  /// Also finds that of a withdrawn batch, and of an erased manifest. Cached.
  const ManifestSummary& summarize_manifest(const proto::BatchRecord& record) const;
  /// Returns the hashes of the names that were withdrawn from `record`, and not yet from `former`.
  std::set<uint64_t> list_withdrawn_hashes(const proto::BatchRecord& record,
                                           const proto::BatchRecord& former = {}) const;
  /// Returns the sequence of the last event that writes `key`, which is in `values`.
  uint64_t find_last_write(const std::string& key) const;
  /// Returns the indexes of the samples of `batch` whose names were withdrawn from `record`.
  std::vector<uint32_t> find_withdrawn_names(const proto::BatchRecord& record,
                                             const proto::BatchRecord& batch) const;
  /// Returns why `record` cannot join the committed batch `other`. A batch without a manifest has
  /// no conflict, and cannot be restored.
  Status compare_batches(const proto::BatchRecord& record, const proto::BatchRecord& other) const;
  /// Unless `values` has `record`, inserts an event that writes it before the last event.
  void record_batch(const proto::BatchRecord& record);

  /// May be empty.
  BatchComparison comparison;
  /// By attempt ID, the contigs and site groups that compare_batches() has loaded.
  mutable std::map<uint64_t, proto::Manifest> contig_manifests = {};
  /// From sequence 1 on. The last one has no writes, and opens the new epoch.
  std::vector<proto::CatalogEvent> events;
  EventValues values;
  /// `values` before the events of the other histories.
  EventValues kept_values;
  /// The highest counts of the histories that are merged so far.
  WithdrawalCounts withdrawal_counts;
  /// Manifests, their replacements and gene annotations by PagedValue.digest.
  std::map<std::string, std::string> paged_contents;
  /// The PagedValue.digest of each committed manifest of any history, by attempt ID.
  std::map<uint64_t, std::string> manifest_digests;
  /// By PagedValue.digest.
  mutable std::map<std::string, ManifestSummary> manifest_summaries;
  /// Batches whose withdrawals have another order in some history, so that the number of them which
  /// a stripe has erased says nothing.
  std::set<uint64_t> reordered_attempt_ids;
  /// By attempt ID, the records whose manifest or stripes are not those in `values`.
  std::map<uint64_t, std::vector<proto::BatchRecord>> other_commits;
  /// The `absent_sequences` of the previous recovery.
  std::set<uint64_t> former_absent_sequences;
  /// For the last event, which lacks them since restoring the batches can add more.
  std::set<uint64_t> absent_sequences;
  /// Changes that the result lacks.
  std::vector<std::string> losses;
  /// Changes that it has in another form.
  std::vector<std::string> warnings;
};

/// Makes one history for `epoch_number` out of the distinct event `records`; no I/O.
///
/// The history of the latest event is kept as it is. The changes of every other event are repeated
/// after it, in events that name their origin (catalog/change_merge.h). Of two equally late events,
/// the earlier one in `records` is preferred. `watermark` reveals missing records at the end.
/// Where an event has no `previous_digest`, `history_names` (those of the HistoryRecords) decide
/// which event precedes it.
MergedHistory merge_histories(std::vector<proto::EventRecord> records, CatalogPosition watermark,
                              uint32_t epoch_number,
                              const std::set<std::string>& history_names = {},
                              BatchComparison comparison = {});

}  // namespace fidelis
