#include "catalog/withdrawal_counts.h"

#include <algorithm>
#include <utility>

#include "catalog/catalog_keys.h"
#include "catalog/change_merge.h"
#include "catalog/value_parsing.h"

namespace fidelis {
namespace {

/// A page (catalog/name_hash_pages.h) repeats the names of its batch.
bool is_page_of_batch(const proto::BatchRecord& record) {
  return record.state() == proto::BATCH_STATE_ABORTED && !record.repeats_withdrawal();
}

}  // namespace

WithdrawalCounts count_withdrawals(std::span<const proto::CatalogEvent* const> events,
                                   const MergedHistory& merged) {
  WithdrawalCounts counts;
  EventValues values;
  uint32_t open_epoch_number = 0;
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
      for (const uint64_t hash : merged.list_withdrawn_hashes(record, former)) {
        if (!is_repeated || !counts.contains(hash)) ++counts[hash];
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
