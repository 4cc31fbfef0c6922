#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "formats/direct_writer.h"
#include "formats/output_file.h"
#include "formats/output_format.h"

namespace fidelis {

/// Writes output that a reader finds incomplete until finish_output(), even if the process is
/// killed or a write is cut short. BGZF has its EOF block for that. Uncompressed BCF has no end
/// marker: in a pipe it never ends between two records, and in a file its version is written last.
class RecordWriter {
 public:
  struct Records {
    OutputBuffer buffer;
    /// Of each record, if the output is compressed, or uncompressed BCF in a pipe.
    std::vector<size_t> start_offsets;
  };

  /// The output beyond `max_cached_bytes` goes to a DirectWriter, as long as that is faster.
  RecordWriter(OutputFile file, const OutputFormat& format, uint64_t max_cached_bytes = UINT64_MAX);

  /// Call it before write_records(), and always for BCF.
  Status write_header(const OutputBuffer& header);
  /// `buffer` has whole records. Thread-safe.
  Records prepare_records(OutputBuffer buffer) const;
  Status write_records(const Records& records);
  /// After a failed scan, uncompressed BCF gets the rest of its last record and the start of
  /// another. Nothing follows a failed write.
  Status finish_output(const Status& scan_status);

 private:
  Status write_spans(std::vector<ByteSpan> spans, std::span<const size_t> start_offsets);
  Status write_to_file(std::span<const ByteSpan> spans, std::span<const size_t> start_offsets);
  Status close_direct_writer();

  const OutputFile file_;
  const bool is_bcf_;
  const bool is_compressed_;
  const bool is_uncompressed_bcf_;
  /// Of the major version of uncompressed BCF, in a file that can be overwritten.
  std::optional<uint64_t> version_offset_;
  /// The last byte of uncompressed BCF so far.
  std::optional<uint8_t> pending_byte_;
  SplicedRepetitions repetitions_;
  /// Until the one attempt to open `direct_writer_`.
  std::optional<uint64_t> remaining_cached_bytes_;
  std::unique_ptr<DirectWriter> direct_writer_;
  Status write_status_;
};

}  // namespace fidelis
