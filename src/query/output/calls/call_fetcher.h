#pragma once

#include <memory>
#include <span>
#include <vector>

#include "query/output/calls/call_request.h"

namespace fidelis {

/// The carriers of one allele in adjacent tiles of one batch.
struct BatchCalls {
  /// Only its contig and allele are meaningful.
  const AlleleCount* row = nullptr;
  const ScanBatch* batch = nullptr;
  /// Ascending indexes into ScanBatch::sample_names.
  std::span<const uint32_t> sample_indexes;
  /// Per CallColumn, one cell for each carrier, with the alleles of a split row. The cells have no
  /// bytes where the record lacks the field. Empty without a carrier.
  std::span<const FieldCells> columns;
  /// As in the batch's manifest.
  bool has_phase_prefixes = false;
};

/// The calls of consecutive alleles.
struct FetchedCalls {
  std::vector<AlleleCount> rows;
  /// By row, and then by batch and sample.
  std::vector<BatchCalls> calls;
  std::vector<CallStorage> storage;
};

/// Consecutive alleles whose calls are decoded at once.
struct PlannedFetch {
  struct Frame {
    std::shared_ptr<CallRequest> request;
    size_t frame_index = 0;
  };

  bool is_sent() const;
  void send_requests() const;

  std::vector<AlleleCount> rows;
  std::vector<Frame> frames;
  /// Per record of `rows`, its first element in FetchedCalls::calls, and then their number.
  std::vector<uint32_t> call_offsets = {0};
  /// About its share of the pages and task results of its requests.
  uint64_t compressed_bytes = 0;
};

/// Adds the records of rows to each batch's CallRequest, and decodes their calls.
class CallFetcher {
 public:
  /// All arguments must outlive the fetcher.
  CallFetcher(ScanResources& resources, ThreadPool& thread_pool, const CountScan& scan,
              const CallSchema& schema);

  /// A CarrierEstimator.
  CarrierEstimates estimate_carriers(std::span<const BatchQuery> queries) {
    return chunks_.estimate_carriers(queries);
  }

  /// Adds the scan's next row to the open fetch, and sends the requests that it completes. One
  /// thread calls it and close_fetch(). Errors: those of list_tile_samples().
  Status add_row(const AlleleCount& row);
  const PlannedFetch& get_open_fetch() const { return open_fetch_; }
  PlannedFetch close_fetch();

  /// Takes the fetches in order and one at a time, on any thread, once they are sent. Blocks.
  /// Errors: those of a TaskFuture; kFailedPrecondition for a field that cannot be remapped. After
  /// one, all later calls return it too.
  Result<FetchedCalls> fetch_calls(PlannedFetch planned);

  /// As TaskExecutor::finish_tasks().
  const TaskStats& finish_tasks() { return executor_.finish_tasks(); }

 private:
  /// A batch's latest request.
  struct OpenRequest {
    std::weak_ptr<CallRequest> request;
    /// The same, if the open fetch has a frame of it.
    CallRequest* framed_request = nullptr;
  };

  /// Gives the open fetch a frame of a request that admits `record`.
  Status open_frame(const CarrierRecord& record);
  Status read_frames(const PlannedFetch& planned, FetchedCalls& fetched);
  /// As CallRequest::read_frame().
  Result<bool> read_source(const PlannedFetch::Frame& frame, size_t source_index,
                           std::span<BatchCalls> all_calls, CallStorage& storage) const;

  const CountScan& scan_;
  const CallSchema& schema_;
  ThreadPool& thread_pool_;
  const std::vector<CallBatch> batches_;
  TaskExecutor executor_;
  CarrierChunks chunks_;
  std::vector<OpenRequest> open_requests_;
  PlannedFetch open_fetch_;
  /// Of the latest fetch_calls().
  Status fetch_status_;
};

}  // namespace fidelis
