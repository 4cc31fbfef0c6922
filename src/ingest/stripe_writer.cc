#include "ingest/stripe_writer.h"

#include <algorithm>
#include <set>

#include "base/failpoint.h"
#include "base/log.h"
#include "base/rack_label.h"
#include "executor/chunk_transfer.h"
#include "rpc/retry_policy.h"

namespace fidelis {
namespace {

/// Lets encoding continue while a burst of finished tiles is written.
constexpr size_t kMaxQueuedStripeCount = 8;
/// Threads beyond the write window compute parity, place and record while others write.
constexpr unsigned kExtraStripeThreadCount = 4;
/// How long a placement may look for other nodes before the failed ones are tried again.
constexpr Duration kExclusionTimeout = 2s;
constexpr Duration kMachineExclusionDuration = 60s;

}  // namespace

struct StripeWriter::PreparedStripe {
  const PendingStripe& chunks;
  std::vector<ByteSource> parity_chunks;
  proto::PlaceStripeResponse placement;
  /// Per slot, the node that has confirmed the chunk, or 0.
  std::vector<uint32_t> durable_node_ids;
  std::vector<uint32_t> failed_node_ids;
  std::set<std::string> failed_machines;
};

StripeWriter::StripeWriter(IngestAttempt& attempt, PartAllocator& allocator,
                           uint32_t data_slot_count, WriteWindow window, const MemoryPlan& memory,
                           SpillStore& store, ThreadPool& thread_pool)
    : attempt_(attempt),
      allocator_(allocator),
      store_(store),
      concurrent_chunk_count_(
          std::max(1U, (data_slot_count + kParitySlotCount) / window.stripes_per_unit)),
      // The other chunks of a whole stripe keep the link busy while a node stores a part.
      pending_part_count_(window.stripes_per_unit == 1 ? 1 : 2),
      packer_(data_slot_count),
      transfer_budget_(memory.transfer_bytes),
      write_window_(window.stripe_count),
      parity_pool_(thread_pool),
      transfer_pool_(window.stripe_count * concurrent_chunk_count_),
      stripe_pool_(window.stripe_count + kExtraStripeThreadCount),
      stripe_tasks_(stripe_pool_, kMaxQueuedStripeCount, [this](const proto::Stripe& record) {
        add_to_totals(record);
        return Status();
      }) {}

Status StripeWriter::add_chunk(PendingChunk chunk) {
  PendingStripe chunks = packer_.add_chunk(std::move(chunk));
  return chunks.empty() ? Status() : submit_stripe(std::move(chunks));
}

Result<StripeTotals> StripeWriter::finish_stripes() {
  for (PendingStripe& chunks : packer_.take_remaining_stripes()) {
    FIDELIS_TRY(submit_stripe(std::move(chunks)));
  }
  FIDELIS_TRY(stripe_tasks_.consume_all());
  totals_.written_bytes = written_bytes_;
  return totals_;
}

Status StripeWriter::submit_stripe(PendingStripe chunks) {
  return stripe_tasks_.submit_task(1, [this, chunks = std::move(chunks)] {
    Result<proto::Stripe> record = store_stripe(chunks);
    if (!record) attempt_.record_failure(record.get_error());
    return record;
  });
}

Result<proto::Stripe> StripeWriter::store_stripe(const PendingStripe& chunks) {
  FIDELIS_TRY(attempt_.check_active());
  auto [record, parity_chunks] = FIDELIS_TRY(add_verified_parity(chunks, store_, parity_pool_));
  record.set_attempt_id(attempt_.get_attempt_id());
  record.set_writer_id(attempt_.get_writer_id());
  record.MergeFrom(record_fields_);
  record.set_stripe_index(FIDELIS_TRY(allocator_.allocate_stripe()));
  PreparedStripe stripe{.chunks = chunks,
                        .parity_chunks = std::move(parity_chunks),
                        .durable_node_ids = std::vector<uint32_t>(get_slot_count(record))};
  *stripe.placement.mutable_stripe() = std::move(record);

  proto::RecordStripeRequest request;
  request.set_writer_id(attempt_.get_writer_id());
  while (true) {
    FIDELIS_TRY(write_stripe(stripe));
    hit_failpoint("ingest.stripe_written");
    *request.mutable_stripe() = stripe.placement.stripe();
    const auto response = attempt_.get_session().call_coordinator<proto::Empty>(
        request, attempt_.get_retry_timeout());
    if (response) break;
    // kConflict means that a machine has been drained since the placement.
    if (!response.has_code(ErrorCode::kConflict)) return response.get_error();
    log_warning("placing a stripe again: {}", response.get_error().message);
  }
  allocator_.notify_stripe_recorded();
  hit_failpoint("ingest.stripe_recorded");
  return request.stripe();
}

std::vector<uint32_t> StripeWriter::list_excluded_nodes(const PreparedStripe& stripe) {
  std::vector<uint32_t> node_ids = stripe.failed_node_ids;
  const MutexLock lock(exclusion_mutex_);
  for (const auto& [node_id, end_time] : exclusion_end_times_) {
    if (Clock::now() < end_time && std::ranges::count(stripe.failed_node_ids, node_id) == 0) {
      node_ids.push_back(node_id);
    }
  }
  return node_ids;
}

void StripeWriter::exclude_node(PreparedStripe& stripe, uint32_t node_id, const Error& error,
                                Duration write_duration) {
  const NodeEndpoints& nodes = stripe.placement.nodes();
  const proto::NodeEndpoint& failed =
      *std::ranges::find(nodes, node_id, &proto::NodeEndpoint::node_id);
  stripe.failed_node_ids.push_back(node_id);
  stripe.failed_machines.insert(failed.machine());
  // Other errors, such as a full disk, concern one node, and trying the next one takes no time.
  if (!error.is_retryable() && write_duration < kSlowFailureDuration) return;
  const MutexLock lock(exclusion_mutex_);
  const auto is_in_failed_rack = [rack = normalize_rack_label(failed.rack())](const auto& node) {
    return normalize_rack_label(node.rack()) == rack;
  };
  std::set<std::string_view> failed_rack_machines;
  for (const proto::NodeEndpoint& node : nodes) {
    if (is_in_failed_rack(node) && stripe.failed_machines.contains(node.machine())) {
      failed_rack_machines.insert(node.machine());
    }
  }
  // Trying each machine of a rack that only this client cannot reach would outlast the timeout.
  const bool excludes_rack =
      !failed.rack().empty() && failed_rack_machines.size() > kParitySlotCount;
  for (const proto::NodeEndpoint& node : nodes) {
    if (excludes_rack ? !is_in_failed_rack(node) : node.machine() != failed.machine()) continue;
    exclusion_end_times_[node.node_id()] = Clock::now() + kMachineExclusionDuration;
  }
}

Status StripeWriter::place_stripe(PreparedStripe& stripe) {
  proto::PlaceStripeRequest request;
  *request.mutable_stripe() = stripe.placement.stripe();
  const std::vector<uint32_t> excluded_node_ids = list_excluded_nodes(stripe);
  request.mutable_failed_node_ids()->Add(excluded_node_ids.begin(), excluded_node_ids.end());
  const bool excludes_nodes = !excluded_node_ids.empty();
  auto placement = attempt_.get_session().call_coordinator<proto::PlaceStripeResponse>(
      request, excludes_nodes ? kExclusionTimeout : attempt_.get_retry_timeout());
  if (!placement && excludes_nodes) {
    // A short outage of the client's network fails every node. Those that have not failed this
    // stripe are readmitted first.
    if (excluded_node_ids == stripe.failed_node_ids) stripe.failed_node_ids.clear();
    MutexLock lock(exclusion_mutex_);
    exclusion_end_times_.clear();
    lock.unlock();
    return place_stripe(stripe);
  }
  stripe.placement = FIDELIS_TRY(placement);
  hit_failpoint("ingest.stripe_placed");
  return {};
}

Status StripeWriter::write_stripe(PreparedStripe& stripe) {
  // After a drain, the stripe is written again, and its first error must set the deadline again.
  stripe.failed_machines.clear();
  TimePoint deadline;
  while (true) {
    FIDELIS_TRY(place_stripe(stripe));
    const size_t failed_machine_count = stripe.failed_machines.size();
    const std::optional<Error> write_error = FIDELIS_TRY(write_missing_chunks(stripe));
    if (!write_error) return {};
    const uint32_t stripe_index = stripe.placement.stripe().stripe_index();
    // The time that it takes to detect each of the tolerated faults does not count. The failure of
    // a rack shows at its fourth machine.
    if (failed_machine_count <
        std::min<size_t>(stripe.failed_machines.size(), kParitySlotCount + 1)) {
      deadline = Clock::now() + attempt_.get_retry_timeout();
    }
    if (Clock::now() > deadline) {
      return write_error->add_context(
          fmt::format("too few nodes accept stripe_index={}", stripe_index));
    }
    log_warning("placing stripe_index={} again: {}", stripe_index, write_error->message);
  }
}

Result<std::optional<Error>> StripeWriter::write_missing_chunks(PreparedStripe& stripe) {
  proto::Stripe& record = *stripe.placement.mutable_stripe();
  const ByteBudget::Reservation window_slot = write_window_.wait_for_bytes(1);
  std::vector<Status> outcomes(get_slot_count(record));
  std::vector<Duration> durations(outcomes.size());
  std::atomic<uint32_t> next_slot_index = 0;
  FIDELIS_TRY(transfer_pool_.run_parallel(concurrent_chunk_count_, [&](size_t) -> Status {
    for (uint32_t index = next_slot_index++; index < outcomes.size(); index = next_slot_index++) {
      if (stripe.durable_node_ids[index] == get_chunk(record, index, false).node_id()) continue;
      const TimePoint start_time = Clock::now();
      outcomes[index] = FIDELIS_TRY(write_slot(stripe, index));
      durations[index] = Clock::now() - start_time;
      FIDELIS_TRY(attempt_.check_active());
    }
    return {};
  }));
  std::optional<Error> write_error;
  for (uint32_t slot_index = 0; slot_index < outcomes.size(); ++slot_index) {
    const uint32_t node_id = get_chunk(record, slot_index, false).node_id();
    stripe.durable_node_ids[slot_index] = outcomes[slot_index] ? node_id : 0;
    if (outcomes[slot_index]) continue;
    exclude_node(stripe, node_id, outcomes[slot_index].get_error(), durations[slot_index]);
    get_mutable_chunk(record, slot_index, false).set_node_id(0);
    write_error = outcomes[slot_index].get_error().add_context(fmt::format("node_id={}", node_id));
  }
  return write_error;
}

Result<Status> StripeWriter::write_slot(const PreparedStripe& stripe, uint32_t slot_index) {
  const proto::Stripe& record = stripe.placement.stripe();
  const proto::Chunk& chunk = get_chunk(record, slot_index, false);
  const std::string address =
      FIDELIS_TRY(find_node_address(stripe.placement.nodes(), chunk.node_id()));
  const ByteBudget::Reservation memory = transfer_budget_.wait_for_bytes(
      std::min(chunk.size_bytes(), pending_part_count_ * kTransferPartBytes));
  const ByteSource& source = slot_index < stripe.chunks.size()
                                 ? stripe.chunks[slot_index].payload
                                 : stripe.parity_chunks[slot_index - stripe.chunks.size()];
  Status load_status;
  const ByteSource payload(source.get_size(), [&](ByteRange range) {
    Result<Buffer> bytes = source.load_range(range);
    if (!bytes) load_status = bytes.get_error();
    return bytes;
  });
  written_bytes_ += payload.get_size();
  Status outcome = write_chunk(
      attempt_.get_session().get_rpc_client(), address, record, slot_index,
      /*is_secondary=*/false, payload,
      {.traffic_class = proto::TRAFFIC_CLASS_INGEST,
       .stop_token = attempt_.get_stop_token(),
       .max_pending_part_count = pending_part_count_,
       .access = {.grant = std::make_shared<const std::string>(stripe.placement.grant())}});
  FIDELIS_TRY(load_status);
  hit_failpoint("ingest.chunk_written");
  return outcome;
}

void StripeWriter::add_to_totals(const proto::Stripe& record) {
  ++totals_.stripe_count;
  const uint64_t parity_size_bytes = record.slots().rbegin()->primary().size_bytes();
  uint64_t padding_bytes = 0;
  for (const proto::Slot& slot : record.slots()) {
    padding_bytes += parity_size_bytes - slot.primary().size_bytes();
    for (const bool is_secondary : {false, true}) {
      totals_.stored_bytes[static_cast<size_t>(get_chunk_kind(slot, is_secondary))] +=
          get_chunk(slot, is_secondary).size_bytes();
    }
  }
  totals_.padding_bytes += padding_bytes * kParitySlotCount / get_data_slot_count(record);
}

}  // namespace fidelis
