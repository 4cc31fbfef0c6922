#pragma once

#include <atomic>
#include <optional>
#include <stop_token>

#include "base/mutex.h"
#include "base/periodic_task.h"
#include "base/random.h"
#include "executor/session.h"
#include "proto/coordinator.pb.h"

namespace fidelis {

/// The reservation of a batch's names under one attempt ID, or a part's share in it. Thread-safe.
class IngestAttempt {
 public:
  /// A restripe passes the `attempt_id` of its batch, and does not call begin_attempt().
  IngestAttempt(Session& session, bool is_part, uint64_t attempt_id = generate_random_id());

  /// For a part, begin_attempt() may change it to the attempt of the other parts.
  uint64_t get_attempt_id() const { return attempt_id_; }
  /// Zero unless is_part().
  uint64_t get_writer_id() const { return writer_id_; }
  bool is_part() const { return writer_id_ != 0; }
  Session& get_session() const { return session_; }

  /// Returns how long a step retries while the cluster is unavailable. It grows with the work that
  /// a failure would discard.
  Duration get_retry_timeout() const;

  /// Reserves the names and keeps renewing them, unless the batch or the part is stored already.
  Result<proto::BeginIngestResponse> begin_attempt(const proto::BeginIngestRequest& request);

  /// Sends `request` with the attempt ID and the writer ID.
  template <typename Response, typename Request>
  Result<Response> call_as_writer(Request request, std::optional<Duration> timeout = {}) const {
    request.set_attempt_id(attempt_id_);
    request.set_writer_id(writer_id_);
    return session_.call_coordinator<Response>(request, timeout.value_or(get_retry_timeout()));
  }

  /// Makes check_active() fail with `reason`, and frees the names unless the batch is committed
  /// or has other parts. If no coordinator answers, the names are freed when the reservation
  /// expires.
  void abort_attempt(const Error& reason);

  /// Makes check_active() fail with `reason`, unless it fails already.
  void record_failure(const Error& reason);
  /// Fails once the attempt cannot commit. Long steps poll it.
  Status check_active() const;
  /// A stop is requested once check_active() fails.
  std::stop_token get_stop_token() const { return stop_source_.get_token(); }

 private:
  void renew_reservation();

  Session& session_;
  std::atomic<uint64_t> attempt_id_;
  const uint64_t writer_id_;
  const TimePoint start_time_ = Clock::now();
  mutable Mutex mutex_;
  std::optional<Error> failure_ FIDELIS_GUARDED_BY(mutex_);
  std::stop_source stop_source_;
  std::atomic<bool> may_hold_reservation_ = false;
  std::optional<PeriodicTask> renewal_task_;
};

}  // namespace fidelis
