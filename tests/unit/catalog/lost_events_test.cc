#include "catalog/lost_events.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "catalog/event_history.h"

namespace fidelis {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Each character is an event: 'w' a write of 0.1.0, 'W' one of a later release, '-' an empty
/// event of epoch 0, '?' a write that is lost, and 'R' the end of a later release's recovery.
std::vector<uint64_t> list_losses(std::string_view kinds) {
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
  return list_lost_sequences(events);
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
