#include "executor/source_read.h"

namespace fidelis {

SourceRead::SourceRead(FetchContext& context, SlotState& state, Source source,
                       uint32_t amplification, const ReadPlan& plan, Callback callback)
    : context_(context),
      state_(state),
      amplification_(amplification),
      plan_(plan),
      callback_(std::move(callback)),
      record_(state.record),
      chunk_(get_chunk(state.slot, source == Source::kSecondary)),
      location_{{state.batch->manifest->attempt_id(), state.stripe_index, state.slot_index,
                 source == Source::kSecondary, chunk_.version()},
                get_chunk_kind(state.slot, source == Source::kSecondary),
                chunk_.node_id()},
      recovered_chunk_(state.recovered_chunk),
      data_{source, Digest::parse_bytes(chunk_.digest())} {}

bool SourceRead::is_stalled() const {
  return (range_read_ && range_read_->is_stalled()) || (parity_read_ && parity_read_->is_stalled());
}

void SourceRead::start_read() {
  if (data_.source == Source::kRecovery && recovered_chunk_.empty()) return start_recovery();
  const auto found = state_.indexes.find(data_.digest);
  const std::optional<OpenedIndex> index =
      found != state_.indexes.end() ? found->second
                                    : context_.resources.indexes.find_value(data_.digest);
  if (!index) return fetch_ranges({{0, chunk_.index_size_bytes()}}, &SourceRead::open_index);
  data_.index = *index;
  fetch_planned_ranges();
}

void SourceRead::fetch_ranges(std::vector<ByteRange> ranges, Step next_step, ReadOrder order) {
  pending_bytes_ = sum_range_sizes(ranges);
  auto callback = bind_weakly(*this, next_step);
  if (data_.source == Source::kRecovery) {
    context_.loop->post_event(std::bind_front(callback, ChunkFragments(recovered_chunk_)));
  } else if (ranges.empty()) {
    context_.loop->post_event(std::bind_front(callback, ChunkFragments()));
  } else if (data_.source == Source::kParity) {
    parity_read_ =
        ParityRead::start_read(context_, record_, state_.slot_index, std::move(ranges), callback);
  } else {
    range_read_ = context_.fetcher.start_read(location_, ranges, callback, std::move(order));
  }
}

void SourceRead::start_recovery() {
  // A chunk on a suspect node is tried only if the others do not suffice, in a later round.
  proto::Stripe stripe = record_->stripe;
  bool has_hidden_chunk = false;
  for (proto::Slot& slot : *stripe.mutable_slots()) {
    for (proto::Chunk* chunk : {slot.mutable_primary(), slot.mutable_secondary()}) {
      if (chunk->node_id() == 0 || context_.fetcher.is_node_healthy(chunk->node_id())) continue;
      chunk->set_node_id(0);
      has_hidden_chunk = true;
    }
  }
  const TransferOptions options{context_.traffic_class,
                                [is_cancelled = is_cancelled_] { return is_cancelled->load(); }};
  context_.loop->offload_task(
      context_.resources.recovery_pool,
      [session = context_.resources.session, nodes = record_->nodes, stripe = std::move(stripe),
       slot_index = state_.slot_index, options, has_hidden_chunk]() -> Result<RecoveredChunk> {
        auto recovered =
            recover_chunk(session->get_rpc_client(), *nodes, stripe, slot_index, false, options);
        if (recovered || !has_hidden_chunk) return recovered;
        return Error{ErrorCode::kUnavailable, recovered.get_error().message};
      },
      bind_weakly(*this, &SourceRead::finish_recovery));
}

void SourceRead::finish_recovery(Result<RecoveredChunk> recovered) {
  if (!recovered) return callback_(recovered.get_error());
  context_.stats.recovery_bytes_read += recovered->bytes_read;
  recovered_chunk_ = recovered->payload.load_all().take_value();
  if (state_.slot.primary().digest() == chunk_.digest()) state_.recovered_chunk = recovered_chunk_;
  start_read();
}

void SourceRead::open_index(Result<ChunkFragments> fragments) {
  const auto open_reader = [&]() -> Status {
    if (!fragments) return fragments.get_error();
    const size_t size_bytes = chunk_.index_size_bytes();
    const uint8_t* bytes = fragments->find_range({0, size_bytes});
    if (bytes == nullptr) {
      return make_error(ErrorCode::kCorruption, "invalid index_size_bytes={}", size_bytes);
    }
    // Copied, because a cached slice would keep a whole response alive.
    const Buffer index = Buffer::copy_from({bytes, size_bytes});
    if (location_.kind == ChunkKind::kSite) {
      data_.index.site = FIDELIS_TRY(SiteChunkReader::open_index(index));
    } else {
      data_.index.tile = FIDELIS_TRY(TileReader::open_index(index));
    }
    return {};
  };
  if (const Status status = open_reader(); !status) return callback_(status.get_error());
  const OpenedIndex& index = data_.index;
  context_.resources.indexes.insert_value(
      data_.digest, index,
      index.site ? index.site->get_memory_size() : index.tile->get_memory_size());
  fetch_planned_ranges();
}

void SourceRead::fetch_planned_ranges() {
  state_.indexes.try_emplace(data_.digest, data_.index);
  auto ranges = plan_.plan_ranges ? plan_.plan_ranges(data_.index) : std::vector<ByteRange>();
  if (ranges && !ranges->empty() && ranges->back().get_end() > chunk_.size_bytes()) {
    ranges =
        make_error(ErrorCode::kCorruption, "the index gives end={} in a chunk of size_bytes={}",
                   ranges->back().get_end(), chunk_.size_bytes());
  }
  if (!ranges) {
    return context_.loop->post_event(
        std::bind_front(bind_weakly(*this, &SourceRead::finish_read), ranges.get_error()));
  }
  std::weak_ptr<RangeRead>& latest_read = state_.latest_reads[location_.chunk.is_secondary];
  range_read_.reset();
  fetch_ranges(ranges.take_value(), &SourceRead::finish_read,
               {plan_.output_fraction, latest_read.lock(), amplification_});
  if (range_read_) latest_read = range_read_;
}

void SourceRead::finish_read(Result<ChunkFragments> fragments) {
  if (!fragments) return callback_(fragments.get_error());
  data_.fragments = fragments.take_value();
  callback_(std::move(data_));
}

}  // namespace fidelis
