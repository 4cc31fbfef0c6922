#include "client/scan/pipeline/result_queue.h"

namespace fidelis {

uint64_t ResultQueue::begin_block() {
  const std::lock_guard lock(mutex_);
  return begun_count_++;
}

void ResultQueue::finish_block(uint64_t sequence_number, Result<BlockResult> result) {
  // Notified under the lock: the queue may be destroyed once the last block has finished.
  const std::lock_guard lock(mutex_);
  ++finished_count_;
  if (result) {
    results_.emplace(sequence_number, result.take_value());
  } else if (status_) {
    status_ = result.get_error();
  }
  if (!status_ || has_next_result() || finished_count_ == begun_count_) condition_.notify_all();
}

void ResultQueue::close_queue() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  condition_.notify_all();
}

void ResultQueue::fail_scan(const Error& error) {
  const std::lock_guard lock(mutex_);
  if (status_) status_ = error;
  condition_.notify_all();
}

Status ResultQueue::get_status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

bool ResultQueue::has_next_result() const {
  return !results_.empty() && (!is_ordered_ || results_.begin()->first == taken_count_);
}

std::optional<BlockResult> ResultQueue::take_result() {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [this] {
    return !status_ || has_next_result() || (is_closed_ && taken_count_ == begun_count_);
  });
  if (!status_ || !has_next_result()) return std::nullopt;
  ++taken_count_;
  return std::move(results_.extract(results_.begin()).mapped());
}

void ResultQueue::drain_blocks() {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [this] { return finished_count_ == begun_count_; });
  results_.clear();
}

}  // namespace fidelis
