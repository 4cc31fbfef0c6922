#pragma once

#include <future>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "formats/vcf/input/order_checker.h"
#include "formats/vcf/input/record_decoder.h"
#include "formats/vcf/input/text_parser.h"

namespace fidelis {

using RecordBlocks = std::vector<std::shared_ptr<const RecordBlock>>;

/// Reads the VCF and BCF files of one batch as one sequence of records, and decompresses and
/// parses them on a thread pool. The files hold the same samples, matched by name, and disjoint
/// regions, each sorted. Not thread-safe. Errors name the file, and the record where there is one;
/// invalid input is kInvalidArgument.
class BatchReader {
 public:
  /// Reads and compares the headers of all `paths`; "-" is stdin. `thread_pool` must outlive the
  /// reader.
  static Result<std::unique_ptr<BatchReader>> open_files(const std::vector<std::string>& paths,
                                                         ThreadPool& thread_pool);

  /// Returns the records in about `size_bytes` of decompressed input; none only at its end. It
  /// adds undeclared names to the header.
  Result<RecordBlocks> read_blocks(size_t size_bytes);

  BatchHeader& get_header() { return header_; }
  const BatchHeader& get_header() const { return header_; }
  /// In the order of the first file.
  const std::vector<std::string>& get_sample_names() const { return sample_names_; }
  /// The total size of the files, unless one is a pipe.
  std::optional<uint64_t> get_input_size() const { return input_size_; }

  /// The remaining methods describe the whole batch once read_blocks() has reached the end.
  uint64_t get_consumed_bytes() const { return consumed_bytes_; }
  std::vector<uint32_t> get_contig_order() const;
  /// Covers the samples, the declared names and types, and the records. It does not depend on the
  /// other header lines, the compression, or the order of files with equal headers.
  Digest compute_content_digest() const;

 private:
  struct Input {
    std::string path;
    /// Unset while a regular file is closed, so that a batch may have thousands.
    std::optional<InputFile> file;
    DictionaryMap bcf_dictionary;
    DigestBuilder record_digest;
  };

  explicit BatchReader(ThreadPool& thread_pool) : thread_pool_(thread_pool) {}
  Status add_input(const std::string& path);
  Result<std::vector<uint32_t>> match_samples(const InputFile& file) const;
  Status start_input(Input& input);
  Result<RawRecords> take_raw_records(InputFile& file, size_t size_bytes);
  Result<RecordBlocks> read_input(Input& input, size_t size_bytes);
  Status complete_header(const std::vector<std::span<const RawRecord>>& slices);
  Result<std::vector<RecordBlock>> decode_slices(const RawRecords& raw, bool is_bcf);

  ThreadPool& thread_pool_;
  BatchHeader header_;
  std::vector<std::string> sample_names_;
  std::vector<Input> inputs_;
  std::optional<uint64_t> input_size_ = 0;
  uint64_t consumed_bytes_ = 0;
  OrderChecker order_checker_;

  // The state of the file that is being read.
  size_t input_index_ = 0;
  std::optional<RecordSource> source_;
  std::unique_ptr<TextParser> text_parser_;
  uint64_t file_consumed_bytes_ = 0;
  /// Finding the ends of short records is serial, so it overlaps the parsing of the previous ones.
  std::future<Result<RawRecords>> next_raw_;
  ThreadPool split_thread_{1};
};

}  // namespace fidelis
