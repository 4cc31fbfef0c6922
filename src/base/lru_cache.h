#pragma once

#include <list>
#include <map>
#include <optional>

#include "base/mutex.h"

namespace fidelis {

/// A thread-safe cache bounded by the total size of its entries. Values are copied out, so use a
/// shared pointer or a Buffer.
template <typename Key, typename Value>
class LruCache {
 public:
  explicit LruCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  std::optional<Value> find_value(const Key& key) {
    const MutexLock lock(mutex_);
    const auto found = index_.find(key);
    if (found == index_.end()) return std::nullopt;
    entries_.splice(entries_.begin(), entries_, found->second);
    return found->second->value;
  }

  /// Keeps the existing value when `key` is present.
  void insert_value(const Key& key, Value value, size_t size_bytes) {
    const MutexLock lock(mutex_);
    if (size_bytes > capacity_bytes_ || index_.contains(key)) return;
    entries_.push_front({key, std::move(value), size_bytes});
    index_.emplace(key, entries_.begin());
    size_bytes_ += size_bytes;
    while (size_bytes_ > capacity_bytes_) {
      size_bytes_ -= entries_.back().size_bytes;
      index_.erase(entries_.back().key);
      entries_.pop_back();
    }
  }

  void clear_entries() {
    const MutexLock lock(mutex_);
    index_.clear();
    entries_.clear();
    size_bytes_ = 0;
  }

 private:
  struct Entry {
    Key key;
    Value value;
    size_t size_bytes;
  };

  const size_t capacity_bytes_;
  Mutex mutex_;
  std::list<Entry> entries_ FIDELIS_GUARDED_BY(mutex_);
  std::map<Key, typename std::list<Entry>::iterator> index_ FIDELIS_GUARDED_BY(mutex_);
  size_t size_bytes_ FIDELIS_GUARDED_BY(mutex_) = 0;
};

}  // namespace fidelis
