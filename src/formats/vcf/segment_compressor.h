#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/task_window.h"
#include "formats/output_format.h"
#include "formats/vcf/record_writer.h"

namespace fidelis {

/// Compresses records to BGZF in parallel, in segments whose boundaries depend only on the records'
/// sizes. So the output does not depend on how the caller groups them. Not thread-safe.
class SegmentCompressor {
 public:
  /// `write` gets the compressed segments in order, on the thread that calls the methods.
  /// `max_pending_bytes` bounds the segments that it has not got yet, beyond the first two.
  SegmentCompressor(const OutputFormat& format, ThreadPool& thread_pool, size_t max_pending_bytes,
                    std::function<Status(OutputBuffer)> write);

  /// `records` is from RecordWriter::prepare_records().
  Status add_records(RecordWriter::Records records);
  /// Writes the remaining records. Nothing follows an error of add_records(), which it returns.
  Status flush_records();

 private:
  struct Segment {
    OutputBuffer records;
    /// What `records` refers to.
    std::vector<std::shared_ptr<const OutputBuffer>> sources;
    size_t size_bytes = 0;
    size_t periodic_size_bytes = 0;
  };

  Status submit_segment();

  const OutputFormat format_;
  Segment segment_;
  Status status_;
  TaskWindow<OutputBuffer> window_;
};

}  // namespace fidelis
