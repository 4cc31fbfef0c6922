#pragma once

#include <functional>

#include "base/result.h"
#include "matrix/row_block.h"
#include "model/region_set.h"

namespace fidelis {

enum class SpanContent : uint8_t { kSites, kCalls };

/// Reads the records in the span of an allele that is longer than a block's context. Thread-safe.
class SpanReader {
 public:
  using BlockVisitor = std::function<Status(const RowBlock&)>;

  virtual ~SpanReader() = default;

  /// Visits the records of one batch that overlap `ranges`, in order. The
  /// blocks have the query's indexes and samples, no context, and nothing of the other batches.
  /// Returns false after an error, which get_status() keeps.
  virtual bool read_span(uint32_t batch_index, uint32_t contig_index,
                         std::vector<PositionRange> ranges, SpanContent content,
                         const BlockVisitor& visit_block) = 0;
  virtual Status get_status() const = 0;
};

}  // namespace fidelis
