#pragma once

#include <array>
#include <deque>
#include <memory>
#include <stop_token>
#include <vector>

#include "executor/chunk_recovery.h"
#include "executor/parity_read.h"
#include "executor/source_choice.h"
#include "executor/task_parts.h"
#include "rpc/retry_policy.h"

namespace fidelis {

class SlotRead;

/// What a scan knows about one slot. Its reads share it.
struct SlotState {
  const ScanBatch* batch = nullptr;
  /// These two change once a read has found that a restripe has moved the slot.
  uint32_t stripe_index = 0;
  uint32_t slot_index = 0;
  /// The latest known chunks and locations.
  proto::Slot slot;
  /// Null until a read has needed it; then `slot` is taken from it.
  std::shared_ptr<const LocatedStripe> record;
  /// By digest, so that they do not depend on the client's cache.
  std::map<Digest, OpenedIndex> indexes;
  /// By the source that they try first.
  std::map<Source, std::weak_ptr<SlotRead>> index_reads;
  /// Of the planned ranges of the primary and of the secondary. A SlotRead keeps one alive.
  std::array<std::weak_ptr<RangeRead>, 2> latest_reads;
  /// The primary that `slot` describes, once Source::kRecovery has rebuilt it.
  Buffer recovered_chunk;
  /// Bit i is set once Source i has failed permanently at the current locations.
  uint8_t failed_source_mask = 0;
  /// Until then, reads count their grant as renewed. A record has just shown a new version of the
  /// slot, and its reply has checked the scan's snapshot, as a renewal would.
  TimePoint grant_renewal_end_time;
};

/// Returns the state that `shared` refers to, which it first creates if that has expired.
std::shared_ptr<SlotState> share_slot_state(const ScanBatch& batch,
                                            const proto::LocatedSlot& located,
                                            std::weak_ptr<SlotState>& shared);

/// Verified bytes of one of a slot's chunks, or the result of a task on it.
struct SlotData {
  Source source = Source::kPrimary;
  Digest digest;
  /// Empty if the node has used its own index.
  OpenedIndex index;
  ChunkFragments fragments;
  /// Replaces `fragments` once the ReadPlan's task has run.
  std::optional<TaskResult> task_result;
};

/// Returns the sorted, disjoint ranges to read from the chunk that has the given index.
using PlanFunction = std::function<Result<std::vector<ByteRange>>(const OpenedIndex&)>;

struct ReadPlan {
  /// With neither this nor `make_task`, only the index is read, unless the source runs tasks.
  PlanFunction plan_ranges;
  /// As in ReadOrder.
  double output_fraction = 0;
  /// Returns the task for a source that runs on its node. Any other source, and a node that
  /// declines, gives the ranges of `plan_ranges`; without that function, the client runs the task.
  std::function<std::shared_ptr<const proto::TileTask>()> make_task;
  uint64_t estimated_result_bytes = 0;
  /// The first read of a selection trims its heads, and the last its tails.
  EdgeTrim trim;
  /// If set, it runs as an event once the read has succeeded or failed.
  std::function<void()> end_callback;
  /// Whether every source but the secondary gives the task's result, because its pages are too
  /// large.
  bool requires_task_on_primary = false;

  bool reads_only_index() const { return !plan_ranges && !make_task; }
};

/// One attempt to read a slot from one source: a task on its node, or else the index unless it is
/// cached, then the planned ranges. It keeps the slot's version from its start, so the two always
/// match. A parity source asks the stripe's decoder nodes in turn, and then decodes in the client.
/// Destroying it cancels it.
class SourceRead : public TimedRead, public std::enable_shared_from_this<SourceRead> {
 public:
  using Callback = std::function<void(Result<SlotData>)>;

  /// Source::kParity and Source::kRecovery need `state.record`. The references must outlive it.
  SourceRead(FetchContext& context, SlotState& state, const RankedSource& source,
             const ReadOrder& order, const ReadPlan& plan, Callback callback);
  ~SourceRead() override;

  /// The callback runs as a later event.
  void start_read();

  Source get_source() const { return data_.source; }
  /// The pending or finished read of a direct source, else null.
  const std::shared_ptr<RangeRead>& get_range_read() const { return range_read_; }
  /// The same, or its task.
  const NodeRead* get_node_read() const;
  /// Whether it waits for a node that has failed or become unresponsive.
  bool is_stalled() const;

  /// Replaces a decoder node that has become unresponsive, and repeats a task that cannot be
  /// declined.
  bool check_progress(TimePoint now) override;

 private:
  using Step = void (SourceRead::*)(Result<ChunkFragments>);

  /// Whether a node serves the read, from its disk or by reconstruction.
  bool is_served_by_node() const { return location_.node_id != 0 || is_direct(data_.source); }
  const NodeRead* find_pending_read() const;
  /// Takes the next healthy decoder node, or else the client. Returns false if it has no grant.
  bool choose_decoder();
  void load_grant();
  /// For the stripe's other chunks, from which the client reconstructs this one.
  ChunkAccess make_direct_access() const;
  void apply_renewal(const Status& status);
  void start_first_step();
  void fail_read(const Error& error);
  void fetch_ranges(std::vector<ByteRange> ranges, Step next_step, ReadOrder order = {});
  void finish_node_task(TaskOutcome outcome);
  void fetch_index();
  void start_recovery();
  void finish_recovery(Result<RecoveredChunk> recovered);
  void open_index(Result<ChunkFragments> fragments);
  void fetch_planned_ranges();
  Result<std::vector<ByteRange>> plan_ranges() const;
  /// Decoded bytes have no page checksums, and their later reader cannot take another source.
  Status verify_decoded_ranges(const ChunkFragments& fragments) const;
  /// Has the stripe scrubbed if `error` may be due to wrong parity.
  void report_wrong_parity(const Error& error);
  void finish_read(Result<ChunkFragments> fragments);
  void finish_task(Result<TaskResult> result);
  bool runs_task_on_pages() const {
    return plan_.make_task && (!plan_.plan_ranges || requires_task_);
  }

  FetchContext& context_;
  SlotState& state_;
  const bool requires_task_;
  const bool runs_on_node_;
  const ReadOrder order_;
  const ReadPlan& plan_;
  const Callback callback_;
  const std::shared_ptr<const LocatedStripe> record_;
  const proto::Chunk chunk_;
  /// Its node is 0 while the client reconstructs the chunk.
  ChunkLocation location_;
  /// The decoder nodes that have not been tried.
  std::deque<uint32_t> decoder_node_ids_;
  size_t failed_decoder_count_ = 0;
  SlotGrant grant_;
  bool has_requested_grant_ = false;
  /// Counts the restarts, so that the reads from before one are ignored.
  uint32_t restart_count_ = 0;
  /// Set while a declined task waits to be sent again.
  std::optional<TimePoint> retry_time_;
  size_t decline_count_ = 0;
  Backoff backoff_;
  Buffer recovered_chunk_;
  /// The planned ranges of Source::kParity.
  std::vector<ByteRange> decoded_ranges_;
  SlotData data_;
  /// Of FetchContext::task_input_budget.
  ByteBudget::Reservation reservation_;
  std::optional<TaskParts> task_parts_;
  std::shared_ptr<TaskRead> task_read_;
  std::shared_ptr<RangeRead> range_read_;
  std::shared_ptr<ParityRead> parity_read_;
  std::stop_source stop_source_;
};

}  // namespace fidelis
