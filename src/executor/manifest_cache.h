#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "proto/manifest.pb.h"

namespace fidelis {

/// The most recently used manifests, by digest. Unlike LruCache it can list its entries, because a
/// plan request names the manifests that the client has. Thread-safe.
class ManifestCache {
 public:
  using Manifests = std::map<std::string, std::shared_ptr<const proto::Manifest>>;

  explicit ManifestCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  /// The copy keeps its manifests alive while the coordinator answers.
  Manifests copy_manifests() const;

  /// Inserts `manifest`, or marks it as the most recently used.
  void record_use(const std::string& digest, std::shared_ptr<const proto::Manifest> manifest);

 private:
  struct Entry {
    std::string digest;
    std::shared_ptr<const proto::Manifest> manifest;
    size_t size_bytes;
  };

  const size_t capacity_bytes_;
  mutable std::mutex mutex_;
  /// The most recently used first.
  std::list<Entry> entries_;
  size_t size_bytes_ = 0;
};

}  // namespace fidelis
