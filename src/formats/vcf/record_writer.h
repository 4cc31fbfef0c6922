#pragma once

#include <optional>
#include <vector>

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

  RecordWriter(OutputFile file, const OutputFormat& format);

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

  const OutputFile file_;
  const bool is_bcf_;
  const bool is_compressed_;
  const bool is_uncompressed_bcf_;
  /// Of the major version of uncompressed BCF, in a file that can be overwritten.
  std::optional<uint64_t> version_offset_;
  /// The last byte of uncompressed BCF so far.
  std::optional<uint8_t> pending_byte_;
  SplicedRepetitions repetitions_;
  Status write_status_;
};

}  // namespace fidelis
