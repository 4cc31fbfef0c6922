#include "block_stream.h"

#include "base/allocation_failure.h"

namespace fidelis::python {

BlockStream::BlockStream(const std::shared_ptr<const View>& view)
    : BlockStream([view](const Consumer& consume) { return scan_arrays(*view, consume); },
                  [view] { view->scan->cancel_scan(); }) {}

BlockStream::BlockStream(std::function<Status(const Consumer&)> run_scan,
                         std::function<void()> cancel_scan)
    : run_scan_(std::move(run_scan)), cancel_scan_(std::move(cancel_scan)) {
  check_address_space(kThreadStackBytes);
  thread_ = std::thread([this] {
    Status status = catch_allocation_failure([this] {
      return run_scan_([&](ArraySet arrays) { return add_block(std::move(arrays)); });
    });
    const MutexLock lock(mutex_);
    status_ = std::move(status);
    condition_.notify_all();
  });
}

BlockStream::~BlockStream() {
  cancel_scan_();
  {
    const MutexLock lock(mutex_);
    status_ = make_error(ErrorCode::kCancelled, "the iterator was closed");
    condition_.notify_all();
  }
  thread_.join();
}

bool BlockStream::wait_for_block(Duration timeout) {
  const MutexLock lock(mutex_);
  return condition_.wait_for(
      mutex_, timeout, [&]() FIDELIS_REQUIRES(mutex_) { return !blocks_.empty() || status_; });
}

Result<std::optional<ArraySet>> BlockStream::take_block() {
  const MutexLock lock(mutex_);
  if (blocks_.empty()) {
    FIDELIS_TRY(*status_);
    return std::nullopt;
  }
  ArraySet arrays = std::move(blocks_.front());
  blocks_.pop_front();
  condition_.notify_all();
  return arrays;
}

Status BlockStream::add_block(ArraySet arrays) {
  constexpr size_t kMaxBlockCount = 4;
  const MutexLock lock(mutex_);
  condition_.wait(mutex_, [&]() FIDELIS_REQUIRES(mutex_) {
    return blocks_.size() < kMaxBlockCount || status_;
  });
  if (status_) return *status_;
  blocks_.push_back(std::move(arrays));
  condition_.notify_all();
  return {};
}

}  // namespace fidelis::python
