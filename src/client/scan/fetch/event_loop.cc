#include "client/scan/fetch/event_loop.h"

namespace fidelis {

void EventLoop::post_event(std::function<void()> event) {
  {
    const std::lock_guard lock(mutex_);
    if (is_closed_) return;
    events_.push_back(std::move(event));
  }
  condition_.notify_one();
}

void EventLoop::run_events(std::optional<TimePoint> deadline) {
  std::vector<std::function<void()>> events;
  {
    std::unique_lock lock(mutex_);
    const auto has_event = [this] { return !events_.empty(); };
    if (deadline) {
      condition_.wait_until(lock, *deadline, has_event);
    } else {
      condition_.wait(lock, has_event);
    }
    events.swap(events_);
  }
  for (const auto& event : events) event();
}

void EventLoop::close_queue() {
  std::vector<std::function<void()>> dropped_events;
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  dropped_events.swap(events_);
}

}  // namespace fidelis
