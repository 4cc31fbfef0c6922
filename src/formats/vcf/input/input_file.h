#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "formats/vcf/input/input_stream.h"
#include "formats/vcf/input/text_values.h"

namespace fidelis {

constexpr size_t kMaxHeaderSizeBytes = size_t{256} << 20;
/// Of a BCF record or a VCF line.
constexpr size_t kMaxRecordSizeBytes = size_t{1} << 30;
/// The two lengths that precede a BCF record.
constexpr size_t kBcfFrameSizeBytes = 8;

struct RawRecord {
  /// A VCF line without its terminator, or a BCF record with its two lengths.
  ByteSpan bytes;
  /// One-based: the line number in a VCF file, the record number in a BCF file.
  uint64_t number = 0;
  /// For a VCF line, set by inspect_lines().
  SampleColumnSummary sample_columns;

  size_t get_max_decoded_size() const {
    return std::max(bytes.size(), sample_columns.max_decoded_size_bytes);
  }
};

struct RawRecords {
  std::vector<RawRecord> records;
  /// Owns the bytes of `records`.
  Buffer storage;
  /// InputStream::get_consumed_bytes() after they were read.
  uint64_t consumed_bytes = 0;
};

/// One VCF or BCF file, cut into its header and unparsed records. Not thread-safe. Errors do not
/// name the file; the caller adds that.
class InputFile {
 public:
  /// Reads the header. "-" is stdin. `thread_pool` must outlive the file.
  static Result<InputFile> open_file(const std::string& path, ThreadPool& thread_pool);

  /// Returns the records in about `size_bytes` of decompressed input; none only at its end.
  Result<RawRecords> read_records(size_t size_bytes);

  bool is_bcf() const { return is_bcf_; }
  /// The "##" lines, each ending with '\n'.
  const std::string& get_meta_lines() const { return meta_lines_; }
  /// As extract_declaration_lines() returns it. get_meta_lines() lacks these lines.
  const std::string& get_declaration_text() const { return declaration_text_; }
  /// Not empty, and without duplicates.
  const std::vector<std::string>& get_sample_names() const { return sample_names_; }
  const InputStream& get_stream() const { return *stream_; }

 private:
  explicit InputFile(std::unique_ptr<InputStream> stream) : stream_(std::move(stream)) {}

  Status extend_pending(size_t size_bytes);
  Status fill_pending(size_t size_bytes);
  void consume_pending(size_t size_bytes);
  std::string_view get_pending_text() const { return view_as_text(pending_); }

  Status read_bcf_header();
  Status read_text_header();
  /// Returns CHROM of the first line of a VCF file's records, or "".
  Result<std::string> peek_contig_name();
  Status parse_header_line(std::string_view line);
  Status parse_column_line(std::string_view line);
  Status split_bcf_records(std::vector<RawRecord>& records);
  Status split_lines(std::vector<RawRecord>& records);

  std::unique_ptr<InputStream> stream_;
  /// Read from the stream and not returned yet.
  Buffer pending_;
  bool is_at_end_ = false;
  bool is_bcf_ = false;
  uint64_t last_number_ = 0;
  std::string meta_lines_;
  std::string declaration_text_;
  std::vector<std::string> sample_names_;
};

}  // namespace fidelis
