#pragma once

#include "ingest/batch_encoder.h"
#include "ingest/ingest_options.h"
#include "ingest/input_records.h"
#include "ingest/reference_index.h"
#include "ingest/stripe_writer.h"

namespace fidelis {

/// Stores the records of one part as stripes. Not thread-safe. The arguments
/// of the constructor must outlive it.
class BatchWriter {
 public:
  BatchWriter(const IngestOptions& options, const BatchReader& reader,
              const proto::BeginIngestResponse& cluster, IngestAttempt& attempt,
              PartAllocator& allocator, ScanClient& scan_client, ThreadPool& thread_pool);

  /// Records without blocks end the input; every stripe is durable when that call returns.
  Status add_records(const InputRecords& records);

  /// A ReferenceCheck for after the end of the input.
  Result<std::vector<uint64_t>> check_references();

  /// Adds the geometry and the stripes, after the end of the input.
  void describe_part(proto::PartDescription& part) const;

  const StripeTotals& get_stripe_totals() const { return stripe_totals_; }
  uint64_t get_spilled_bytes() const;

 private:
  Status start_encoder(const RecordBlocks& first_blocks);
  Status add_site_group(FinishedSiteGroup group);
  Status add_chunk(PendingChunk chunk);

  const IngestOptions& options_;
  const MemoryPlan memory_plan_;
  GeometryParameters geometry_;
  IngestAttempt& attempt_;
  PartAllocator& allocator_;
  ScanClient& scan_client_;
  ThreadPool& thread_pool_;
  std::vector<uint64_t> checked_attempt_ids_;
  std::vector<std::string> contig_names_;
  std::vector<proto::SiteGroup> site_groups_;
  StripeTotals stripe_totals_;

  SpillStore chunk_store_;
  SpillStore cell_store_;
  SpillStore reference_store_;
  ReferenceIndex reference_index_;
  StripeWriter stripe_writer_;
  /// Created with the first records, on which the geometry depends.
  std::optional<BatchEncoder> encoder_;
};

}  // namespace fidelis
