#include "catalog/withdrawal_counts.h"

#include <algorithm>
#include <map>
#include <unordered_set>
#include <utility>

#include "catalog/batch_origins.h"
#include "catalog/catalog_keys.h"
#include "catalog/change_merge.h"
#include "catalog/event_history.h"
#include "catalog/value_parsing.h"

namespace fidelis {
namespace {

/// A page (catalog/name_hash_pages.h) repeats the names of its batch.
bool is_page_of_batch(const proto::BatchRecord& record) {
  return record.state() == proto::BATCH_STATE_ABORTED && !record.repeats_withdrawal();
}

/// Returns the ID of the batch whose withdrawals `record` has, if `event` imports it. Otherwise
/// that is its attempt ID.
uint64_t find_batch_id(const proto::CatalogEvent& event, const proto::BatchRecord& record) {
  const auto write = std::ranges::find(event.writes(), make_origin_key(record.attempt_id()),
                                       &proto::CatalogWrite::key);
  if (write == event.writes().end()) return record.attempt_id();
  const auto origin = parse_message<proto::BatchOrigin>(write->value());
  if (origin.source_batch_id() != 0) return origin.source_batch_id();
  return origin.batch_id() != 0 ? origin.batch_id() : record.attempt_id();
}

}  // namespace

WithdrawalCounts count_withdrawals(std::span<const proto::CatalogEvent* const> events,
                                   const MergedHistory& merged) {
  WithdrawalCounts counts;
  EventValues values;
  uint32_t open_epoch_number = 0;
  // By the ID of each imported batch. A restore imports its withdrawn names as a page first.
  std::map<uint64_t, std::unordered_set<uint64_t>> counted_hashes;
  for (const proto::CatalogEvent* event : events) {
    // An import writes the record and its origin.
    if (event->writes_size() < 2) continue;
    for (const proto::BatchRecord& record : list_batch_writes(*event)) {
      const uint64_t batch_id = find_batch_id(*event, record);
      if (batch_id != record.attempt_id()) counted_hashes.try_emplace(batch_id);
    }
  }
  for (const proto::CatalogEvent* event : events) {
    if (ends_recovery(*event)) open_epoch_number = event->epoch_number();
    for (const proto::CatalogWrite& write : event->writes()) {
      if (!write.key().starts_with(kBatchPrefix)) continue;
      const auto former =
          parse_message<proto::BatchRecord>(std::exchange(values[write.key()], write.value()));
      const auto record = parse_message<proto::BatchRecord>(write.value());
      // A recovery repeats a withdrawal in any number of batches.
      const bool is_repeated =
          event->epoch_number() != open_epoch_number || is_page_of_batch(record);
      const auto counted = counted_hashes.find(find_batch_id(*event, record));
      for (const uint64_t hash : merged.list_withdrawn_hashes(record, former)) {
        if (is_repeated && counts.contains(hash)) continue;
        if (counted == counted_hashes.end() || counted->second.insert(hash).second) ++counts[hash];
      }
    }
  }
  return counts;
}

WithdrawalCounts count_withdrawn_names(const EventValues& values, const MergedHistory& merged) {
  WithdrawalCounts counts;
  for (const proto::BatchRecord& record : list_batch_records(values)) {
    const bool is_page = is_page_of_batch(record);
    // A name tombstone repeats the names of its batch, and is counted instead.
    for (const uint64_t hash : merged.list_withdrawn_hashes(
             record, parse_value<proto::BatchRecord>(values, make_name_tombstone_key(record))))
      counts[hash] += is_page ? 0 : 1;
  }
  for (auto& [hash, count] : counts) {
    count = std::max(1, count);
  }
  return counts;
}

}  // namespace fidelis
