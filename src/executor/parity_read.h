#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "executor/fetch_context.h"
#include "executor/parity_decode.h"

namespace fidelis {

/// Reads ranges of a slot's primary chunk from the same ranges of k other slots, and of one more
/// as a check while the stripe has one to spare. A member that fails, stalls or is slow is
/// replaced by another. Ranges whose sources exceed FetchContext::parity_budget are read in parts,
/// one at a time. Destroying the read cancels it.
class ParityRead : public TimedRead, public std::enable_shared_from_this<ParityRead> {
 public:
  /// `callback` runs as a later event. Errors: kUnavailable when a member that is needed may
  /// return; otherwise kCorruption or the error of a member.
  static std::shared_ptr<ParityRead> start_read(FetchContext& context,
                                                std::shared_ptr<const LocatedStripe> record,
                                                uint32_t slot_index, std::vector<ByteRange> ranges,
                                                FragmentsCallback callback,
                                                const ChunkAccess& access = {});

  ParityRead(FetchContext& context, std::shared_ptr<const LocatedStripe> record,
             uint32_t slot_index, std::vector<ByteRange> ranges, FragmentsCallback callback,
             const ChunkAccess& access);

  /// Whether the read depends on a node that has failed or become unresponsive.
  bool is_stalled() const { return is_stalled_; }

  bool check_progress(TimePoint now) override;

 private:
  /// One stored copy of a slot's primary: the chunk itself, or a site chunk's replica.
  struct Member {
    ChunkLocation location;
    bool is_started = false;
    /// Null unless pending.
    std::shared_ptr<RangeRead> read;
    bool is_hedged = false;
  };

  /// Moves the next part of `remaining_ranges_` to `ranges_`, and lists its members.
  void prepare_part();
  void advance_read();
  size_t count_expected_sources() const;
  bool is_slot_covered(uint32_t slot_index) const;
  Member* find_next_member(bool accepts_suspect_node);
  void start_members(size_t source_count, bool accepts_suspect_node);
  void start_member(Member& member);
  void finish_member(size_t member_index, Result<ChunkFragments> fragments);
  void start_decode();
  void finish_part(Result<ChunkFragments> fragments);
  void finish_read(Result<ChunkFragments> fragments);

  FetchContext& context_;
  const std::shared_ptr<const LocatedStripe> record_;
  const uint32_t slot_index_;
  const ChunkAccess access_;
  const std::vector<ByteRange> requested_ranges_;
  std::deque<ByteRange> remaining_ranges_;
  /// With several parts, the concatenation of `requested_ranges_`, and how much of it is decoded.
  Buffer output_;
  size_t output_size_bytes_ = 0;
  /// The current part, and its size in one member.
  std::vector<ByteRange> ranges_;
  uint64_t size_bytes_ = 0;
  FragmentsCallback callback_;
  std::vector<Member> members_;
  std::vector<ParitySource> sources_;
  std::optional<Error> member_error_;
  ByteBudget::Reservation reservation_;
  bool is_fetching_ = true;
  bool is_stalled_ = false;
};

/// Returns a call of recover_chunk() for the primary of `slot_index`, which may run on any thread.
/// It reads no chunk of a suspect node, and fails with kUnavailable if those were needed.
std::function<Result<RecoveredChunk>()> make_recovery_task(FetchContext& context,
                                                           const LocatedStripe& record,
                                                           uint32_t slot_index,
                                                           TransferOptions options);

}  // namespace fidelis
