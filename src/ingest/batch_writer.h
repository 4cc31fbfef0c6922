#pragma once

#include "ingest/batch_encoder.h"
#include "ingest/ingest_options.h"
#include "ingest/record_prefetcher.h"
#include "ingest/reference_index.h"
#include "ingest/stripe_writer.h"

namespace fidelis {

/// Stores the records of one attempt as stripes, and commits them. Not thread-safe. The arguments
/// of the constructor must outlive it.
class BatchWriter {
 public:
  BatchWriter(const IngestOptions& options, const BatchReader& reader,
              const proto::BeginIngestResponse& cluster, IngestAttempt& attempt,
              ScanClient& scan_client);

  /// Records without blocks end the input; every stripe is durable when that call returns.
  Status add_records(const PrefetchedRecords& records);

  /// Adds the geometry and the stripe count to `manifest`, compares the REF alleles with those of
  /// the committed batches, and commits. It waits up to `timeout` for the repair of chunks that
  /// were lost since they were written.
  Status commit_batch(proto::Manifest& manifest, Duration timeout);

  const StripeTotals& get_stripe_totals() const { return stripe_totals_; }
  uint64_t get_spilled_bytes() const;

 private:
  void start_encoder(const RecordBlocks& first_blocks);
  Status add_site_group(FinishedSiteGroup group);
  Status add_chunk(PendingChunk chunk);
  Status check_references(std::vector<uint64_t>& checked_attempt_ids) const;

  const IngestOptions& options_;
  const MemoryPlan memory_plan_;
  GeometryParameters geometry_;
  IngestAttempt& attempt_;
  ScanClient& scan_client_;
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

/// Sends `request` until it is answered, refused, or `timeout` has passed.
Status send_commit(Session& session, const proto::CommitBatchRequest& request, Duration timeout);

}  // namespace fidelis
