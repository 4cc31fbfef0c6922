#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

namespace fidelis {

/// Event loops with one thread each, so that the state of a connection needs no lock.
class IoThreads {
 public:
  explicit IoThreads(unsigned max_thread_count)
      : max_thread_count_(std::max(1U, max_thread_count)) {}
  ~IoThreads() { join_threads(); }

  /// Returns the loops in turn, starting each on first use. Thread-safe.
  std::shared_ptr<boost::asio::io_context> get_next_context();
  /// Returns when no loop has work left; the owner closes its sockets first.
  void join_threads();

 private:
  struct Loop {
    std::shared_ptr<boost::asio::io_context> context;
    boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work_guard;
    std::thread thread;
  };

  const unsigned max_thread_count_;
  std::mutex mutex_;
  std::vector<Loop> loops_;
  size_t next_index_ = 0;
  bool is_joining_ = false;
};

}  // namespace fidelis
