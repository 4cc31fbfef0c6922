#include "maintenance/scrubber.h"

#include <thread>

#include "base/log.h"

namespace fidelis {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kNodeScrubTimeout = 7 * 24h;
constexpr Duration kVerifyTimeout = 1h;
/// As long as a node with a stalled disk answers kBusy.
constexpr Duration kRetryTimeout = 120s;
constexpr Duration kRetryInterval = 250ms;
/// A step reads at most 4 nodes at a time, so a pass keeps at most 80 disks busy.
constexpr unsigned kMaxConcurrentStepCount = 20;
/// Limits the reads that reports of one stripe cause.
constexpr Duration kMinVerificationInterval = 10min;
constexpr Duration kMisdecodeRetryInterval = 10s;
/// The clock is stored this many times per period.
constexpr int kClockStepCount = 16;

/// Parity that was wrong from the start has a wrong digest too, so it becomes a new chunk. Returns
/// whether `stripe` has changed.
bool replace_parity_digests(const proto::VerifyStripeResponse& response, proto::Stripe& stripe) {
  if (response.parity_digests_size() != kParitySlotCount) return false;
  const uint64_t generation = stripe.generation() + 1;
  for (uint32_t index = 0; index < kParitySlotCount; ++index) {
    proto::Chunk& chunk = get_mutable_chunk(stripe, get_data_slot_count(stripe) + index, false);
    const std::string& digest = response.parity_digests(static_cast<int>(index));
    if (chunk.digest() == digest) continue;
    chunk.set_digest(digest);
    chunk.set_node_id(0);
    chunk.set_version(generation);
    stripe.set_version(generation);
    stripe.set_generation(generation);
  }
  return stripe.generation() == generation;
}

}  // namespace

Scrubber::Scrubber(const CoordinatorContext& context, LeaderTerm term, Reconciler& reconciler,
                   Duration interval)
    : context_(context),
      term_(term),
      reconciler_(reconciler),
      interval_(interval),
      calls_(context.session.get_rpc_client()),
      task_(kCheckInterval, [this] { run_due_pass(); }),
      misdecode_task_(kCheckInterval, [this] { verify_misdecoded_stripes(); }) {}

proto::ScrubClusterResponse Scrubber::scrub_cluster(uint64_t request_id) {
  const MutexLock lock(mutex_);
  const uint64_t pass =
      passes_by_request_id_.try_emplace(request_id, started_pass_ + 1).first->second;
  requested_pass_ = std::max(requested_pass_, pass);
  task_.trigger_run();
  proto::ScrubClusterResponse response;
  response.set_is_complete(condition_.wait_for(
      mutex_, 1s, [&]() FIDELIS_REQUIRES(mutex_) { return completed_pass_ >= pass; }));
  *response.mutable_status() = response.is_complete() ? completed_status_ : status_;
  if (started_pass_ >= pass && step_count_ != 0) {
    response.set_completed_fraction(static_cast<double>(completed_step_count_) /
                                    static_cast<double>(step_count_));
  }
  return response;
}

proto::ScrubStatus Scrubber::get_status() const {
  const MutexLock lock(mutex_);
  return status_;
}

void Scrubber::run_due_pass() {
  MutexLock lock(mutex_);
  const bool is_requested = requested_pass_ > completed_pass_;
  lock.unlock();
  if (!is_requested && !is_period_over()) return scrub_skipped_nodes();
  const Status status = run_pass(is_requested);
  proto::ScrubClock clock;
  lock.lock();
  clock.mutable_skipped_node_ids()->Add(skipped_node_ids_.begin(), skipped_node_ids_.end());
  lock.unlock();
  if (status) store_clock(clock);

  lock.lock();
  status_.set_is_running(false);
  if (!status) return;
  status_.set_completed_pass_count(status_.completed_pass_count() + 1);
  completed_status_ = status_;
  completed_pass_ = started_pass_;
  condition_.notify_all();
  log_info("scrub pass ended: chunk_count={} corrupt_chunk_count={} skipped_node_count={}",
           status_.chunk_count(), status_.corrupt_chunk_count(), status_.skipped_node_count());
}

bool Scrubber::is_period_over() {
  if (interval_ == Duration::zero()) return false;
  const proto::ScrubClock clock = read_clock();
  if (Clock::now() - clock_time_ >= std::min<Duration>(interval_ / kClockStepCount, 1h)) {
    store_clock(clock);
  }
  return clock.elapsed_seconds() >= convert_to_seconds(interval_) &&
         !parse_maintenance_settings(*context_.catalog.get_snapshot()).is_paused();
}

proto::ScrubClock Scrubber::read_clock() const {
  auto clock = context_.catalog.get_snapshot()->parse_value<proto::ScrubClock>(kScrubClockKey);
  clock.set_elapsed_seconds(clock.elapsed_seconds() + get_elapsed_seconds(clock_time_));
  return clock;
}

void Scrubber::store_clock(const proto::ScrubClock& clock) {
  if (context_.catalog.commit_transaction(
          term_.make_fenced_transaction().put_value(kScrubClockKey, clock.SerializeAsString()))) {
    clock_time_ = Clock::now();
  }
}

Status Scrubber::run_pass(bool is_requested) {
  std::vector<proto::NodeRecord> nodes;
  std::vector<StripeId> stripe_ids;
  {
    const MutexLock lock(mutex_);
    ++started_pass_;
    status_.Clear();
    skipped_node_ids_.clear();
    status_.set_completed_pass_count(completed_status_.completed_pass_count());
    status_.set_is_running(true);
    step_count_ = completed_step_count_ = 0;
  }
  {
    const SnapshotPointer snapshot = FIDELIS_TRY(context_.catalog.synchronize_snapshot());
    for (const auto& [node_id, node] : snapshot->get_nodes()) nodes.push_back(node.record);
    for (const auto& [attempt_id, batch] : snapshot->get_batches()) {
      for (uint32_t index = 0; index < batch->stripes.size(); ++index) {
        stripe_ids.push_back({attempt_id, index});
      }
    }
  }
  ThreadPool pool(kMaxConcurrentStepCount);
  const auto run_steps = [&](const auto& items, auto run_step) {
    return pool.run_parallel(items.size(), [&](size_t index) -> Status {
      const bool is_paused =
          !is_requested && parse_maintenance_settings(*context_.catalog.get_snapshot()).is_paused();
      if (!is_paused) (this->*run_step)(items[index]);
      if (is_paused || calls_.is_cancelled()) return Error{ErrorCode::kCancelled, "scrub stopped"};
      const MutexLock lock(mutex_);
      step_count_ = nodes.size() + stripe_ids.size();
      ++completed_step_count_;
      return {};
    });
  };
  FIDELIS_TRY(run_steps(nodes, &Scrubber::scrub_node));
  // With fresh inventories, the second phase does not count the same damage again.
  proto::GetStatusRequest refresh;
  refresh.set_is_fresh(true);
  FIDELIS_TRY(reconciler_.get_status(refresh));
  return run_steps(stripe_ids, &Scrubber::verify_stripe);
}

void Scrubber::scrub_skipped_nodes() {
  const proto::ScrubClock stored_clock = read_clock();
  if (stored_clock.skipped_node_ids().empty() ||
      parse_maintenance_settings(*context_.catalog.get_snapshot()).is_paused()) {
    return;
  }
  std::vector<NodeStatus> nodes = context_.registry.list_nodes();
  std::erase_if(nodes, [&](const NodeStatus& node) {
    return !node.is_live ||
           std::ranges::count(stored_clock.skipped_node_ids(), node.record.node_id()) == 0;
  });
  if (nodes.empty()) return;
  std::set<uint32_t> node_ids(stored_clock.skipped_node_ids().begin(),
                              stored_clock.skipped_node_ids().end());
  ThreadPool pool(kMaxConcurrentStepCount);
  std::ignore = pool.run_parallel(nodes.size(), [&](size_t index) -> Status {
    if (!try_scrub_node(nodes[index].record)) return {};
    const MutexLock lock(mutex_);
    node_ids.erase(nodes[index].record.node_id());
    return {};
  });
  if (std::cmp_equal(node_ids.size(), stored_clock.skipped_node_ids_size())) return;
  proto::ScrubClock clock = read_clock();
  clock.mutable_skipped_node_ids()->Assign(node_ids.begin(), node_ids.end());
  store_clock(clock);
}

Status Scrubber::retry_step(const std::set<ErrorCode>& codes,
                            const std::function<Status()>& run_step) {
  Status status = run_step();
  const TimePoint deadline = Clock::now() + kRetryTimeout;
  while (!status && codes.contains(status.get_error().code) && Clock::now() < deadline &&
         !calls_.is_cancelled()) {
    std::this_thread::sleep_for(kRetryInterval);
    status = run_step();
  }
  return status;
}

void Scrubber::scrub_node(const proto::NodeRecord& node) {
  if (retry_step({ErrorCode::kBusy, ErrorCode::kResourceExhausted},
                 [&] { return try_scrub_node(node); })) {
    return;
  }
  const MutexLock lock(mutex_);
  skipped_node_ids_.insert(node.node_id());
  status_.set_skipped_node_count(skipped_node_ids_.size());
}

Status Scrubber::try_scrub_node(const proto::NodeRecord& node) {
  proto::ScrubNodeRequest request;
  request.set_node_id(node.node_id());
  const auto response =
      calls_.submit_call<proto::ScrubNodeResponse>(node.address(), request, kNodeScrubTimeout)
          .get();
  if (!response) return response.get_error();
  const MutexLock lock(mutex_);
  status_.set_chunk_count(status_.chunk_count() + response->chunk_count());
  status_.set_size_bytes(status_.size_bytes() + response->size_bytes());
  status_.set_corrupt_chunk_count(status_.corrupt_chunk_count() + response->corrupt_chunk_count());
  return {};
}

void Scrubber::verify_stripe(StripeId stripe_id) {
  std::optional<size_t> corrupt_count;
  const Status status = retry_step({ErrorCode::kBusy}, [&]() -> Status {
    corrupt_count = FIDELIS_TRY(try_verify_stripe(stripe_id));
    return {};
  });
  const MutexLock lock(mutex_);
  if (!status) status_.set_skipped_stripe_count(status_.skipped_stripe_count() + 1);
  if (!corrupt_count) return;
  status_.set_stripe_count(status_.stripe_count() + 1);
  status_.set_corrupt_chunk_count(status_.corrupt_chunk_count() + *corrupt_count);
}

void Scrubber::verify_misdecoded_stripes() {
  std::erase_if(next_verification_times_,
                [now = Clock::now()](const auto& entry) { return entry.second <= now; });
  std::set<uint32_t> live_node_ids;
  for (const proto::HeartbeatRequest& node : context_.registry.list_live_nodes()) {
    live_node_ids.insert(node.node_id());
    for (const proto::ChunkId& chunk_id : node.misdecoded_chunk_ids()) {
      const StripeId stripe_id{chunk_id.attempt_id(), chunk_id.stripe_index()};
      if (!next_verification_times_.contains(stripe_id)) misdecoded_stripe_ids_.insert(stripe_id);
    }
  }
  const SnapshotPointer snapshot = context_.catalog.get_snapshot();
  if (parse_maintenance_settings(*snapshot).is_paused()) return;
  const auto is_live = [&](const proto::Slot& slot) {
    return live_node_ids.contains(slot.primary().node_id());
  };
  std::erase_if(misdecoded_stripe_ids_, [&](StripeId stripe_id) {
    const Batch* batch = snapshot->find_batch(stripe_id.attempt_id);
    const StoredStripe* stored = batch ? batch->find_stripe(stripe_id.stripe_index) : nullptr;
    if (stored == nullptr) return true;
    // A verification needs every primary, so it follows their return or repair.
    if (const proto::Stripe stripe = stored->parse_stripe();
        !std::ranges::all_of(stripe.slots(), is_live)) {
      return false;
    }
    const bool is_verified = try_verify_stripe(stripe_id).is_ok();
    next_verification_times_[stripe_id] =
        Clock::now() + (is_verified ? kMinVerificationInterval : kMisdecodeRetryInterval);
    return true;
  });
}

Result<std::optional<size_t>> Scrubber::try_verify_stripe(StripeId stripe_id) {
  const SnapshotPointer snapshot = context_.catalog.get_snapshot();
  const Batch* batch = snapshot->find_batch(stripe_id.attempt_id);
  const StoredStripe* stored =
      batch != nullptr ? batch->find_stripe(stripe_id.stripe_index) : nullptr;
  if (stored == nullptr) return std::optional<size_t>();
  proto::VerifyStripeRequest request;
  *request.mutable_stripe() = stored->parse_stripe();
  request.set_traffic_class(proto::TRAFFIC_CLASS_MAINTENANCE);
  const proto::Stripe& stripe = request.stripe();
  if (!validate_stripe(stripe)) return std::optional<size_t>();
  add_stripe_endpoints(*snapshot, stripe, *request.mutable_nodes());
  const proto::NodeRecord* verifier =
      snapshot->find_node(stripe.slots().rbegin()->primary().node_id());
  const auto response =
      calls_
          .submit_call<proto::VerifyStripeResponse>(verifier != nullptr ? verifier->address() : "",
                                                    request, kVerifyTimeout)
          .get();
  if (!response) return response.get_error();
  return std::optional(record_mismatches(stripe, stored->mod_revision, *response));
}

size_t Scrubber::record_mismatches(proto::Stripe stripe, int64_t revision,
                                   const proto::VerifyStripeResponse& response) {
  // Otherwise scans need the locations, for the pages that are intact.
  const bool is_repairable =
      std::cmp_less_equal(response.mismatched_slot_indexes_size(), kParitySlotCount);
  size_t marked_count = 0;
  for (const uint32_t slot_index : response.mismatched_slot_indexes()) {
    if (slot_index >= get_slot_count(stripe)) continue;
    const ChunkKey key = make_chunk_key(stripe, slot_index, false);
    log_warning("chunk does not match its stripe: {}", format_chunk_key(key));
    proto::Chunk& chunk = get_mutable_chunk(stripe, slot_index, false);
    if (!reconciler_.mark_corrupt(chunk.node_id(), key, chunk.generation())) continue;
    // The node lists this copy as intact, so only the record can tell the next leader.
    if (is_repairable) chunk.set_node_id(0);
    ++marked_count;
  }
  if (!replace_parity_digests(response, stripe) && marked_count == 0) return 0;
  const auto result =
      context_.catalog.replace_stripe(stripe, revision, term_.make_fenced_transaction());
  if (!result) log_warning("cannot record the scrub's result: {}", result.get_error().message);
  return marked_count;
}

}  // namespace fidelis
