#include "block_stream.h"

#include "base/allocation_failure.h"
#include "blocking_call.h"
#include "query/output/arrays/batch_scan.h"

namespace fidelis::python {

Status check_query_process(pid_t process_id) {
  if (getpid() == process_id) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "an iterator does not survive fork(); start the query in the process that reads it");
}

template <typename Block>
BasicBlockStream<Block>::BasicBlockStream(Producer run_scan) : run_scan_(std::move(run_scan)) {
  const auto produce_blocks = [this](const std::stop_token& stop_token) {
    Status status = catch_allocation_failure([&] {
      return run_scan_([&](Block block) { return add_block(std::move(block), stop_token); },
                       stop_token);
    });
    const MutexLock lock(mutex_);
    status_ = std::move(status);
    condition_.notify_all();
  };
  const Status status = catch_allocation_failure([&] {
    check_address_space(kThreadStackBytes);
    thread_ = std::jthread(produce_blocks);
    return Status();
  });
  if (!status) raise_error(explain_allocation_error(status.get_error()));
}

template <typename Block>
BasicBlockStream<Block>::~BasicBlockStream() {
  std::optional<GilRelease> release;
  if (Py_IsInitialized() != 0 && PyGILState_Check() != 0) release.emplace();
  thread_ = {};
}

template <typename Block>
bool BasicBlockStream<Block>::wait_for_block(Duration timeout) {
  if (!check_query_process(process_id_)) return true;
  const MutexLock lock(mutex_);
  return condition_.wait_for(
      mutex_, timeout, [&]() FIDELIS_REQUIRES(mutex_) { return !blocks_.empty() || status_; });
}

template <typename Block>
Result<std::optional<Block>> BasicBlockStream<Block>::take_block() {
  FIDELIS_TRY(check_query_process(process_id_));
  const MutexLock lock(mutex_);
  if (blocks_.empty()) {
    FIDELIS_TRY(*status_);
    return std::nullopt;
  }
  Block block = std::move(blocks_.front());
  blocks_.pop_front();
  condition_.notify_all();
  return block;
}

template <typename Block>
Status BasicBlockStream<Block>::add_block(Block block, const std::stop_token& stop_token) {
  constexpr size_t kMaxBlockCount = 4;
  const MutexLock lock(mutex_);
  condition_.wait(mutex_, stop_token,
                  [&]() FIDELIS_REQUIRES(mutex_) { return blocks_.size() < kMaxBlockCount; });
  if (stop_token.stop_requested())
    return make_error(ErrorCode::kCancelled, "the iterator was closed");
  blocks_.push_back(std::move(block));
  condition_.notify_all();
  return {};
}

template class BasicBlockStream<ArraySet>;
template class BasicBlockStream<BatchArrays>;

}  // namespace fidelis::python
