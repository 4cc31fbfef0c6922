#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "base/periodic_task.h"
#include "executor/session.h"
#include "proto/coordinator.pb.h"

namespace fidelis {

/// The reservation of a batch's names under one attempt ID. Thread-safe.
class IngestAttempt {
 public:
  explicit IngestAttempt(Session& session);

  uint64_t get_attempt_id() const { return attempt_id_; }
  Session& get_session() const { return session_; }

  /// Returns how long a step retries while the cluster is unavailable. It grows with the work that
  /// a failure would discard.
  Duration get_retry_timeout() const;

  /// Reserves the names and keeps renewing them, unless a batch of this name is committed.
  Result<proto::BeginIngestResponse> begin_attempt(const proto::Manifest& manifest,
                                                   bool allows_reused_names);

  /// Makes check_active() fail with `reason`, and frees the names unless the batch is committed.
  /// If no coordinator answers, the names are freed when the reservation expires.
  void abort_attempt(const Error& reason);

  /// Makes check_active() fail with `reason`, unless it fails already.
  void record_failure(const Error& reason);
  /// Fails once the attempt cannot commit. Long steps poll it.
  Status check_active() const;

 private:
  void renew_reservation();

  Session& session_;
  const uint64_t attempt_id_;
  const TimePoint start_time_ = Clock::now();
  mutable std::mutex mutex_;
  std::optional<Error> failure_;
  std::atomic<bool> may_hold_reservation_ = false;
  std::optional<PeriodicTask> renewal_task_;
};

}  // namespace fidelis
