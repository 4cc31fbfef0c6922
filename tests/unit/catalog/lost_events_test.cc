#include "catalog/lost_events.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "catalog/event_history.h"
#include "catalog/history_merge.h"

namespace fidelis {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Each character is an event: 'w' a write of 0.1.0, 'W' one of a later release, '-' an empty
/// event of epoch 0, '?' a write that is lost, and 'R' the end of a later release's recovery.
std::vector<proto::CatalogEvent> make_events(std::string_view kinds) {
  std::vector<proto::CatalogEvent> events;
  proto::CatalogEvent event;
  uint32_t epoch_number = 0;
  for (const char kind : kinds) {
    event = make_next_event(event, epoch_number += kind == 'R');
    if (kind == 'w' || kind == '-') event.clear_previous_digest();
    if (kind != '-' && kind != 'R') event.add_writes()->set_key("key");
    proto::CatalogEvent placeholder;
    placeholder.set_sequence(event.sequence());
    events.push_back(kind == '?' ? placeholder : event);
  }
  return events;
}

std::vector<uint64_t> list_losses(std::string_view kinds) {
  return list_lost_sequences(make_events(kinds));
}

/// Here, '?' has no record.
std::vector<uint64_t> list_losses_after_recovery(std::string_view kinds, uint32_t epoch_number) {
  std::vector<proto::EventRecord> records;
  for (const proto::CatalogEvent& event : make_events(kinds)) {
    if (kinds[event.sequence() - 1] != '?') *records.emplace_back().mutable_event() = event;
  }
  return list_lost_sequences(merge_histories(records, {0, kinds.size()}, epoch_number).events);
}

/// Regression test for D98.
TEST(LostEvents, LaterRecoveryMakesNoLossOfACompleteOne) {
  EXPECT_THAT(list_losses_after_recovery("w-w", 1), IsEmpty());
  EXPECT_THAT(list_losses_after_recovery("w-wW", 1), IsEmpty());
  EXPECT_THAT(list_losses_after_recovery("w?w", 1), ElementsAre(2));
  EXPECT_THAT(list_losses_after_recovery("w-w-w", 1), ElementsAre(2));
  EXPECT_THAT(list_losses_after_recovery("w-w?w", 1), ElementsAre(2, 4));
  // An interrupted recovery of epoch 1 may have stored a placeholder.
  EXPECT_THAT(list_losses_after_recovery("w-w", 2), ElementsAre(2));
}

/// Regression test for D98.
TEST(LostEvents, CompleteRecoveryOfTheFirstReleaseIsNoLoss) {
  for (const char* kinds : {"ww-", "ww-w", "ww-wW", "ww-WR"}) {
    EXPECT_THAT(list_losses(kinds), IsEmpty()) << kinds;
  }
  EXPECT_THAT(list_losses("w-W?WR"), ElementsAre(4));
}

TEST(LostEvents, PlaceholderOfAnyReleaseIsALoss) {
  for (const char* kinds : {"w-w-", "w--W", "w-wR", "W?WR", "W-RW"}) {
    EXPECT_THAT(list_losses(kinds), ElementsAre(2)) << kinds;
  }
}

}  // namespace
}  // namespace fidelis
