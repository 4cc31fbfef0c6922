#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <boost/asio/execution_context.hpp>
#include <functional>

#include "base/fair_queue.h"

namespace fidelis {

/// Orders the large writes of one event loop. Only one of them is among the loop's ready handlers,
/// so a request or a small response waits for one, however many connections send. Connections get
/// equal shares, and one that was idle goes first. Use it only on the loop's thread.
class WriteQueue : public boost::asio::execution_context::service {
 public:
  using key_type = WriteQueue;  // NOLINT(readability-identifier-naming): Asio requires it.
  /// The most that one write sends.
  static constexpr size_t kMaxWriteBytes = 512 << 10;

  explicit WriteQueue(boost::asio::execution_context& context) : service(context) {}

  /// Runs `write`, which sends about `size_bytes`, as a later handler of the loop of `executor`.
  static void submit_write(const boost::asio::any_io_executor& executor, const void* connection,
                           size_t size_bytes, std::function<void()> write);

 private:
  struct Write {
    /// `size_bytes`, plus the next write if the connection is busy.
    double cost;
    double size_bytes;
    std::function<void()> function;
  };

  void shutdown() override { writes_ = {}; }
  void schedule_next_write(const boost::asio::any_io_executor& executor);

  FairQueue<const void*, FifoQueue<Write>, &Write::size_bytes> writes_;
  bool is_scheduled_ = false;
};

}  // namespace fidelis
