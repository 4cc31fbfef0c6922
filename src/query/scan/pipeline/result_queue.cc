#include "query/scan/pipeline/result_queue.h"

#include "base/allocation_failure.h"

namespace fidelis {

void ResultQueue::finish_block(uint64_t sequence_number, Result<BlockResult> result) {
  const std::shared_ptr<std::condition_variable> condition = condition_;
  std::unique_lock lock(mutex_);
  ++finished_count_;
  const Status status = catch_allocation_failure([&]() -> Status {
    results_.emplace(sequence_number, FIDELIS_TRY(result));
    return {};
  });
  if (!status) record_error(status.get_error());
  const bool must_notify = !status_ || has_next_result() || finished_count_ == begun_count_;
  lock.unlock();
  if (must_notify) condition->notify_all();
}

void ResultQueue::record_error(const Error& error) {
  if (status_) status_ = error;
  has_failed_ = true;
}

void ResultQueue::close_queue() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  condition_->notify_all();
}

void ResultQueue::fail_scan(const Error& error) {
  const std::lock_guard lock(mutex_);
  record_error(error);
  condition_->notify_all();
}

Status ResultQueue::get_status() const {
  if (!has_failed_) return {};
  const std::lock_guard lock(mutex_);
  return status_;
}

bool ResultQueue::has_next_result() const {
  return !results_.empty() && (!is_ordered_ || results_.begin()->first == taken_count_);
}

std::optional<BlockResult> ResultQueue::take_result() {
  std::unique_lock lock(mutex_);
  condition_->wait(lock, [this] {
    return !status_ || has_next_result() || (is_closed_ && taken_count_ == begun_count_);
  });
  if (!status_ || !has_next_result()) return std::nullopt;
  ++taken_count_;
  return std::move(results_.extract(results_.begin()).mapped());
}

void ResultQueue::drain_blocks() {
  std::unique_lock lock(mutex_);
  condition_->wait(lock, [this] { return finished_count_ == begun_count_; });
  results_.clear();
}

}  // namespace fidelis
