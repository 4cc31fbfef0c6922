#include "rpc/io_threads.h"

#include <pthread.h>

#include <atomic>
#include <boost/asio/steady_timer.hpp>
#include <exception>
#include <span>

#include "base/fork_guard.h"
#include "base/time.h"

namespace fidelis {
namespace {

std::atomic<bool> recovers_from_failures = false;

/// Returns null when the process has no free descriptors.
std::shared_ptr<boost::asio::io_context> create_context() {
  auto context = std::make_shared<boost::asio::io_context>(1);
  try {
    // The first timer or socket opens the reactor's descriptors.
    const boost::asio::steady_timer timer(*context);
  } catch (const boost::system::system_error&) {
    return nullptr;
  }
  return context;
}

}  // namespace

void enable_io_thread_recovery() { recovers_from_failures = true; }
bool is_io_thread_recovery_enabled() { return recovers_from_failures; }

IoThreads::IoThreads(unsigned max_thread_count, RecoverFunction recover)
    : max_thread_count_(std::max(1U, max_thread_count)),
      recover_(std::move(recover)),
      spare_context_(create_context()) {}

std::shared_ptr<boost::asio::io_context> IoThreads::get_next_context() {
  const MutexLock lock(mutex_);
  if (loops_.size() < max_thread_count_ && (!is_joining_ || loops_.empty())) {
    // An exception from push_back() would destroy a running thread.
    loops_.reserve(max_thread_count_);
    auto context = spare_context_ ? std::exchange(spare_context_, nullptr) : create_context();
    // Without descriptors the running loops serve, or else the first use of this one throws.
    if (!context && loops_.empty()) context = std::make_shared<boost::asio::io_context>(1);
    if (context) {
      const ForkGuard guard;
      loops_.push_back({context, boost::asio::make_work_guard(*context),
                        std::thread(&IoThreads::run_loop, this, context)});
    }
  }
  return loops_[next_index_++ % loops_.size()].context;
}

void IoThreads::run_loop(const std::shared_ptr<boost::asio::io_context>& context) const {
  pthread_setname_np(pthread_self(), "rpc");
  if (!recover_ || !is_io_thread_recovery_enabled()) {
    context->run();
    return;
  }
  // Allocates the thread's exception state, as in ThreadPool::run_worker().
  [[maybe_unused]] const volatile int exception_count = std::uncaught_exceptions();
  for (bool has_failed = false;; has_failed = true) {
    try {
      if (has_failed) recover_(*context);
      context->run();
      return;
    } catch (const std::bad_alloc&) {
      // Lets the failing operations of other threads release their memory.
      std::this_thread::sleep_for(10ms);
    }
  }
}

void IoThreads::join_threads() {
  MutexLock lock(mutex_);
  if (std::exchange(is_joining_, true)) return;
  // No loop is added beside these from now on, and the handlers need the lock.
  const std::span<Loop> loops = loops_;
  lock.unlock();
  for (Loop& loop : loops) loop.work_guard.reset();
  for (Loop& loop : loops) loop.thread.join();
  // A handler may have posted to a loop that had already ended.
  for (size_t handler_count = 1; handler_count > 0;) {
    handler_count = 0;
    for (Loop& loop : loops) {
      loop.context->restart();
      handler_count += loop.context->poll();
    }
  }
}

}  // namespace fidelis
