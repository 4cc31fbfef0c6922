#include "rpc/io_threads.h"

#include <pthread.h>

namespace fidelis {
namespace {

void run_loop(const std::shared_ptr<boost::asio::io_context>& context) {
  pthread_setname_np(pthread_self(), "rpc");
  context->run();
}

}  // namespace

std::shared_ptr<boost::asio::io_context> IoThreads::get_next_context() {
  const std::lock_guard lock(mutex_);
  if (loops_.size() < max_thread_count_ && (!is_joining_ || loops_.empty())) {
    // An exception from push_back() would destroy a running thread.
    loops_.reserve(max_thread_count_);
    auto context = std::make_shared<boost::asio::io_context>(1);
    loops_.push_back(
        {context, boost::asio::make_work_guard(*context), std::thread(run_loop, context)});
  }
  return loops_[next_index_++ % loops_.size()].context;
}

void IoThreads::join_threads() {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(is_joining_, true)) return;
  }
  for (Loop& loop : loops_) loop.work_guard.reset();
  for (Loop& loop : loops_) loop.thread.join();
  // A handler may have posted to a loop that had already ended.
  for (size_t handler_count = 1; handler_count > 0;) {
    handler_count = 0;
    for (Loop& loop : loops_) {
      loop.context->restart();
      handler_count += loop.context->poll();
    }
  }
}

}  // namespace fidelis
