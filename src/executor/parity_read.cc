#include "executor/parity_read.h"

#include <algorithm>

#include "executor/tuning.h"

namespace fidelis {

std::shared_ptr<ParityRead> ParityRead::start_read(
    FetchContext& context, std::shared_ptr<const LocatedStripe> record, uint32_t slot_index,
    std::vector<ByteRange> ranges, FragmentsCallback callback, const ChunkAccess& access) {
  auto read = std::make_shared<ParityRead>(context, std::move(record), slot_index,
                                           std::move(ranges), std::move(callback), access);
  context.watch_read(read);
  context.loop->post_event(bind_weakly(*read, &ParityRead::advance_read));
  return read;
}

ParityRead::ParityRead(FetchContext& context, std::shared_ptr<const LocatedStripe> record,
                       uint32_t slot_index, std::vector<ByteRange> ranges,
                       FragmentsCallback callback, const ChunkAccess& access)
    : context_(context),
      record_(std::move(record)),
      slot_index_(slot_index),
      access_(access),
      requested_ranges_(std::move(ranges)),
      remaining_ranges_(requested_ranges_.begin(), requested_ranges_.end()),
      callback_(std::move(callback)) {
  prepare_part();
}

void ParityRead::prepare_part() {
  constexpr uint64_t kMinPartBytes = 256 << 10;
  const proto::Stripe& stripe = record_->stripe;
  const uint64_t max_size_bytes =
      std::max(kMinPartBytes, context_.parity_capacity_bytes / (get_data_slot_count(stripe) + 1));
  ranges_.clear();
  sources_.clear();
  for (size_bytes_ = 0; size_bytes_ < max_size_bytes && !remaining_ranges_.empty();) {
    ByteRange& range = remaining_ranges_.front();
    const uint64_t size = std::min<uint64_t>(range.size, max_size_bytes - size_bytes_);
    ranges_.push_back({range.offset, size});
    size_bytes_ += size;
    range = {range.offset + size, range.size - size};
    if (range.size == 0) remaining_ranges_.pop_front();
  }
  for (uint32_t index = 0; index < get_slot_count(stripe); ++index) {
    if (index == slot_index_) continue;
    const proto::Slot& slot = stripe.slots(static_cast<int>(index));
    if (ranges_.empty() || slot.primary().size_bytes() <= ranges_.front().offset) {
      sources_.push_back({index});  // Only zero padding lies in the ranges.
      continue;
    }
    for (const bool is_secondary : {false, true}) {
      const uint32_t node_id = get_chunk(slot, is_secondary).node_id();
      if (node_id == 0 || (is_secondary && slot.kind() != proto::SLOT_KIND_SITE)) continue;
      members_.push_back({{make_chunk_key(stripe, index, is_secondary),
                           get_chunk_kind(slot, is_secondary), node_id, access_}});
    }
  }
}

bool ParityRead::check_progress(TimePoint now) {
  for (Member& member : members_) {
    if (!member.read) continue;
    const RankedSource ranked{.page_bytes = static_cast<double>(size_bytes_),
                              .range_count = static_cast<double>(ranges_.size())};
    const ReadCost cost = estimate_read_cost(ranked, 1, context_.fetcher.get_source_load(0));
    const double gain = context_.estimate_hedge_gain(member.read->get_age(now), cost);
    if (gain <= tuning::kMinSwitchGain) continue;
    Member* const spare = find_next_member(false);
    if (spare == nullptr) {
      // The check is not worth a straggler, because the records have checksums of their own.
      if (sources_.size() == get_data_slot_count(record_->stripe)) member.read.reset();
    } else if (!member.is_hedged && context_.admit_hedge(member.location.node_id, gain, cost)) {
      member.is_hedged = true;
      start_member(*spare);
    }
  }
  advance_read();
  return is_fetching_ || !remaining_ranges_.empty();
}

void ParityRead::advance_read() {
  if (!is_fetching_) return;
  const size_t required_count = get_data_slot_count(record_->stripe);
  if (!reservation_) {
    if (!context_.parity_budget.has_room(0)) return;  // check_progress() tries again.
    reservation_ = context_.parity_budget.reserve_bytes(size_bytes_ * (required_count + 1));
  }
  start_members(required_count + 1, false);
  const size_t expected_count = count_expected_sources();
  if (sources_.size() >= std::clamp(expected_count, required_count, required_count + 1)) {
    return start_decode();
  }
  is_stalled_ = expected_count < required_count;
  if (!is_stalled_) return;

  // A suspicion may be wrong, and these nodes are the only chance.
  start_members(required_count, true);
  const size_t pending_count =
      std::ranges::count_if(members_, [](const Member& member) { return member.read != nullptr; });
  if (sources_.size() + pending_count >= required_count) return;
  finish_read(member_error_.value_or(Error{ErrorCode::kCorruption, "the others are lost"})
                  .add_context(fmt::format("{} readable chunks of the {} that parity needs",
                                           sources_.size() + pending_count, required_count)));
}

bool ParityRead::is_slot_covered(uint32_t slot_index) const {
  return std::ranges::count(sources_, slot_index, &ParitySource::slot_index) > 0 ||
         std::ranges::any_of(members_, [&](const Member& member) {
           return member.location.chunk.slot_index == slot_index && member.read &&
                  !member.read->is_stalled();
         });
}

size_t ParityRead::count_expected_sources() const {
  uint32_t slot_mask = 0;
  for (const ParitySource& source : sources_) slot_mask |= 1U << source.slot_index;
  for (const Member& member : members_) {
    if (member.read && !member.read->is_stalled())
      slot_mask |= 1U << member.location.chunk.slot_index;
  }
  return std::popcount(slot_mask);
}

ParityRead::Member* ParityRead::find_next_member(bool accepts_suspect_node) {
  Member* slow_member = nullptr;
  for (Member& member : members_) {
    if (member.is_started || is_slot_covered(member.location.chunk.slot_index) ||
        (!accepts_suspect_node && !context_.fetcher.is_node_healthy(member.location.node_id)))
      continue;
    if (!context_.is_delayed_by_slow_disk(member.location.node_id, ranges_)) return &member;
    if (slow_member == nullptr) slow_member = &member;
  }
  return slow_member;
}

void ParityRead::start_members(size_t source_count, bool accepts_suspect_node) {
  while (count_expected_sources() < source_count) {
    Member* const member = find_next_member(accepts_suspect_node);
    if (member == nullptr) return;
    // As in check_progress(), the check is not worth a straggler.
    if (context_.is_delayed_by_slow_disk(member->location.node_id, ranges_) &&
        count_expected_sources() >= get_data_slot_count(record_->stripe))
      return;
    start_member(*member);
  }
}

void ParityRead::start_member(Member& member) {
  const proto::Chunk& chunk = get_chunk(record_->stripe, member.location.chunk.slot_index, false);
  member.is_started = true;
  member.read = context_.fetcher.start_read(
      member.location, clip_ranges(ranges_, chunk.size_bytes()),
      bind_weakly(*this, [member_index = &member - members_.data()](
                             ParityRead& read, Result<ChunkFragments> fragments) {
        read.finish_member(member_index, std::move(fragments));
      }));
}

void ParityRead::finish_member(size_t member_index, Result<ChunkFragments> fragments) {
  Member& member = members_[member_index];
  member.read.reset();
  const uint32_t slot_index = member.location.chunk.slot_index;
  if (!fragments) {
    // Every other member would refuse the grant too.
    if (fragments.has_code(ErrorCode::kConflict)) return finish_read(std::move(fragments));
    // The error for which the scan retries longest is kept.
    if (!member_error_ || !member_error_->is_retryable() || fragments.has_code(ErrorCode::kBusy)) {
      member_error_ = fragments.get_error();
    }
  } else if (std::ranges::count(sources_, slot_index, &ParitySource::slot_index) == 0) {
    sources_.push_back({slot_index, fragments.take_value()});
  }
  advance_read();
}

void ParityRead::start_decode() {
  is_fetching_ = false;
  is_stalled_ = false;
  members_.clear();
  context_.loop->offload_task(
      *context_.resources.options.thread_pool,
      [record = record_, slot_index = slot_index_, ranges = ranges_,
       sources = std::move(sources_)] {
        return decode_parity_ranges(record->stripe, slot_index, ranges, sources);
      },
      bind_weakly(*this, &ParityRead::finish_part));
}

void ParityRead::finish_part(Result<ChunkFragments> fragments) {
  if (!fragments || (output_.empty() && remaining_ranges_.empty()))
    return finish_read(std::move(fragments));
  if (output_.empty()) output_ = Buffer::allocate(sum_range_sizes(requested_ranges_));
  for (const ByteRange& range : ranges_) {
    std::copy_n(fragments->find_range(range), range.size, output_.data() + output_size_bytes_);
    output_size_bytes_ += range.size;
  }
  if (!remaining_ranges_.empty()) {
    prepare_part();
    is_fetching_ = true;
    return advance_read();
  }
  ChunkFragments joined;
  size_t offset = 0;
  for (const ByteRange& range : requested_ranges_) {
    joined.add_fragment(range.offset, output_.get_slice(offset, range.size));
    offset += range.size;
  }
  finish_read(std::move(joined));
}

void ParityRead::finish_read(Result<ChunkFragments> fragments) {
  is_fetching_ = false;
  members_.clear();
  remaining_ranges_.clear();
  reservation_.reset();
  callback_(std::move(fragments));
}

std::function<Result<RecoveredChunk>()> make_recovery_task(FetchContext& context,
                                                           const LocatedStripe& record,
                                                           uint32_t slot_index,
                                                           TransferOptions options) {
  proto::Stripe stripe = record.stripe;
  bool has_hidden_chunk = false;
  for (proto::Slot& slot : *stripe.mutable_slots()) {
    for (proto::Chunk* chunk : {slot.mutable_primary(), slot.mutable_secondary()}) {
      if (chunk->node_id() == 0 || context.fetcher.is_node_healthy(chunk->node_id())) continue;
      chunk->set_node_id(0);
      has_hidden_chunk = true;
    }
  }
  return [transport = context.resources.transport, nodes = record.nodes, stripe = std::move(stripe),
          slot_index, options = std::move(options), has_hidden_chunk]() -> Result<RecoveredChunk> {
    auto recovered = transport->recover_primary(*nodes, stripe, slot_index, options);
    if (recovered || !has_hidden_chunk || recovered.has_code(ErrorCode::kConflict))
      return recovered;
    return Error{ErrorCode::kUnavailable, recovered.get_error().message};
  };
}

}  // namespace fidelis
