#pragma once

#include <memory>

#include "ingest/ingest_attempt.h"
#include "ingest/ingest_options.h"
#include "ingest/stripe_writer.h"

namespace fidelis {

struct IngestStats {
  /// The batch or the part was stored before with the same content, and nothing was written.
  bool was_already_stored = false;
  uint64_t sample_count = 0;
  uint64_t site_count = 0;
  uint64_t input_bytes = 0;
  uint32_t sample_group_count = 0;
  uint32_t site_group_count = 0;
  StripeTotals stripes;
  uint64_t spilled_bytes = 0;
  /// From the start until every stripe was durable, and until the acknowledgment.
  double write_seconds = 0;
  double total_seconds = 0;
};

/// Ingests one part of a batch. Without IngestOptions::part it is the only one, and is committed.
class Ingester {
 public:
  Ingester(std::shared_ptr<Session> session, IngestOptions options);

  /// Call it once. Success is the acknowledgment: the batch is visible, and survives the loss of
  /// any 3 machines. Repeating an ingest with the same name and content succeeds and stores
  /// nothing. After an error the names are free, and nothing is visible unless the message says
  /// that the commit was not acknowledged. With IngestOptions::part, success means the same for the
  /// part, except that it is invisible; an error leaves the other parts as they are.
  /// Errors: kInvalidArgument for invalid input; kAlreadyExists or kFailedPrecondition for a
  /// conflict with the store; kUnavailable or kResourceExhausted when the cluster cannot take the
  /// batch; kCancelled.
  /// A stop frees the names unless the batch is committed, on the thread that requests it. The
  /// call then returns kCancelled once its current read has ended.
  Result<IngestStats> ingest_batch(const std::stop_token& stop_token);

 private:
  class Execution;

  const std::shared_ptr<Session> session_;
  const IngestOptions options_;
  IngestAttempt attempt_;
};

}  // namespace fidelis
