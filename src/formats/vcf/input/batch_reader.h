#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/task_window.h"
#include "formats/vcf/input/line_inspection.h"
#include "formats/vcf/input/order_checker.h"
#include "formats/vcf/input/record_decoder.h"
#include "formats/vcf/input/text_parser.h"

namespace fidelis {

using RecordBlocks = std::vector<std::shared_ptr<const RecordBlock>>;

/// `file_digests` come from BatchReader::list_file_digests(), in any order.
Digest compute_batch_digest(const std::vector<std::string>& sample_names, const BatchHeader& header,
                            std::vector<Digest> file_digests);

/// For a file of BatchReader::find_phase_conflict() in a batch that has phase prefixes.
Error make_phase_conflict_error(const std::string& file_name);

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

  using NameAdder = std::function<Status(BatchHeader& header, const BatchHeader& other_parts)>;
  /// Applies `add_names` to `header` so that it agrees with the batch's other readers. Returns the
  /// dictionary that they share, which has adopted the declarations of `header`.
  using HeaderExtender =
      std::function<Result<BatchHeader>(BatchHeader& header, const NameAdder& add_names)>;

  /// Makes the records use the sample order and the dictionary of a batch that has other readers.
  /// `sample_names` is a permutation of the files'. Call it before read_blocks().
  Status join_batch(std::vector<std::string> sample_names, HeaderExtender extend_header);

  /// Enables compute_raw_digest(). Call it before join_batch() and read_blocks().
  void start_raw_digest();

  /// Returns the records in about `size_bytes` of decompressed input, or fewer if they expand; none
  /// only at its end. It adds undeclared names to the header.
  Result<RecordBlocks> read_blocks(size_t size_bytes);

  /// Makes read_blocks() refuse a VCF line that could expand beyond `size_bytes`, before it does.
  void limit_line_expansion(size_t size_bytes) {
    max_line_expansion_bytes_ = std::min(size_bytes, kMaxRecordSizeBytes);
  }

  BatchHeader& get_header() { return header_; }
  const BatchHeader& get_header() const { return header_; }
  /// The header whose indexes the records use. It differs from get_header() after join_batch().
  const BatchHeader& get_dictionary() const {
    return extend_header_ ? shared_dictionary_ : header_;
  }
  /// In the order of the first file.
  const std::vector<std::string>& get_sample_names() const { return sample_names_; }
  /// The distinct values of InputFile::get_declaration_text().
  const std::set<std::string>& get_declaration_texts() const { return declaration_texts_; }
  bool has_bcf_input() const {
    return std::ranges::any_of(
        inputs_, [](const Input& input) { return input.encoding_digest != Digest(); });
  }
  /// The total size of the files, unless one is a pipe.
  std::optional<uint64_t> get_input_size() const { return input_size_; }

  /// The remaining methods describe the whole batch once read_blocks() has reached the end.
  uint64_t get_consumed_bytes() const { return consumed_bytes_; }
  bool has_phase_prefixes() const {
    return std::ranges::any_of(inputs_, &Input::has_phase_prefixes);
  }
  std::vector<uint32_t> get_contig_order() const;
  std::vector<proto::SiteSpan> list_file_spans() const { return order_checker_.list_file_spans(); }
  /// Covers the samples, the declared names and types, and the records. It does not depend on the
  /// other header lines, the compression, or the order of files with equal headers.
  Digest compute_content_digest() const;
  /// The content digest that an earlier version stored, which covers phase bits without a meaning.
  Digest compute_legacy_content_digest() const;
  std::vector<Digest> list_file_digests() const;
  /// Also covers Numbers and contig lengths, and takes the records as the files spell them, with
  /// each file's dictionary, so that join_batch() has no effect on it.
  Digest compute_raw_digest() const;
  /// The raw digest of parts that an earlier version stored, without Numbers, lengths or
  /// dictionaries.
  Digest compute_legacy_raw_digest() const;
  /// Returns the name of a file whose phases cannot be stored beside phase prefixes, or "".
  std::string find_phase_conflict() const;

 private:
  struct Input {
    std::string path;
    /// Unset while a regular file is closed, so that a batch may have thousands.
    std::optional<InputFile> file;
    /// Of the file whose header was merged.
    std::optional<FileVersion> version;
    Digest header_digest;
    DictionaryMap bcf_dictionary;
    /// Of what gives the bytes of a BCF record their meaning.
    Digest encoding_digest;
    DigestBuilder record_digest;
    DigestBuilder unprefixed_record_digest;
    DigestBuilder raw_digest;
    bool has_records = false;
    bool has_stored_phase_bits = false;
    /// Whether those bits have a meaning. htslib before 1.23 sets none, whatever the version.
    bool defines_phase_bits = false;

    bool has_phase_prefixes() const { return has_stored_phase_bits && defines_phase_bits; }
  };

  struct DecodedSlice {
    std::vector<RecordBlock> blocks;
    /// Per record, after start_raw_digest().
    std::vector<Digest> raw_digests;
  };

  explicit BatchReader(ThreadPool& thread_pool);
  Status add_input(const std::string& path);
  Result<std::vector<uint32_t>> match_samples(const InputFile& file) const;
  Status start_input(Input& input);
  Result<RecordBlocks> read_input(Input& input, size_t size_bytes);
  Status fill_pending_records(Input& input, size_t size_bytes);
  Status inspect_pending_lines();
  Status declare_names(const std::vector<UndeclaredName>& names);
  Status submit_pending_records(size_t size_bytes);
  /// Thread-safe while `source_` and `text_parser_` do not change.
  Result<DecodedSlice> decode_slice(std::span<const RawRecord> records, const Buffer& storage,
                                    double record_input_size_bytes) const;
  Status add_slices(std::vector<DecodedSlice> slices);

  ThreadPool& thread_pool_;
  BatchHeader header_;
  HeaderExtender extend_header_;
  BatchHeader shared_dictionary_;
  /// Of the files' own declarations; set by start_raw_digest().
  std::optional<Digest> raw_header_digest_;
  Digest raw_attribute_digest_;
  std::vector<std::string> sample_names_;
  std::set<std::string> declaration_texts_;
  std::vector<Input> inputs_;
  std::optional<uint64_t> input_size_ = 0;
  uint64_t consumed_bytes_ = 0;
  OrderChecker order_checker_;
  size_t max_line_expansion_bytes_ = kMaxRecordSizeBytes;

  // The state of the file that is being read.
  size_t input_index_ = 0;
  std::optional<RecordSource> source_;
  std::unique_ptr<TextParser> text_parser_;
  RawRecords raw_;
  /// The part of `raw_` that is not decoded yet.
  std::span<RawRecord> pending_records_;
  double record_input_size_bytes_ = 0;
  bool is_input_read_ = false;
  std::deque<RecordBlocks> decoded_blocks_;
  /// Finding the ends of records is serial, so it overlaps the decoding of the previous ones.
  TaskWindow<std::vector<DecodedSlice>> decode_tasks_;
};

}  // namespace fidelis
