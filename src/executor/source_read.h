#pragma once

#include <array>
#include <memory>
#include <vector>

#include "executor/chunk_recovery.h"
#include "executor/parity_read.h"
#include "executor/source_choice.h"

namespace fidelis {

class SlotRead;

/// What a scan knows about one slot. Its reads share it.
struct SlotState {
  const ScanBatch* batch = nullptr;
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
};

/// Verified bytes of one of a slot's chunks.
struct SlotData {
  Source source = Source::kPrimary;
  Digest digest;
  OpenedIndex index;
  ChunkFragments fragments;
};

/// Returns the sorted, disjoint ranges to read from the chunk that has the given index.
using PlanFunction = std::function<Result<std::vector<ByteRange>>(const OpenedIndex&)>;

struct ReadPlan {
  /// Empty to read only the index.
  PlanFunction plan_ranges;
  /// As in ReadOrder.
  double output_fraction = 0;
};

/// One attempt to read a slot from one source: the index unless it is cached, then the planned
/// ranges. It keeps the slot's version from its start, so the two always match. Destroying it
/// cancels it.
class SourceRead : public std::enable_shared_from_this<SourceRead> {
 public:
  using Callback = std::function<void(Result<SlotData>)>;

  /// Source::kParity and Source::kRecovery need `state.record`. The references must outlive it.
  /// `amplification` is as in proto::ChunkRead.
  SourceRead(FetchContext& context, SlotState& state, Source source, uint32_t amplification,
             const ReadPlan& plan, Callback callback);
  ~SourceRead() { *is_cancelled_ = true; }

  /// The callback runs as a later event.
  void start_read();

  Source get_source() const { return data_.source; }
  /// The pending or finished read of a direct source, else null.
  const std::shared_ptr<RangeRead>& get_range_read() const { return range_read_; }
  /// Of the index or of the planned ranges, whichever is being read.
  uint64_t get_pending_bytes() const { return pending_bytes_; }
  /// Whether it waits for a node that has failed or gone silent.
  bool is_stalled() const;

 private:
  using Step = void (SourceRead::*)(Result<ChunkFragments>);

  void fetch_ranges(std::vector<ByteRange> ranges, Step next_step, ReadOrder order = {});
  void start_recovery();
  void finish_recovery(Result<RecoveredChunk> recovered);
  void open_index(Result<ChunkFragments> fragments);
  void fetch_planned_ranges();
  void finish_read(Result<ChunkFragments> fragments);

  FetchContext& context_;
  SlotState& state_;
  const uint32_t amplification_;
  const ReadPlan& plan_;
  const Callback callback_;
  const std::shared_ptr<const LocatedStripe> record_;
  const proto::Chunk chunk_;
  const ChunkLocation location_;
  Buffer recovered_chunk_;
  SlotData data_;
  uint64_t pending_bytes_ = 0;
  std::shared_ptr<RangeRead> range_read_;
  std::shared_ptr<ParityRead> parity_read_;
  const std::shared_ptr<std::atomic<bool>> is_cancelled_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace fidelis
