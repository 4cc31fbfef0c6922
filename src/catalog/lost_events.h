#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "proto/catalog.pb.h"

namespace fidelis {

/// Returns the ascending sequences of the placeholders among `events`, a whole history. Release
/// 0.1.0 ended each recovery with an equal event, which counts too unless the history rules a loss
/// out.
std::vector<uint64_t> list_lost_sequences(std::span<const proto::CatalogEvent> events);

}  // namespace fidelis
