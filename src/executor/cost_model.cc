#include "executor/cost_model.h"

#include <algorithm>

#include "executor/tuning.h"

namespace fidelis {

ReadCost estimate_read_cost(const RankedSource& ranked, double fraction, const SourceLoad& load) {
  const double page_bytes = fraction * ranked.page_bytes;
  const double chunk_count = is_direct(ranked.source) ? 1 : kParityCostFactor;
  const double disk_bytes = chunk_count * (page_bytes + (ranked.range_count * load.seek_bytes));
  const double sent_bytes = ranked.runs_on_node ? 0 : page_bytes;
  const double decode_seconds = page_bytes / tuning::kDecodeBytesPerSecond;

  const double node_seconds = ((load.backlog_bytes + disk_bytes) / load.disk_bytes_per_second) +
                              (sent_bytes / tuning::kSendBytesPerSecond) +
                              (ranked.runs_on_node ? decode_seconds : 0);
  const double client_seconds =
      (sent_bytes / tuning::kLinkBytesPerSecond) + (ranked.runs_on_node ? 0 : decode_seconds);
  constexpr double kMaxSeconds = 1e6;
  const double seconds = (node_seconds * std::max(1.0, load.active_user_count)) + client_seconds;
  return {convert_from_seconds(std::min(kMaxSeconds, seconds)), chunk_count * page_bytes};
}

double estimate_gain(Duration remaining_time, const ReadCost& cost, Duration base_latency) {
  return convert_to_seconds(remaining_time) / convert_to_seconds(base_latency + cost.time);
}

}  // namespace fidelis
