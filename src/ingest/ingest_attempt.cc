#include "ingest/ingest_attempt.h"

#include <algorithm>

#include "base/allocation_failure.h"
#include "base/log.h"

namespace fidelis {
namespace {

constexpr Duration kRenewalInterval = 2s;
constexpr Duration kRenewalTimeout = 5s;
constexpr Duration kAbortTimeout = 10s;
constexpr Duration kMinRetryTimeout = 30s;
constexpr Duration kMaxRetryTimeout = 15min;

}  // namespace

IngestAttempt::IngestAttempt(Session& session, bool is_part, uint64_t attempt_id)
    : session_(session), attempt_id_(attempt_id), writer_id_(is_part ? attempt_id_.load() : 0) {}

Duration IngestAttempt::get_retry_timeout() const {
  return std::clamp(Clock::now() - start_time_, kMinRetryTimeout, kMaxRetryTimeout);
}

Result<proto::BeginIngestResponse> IngestAttempt::begin_attempt(
    const proto::BeginIngestRequest& request) {
  FIDELIS_TRY(check_active());
  may_hold_reservation_ = true;
  auto response = session_.call_coordinator<proto::BeginIngestResponse>(request);
  may_hold_reservation_ =
      response
          ? response->committed_content_digest().empty() && response->finished_part_digest().empty()
          : response.get_error().is_retryable() || response.has_code(ErrorCode::kCancelled);
  if (response && may_hold_reservation_) {
    attempt_id_ = response->attempt_id();
    renewal_task_.emplace(kRenewalInterval, [this] {
      // The next renewal replaces one that had no memory.
      std::ignore = catch_allocation_failure([this] {
        renew_reservation();
        return Status();
      });
    });
  }
  return response;
}

void IngestAttempt::renew_reservation() {
  if (!check_active()) return;
  const auto response = call_as_writer<proto::Empty>(proto::RenewIngestRequest(), kRenewalTimeout);
  if (response.has_code(ErrorCode::kFailedPrecondition)) record_failure(response.get_error());
}

void IngestAttempt::abort_attempt(const Error& reason) {
  record_failure(reason);
  if (!may_hold_reservation_) return;
  // A cancelled ingest still frees its names.
  const CoordinatorCallScope uncancellable_scope({});
  const auto response = call_as_writer<proto::Empty>(proto::AbortIngestRequest(), kAbortTimeout);
  if (response) return;
  log_warning("the sample names stay reserved until attempt_id={:016x} expires: {}",
              get_attempt_id(), response.get_error().message);
}

void IngestAttempt::record_failure(const Error& reason) {
  {
    const MutexLock lock(mutex_);
    if (!failure_) failure_ = reason;
  }
  stop_source_.request_stop();
}

Status IngestAttempt::check_active() const {
  const MutexLock lock(mutex_);
  return failure_ ? Status(*failure_) : Status();
}

}  // namespace fidelis
