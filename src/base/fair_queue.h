#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "fidelis/check.h"

namespace fidelis {

/// The leaf of a FairQueue hierarchy. `Item` has a member `double cost`.
template <typename ItemType>
class FifoQueue {
 public:
  using Item = ItemType;

  void push_item(Item item) { items_.push_back(std::move(item)); }

  Item pop_item() {
    Item item = std::move(items_.front());
    items_.pop_front();
    return item;
  }

  std::vector<Item> remove_items(const auto& is_removed) {
    std::vector<Item> removed_items;
    removed_items.reserve(std::ranges::count_if(items_, is_removed));
    for (auto next = items_.begin();
         (next = std::ranges::find_if(next, items_.end(), is_removed)) != items_.end();
         next = items_.erase(next)) {
      removed_items.push_back(std::move(*next));
    }
    return removed_items;
  }

 private:
  std::deque<Item> items_;
};

/// Serves flows in the order in which equal shares would finish their queued items. So a short flow
/// goes first, and equal ones finish one after another instead of all last (journal/disk-model.md).
/// Busy flows get equal sums of the member `kCharge`. Without `kAllowsBursts`, they take turns
/// whatever their length, the lowest key first. `Queue` may be a FairQueue too. Not thread-safe.
template <typename Key, typename Queue, auto kCharge = &Queue::Item::cost,
          bool kAllowsBursts = true>
class FairQueue {
 public:
  using Item = Queue::Item;

  struct Flow {
    bool is_long(double max_burst_cost) const {
      return std::max(queued_cost, served_charge) >= max_burst_cost;
    }

    Queue queue;
    size_t item_count = 0;
    double queued_cost = 0;
    /// The sum of its charges since it was last idle.
    double served_charge = 0;
    /// The virtual time up to which the flow has been served.
    double start_time = 0;
    /// Of two flows with equal finish times, the one with the lower number goes first.
    uint64_t turn_number = 0;
  };

  bool is_empty() const { return item_count_ == 0; }
  /// Includes empty flows that are ahead of their share, and the one that was served last.
  const std::map<Key, Flow>& get_flows() const { return flows_; }

  /// `inner_keys` has one key for each nested FairQueue.
  void push_item(Item item, const Key& key, const auto&... inner_keys) {
    const auto [position, is_new] = flows_.try_emplace(key);
    Flow& flow = position->second;
    if (is_new) flow.start_time = virtual_time_;
    const double cost = item.cost;
    // First, since it may throw std::bad_alloc.
    flow.queue.push_item(std::move(item), inner_keys...);
    if (flow.item_count++ == 0) flow.turn_number = next_turn_number_++;
    ++item_count_;
    flow.queued_cost += cost;
  }

  /// A finish time counts at most `max_burst_cost` of a flow's items, which bounds how far another
  /// flow gets ahead of it. A flow that has already had that much counts as that long, however few
  /// items it queues at a time (journal/fairness.md). With 0, the flows take turns.
  Item pop_item(double max_burst_cost) {
    const auto get_rank = [&](const Flow& flow) {
      if (!kAllowsBursts) return std::pair(flow.start_time, uint64_t{0});
      const double cost = flow.is_long(max_burst_cost) ? max_burst_cost : flow.queued_cost;
      return std::pair(flow.start_time + cost, flow.turn_number);
    };
    Flow* next = nullptr;
    for (auto& [key, flow] : flows_) {
      if (flow.item_count > 0 && (next == nullptr || get_rank(flow) < get_rank(*next))) {
        next = &flow;
      }
    }
    FIDELIS_CHECK(next != nullptr);
    const auto previous_rank = get_rank(*next);
    Item item = pop_inner_item(next->queue, max_burst_cost);
    subtract_item(*next, item);
    next->start_time += item.*kCharge;
    next->served_charge += item.*kCharge;
    if (get_rank(*next) > previous_rank) next->turn_number = next_turn_number_++;
    advance_virtual_time(*next, item.*kCharge);
    return item;
  }

  /// Returns Queue::remove_item(`item_index`) of the flow, which is not charged for it. It
  /// invalidates no iterator of get_flows().
  Item remove_item(const Key& key, size_t item_index) {
    Flow& flow = flows_.at(key);
    Item item = flow.queue.remove_item(item_index);
    subtract_item(flow, item);
    return item;
  }

  /// Returns the flow's items for which `is_removed` holds. The flow is not charged for them.
  std::vector<Item> remove_items(const auto& is_removed, const Key& key,
                                 const auto&... inner_keys) {
    const auto found = flows_.find(key);
    if (found == flows_.end()) return {};
    std::vector<Item> items = found->second.queue.remove_items(is_removed, inner_keys...);
    for (const Item& item : items) subtract_item(found->second, item);
    return items;
  }

  /// Charges a flow for work beyond that of its items. Does nothing for an idle flow.
  void add_charge(const Key& key, double charge) {
    const auto found = flows_.find(key);
    if (found == flows_.end()) return;
    found->second.start_time += charge;
    advance_virtual_time(found->second, charge);
  }

 private:
  static Item pop_inner_item(Queue& queue, double max_burst_cost) {
    if constexpr (requires { queue.pop_item(); }) {
      return queue.pop_item();
    } else {
      return queue.pop_item(max_burst_cost);
    }
  }

  void subtract_item(Flow& flow, const Item& item) {
    --item_count_;
    flow.queued_cost = --flow.item_count == 0 ? 0 : flow.queued_cost - item.cost;
  }

  /// An empty flow stays until the virtual time has reached it; otherwise a flow that submits one
  /// item at a time would always go first. `served_flow` stays too, since it may be about to push.
  void advance_virtual_time(const Flow& served_flow, double charge) {
    if (is_empty()) {
      flows_.clear();
      virtual_time_ = 0;
      return;
    }
    // What a finished flow does not need of its share goes to the others.
    while (charge > 0) {
      virtual_time_ += std::exchange(charge, 0) / static_cast<double>(flows_.size());
      std::erase_if(flows_, [&](const auto& entry) {
        const Flow& flow = entry.second;
        if (&flow == &served_flow || flow.item_count > 0 || flow.start_time > virtual_time_)
          return false;
        charge += virtual_time_ - flow.start_time;
        return true;
      });
    }
  }

  std::map<Key, Flow> flows_;
  size_t item_count_ = 0;
  /// The mean of the flows' start times.
  double virtual_time_ = 0;
  uint64_t next_turn_number_ = 0;
};

}  // namespace fidelis
