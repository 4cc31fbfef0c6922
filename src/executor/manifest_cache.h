#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/byte_budget.h"
#include "base/lru_cache.h"
#include "base/mutex.h"
#include "base/thread_pool.h"
#include "executor/batch_description.h"
#include "executor/sample_names.h"
#include "proto/manifest.pb.h"

namespace fidelis {

class Session;

/// What to read of one manifest.
struct ManifestQuery {
  uint64_t attempt_id = 0;
  std::string manifest_digest;
  bool loads_description = false;
  /// BatchPlan.description_frame, or empty.
  std::string_view description_frame;
  /// The samples whose names are read, ascending.
  std::span<const uint32_t> sample_indexes;
};

struct ManifestContent {
  /// Null unless requested.
  std::shared_ptr<const BatchDescription> description;
  SampleNames sample_names;
};

struct ContigList {
  std::string digest;
  std::vector<proto::Contig> contigs;
};

/// A client's copy of what plans refer to by digest: the most recently used manifest parts, and the
/// latest contig list. Thread-safe.
class ManifestCache {
 public:
  explicit ManifestCache(size_t capacity_bytes) : parts_(capacity_bytes) {}

  /// Returns one result per query. Fetches the missing parts, and parses them on `thread_pool`.
  /// Errors: kConflict when a withdrawal has replaced a digest; kCorruption; those of
  /// Session::call_coordinator().
  Result<std::vector<ManifestContent>> load_manifests(Session& session,
                                                      std::span<const ManifestQuery> queries,
                                                      ThreadPool& thread_pool);

  /// Returns PlanScanRequest.max_description_bytes, which is zero unless the plan is likely to
  /// have a batch whose description is not cached.
  uint32_t choose_max_description_bytes(bool names_samples) const;

  /// Never null.
  std::shared_ptr<const ContigList> get_contigs() const;
  void set_contigs(std::shared_ptr<const ContigList> contigs);

 private:
  /// One member is set, which depends on the part index.
  struct Part {
    std::shared_ptr<const BatchDescription> description;
    std::shared_ptr<const proto::Manifest> names;
  };
  struct PartLoad;

  /// Completes the first of `loads`, at least one, and returns their number.
  Result<size_t> fetch_parts(Session& session, std::span<PartLoad* const> loads,
                             ThreadPool& thread_pool);

  Status insert_part(PartLoad& load, std::string_view frame);

  /// By manifest digest and part index.
  LruCache<std::pair<std::string, uint32_t>, Part> parts_;
  ContigInterner interner_;
  /// The serialized bytes of the parts being parsed, each of which takes several times as much.
  ByteBudget parsing_budget_{4 << 20};
  std::atomic<bool> is_empty_ = true;
  /// The calls of load_manifests() since a description was missing.
  std::atomic<uint64_t> consecutive_hit_count_ = 0;
  mutable Mutex mutex_;
  std::shared_ptr<const ContigList> contigs_ FIDELIS_GUARDED_BY(mutex_) =
      std::make_shared<ContigList>();
};

}  // namespace fidelis
