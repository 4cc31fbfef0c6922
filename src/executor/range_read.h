#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "executor/node_read.h"
#include "executor/page_request.h"

namespace fidelis {

using FragmentsCallback = std::function<void(Result<ChunkFragments>)>;

/// A read of one chunk, from RangeFetcher::start_read(). Destroying it cancels the callback.
///
/// Consecutive reads of a chunk share the pages at their boundaries. The later one copies those
/// from its predecessor, so it finishes after it, and fails with it.
class RangeRead : public NodeRead, public std::enable_shared_from_this<RangeRead> {
 public:
  RangeRead(const ChunkLocation& location, std::shared_ptr<NodeHealth> health,
            FragmentsCallback callback)
      : NodeRead(std::move(health)), location_(location), callback_(std::move(callback)) {}

  /// Returns the parts to request. `predecessor` may be null, or a read of another location.
  /// finish_part() must follow for each part, or once if is_complete().
  std::vector<RequestPart> plan_parts(std::span<const ByteRange> ranges, uint64_t max_page_count,
                                      std::shared_ptr<RangeRead> predecessor, EdgeTrim trim = {});
  /// Whether it waits neither for a part nor for its predecessor.
  bool is_complete() const { return pending_part_count_ == 0; }
  void finish_part(const Result<std::vector<Fragment>>& fragments);

  /// At least the age of its predecessor.
  Duration get_age(TimePoint now) const override;

 private:
  void copy_reused_pages(const RangeRead& predecessor);
  void store_reused_pages();
  void finish_read(const Status& status);

  const ChunkLocation location_;
  /// Empty once it has run.
  FragmentsCallback callback_;
  /// All the whole pages that it delivers.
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
