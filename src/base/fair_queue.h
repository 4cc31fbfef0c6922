#pragma once

#include <algorithm>
#include <deque>
#include <limits>
#include <map>
#include <utility>

#include "fidelis/check.h"

namespace fidelis {

/// The leaf of a FairQueue hierarchy. `Item` has a member `double cost`.
template <typename Item>
class FifoQueue {
 public:
  bool is_empty() const { return items_.empty(); }
  void push_item(Item item) { items_.push_back(std::move(item)); }

  Item pop_item() {
    Item item = std::move(items_.front());
    items_.pop_front();
    return item;
  }

 private:
  std::deque<Item> items_;
};

/// Start-time fair queueing between the queues of several flows; `Queue` may be a FairQueue too.
/// Busy flows get cost in proportion to their weights, and a flow that was idle goes first. Not
/// thread-safe.
template <typename Key, typename Queue>
class FairQueue {
 public:
  /// A flow saves up to `credit` of the cost that it has not used, and spends it ahead of the busy
  /// flows. Set it before a push.
  FairQueue& set_idle_credit(double credit) {
    idle_credit_ = credit;
    return *this;
  }

  bool is_empty() const {
    return std::ranges::all_of(flows_,
                               [](const auto& flow) { return flow.second.queue.is_empty(); });
  }

  /// Returns the queue of flow `key`, for one push.
  Queue& get_flow_queue(const Key& key, double weight = 1) {
    Flow& flow = flows_[key];
    flow.weight = weight;
    flow.start_time = std::max(flow.start_time, virtual_time_ - idle_credit_);
    return flow.queue;
  }

  auto pop_item() {
    Flow* next = nullptr;
    for (auto& [key, flow] : flows_) {
      if (flow.queue.is_empty()) continue;
      if (next == nullptr || flow.start_time < next->start_time) next = &flow;
    }
    FIDELIS_CHECK(next != nullptr);
    auto item = next->queue.pop_item();
    virtual_time_ = std::max(virtual_time_, next->start_time);
    next->start_time += item.cost / next->weight;
    remove_idle_flows();
    return item;
  }

 private:
  struct Flow {
    Queue queue;
    double weight = 1;
    double start_time = std::numeric_limits<double>::lowest();
  };

  /// An empty flow stays until it has regained its credit; otherwise a flow that submits one
  /// item at a time would always go first.
  void remove_idle_flows() {
    if (is_empty()) {
      flows_.clear();
      virtual_time_ = 0;
      return;
    }
    std::erase_if(flows_, [&](const auto& flow) {
      return flow.second.start_time <= virtual_time_ - idle_credit_ && flow.second.queue.is_empty();
    });
  }

  std::map<Key, Flow> flows_;
  double virtual_time_ = 0;
  double idle_credit_ = 0;
};

}  // namespace fidelis
