#include "executor/cost_model.h"

#include <algorithm>
#include <cmath>

#include "executor/tuning.h"

namespace fidelis {

ReadCost estimate_read_cost(const RankedSource& ranked, double fraction, const SourceLoad& load) {
  const double page_bytes = fraction * ranked.page_bytes;
  // A node reads across the gaps that cost less than a seek.
  const double disk_bytes = std::min(page_bytes + (ranked.range_count * load.seek_bytes),
                                     std::max(page_bytes, ranked.span_bytes) + load.seek_bytes);
  const double sent_bytes = ranked.runs_on_node ? 0 : page_bytes;
  const double decode_seconds = page_bytes / tuning::kDecodeBytesPerSecond;

  const double node_cpu_seconds =
      (sent_bytes / tuning::kSendBytesPerSecond) + (ranked.runs_on_node ? decode_seconds : 0);
  const double client_seconds =
      (sent_bytes / tuning::kLinkBytesPerSecond) + (ranked.runs_on_node ? 0 : decode_seconds);
  const auto estimate_time = [&](double read_count) {
    constexpr double kMaxSeconds = 1e6;
    const double node_seconds =
        ((load.backlog_bytes + (read_count * disk_bytes)) / load.disk_bytes_per_second) +
        node_cpu_seconds;
    return convert_from_seconds(std::min(
        kMaxSeconds, (node_seconds * std::max(1.0, load.active_user_count)) + client_seconds));
  };
  // The longest of n exponentially distributed times is about 1 + ln n times their mean.
  return {estimate_time(ranked.chunk_count), ranked.chunk_count * page_bytes,
          estimate_time(1 + std::log(ranked.chunk_count))};
}

double estimate_gain(Duration remaining_time, const ReadCost& cost, Duration base_latency) {
  return convert_to_seconds(remaining_time) / convert_to_seconds(base_latency + cost.time);
}

}  // namespace fidelis
