#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "executor/node_health.h"
#include "executor/page_request.h"

namespace fidelis {

struct ChunkLocation {
  ChunkKey chunk;
  ChunkKind kind = ChunkKind::kSampleMajor;
  uint32_t node_id = 0;

  bool operator==(const ChunkLocation&) const = default;
};

using FragmentsCallback = std::function<void(Result<ChunkFragments>)>;

/// A read of one chunk, from RangeFetcher::start_read(). Destroying it cancels the callback.
///
/// Consecutive reads of a chunk share the pages at their boundaries. The later one copies those
/// from its predecessor, so it finishes after it, and fails with it.
class RangeRead : public std::enable_shared_from_this<RangeRead> {
 public:
  RangeRead(const ChunkLocation& location, std::shared_ptr<NodeHealth> health,
            FragmentsCallback callback)
      : location_(location), health_(std::move(health)), callback_(std::move(callback)) {}

  /// Returns the parts to request. `predecessor` may be null, or a read of another location.
  /// finish_part() must follow for each part, or once if is_complete().
  std::vector<RequestPart> plan_parts(std::span<const ByteRange> ranges, uint64_t max_page_count,
                                      std::shared_ptr<RangeRead> predecessor);
  /// Whether it waits neither for a part nor for its predecessor.
  bool is_complete() const { return pending_part_count_ == 0; }
  void finish_part(const Result<std::vector<Fragment>>& fragments);

  /// Whether the node has failed or gone silent, so that the read may never finish.
  bool is_stalled() const { return health_->is_suspect(); }
  /// Returns the time since its latest request was sent, or its predecessor's if that is longer.
  /// Time in the client's own queue does not count.
  Duration get_age(TimePoint now) const;
  void record_send(TimePoint now) { send_time_ = now; }

 private:
  void copy_reused_pages(const RangeRead& predecessor);
  void store_reused_pages();
  void finish_read(const Status& status);

  const ChunkLocation location_;
  const std::shared_ptr<NodeHealth> health_;
  /// Empty once it has run.
  FragmentsCallback callback_;
  std::optional<TimePoint> send_time_;
  /// All the pages that it delivers.
  std::vector<PageRange> runs_;
  ChunkFragments fragments_;
  /// A predecessor that has not finished counts as a part.
  size_t pending_part_count_ = 0;
  bool has_failed_ = false;

  std::vector<PageRun> reused_runs_;
  /// Their payloads. They are stored last, because the first write to a run's buffer may take a
  /// page fault, and the I/O threads take those in parallel.
  std::vector<Buffer> reused_payloads_;
  /// Kept alive until it has finished, so that its requests are not cancelled.
  std::shared_ptr<RangeRead> predecessor_;
  std::vector<std::weak_ptr<RangeRead>> successors_;
};

}  // namespace fidelis
