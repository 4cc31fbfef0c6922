#pragma once

#include <deque>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "formats/vcf/output_header.h"

struct hts_idx_t;

namespace fidelis {

enum class IndexFormat : uint8_t { kCsi, kTbi };

/// Converts "csi" or "tbi". Errors: kInvalidArgument.
Result<IndexFormat> parse_index_format(std::string_view text);
std::filesystem::path get_index_path(const std::filesystem::path& path, IndexFormat format);

/// Builds the index of BGZF output while it is written, without decompressing it. Not thread-safe.
class IndexBuilder {
 public:
  IndexBuilder(const OutputHeader& header, IndexFormat format, bool is_bcf);

  /// Takes the whole BGZF blocks of the header.
  void add_header(const OutputBuffer& blocks);
  /// Takes uncompressed records, and the offset of each, before the blocks that hold them. For
  /// VCF, `span_ends` has each record's zero-based exclusive end, which SVLEN or FORMAT/LEN may
  /// set.
  void add_records(const OutputBuffer& records, std::span<const size_t> start_offsets,
                   std::span<const int64_t> span_ends);
  /// Takes the next whole BGZF blocks.
  /// Errors: kInvalidArgument for a position that the format cannot hold.
  Status add_blocks(const OutputBuffer& blocks);
  /// Errors: kIoError.
  Status write_index(const std::filesystem::path& data_path);

 private:
  struct PendingRecord {
    int32_t contig_index = 0;
    int64_t start = 0;
    int64_t end = 0;
    /// In the uncompressed records.
    uint64_t end_offset = 0;
  };

  /// `columns` are the first eight of a VCF line.
  PendingRecord parse_columns(std::string_view columns);

  const IndexFormat format_;
  const bool is_bcf_;
  /// For BCF those of the header, and for VCF those with a record so far.
  std::vector<std::string> contig_names_;
  std::unique_ptr<hts_idx_t, void (*)(hts_idx_t*)> index_;
  std::deque<PendingRecord> records_;
  uint64_t record_size_bytes_ = 0;
  /// Of the blocks so far: their size in the file, and that of their records.
  uint64_t file_offset_ = 0;
  uint64_t block_record_bytes_ = 0;
};

}  // namespace fidelis
