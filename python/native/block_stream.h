#pragma once

#include <unistd.h>

#include <deque>
#include <functional>
#include <optional>
#include <thread>

#include "base/mutex.h"
#include "query/output/arrays/array_scan.h"

namespace fidelis::python {

/// Fails in a forked child of `process_id`, which lacks the threads of its queries.
Status check_query_process(pid_t process_id);

/// Runs a scan on a thread of its own, so that the caller can pull the blocks. The scan
/// pauses while the queue is full. The destructor cancels it.
template <typename Block>
class BasicBlockStream {
 public:
  using Consumer = std::function<Status(Block)>;
  /// Owns what it uses.
  using Producer = std::function<Status(const Consumer&, const std::stop_token&)>;

  /// Needs the GIL. Raises OutOfMemoryError if the thread cannot start.
  explicit BasicBlockStream(Producer run_scan);
  /// Releases the GIL, if this thread holds it, until the scan has ended.
  ~BasicBlockStream();

  /// Returns whether take_block() can be called.
  bool wait_for_block(Duration timeout);
  /// Returns nothing at the end, or the scan's error after the last block.
  Result<std::optional<Block>> take_block();

 private:
  Status add_block(Block block, const std::stop_token& stop_token);

  const pid_t process_id_ = getpid();
  const Producer run_scan_;
  Mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<Block> blocks_ FIDELIS_GUARDED_BY(mutex_);
  /// Set when the scan has ended.
  std::optional<Status> status_ FIDELIS_GUARDED_BY(mutex_);
  std::jthread thread_;
};

using BlockStream = BasicBlockStream<ArraySet>;

}  // namespace fidelis::python
