#include "executor/slot_read.h"

#include <algorithm>

#include "base/failpoint.h"
#include "executor/tuning.h"

namespace fidelis {
namespace {

/// The least time for which maintenance keeps a version of a stripe in a series of erasures.
constexpr Duration kRewriteFollowDuration = 5s;

uint8_t get_source_bit(Source source) { return 1U << static_cast<unsigned>(source); }

std::string get_source_name(const proto::Slot& slot, Source source) {
  if (source == Source::kParity) return "parity decode";
  if (source == Source::kRecovery) return "chunk recovery";
  if (slot.kind() == proto::SLOT_KIND_SITE) {
    return source == Source::kPrimary ? "site chunk" : "site replica";
  }
  return source == Source::kPrimary ? "sample-major chunk" : "position-major chunk";
}

/// A read fails with kResourceExhausted while the process has no free descriptor, and with
/// kCancelled when its node stops.
bool is_transient(const Error& error) {
  return error.is_retryable() || error.code == ErrorCode::kResourceExhausted ||
         error.code == ErrorCode::kCancelled;
}

ChunkPlacements get_placements(uint32_t stripe_index, const proto::Slot& slot) {
  return {stripe_index,
          slot.primary().node_id(),
          slot.primary().version(),
          slot.primary().generation(),
          slot.secondary().node_id(),
          slot.secondary().version(),
          slot.secondary().generation()};
}

ChunkPlacements get_placements(const SlotState& state) {
  return get_placements(state.stripe_index, state.slot);
}

/// `stripe` is that of `state`, or else the one to which a restripe has moved its slot.
uint32_t find_slot_index(const SlotState& state, const proto::Stripe& stripe) {
  if (stripe.stripe_index() == state.stripe_index) return state.slot_index;
  const auto data_end = stripe.slots().begin() + static_cast<int>(get_data_slot_count(stripe));
  const auto slot = std::ranges::find(stripe.slots().begin(), data_end, get_slot_groups(state.slot),
                                      get_slot_groups);
  return slot == data_end ? get_slot_count(stripe) : slot - stripe.slots().begin();
}

}  // namespace

std::shared_ptr<SlotRead> SlotRead::start_read(FetchContext& context,
                                               std::shared_ptr<const SlotSources> sources,
                                               ReadPlan plan) {
  hit_failpoint("scan.before_slot_read");
  auto read = std::make_shared<SlotRead>(context, std::move(sources), std::move(plan));
  context.watch_read(read);
  read->advance_read();
  return read;
}

SlotRead::SlotRead(FetchContext& context, std::shared_ptr<const SlotSources> sources, ReadPlan plan)
    : context_(context),
      sources_(std::move(sources)),
      state_(*sources_->state),
      plan_(std::move(plan)),
      tried_source_mask_(state_.failed_source_mask),
      tried_placements_(get_placements(state_)) {}

const RankedSource* SlotRead::find_next_source(bool accepts_fallback) {
  const RankedSource* fallback = nullptr;
  for (const RankedSource& candidate : sources_->ranking) {
    if (!is_untried(candidate.source)) continue;
    if (is_healthy(candidate.source)) return &candidate;
    if (fallback == nullptr) fallback = &candidate;
  }
  return accepts_fallback ? fallback : nullptr;
}

const RankedSource* SlotRead::find_fastest_source(const RankedSource* excluded) {
  const RankedSource* fastest = nullptr;
  for (const RankedSource& candidate : sources_->ranking) {
    if (&candidate != excluded && is_untried(candidate.source) && is_healthy(candidate.source) &&
        (fastest == nullptr || estimate_cost(candidate).time < estimate_cost(*fastest).time)) {
      fastest = &candidate;
    }
  }
  return fastest;
}

uint32_t SlotRead::get_node_id(Source source) const {
  return is_direct(source) ? get_chunk(state_.slot, source == Source::kSecondary).node_id() : 0;
}

bool SlotRead::is_untried(Source source) const {
  return (tried_source_mask_ & get_source_bit(source)) == 0 &&
         (!is_direct(source) || get_node_id(source) != 0);
}

bool SlotRead::is_healthy(Source source) {
  return is_direct(source) ? context_.fetcher.is_node_healthy(get_node_id(source))
                           : source == Source::kParity;
}

bool SlotRead::has_spare_capacity(const RankedSource& current, const RankedSource& next) const {
  return next.chunk_count * next.page_bytes <= current.chunk_count * current.page_bytes ||
         context_.fetcher.get_source_load(get_node_id(next.source)).active_user_count <=
             tuning::kMaxIdleUserCount;
}

const RankedSource* SlotRead::avoid_slow_node(const RankedSource* cheapest) {
  const ReadCost cost = estimate_cost(*cheapest);
  const bool is_slow = context_.has_slow_disk(get_node_id(cheapest->source));
  if (!is_slow && context_.estimate_switch_gain(cost, {}) <= tuning::kMinSwitchGain)
    return cheapest;
  const RankedSource* const next = find_fastest_source(cheapest);
  if (next == nullptr) return cheapest;
  const ReadCost next_cost = estimate_cost(*next);
  if (is_slow) {
    return next_cost.parallel_time + tuning::kMinBaseLatency < cost.time &&
                   context_.admit_slow_disk_read(get_node_id(cheapest->source), next_cost)
               ? next
               : cheapest;
  }
  return context_.estimate_switch_gain(cost, next_cost) > tuning::kMinSwitchGain &&
                 has_spare_capacity(*cheapest, *next) &&
                 context_.admit_switch(get_node_id(cheapest->source), cost, next_cost)
             ? next
             : cheapest;
}

void SlotRead::advance_read() {
  if (has_ended_ || is_waiting_for_record_ || next_round_time_) return;
  if (!std::ranges::all_of(attempts_, &SourceRead::is_stalled)) return;
  const size_t stalled_count = attempts_.size();
  const RankedSource* next = find_next_source(stalled_count == 0);
  if (next == nullptr) {
    if (stalled_count == 0) finish_round();
    return;
  }
  next = avoid_slow_node(next);
  start_source(next->source);
  if (stalled_count > 0 && attempts_.size() > stalled_count) {
    ++context_.stats.hedged_read_count;
    context_.resources.hedge_policy.charge_budget(estimate_cost(*next).size_bytes);
    is_racing_stall_ = true;
  }
}

bool SlotRead::check_progress(TimePoint now) {
  if (has_ended_) return false;
  if (next_round_time_ && now >= *next_round_time_) {
    next_round_time_.reset();
    request_record(now);
  }
  cancel_needless_attempts();
  advance_read();
  if (!is_waiting_for_record_ && !attempts_.empty()) hedge_straggler(now);
  return true;
}

void SlotRead::cancel_needless_attempts() {
  if (attempts_.size() < 2) is_racing_stall_ = false;
  if (!is_racing_stall_) return;
  const SourceRead& first = *attempts_.front();
  if (first.get_node_read() == nullptr || first.is_stalled()) return;
  // The node has answered again, and the other sources cost many times the bytes.
  while (attempts_.size() > 1) {
    tried_source_mask_ &= ~get_source_bit(attempts_.back()->get_source());
    attempts_.pop_back();
  }
}

double SlotRead::estimate_window_fraction() const {
  return std::min(1.0, context_.resources.read_sizer.get_min_tile_read_bytes() /
                           std::max(1.0, sources_->ranking.front().page_bytes));
}

ReadCost SlotRead::estimate_cost(const RankedSource& ranked) const {
  return estimate_read_cost(ranked, estimate_window_fraction(),
                            context_.fetcher.get_source_load(get_node_id(ranked.source)));
}

void SlotRead::hedge_straggler(TimePoint now) {
  const SourceRead& attempt = *attempts_.back();
  // A parity read replaces its own stragglers.
  if (attempt.get_node_read() == nullptr) return;
  const Duration age = attempt.get_node_read()->get_age(now);
  const bool is_slow = context_.has_slow_disk(get_node_id(attempt.get_source()));
  if (!is_slow &&
      (!is_blocking_output_ || context_.estimate_hedge_gain(age, {}) <= tuning::kMinSwitchGain))
    return;
  const RankedSource& current =
      *std::ranges::find(sources_->ranking, attempt.get_source(), &RankedSource::source);
  const RankedSource* next = find_fastest_source(&current);
  if (next == nullptr) return;
  const ReadCost cost = estimate_cost(*next);
  const double gain = context_.estimate_hedge_gain(age, cost);
  // A disk that hangs reports no slowdown, so a large gain needs no idle disk.
  const bool is_due =
      is_slow ? age > tuning::kMinSwitchGain * (cost.parallel_time + tuning::kMinBaseLatency)
              : gain > (has_spare_capacity(current, *next) ? tuning::kMinSwitchGain
                                                           : tuning::kUnbudgetedGain);
  if (!is_due || (is_slow && cost.parallel_time >= estimate_cost(current).time)) return;
  // Before the budget is taken, which would be lost while the record is on its way.
  if (!is_direct(next->source) && !state_.record) return request_record(TimePoint::min());
  const uint32_t node_id = get_node_id(current.source);
  if (is_slow ? context_.admit_slow_disk_read(node_id, cost)
              : context_.admit_hedge(node_id, gain, cost))
    start_source(next->source);
}

void SlotRead::start_source(Source source) {
  if (!is_direct(source) && !state_.record) return request_record(TimePoint::min());
  tried_source_mask_ |= get_source_bit(source);
  const RankedSource& ranked = *std::ranges::find(sources_->ranking, source, &RankedSource::source);
  // A degraded task counts as the one that it replaces. It would otherwise drive the scan's other
  // reads from its node, to sources that are as costly, and the scan would end no sooner.
  const double input_bytes = estimate_window_fraction() * sources_->ranking.front().page_bytes;
  const ReadOrder order{.output_fraction = plan_.output_fraction,
                        .amplification = estimate_amplification(sources_->ranking, source),
                        .input_bytes = static_cast<uint64_t>(input_bytes)};
  const auto attempt = std::make_shared<SourceRead>(
      context_, state_, ranked, order, plan_,
      bind_weakly(*this, [source](SlotRead& read, Result<SlotData> data) {
        read.finish_source(source, std::move(data));
      }));
  attempts_.push_back(attempt);
  attempt->start_read();
}

void SlotRead::finish_source(Source source, Result<SlotData> data) {
  if (has_ended_) return;
  if (data) {
    const auto attempt = std::ranges::find(attempts_, source, &SourceRead::get_source);
    if (attempt != attempts_.end()) range_read_ = (*attempt)->get_range_read();
    if (!plan_.reads_only_index()) {
      context_.stats.degraded_read_count += source != sources_->ranking.front().source;
      context_.stats.parity_read_count += !is_direct(source);
    }
    data_ = std::make_shared<const SlotData>(data.take_value());
    return end_read();
  }
  std::erase_if(attempts_, [&](const auto& attempt) { return attempt->get_source() == source; });
  const Error& error = data.get_error();
  // When two sources agree that a task cannot read the cells, the cause is not a chunk or a node.
  if (plan_.make_task && error.code == ErrorCode::kUnsupported &&
      std::ranges::count(round_errors_, error.code, &Error::code) > 0) {
    return fail_scan(error);
  }
  record_error(source, error);
  // The chunk has probably moved, and its new location is cheaper than any other source.
  if (error.code == ErrorCode::kNotFound && !has_refreshed_record_ && !is_waiting_for_record_) {
    has_refreshed_record_ = true;
    if (const auto request_time = std::exchange(version_request_time_, {})) {
      context_.directory.report_missed_version(*state_.batch,
                                               context_.resources.get_time() - *request_time);
    }
    return request_record(context_.resources.get_time());
  }
  advance_read();
}

void SlotRead::record_error(Source source, const Error& error) {
  round_errors_.push_back(error.add_context(get_source_name(state_.slot, source)));
  if (is_direct(source) && !is_transient(error))
    state_.failed_source_mask |= get_source_bit(source);
}

void SlotRead::request_record(TimePoint min_time) {
  is_waiting_for_record_ = true;
  record_request_time_ = context_.resources.get_time();
  context_.directory.fetch_stripe(*state_.batch, state_.stripe_index, state_.slot, min_time,
                                  bind_weakly(*this, &SlotRead::apply_record));
}

void SlotRead::apply_record(Result<std::shared_ptr<const LocatedStripe>> record) {
  is_waiting_for_record_ = false;
  if (has_ended_) return;
  if (!record) {
    if (!is_transient(record.get_error())) return fail_scan(record.get_error());
    round_errors_.push_back(record.get_error().add_context("refreshing the locations"));
    if (!state_.record) {
      tried_source_mask_ |= get_source_bit(Source::kParity) | get_source_bit(Source::kRecovery);
    }
    return advance_read();
  }
  // The wait in an overloaded coordinator's queue does not count towards `retry_timeout`.
  const Duration wait_duration = context_.resources.get_time() - record_request_time_;
  deadline_ += std::max(Duration::zero(), wait_duration - tuning::kQueuedPollInterval);
  const proto::Stripe& stripe = (*record)->stripe;
  const uint32_t slot_index = find_slot_index(state_, stripe);
  if (const Status status = validate_stripe_chunk(stripe, slot_index, false); !status) {
    return fail_scan(status.get_error());
  }
  const proto::Slot& slot = stripe.slots(static_cast<int>(slot_index));
  if (get_placements(stripe.stripe_index(), slot) != get_placements(state_)) {
    if (slot.primary().digest() != state_.slot.primary().digest()) state_.recovered_chunk = {};
    // During a renewal, the next erasure could replace this version too.
    if (slot.primary().version() != state_.slot.primary().version()) {
      state_.grant_renewal_end_time = context_.resources.get_time() + kRewriteFollowDuration;
      version_request_time_ = record_request_time_;
    }
    state_.stripe_index = stripe.stripe_index();
    state_.slot_index = slot_index;
    state_.slot = slot;
    state_.failed_source_mask = 0;
  }
  state_.record = record.take_value();
  if (attempts_.empty() && get_placements(state_) != tried_placements_) {
    tried_placements_ = get_placements(state_);
    tried_source_mask_ = 0;
    // Erasures in a row may replace the chunk again before this read reaches it.
    has_refreshed_record_ = false;
    deadline_ = context_.resources.get_time() + context_.resources.options.retry_timeout;
  }
  if (!context_.grants.lacks_grant(*state_.batch, state_.stripe_index, state_.slot_index))
    return advance_read();
  is_waiting_for_record_ = true;
  context_.grants.renew_grants(*state_.batch, bind_weakly(*this, &SlotRead::apply_renewal));
}

void SlotRead::apply_renewal(const Status& status) {
  is_waiting_for_record_ = false;
  if (has_ended_) return;
  if (!status) {
    if (!is_transient(status.get_error())) return fail_scan(status.get_error());
    round_errors_.push_back(status.get_error().add_context("renewing the grants"));
  }
  advance_read();
}

void SlotRead::finish_round() {
  const TimePoint now = context_.resources.get_time();
  // A node that is too busy to answer is live, so overload fails no scan.
  const bool has_busy_node = std::ranges::count(round_errors_, ErrorCode::kBusy, &Error::code) != 0;
  if (round_index_ == 0 || has_busy_node)
    deadline_ = now + context_.resources.options.retry_timeout;
  const bool may_recover = std::ranges::any_of(round_errors_, is_transient);
  // Permanent errors get a second round too, at fresh locations: a repair may have just finished.
  const bool has_new_placement = get_placements(state_) != tried_placements_;
  if (round_index_ == 0 || has_new_placement || (may_recover && now < deadline_)) {
    next_round_time_ = round_index_ == 0 ? now : now + backoff_.take_delay();
    ++round_index_;
    tried_placements_ = get_placements(state_);
    has_refreshed_record_ = false;
    tried_source_mask_ = 0;
    round_errors_.clear();
    return;
  }
  if (round_errors_.empty()) {
    return fail_scan(make_error(
        ErrorCode::kFailedPrecondition,
        "the position-major chunk does not exist yet; run `fidelis wait`, or use layout auto"));
  }
  std::string message = "no readable source";
  for (const Error& error : round_errors_) message += "; " + error.message;
  if (may_recover) return fail_scan({ErrorCode::kUnavailable, message});
  const bool is_denied =
      std::ranges::count(round_errors_, ErrorCode::kPermissionDenied, &Error::code) != 0;
  fail_scan({is_denied ? ErrorCode::kPermissionDenied : ErrorCode::kCorruption, message});
}

void SlotRead::end_read() {
  has_ended_ = true;
  attempts_.clear();
  if (plan_.end_callback) context_.loop->post_event(plan_.end_callback);
}

void SlotRead::fail_scan(const Error& error) {
  end_read();
  // A withdrawal does not concern this slot in particular.
  if (error.code == ErrorCode::kConflict) return context_.fail_scan(error);
  context_.fail_scan(
      error.add_context(fmt::format("{} stripe_index={} slot_index={}", *sources_->description,
                                    state_.stripe_index, state_.slot_index)));
}

}  // namespace fidelis
