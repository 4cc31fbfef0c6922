#include "rpc/write_queue.h"

#include <boost/asio/post.hpp>

namespace fidelis {

namespace asio = boost::asio;

void WriteQueue::submit_write(const asio::any_io_executor& executor, const void* connection,
                              size_t size_bytes, std::function<void()> write) {
  auto& queue = asio::use_service<WriteQueue>(asio::query(executor, asio::execution::context));
  const size_t next_bytes = queue.writes_.get_flows().contains(connection) ? kMaxWriteBytes : 0;
  queue.writes_.push_item({static_cast<double>(size_bytes + next_bytes),
                           static_cast<double>(size_bytes), std::move(write)},
                          connection);
  queue.schedule_next_write(executor);
}

void WriteQueue::schedule_next_write(const asio::any_io_executor& executor) {
  if (is_scheduled_ || writes_.is_empty()) return;
  asio::post(executor, [this, executor] {
    is_scheduled_ = false;
    const Write write = writes_.pop_item(2 * kMaxWriteBytes);
    // Before the write, which may throw std::bad_alloc.
    schedule_next_write(executor);
    write.function();
  });
  is_scheduled_ = true;
}

}  // namespace fidelis
