#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "base/mutex.h"

namespace fidelis {

/// Makes the I/O threads of all RpcClients survive a failed allocation: it fails that thread's
/// calls with kOutOfMemory, and a callback that threw runs again with that error. It is off by
/// default, because a server is safer restarted; a library turns it on for the program that hosts
/// it. See journal/allocation-failures.md.
void enable_io_thread_recovery();
bool is_io_thread_recovery_enabled();

/// Event loops with one thread each, so that the state of a connection needs no lock.
class IoThreads {
 public:
  /// Called on a loop's thread after one of its handlers has failed to allocate memory.
  using RecoverFunction = std::function<void(const boost::asio::io_context&)>;

  /// Opens the descriptors of the first loop, which the process's sockets may use up later.
  explicit IoThreads(unsigned max_thread_count, RecoverFunction recover = {});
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

  void run_loop(const std::shared_ptr<boost::asio::io_context>& context) const;

  const unsigned max_thread_count_;
  const RecoverFunction recover_;
  /// For the next loop; null when it has yet to be created.
  std::shared_ptr<boost::asio::io_context> spare_context_ FIDELIS_GUARDED_BY(mutex_);
  Mutex mutex_;
  std::vector<Loop> loops_ FIDELIS_GUARDED_BY(mutex_);
  size_t next_index_ FIDELIS_GUARDED_BY(mutex_) = 0;
  bool is_joining_ FIDELIS_GUARDED_BY(mutex_) = false;
};

}  // namespace fidelis
