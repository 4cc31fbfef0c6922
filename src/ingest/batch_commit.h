#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "executor/session.h"
#include "ingest/ingester.h"

namespace fidelis {

/// Commits the finished parts of `options.batch_name`. Success is the acknowledgment, also when the
/// batch was committed before. No error discards a part.
/// Errors: kNotFound; kFailedPrecondition for missing or conflicting parts, or a conflict with the
/// store; kUnavailable.
Result<IngestStats> commit_parts(const std::shared_ptr<Session>& session, IngestOptions options);

/// Discards the parts of `batch_name` or its running ingest, and returns whether it had any.
/// Errors: kFailedPrecondition for a committed batch, which is not changed.
Result<bool> abort_parts(Session& session, const std::string& batch_name);

/// How long a commit waits at least for the repair of chunks that were lost since their write.
inline constexpr Duration kMinCommitTimeout = 120s;

/// Compares the REF alleles with the committed batches, and returns their attempt IDs.
using ReferenceCheck = std::function<Result<std::vector<uint64_t>>()>;

/// Calls `check_references` and commits, again while other batches are committed in between.
Status commit_manifest(Session& session, const proto::Manifest& manifest,
                       const ReferenceCheck& check_references, Duration timeout);

/// Acknowledges a committed attempt, whose ingest may have ended before its records were written.
Status confirm_commit(Session& session, uint64_t attempt_id);

}  // namespace fidelis
