#pragma once

#include <memory>
#include <string>
#include <vector>

#include "executor/source_read.h"
#include "rpc/retry_policy.h"

namespace fidelis {

/// A slot and the ways to read it, which the reads of one GroupPlan share.
struct SlotSources {
  std::shared_ptr<SlotState> state;
  /// The cheapest first.
  std::vector<RankedSource> ranking;
  /// Names the batch and the region in errors.
  std::shared_ptr<const std::string> description;
};

/// A slot's stripe index, and the node, version and generation of its two chunks.
using ChunkPlacements = std::array<uint64_t, 7>;

/// Reads from a slot until some source succeeds. It starts with the cheapest healthy source, moves
/// on after a failure, races the next source against a stalled or slow one, and refreshes the
/// locations between rounds. When no source is left it fails the scan. Destroying it cancels it.
class SlotRead : public TimedRead, public std::enable_shared_from_this<SlotRead> {
 public:
  static std::shared_ptr<SlotRead> start_read(FetchContext& context,
                                              std::shared_ptr<const SlotSources> sources,
                                              ReadPlan plan = {});

  SlotRead(FetchContext& context, std::shared_ptr<const SlotSources> sources, ReadPlan plan);

  /// Null until the read has succeeded.
  const std::shared_ptr<const SlotData>& get_data() const { return data_; }

  /// Allows a hedged read on slowness. A prefetch that nothing waits for yet is not worth one.
  void mark_blocking_output() { is_blocking_output_ = true; }

  bool check_progress(TimePoint now) override;

 private:
  /// Returns the cheapest source that this round has not tried, or null. A fallback is one that is
  /// not healthy.
  const RankedSource* find_next_source(bool accepts_fallback);
  /// Returns the healthy, untried source of the least expected time, or null.
  const RankedSource* find_fastest_source(const RankedSource* excluded);
  /// Returns 0 unless one node has the chunk of `source`.
  uint32_t get_node_id(Source source) const;
  bool is_untried(Source source) const;
  bool is_healthy(Source source);
  /// Returns the fastest source instead of `cheapest` if the node of that is much slower.
  const RankedSource* avoid_slow_node(const RankedSource* cheapest);
  void advance_read();
  void cancel_needless_attempts();
  /// Returns the share of the selection that one read takes. A long one is read in windows.
  double estimate_window_fraction() const;
  ReadCost estimate_cost(const RankedSource& ranked) const;
  /// Whether `next` reads no more bytes than `current`, or reads them from idle disks. On busy
  /// ones, they would only lower the capacity.
  bool has_spare_capacity(const RankedSource& current, const RankedSource& next) const;
  void hedge_straggler(TimePoint now);
  void start_source(Source source);
  void finish_source(Source source, Result<SlotData> data);
  void record_error(Source source, const Error& error);
  void request_record(TimePoint min_time);
  void apply_record(Result<std::shared_ptr<const LocatedStripe>> record);
  void apply_renewal(const Status& status);
  void finish_round();
  void end_read();
  void fail_scan(const Error& error);

  FetchContext& context_;
  const std::shared_ptr<const SlotSources> sources_;
  SlotState& state_;
  const ReadPlan plan_;
  std::shared_ptr<const SlotData> data_;
  /// The read that gave `data_`, whose last pages the next read of the slot reuses.
  std::shared_ptr<RangeRead> range_read_;
  bool has_ended_ = false;
  /// Oldest first.
  std::vector<std::shared_ptr<SourceRead>> attempts_;
  bool is_blocking_output_ = false;
  /// Whether the later attempts were started because the first had stalled.
  bool is_racing_stall_ = false;
  bool is_waiting_for_record_ = false;
  bool has_refreshed_record_ = false;
  TimePoint record_request_time_;
  /// Of the latest record that had a new version, until a node lacks that version.
  std::optional<TimePoint> version_request_time_;

  uint32_t round_index_ = 0;
  Backoff backoff_;
  uint8_t tried_source_mask_ = 0;
  /// The locations to which `tried_source_mask_` applies.
  ChunkPlacements tried_placements_;
  std::vector<Error> round_errors_;
  /// Set between rounds.
  std::optional<TimePoint> next_round_time_;
  /// Set when the first round has failed.
  TimePoint deadline_;
};

}  // namespace fidelis
