#pragma once

#include <array>
#include <atomic>
#include <map>
#include <optional>

#include "base/byte_budget.h"
#include "base/mutex.h"
#include "base/task_window.h"
#include "ingest/ingest_attempt.h"
#include "ingest/ingest_options.h"
#include "ingest/part_allocator.h"
#include "ingest/stripe_parity.h"
#include "model/stripe_record.h"

namespace fidelis {

struct StripeTotals {
  uint32_t stripe_count = 0;
  /// Payload bytes, by ChunkKind. Secondary chunks count, although maintenance writes them; the
  /// size of position-major ones is an estimate.
  std::array<uint64_t, kChunkKindCount> stored_bytes{};
  /// Payload bytes sent to nodes, those of failed writes included.
  uint64_t written_bytes = 0;
  /// Parity bytes beyond what data chunks of equal size in each stripe would need.
  uint64_t padding_bytes = 0;
};

/// Packs chunks into stripes, writes them to the nodes and records them in the catalog. A node
/// that fails is replaced, and the machine of one that does not answer is avoided for a time. Not
/// thread-safe. The destructor waits for the running writes, which end early once the attempt has
/// failed.
class StripeWriter {
 public:
  /// `thread_pool` computes the parity, and `store` holds it. Both must outlive the writer.
  StripeWriter(IngestAttempt& attempt, PartAllocator& allocator, uint32_t data_slot_count,
               WriteWindow window, const MemoryPlan& memory, SpillStore& store,
               ThreadPool& thread_pool);

  /// Merges `fields` into each stripe's record. Call it before add_chunk().
  void set_record_fields(proto::Stripe fields) { record_fields_ = std::move(fields); }

  /// Blocks while too many stripes are waiting.
  Status add_chunk(PendingChunk chunk);
  /// Returns once every chunk is durable and recorded.
  Result<StripeTotals> finish_stripes();

 private:
  struct PreparedStripe;

  Status submit_stripe(PendingStripe chunks);
  Result<proto::Stripe> store_stripe(const PendingStripe& chunks);
  std::vector<uint32_t> list_excluded_nodes(const PreparedStripe& stripe);
  void exclude_node(PreparedStripe& stripe, uint32_t node_id, const Error& error,
                    Duration write_duration);
  Status place_stripe(PreparedStripe& stripe);
  Status write_stripe(PreparedStripe& stripe);
  /// In these two, the outer error ends the ingest; the inner one is that of a node.
  Result<std::optional<Error>> write_missing_chunks(PreparedStripe& stripe);
  Result<Status> write_slot(const PreparedStripe& stripe, uint32_t slot_index);
  void add_to_totals(const proto::Stripe& record);

  IngestAttempt& attempt_;
  PartAllocator& allocator_;
  SpillStore& store_;
  /// Of one stripe: its chunks that are written at one time, and the pending calls of each.
  const unsigned concurrent_chunk_count_;
  const unsigned pending_part_count_;
  proto::Stripe record_fields_;
  StripePacker packer_;
  StripeTotals totals_;
  std::atomic<uint64_t> written_bytes_ = 0;
  Mutex exclusion_mutex_;
  /// By node ID. These apply to all stripes.
  std::map<uint32_t, TimePoint> exclusion_end_times_ FIDELIS_GUARDED_BY(exclusion_mutex_);
  ByteBudget transfer_budget_;
  /// One unit per stripe that is being written.
  ByteBudget write_window_;
  ThreadPool& parity_pool_;
  /// These threads wait for nodes and coordinators.
  ThreadPool transfer_pool_;
  ThreadPool stripe_pool_;
  TaskWindow<proto::Stripe> stripe_tasks_;
};

}  // namespace fidelis
