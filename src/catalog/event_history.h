#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog_snapshot.h"
#include "catalog/epoch_policy.h"
#include "etcd/transaction.h"

// The chain of CatalogEvents; no I/O.

namespace fidelis {

inline constexpr std::string_view kEventRecordPrefix = "event.";
/// Precedes the key of a batch whose manifest is in the record of a later event than its commit's.
inline const std::string kLateEventPrefix = "late_events/";

bool has_write(const proto::CatalogEvent& event, const std::string& key);

std::vector<proto::BatchRecord> list_batch_writes(const proto::CatalogEvent& event);

/// Whether a recovery has inserted `event` in place of one whose record was lost.
bool is_placeholder(const proto::CatalogEvent& event);

/// Whether the record of `event`, which writes `batch`, is the one for the batch's manifest.
bool publishes_manifest(const proto::CatalogEvent& event, const proto::BatchRecord& batch);

/// Whether a complete record of `event` has `paged_content`.
bool publishes_content(const proto::CatalogEvent& event);

/// Covers the event's history too, through its `previous_digest`.
std::string compute_event_digest(const proto::CatalogEvent& event);

/// Returns "event.SEQUENCE.DIGEST".
std::string make_record_name(const proto::CatalogEvent& event);

/// Returns an event without writes that follows `previous`, which is empty for the first event.
proto::CatalogEvent make_next_event(const proto::CatalogEvent& previous, uint32_t epoch_number);

/// Adds the writes that store `event` as the last one.
void add_last_event(const proto::CatalogEvent& event, Transaction& transaction);

/// In order of sequence.
std::vector<proto::CatalogEvent> list_events(const CatalogSnapshot& snapshot);

CatalogPosition get_position(const CatalogSnapshot& snapshot);
/// Adds the records that `event`, whose own is `record_name`, accounts for.
void add_to_summary(const proto::CatalogEvent& event, const std::string& record_name,
                    CatalogSummary& summary);
CatalogSummary summarize_catalog(const CatalogSnapshot& snapshot);

}  // namespace fidelis
