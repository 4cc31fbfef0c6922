#include "catalog/event_consistency.h"

#include <gtest/gtest.h>

#include "catalog/catalog_keys.h"
#include "catalog/event_history.h"
#include "catalog/snapshot_builder.h"

namespace fidelis {
namespace {

using Values = std::map<std::string, std::string>;

const std::vector<std::string> kEventKeys = {make_batch_key(1), "freezes/a", "users/a"};

/// Returns the keys after each of kEventKeys has been written by `event_count` events.
Values make_values(uint32_t event_count) {
  Values values;
  proto::CatalogEvent event;
  proto::BatchRecord record;
  record.set_attempt_id(1);
  for (uint32_t sequence = 1; sequence <= event_count; ++sequence) {
    record.add_withdrawn_sample_indexes(sequence);
    Transaction transaction;
    event = make_next_event(event, 0);
    for (const std::string& key : kEventKeys) {
      proto::CatalogWrite& write = *event.add_writes();
      write.set_key(key);
      write.set_value(values[key] = record.SerializeAsString());
    }
    add_last_event(event, transaction);
    for (const Transaction::Put& put : transaction.puts) values[put.key] = put.value;
  }
  return values;
}

Status check_values(const Values& values) {
  SnapshotBuilder builder;
  for (const auto& [key, value] : values) FIDELIS_TRY(builder.apply_change({{key, value, 1}}));
  return check_event_consistency(*FIDELIS_TRY(builder.build_snapshot(1)));
}

TEST(EventConsistency, EarlierValueIsRefusedExceptDuringARecovery) {
  EXPECT_TRUE(check_values(make_values(2)));
  for (const std::string& key : {kEventKeys[0], kEventKeys[1], kEventKeys[2], kHeadKey}) {
    Values values = make_values(2);
    values[key] = make_values(1).at(key);
    EXPECT_TRUE(check_values(values).has_code(ErrorCode::kCorruption)) << key;
    values[std::string(kRecoveryKey)] = "";
    EXPECT_TRUE(check_values(values)) << key;
  }
}

}  // namespace
}  // namespace fidelis
