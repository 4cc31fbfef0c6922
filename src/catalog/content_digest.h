#pragma once

#include <cstdint>
#include <unordered_map>

#include "etcd/etcd_client.h"

namespace fidelis {

/// A digest of every key with its value and its mod revision. It does not depend on the order of
/// the changes, so a loaded copy and a watched one agree. Not thread-safe.
class ContentDigest {
 public:
  void apply_change(const WatchEvent& change);
  uint64_t get_value() const { return sum_; }

 private:
  /// By the hash of the key.
  std::unordered_map<uint64_t, uint64_t> entry_hashes_;
  uint64_t sum_ = 0;
};

}  // namespace fidelis
