#include "executor/source_read.h"

#include "executor/decoder_choice.h"

namespace fidelis {
namespace {

/// About two minutes of retries, for a tile whose pages cannot be read instead.
constexpr size_t kMaxDeclineCount = 160;

}  // namespace

std::shared_ptr<SlotState> share_slot_state(const ScanBatch& batch,
                                            const proto::LocatedSlot& located,
                                            std::weak_ptr<SlotState>& shared) {
  if (auto state = shared.lock()) return state;
  // Not make_shared, whose memory the expired weak pointer would keep.
  std::shared_ptr<SlotState> state = std::make_unique<SlotState>(
      SlotState{&batch, located.stripe_index(), located.slot_index(), located.slot()});
  shared = state;
  return state;
}

SourceRead::SourceRead(FetchContext& context, SlotState& state, const RankedSource& source,
                       const ReadOrder& order, const ReadPlan& plan, Callback callback)
    : context_(context),
      state_(state),
      requires_task_(plan.requires_task_on_primary && source.source != Source::kSecondary),
      runs_on_node_(source.runs_on_node || requires_task_),
      order_(order),
      plan_(plan),
      callback_(std::move(callback)),
      record_(state.record),
      chunk_(get_chunk(state.slot, source.source == Source::kSecondary)),
      location_{{state.batch->manifest->attempt_id(), state.stripe_index, state.slot_index,
                 source.source == Source::kSecondary, chunk_.version()},
                get_chunk_kind(state.slot, source.source == Source::kSecondary),
                chunk_.node_id()},
      recovered_chunk_(state.recovered_chunk),
      data_{source.source, Digest::parse_bytes(chunk_.digest())} {
  load_grant();
  location_.access.is_grant_renewed = context.resources.get_time() < state.grant_renewal_end_time;
  if (is_direct(source.source)) return;
  location_.access.reconstruction = source.source == Source::kParity
                                        ? proto::RECONSTRUCTION_PARITY
                                        : proto::RECONSTRUCTION_RECOVERY;
  decoder_node_ids_ = rank_decoder_nodes(record_->stripe, state.slot_index);
  const bool prefers_node = source.source == Source::kParity &&
                            (runs_on_node_ || prefers_decoder_node(state.slot, source));
  // Otherwise the nodes remain for a renewed grant that no longer allows the parity.
  if (!prefers_node && grant_.allows_parity(record_->stripe)) failed_decoder_count_ = 1;
}

SourceRead::~SourceRead() { stop_source_.request_stop(); }

const NodeRead* SourceRead::find_pending_read() const {
  if (task_read_) return task_read_.get();
  return range_read_.get();
}

const NodeRead* SourceRead::get_node_read() const {
  return is_direct(data_.source) ? find_pending_read() : nullptr;
}

bool SourceRead::is_stalled() const {
  const NodeRead* const read = get_node_read();
  return (read != nullptr && read->is_stalled()) || (parity_read_ && parity_read_->is_stalled());
}

bool SourceRead::check_progress(TimePoint now) {
  if (retry_time_ && now >= *retry_time_) {
    retry_time_.reset();
    start_first_step();
  }
  const NodeRead* const read = find_pending_read();
  if (!is_direct(data_.source) && read != nullptr && read->is_stalled()) {
    fail_read(make_error(ErrorCode::kUnavailable, "decoder node_id={} does not answer",
                         location_.node_id));
  }
  return true;
}

void SourceRead::start_read() {
  if (is_direct(data_.source)) return start_first_step();
  context_.watch_read(weak_from_this());
  if (choose_decoder()) return start_first_step();
  context_.loop->post_event(
      std::bind_front(bind_weakly(*this, &SourceRead::finish_task),
                      Error{ErrorCode::kUnavailable, "no node of the stripe can decode it"}));
}

void SourceRead::load_grant() {
  grant_ = context_.grants.find_grant(*state_.batch, location_.chunk.stripe_index,
                                      location_.chunk.slot_index);
  location_.access.grant = grant_.signed_grant;
}

ChunkAccess SourceRead::make_direct_access() const {
  return {.grant = grant_.signed_grant, .is_grant_renewed = location_.access.is_grant_renewed};
}

bool SourceRead::choose_decoder() {
  const bool allows_parity = grant_.allows_parity(record_->stripe);
  location_.node_id = 0;
  if (failed_decoder_count_ >= (allows_parity ? 1 : kMaxDecoderCount)) return allows_parity;
  for (; location_.node_id == 0 && !decoder_node_ids_.empty(); decoder_node_ids_.pop_front()) {
    const uint32_t node_id = decoder_node_ids_.front();
    if (context_.fetcher.is_node_healthy(node_id)) location_.node_id = node_id;
  }
  return location_.node_id != 0 || allows_parity;
}

void SourceRead::fail_read(const Error& error) {
  task_read_.reset();
  range_read_.reset();
  parity_read_.reset();
  ++restart_count_;
  reservation_.reset();
  // The fetcher has reported the error of a decoder node.
  if (!is_served_by_node()) report_wrong_parity(error);
  if (error.code == ErrorCode::kConflict && grant_.signed_grant && !has_requested_grant_) {
    const auto refused_grant = grant_.signed_grant;
    load_grant();
    if (grant_.signed_grant != refused_grant) return apply_renewal({});
    location_.access.is_grant_renewed = has_requested_grant_ = true;
    return context_.grants.renew_grants(*state_.batch,
                                        bind_weakly(*this, &SourceRead::apply_renewal));
  }
  if (!is_direct(data_.source) && is_served_by_node() && error.code != ErrorCode::kNotFound) {
    failed_decoder_count_ += context_.fetcher.is_node_healthy(location_.node_id) ? 1 : 0;
    if (choose_decoder()) return start_first_step();
  }
  // A node that refuses a new grant has yet to fetch its key.
  callback_(error.code == ErrorCode::kConflict ? Error{ErrorCode::kUnavailable, error.message}
                                               : error);
}

void SourceRead::apply_renewal(const Status& status) {
  if (status.has_code(ErrorCode::kConflict)) context_.fail_scan(status.get_error());
  if (!status) return callback_(status.get_error());
  load_grant();
  task_parts_.reset();
  if (!is_served_by_node() && !choose_decoder()) {
    return callback_(Error{ErrorCode::kUnavailable, "no node of the stripe can decode it"});
  }
  start_first_step();
}

void SourceRead::start_first_step() {
  if (!grant_.signed_grant && state_.batch->grants && !state_.batch->grants->is_empty()) {
    // The read then asks for the slot's record, and for grants that cover it.
    return context_.loop->post_event(
        std::bind_front(bind_weakly(*this, &SourceRead::finish_task),
                        Error{ErrorCode::kNotFound, "the renewed grants lack the chunk"}));
  }
  const bool sends_tasks = (runs_on_node_ || !grant_.allows_pages) && is_served_by_node();
  if (sends_tasks && plan_.reads_only_index()) return fetch_ranges({}, &SourceRead::finish_read);
  if (!sends_tasks || !plan_.make_task) return fetch_index();
  if (!task_parts_) {
    task_parts_.emplace(plan_.make_task(), plan_.estimated_result_bytes, !grant_.allows_pages);
  }
  task_read_ = context_.fetcher.start_task(
      location_, chunk_.index_size_bytes(), task_parts_->get_next_part(),
      task_parts_->get_part_size() + 1, bind_weakly(*this, &SourceRead::finish_node_task), order_);
}

void SourceRead::finish_node_task(TaskOutcome outcome) {
  task_read_.reset();
  if (!outcome) return fail_read(outcome.get_error());
  std::optional<TaskResult> result = outcome.take_value();
  if (result) {
    outcome = task_parts_->add_result(std::move(*result));
    if (!outcome) return callback_(outcome.get_error());
    result = outcome.take_value();
    return result ? finish_task(std::move(*result)) : start_first_step();
  }
  if (grant_.allows_pages) return fetch_index();
  if (++decline_count_ > kMaxDeclineCount) {
    return callback_(make_error(ErrorCode::kOutOfMemory, "node_id={} keeps declining the task",
                                location_.node_id));
  }
  task_parts_->halve_next_part();
  if (decline_count_ == 1 && is_direct(data_.source)) context_.watch_read(weak_from_this());
  retry_time_ = context_.resources.get_time() + backoff_.take_delay();
}

void SourceRead::fetch_index() {
  if (data_.source == Source::kRecovery && !is_served_by_node() && recovered_chunk_.empty()) {
    return start_recovery();
  }
  const auto found = state_.indexes.find(data_.digest);
  const std::optional<OpenedIndex> index =
      found != state_.indexes.end() ? found->second
                                    : context_.resources.indexes.find_value(data_.digest);
  if (!index) return fetch_ranges({{0, chunk_.index_size_bytes()}}, &SourceRead::open_index);
  data_.index = *index;
  fetch_planned_ranges();
}

void SourceRead::fetch_ranges(std::vector<ByteRange> ranges, Step next_step, ReadOrder order) {
  auto callback = bind_weakly(*this, [next_step, restart_count = restart_count_](
                                         SourceRead& read, Result<ChunkFragments> fragments) {
    // A successor may have kept a replaced read alive.
    if (read.restart_count_ == restart_count) (read.*next_step)(std::move(fragments));
  });
  if (ranges.empty()) {
    context_.loop->post_event(std::bind_front(callback, ChunkFragments()));
  } else if (is_served_by_node()) {
    range_read_ = context_.fetcher.start_read(location_, ranges, callback, std::move(order));
  } else if (data_.source == Source::kParity) {
    parity_read_ = ParityRead::start_read(context_, record_, location_.chunk.slot_index,
                                          std::move(ranges), callback, make_direct_access());
  } else {
    context_.loop->post_event(std::bind_front(callback, ChunkFragments(recovered_chunk_)));
  }
}

void SourceRead::start_recovery() {
  context_.loop->offload_task(context_.resources.recovery_pool,
                              make_recovery_task(context_, *record_, location_.chunk.slot_index,
                                                 {.traffic_class = context_.traffic_class,
                                                  .stop_token = stop_source_.get_token(),
                                                  .access = make_direct_access()}),
                              bind_weakly(*this, &SourceRead::finish_recovery));
}

void SourceRead::finish_recovery(Result<RecoveredChunk> recovered) {
  if (!recovered) return fail_read(recovered.get_error());
  context_.stats.recovery_bytes_read += recovered->bytes_read;
  recovered_chunk_ = recovered->payload.load_all().take_value();
  if (state_.slot.primary().digest() == chunk_.digest()) state_.recovered_chunk = recovered_chunk_;
  fetch_index();
}

void SourceRead::open_index(Result<ChunkFragments> fragments) {
  if (!fragments) return fail_read(fragments.get_error());
  auto index = OpenedIndex::open_index(location_.kind == ChunkKind::kSite, *fragments,
                                       chunk_.index_size_bytes());
  if (!index) {
    report_wrong_parity(index.get_error());
    return callback_(index.get_error());
  }
  data_.index = index.take_value();
  context_.resources.indexes.insert_value(data_.digest, data_.index, data_.index.get_memory_size());
  fetch_planned_ranges();
}

Result<std::vector<ByteRange>> SourceRead::plan_ranges() const {
  if (plan_.reads_only_index()) return std::vector<ByteRange>();
  if (plan_.plan_ranges) return plan_.plan_ranges(data_.index);
  return FIDELIS_TRY(plan_tile_task(*plan_.make_task(), data_.index)).ranges;
}

void SourceRead::fetch_planned_ranges() {
  state_.indexes.try_emplace(data_.digest, data_.index);
  range_read_.reset();
  if (runs_task_on_pages() && !context_.task_input_budget.has_room(0)) {
    return context_.wait_for_task_memory(bind_weakly(*this, &SourceRead::fetch_planned_ranges));
  }
  auto ranges = plan_ranges();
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
  if (runs_task_on_pages()) {
    reservation_ = context_.task_input_budget.reserve_bytes(sum_range_sizes(*ranges));
  }
  if (data_.source == Source::kParity) decoded_ranges_ = *ranges;
  fetch_ranges(ranges.take_value(), &SourceRead::finish_read,
               {order_.output_fraction, latest_read.lock(), order_.amplification, plan_.trim});
  if (range_read_) latest_read = range_read_;
}

Status SourceRead::verify_decoded_ranges(const ChunkFragments& fragments) const {
  for (const ByteRange range : decoded_ranges_) {
    FIDELIS_TRY(data_.index.site ? data_.index.site->verify_range(range, fragments)
                                 : data_.index.tile->verify_range(range, fragments));
  }
  return {};
}

void SourceRead::report_wrong_parity(const Error& error) {
  if (data_.source != Source::kParity || error.code != ErrorCode::kCorruption) return;
  for (const uint32_t node_id : rank_decoder_nodes(record_->stripe, location_.chunk.slot_index)) {
    if (!context_.fetcher.is_node_healthy(node_id)) continue;
    ChunkLocation location = location_;
    location.node_id = node_id;
    return context_.fetcher.report_corruption(location);
  }
}

void SourceRead::finish_read(Result<ChunkFragments> fragments) {
  if (!fragments) return fail_read(fragments.get_error());
  if (const Status status = verify_decoded_ranges(*fragments); !status) {
    report_wrong_parity(status.get_error());
    return callback_(status.get_error());
  }
  if (runs_task_on_pages()) {
    range_read_.reset();
    return context_.loop->offload_task(
        *context_.resources.options.thread_pool,
        [task = plan_.make_task(), index = data_.index, input = fragments.take_value()] {
          return run_tile_task(*task, index, input);
        },
        bind_weakly(*this, &SourceRead::finish_task));
  }
  data_.fragments = fragments.take_value();
  callback_(std::move(data_));
}

void SourceRead::finish_task(Result<TaskResult> result) {
  if (!result) return callback_(result.get_error());
  data_.task_result = result.take_value();
  callback_(std::move(data_));
}

}  // namespace fidelis
