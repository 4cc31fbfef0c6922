#pragma once

#include <span>

#include "catalog/history_merge.h"

namespace fidelis {

/// `events` are those of one history, in order.
WithdrawalCounts count_withdrawals(std::span<const proto::CatalogEvent* const> events,
                                   const MergedHistory& merged);

/// Counts the batches that each name is withdrawn from.
WithdrawalCounts count_withdrawn_names(const EventValues& values, const MergedHistory& merged);

}  // namespace fidelis
