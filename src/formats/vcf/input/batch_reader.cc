#include "formats/vcf/input/batch_reader.h"

#include <algorithm>
#include <set>
#include <unordered_map>
#include <utility>

#include "base/byte_io.h"
#include "formats/vcf/genotype_phase.h"
#include "model/vcf_version.h"

namespace fidelis {
namespace {

/// The unit of parallel parsing.
constexpr size_t kSliceSizeBytes = size_t{256} << 10;
/// Ordinary VCF lines are parsed into up to twice their size.
constexpr size_t kMaxExpansionRatio = 4;
constexpr size_t kDecodeTaskCount = 2;

std::string get_input_name(const std::string& path) { return path == "-" ? "stdin" : path; }

/// Removes and returns the first records that take about `size_bytes` when decoded.
std::span<RawRecord> take_records(std::span<RawRecord>& records, size_t size_bytes) {
  size_t count = 0;
  for (size_t taken_bytes = 0; count < records.size() && taken_bytes < size_bytes; ++count) {
    taken_bytes += records[count].get_max_decoded_size();
  }
  return std::exchange(records, records.subspan(count)).first(count);
}

/// Returns what `function` returns for each slice of `records`. The error is that of the first
/// slice that fails, so that a message does not depend on thread timing.
template <typename T, typename Function>
Result<std::vector<T>> map_slices(ThreadPool& thread_pool, std::span<RawRecord> records,
                                  Function function) {
  std::vector<std::span<RawRecord>> slices;
  while (!records.empty()) slices.push_back(take_records(records, kSliceSizeBytes));
  std::vector<Result<T>> results(slices.size(), T());
  FIDELIS_TRY(thread_pool.run_parallel(slices.size(), [&](size_t index) {
    results[index] = function(slices[index]);
    return Status();
  }));
  std::vector<T> values;
  values.reserve(results.size());
  for (Result<T>& result : results) values.push_back(FIDELIS_TRY(std::move(result)));
  return values;
}

void add_text(DigestBuilder& builder, const std::string& text) {
  builder.add_bytes(view_as_bytes({text.c_str(), text.size() + 1}));
}

bool has_absolute_phases(const InputFile& file) {
  return file.is_bcf() && has_vcf_version(file.get_meta_lines(), kPhasePrefixVersion);
}

Digest compute_encoding_digest(const InputFile& file, const DictionaryMap& dictionary) {
  if (!file.is_bcf()) return {};
  Bytes bytes = {static_cast<uint8_t>(has_absolute_phases(file))};
  for (const std::vector<int32_t>& indexes : dictionary.indexes) {
    append_fixed(bytes, uint64_t{indexes.size()});
    for (const int32_t index : indexes) append_fixed(bytes, index);
  }
  return compute_digest(bytes);
}

Digest compute_attribute_digest(const BatchHeader& header) {
  DigestBuilder builder;
  for (const HeaderContig& contig : header.get_contigs())
    add_text(builder, std::to_string(contig.length));
  for (const HeaderKey& key : header.get_format_keys()) add_text(builder, key.number);
  for (const HeaderKey& key : header.get_info_keys()) add_text(builder, key.number);
  return builder.get_digest();
}

Status add_names(const std::vector<UndeclaredName>& names, BatchHeader& header,
                 const BatchHeader& other_parts) {
  std::set<std::pair<NameKind, std::string_view>> string_keys;
  for (const UndeclaredName& name : names) {
    if (name.needs_string) string_keys.emplace(name.kind, name.name);
  }
  for (const UndeclaredName& name : names) {
    if (header.is_declared(name.kind, name.name)) continue;
    const Status status = header.declare_name(
        name.kind, name.name, string_keys.contains({name.kind, name.name}), &other_parts);
    if (!status) return add_line_number(status.get_error(), name.line_number);
  }
  return {};
}

}  // namespace

BatchReader::BatchReader(ThreadPool& thread_pool)
    : thread_pool_(thread_pool),
      decode_tasks_(thread_pool, kDecodeTaskCount,
                    std::bind_front(&BatchReader::add_slices, this)) {}

Result<std::unique_ptr<BatchReader>> BatchReader::open_files(const std::vector<std::string>& paths,
                                                             ThreadPool& thread_pool) {
  if (paths.empty()) return make_error(ErrorCode::kInvalidArgument, "no input file was given");
  std::unique_ptr<BatchReader> reader(new BatchReader(thread_pool));
  for (const std::string& path : paths) {
    const Status status = reader->add_input(path);
    if (!status) return status.get_error().add_context(get_input_name(path));
  }
  return reader;
}

Status BatchReader::add_input(const std::string& path) {
  if (std::ranges::find(inputs_, path, &Input::path) != inputs_.end()) {
    return make_error(ErrorCode::kInvalidArgument, "the file is listed twice");
  }
  InputFile file = FIDELIS_TRY(InputFile::open_file(path, thread_pool_));
  if (inputs_.empty()) sample_names_ = file.get_sample_names();
  FIDELIS_TRY(match_samples(file));
  declaration_texts_.insert(file.get_declaration_text());
  Input input{.path = path,
              .version = file.get_stream().get_file_version(),
              .header_digest = compute_digest(view_as_bytes(file.get_meta_lines())),
              .bcf_dictionary = FIDELIS_TRY(header_.merge_lines(file.get_meta_lines()))};
  input.encoding_digest = compute_encoding_digest(file, input.bcf_dictionary);
  input_size_ = input_size_ && input.version
                    ? std::optional(*input_size_ + input.version->size_bytes)
                    : std::nullopt;
  if (inputs_.empty() || !input.version || path == "-") input.file = std::move(file);
  inputs_.push_back(std::move(input));
  return {};
}

Status BatchReader::join_batch(std::vector<std::string> sample_names,
                               HeaderExtender extend_header) {
  sample_names_ = std::move(sample_names);
  extend_header_ = std::move(extend_header);
  return declare_names({});
}

void BatchReader::start_raw_digest() {
  raw_header_digest_ = compute_batch_digest({}, header_, {});
  raw_attribute_digest_ = compute_attribute_digest(header_);
}

Result<std::vector<uint32_t>> BatchReader::match_samples(const InputFile& file) const {
  const std::vector<std::string>& names = file.get_sample_names();
  std::vector<uint32_t> sample_columns;
  if (names == sample_names_) return sample_columns;
  const auto make_mismatch_error = [&](std::string_view name, std::string_view detail) {
    return make_error(ErrorCode::kInvalidArgument,
                      "sample \"{}\" is {} {}; the files of a batch must hold the same samples",
                      name, detail, get_input_name(inputs_[0].path));
  };
  std::unordered_map<std::string_view, uint32_t> unmatched_columns;
  for (const std::string& name : names) unmatched_columns.emplace(name, unmatched_columns.size());
  for (const std::string& name : sample_names_) {
    const auto entry = unmatched_columns.extract(name);
    if (entry.empty()) return make_mismatch_error(name, "missing here but present in");
    sample_columns.push_back(entry.mapped());
  }
  for (const std::string& name : names) {
    if (unmatched_columns.contains(name)) return make_mismatch_error(name, "not in");
  }
  return sample_columns;
}

Status BatchReader::start_input(Input& input) {
  if (!input.file) input.file = FIDELIS_TRY(InputFile::open_file(input.path, thread_pool_));
  // A copy may keep the size and the modification time.
  if (input.file->get_stream().get_file_version() != input.version ||
      compute_digest(view_as_bytes(input.file->get_meta_lines())) != input.header_digest) {
    return make_changed_file_error();
  }
  if (extend_header_) {
    input.bcf_dictionary = FIDELIS_TRY(shared_dictionary_.map_lines(input.file->get_meta_lines()));
  }
  for (const std::string& name : input.file->get_sample_names()) add_text(input.raw_digest, name);
  source_ = RecordSource{.dictionary = std::move(input.bcf_dictionary),
                         .sample_count = static_cast<uint32_t>(sample_names_.size()),
                         .sample_columns = FIDELIS_TRY(match_samples(*input.file)),
                         .number_unit = input.file->is_bcf() ? "record" : "line",
                         .has_absolute_phases = has_absolute_phases(*input.file)};
  text_parser_.reset();
  raw_ = {};
  is_input_read_ = false;
  order_checker_.start_file(get_input_name(input.path), source_->number_unit);
  return {};
}

Result<RecordBlocks> BatchReader::read_blocks(size_t size_bytes) {
  for (; input_index_ < inputs_.size(); ++input_index_) {
    Input& input = inputs_[input_index_];
    Result<RecordBlocks> blocks = read_input(input, size_bytes);
    if (!blocks) return blocks.get_error().add_context(get_input_name(input.path));
    if (!blocks->empty()) return blocks;
    input.file.reset();
    source_.reset();
  }
  if (const std::string name = find_phase_conflict(); has_phase_prefixes() && !name.empty()) {
    return make_phase_conflict_error(name);
  }
  return RecordBlocks();
}

std::string BatchReader::find_phase_conflict() const {
  for (const Input& input : inputs_) {
    if (input.has_stored_phase_bits && !input.defines_phase_bits) return get_input_name(input.path);
  }
  return "";
}

Error make_phase_conflict_error(const std::string& file_name) {
  return make_error(ErrorCode::kInvalidArgument,
                    "{}: the batch has phase prefixes, but this BCF file does not encode phases "
                    "as VCF 4.4 does; convert it to VCF",
                    file_name);
}

Status BatchReader::fill_pending_records(Input& input, size_t size_bytes) {
  const uint64_t previous_consumed_bytes = raw_.consumed_bytes;
  raw_ = FIDELIS_TRY(input.file->read_records(size_bytes));
  is_input_read_ = raw_.records.empty();
  pending_records_ = raw_.records;
  const uint64_t read_bytes = raw_.consumed_bytes - previous_consumed_bytes;
  consumed_bytes_ += read_bytes;
  record_input_size_bytes_ =
      static_cast<double>(read_bytes) / std::max<size_t>(raw_.records.size(), 1);
  input.has_records |= !raw_.records.empty();
  if (!input.has_records && (input.path == "-" || !input.version)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the stream has a header but no records, so its producer may have failed; "
                      "ingest a file if that is intended");
  }
  return input.file->is_bcf() ? Status() : inspect_pending_lines();
}

Result<RecordBlocks> BatchReader::read_input(Input& input, size_t size_bytes) {
  if (!source_) FIDELIS_TRY(start_input(input));
  while (decoded_blocks_.empty() && !is_input_read_) {
    const Status status =
        pending_records_.empty() ? fill_pending_records(input, size_bytes) : Status();
    if (status && !is_input_read_) FIDELIS_TRY(submit_pending_records(size_bytes));
    // An error in earlier records precedes `status`. Reading a pipe ahead would delay such an
    // error until its writer continues.
    if (!status || is_input_read_ || !input.version) {
      FIDELIS_TRY(decode_tasks_.consume_all());
    }
    FIDELIS_TRY(status);
  }
  if (decoded_blocks_.empty()) return RecordBlocks();
  RecordBlocks blocks = std::move(decoded_blocks_.front());
  decoded_blocks_.pop_front();
  return blocks;
}

Status BatchReader::submit_pending_records(size_t size_bytes) {
  const std::span<RawRecord> records =
      take_records(pending_records_, kMaxExpansionRatio * size_bytes);
  return decode_tasks_.submit_task(
      1, [this, records = std::vector(records.begin(), records.end()), storage = raw_.storage,
          input_size_bytes = record_input_size_bytes_]() mutable {
        return map_slices<DecodedSlice>(thread_pool_, records, [&](auto slice) {
          return decode_slice(slice, storage, input_size_bytes);
        });
      });
}

Result<BatchReader::DecodedSlice> BatchReader::decode_slice(std::span<const RawRecord> records,
                                                            const Buffer& storage,
                                                            double record_input_size_bytes) const {
  DecodedSlice slice;
  if (raw_header_digest_) {
    for (const RawRecord& record : records)
      slice.raw_digests.push_back(compute_digest(record.bytes));
  }
  if (text_parser_ == nullptr) {
    slice.blocks = FIDELIS_TRY(decode_records(records, storage, *source_));
  } else {
    const RawRecords parsed = FIDELIS_TRY(text_parser_->parse_lines(records));
    slice.blocks = FIDELIS_TRY(decode_records(parsed.records, parsed.storage, *source_));
  }
  for (RecordBlock& block : slice.blocks) {
    block.input_size_bytes = record_input_size_bytes * block.cells.site_count;
  }
  return slice;
}

Status BatchReader::add_slices(std::vector<DecodedSlice> slices) {
  Input& input = inputs_[input_index_];
  RecordBlocks& blocks = decoded_blocks_.emplace_back();
  for (DecodedSlice& slice : slices) {
    for (const Digest& digest : slice.raw_digests) input.raw_digest.add_bytes(digest.bytes);
    for (RecordBlock& block : slice.blocks) {
      input.has_stored_phase_bits |= block.has_stored_phase_bits;
      input.defines_phase_bits |=
          block.has_input_phase_bits && (!input.file->is_bcf() || source_->has_absolute_phases);
      FIDELIS_TRY(order_checker_.check_block(block, get_dictionary().get_contigs()));
      input.record_digest.add_bytes({block.record_digests.front().bytes.data(),
                                     block.record_digests.size() * sizeof(Digest)});
      input.unprefixed_record_digest.add_bytes(
          {block.unprefixed_record_digests.front().bytes.data(),
           block.unprefixed_record_digests.size() * sizeof(Digest)});
      block.file_index = static_cast<uint32_t>(input_index_);
      blocks.push_back(std::make_shared<const RecordBlock>(std::move(block)));
    }
  }
  return {};
}

Status BatchReader::inspect_pending_lines() {
  const auto inspect_slice = [&](std::span<RawRecord> lines) {
    return inspect_lines(lines, header_);
  };
  std::vector<UndeclaredName> undeclared_names;
  for (const std::vector<UndeclaredName>& names :
       FIDELIS_TRY(map_slices<std::vector<UndeclaredName>>(thread_pool_, pending_records_,
                                                           inspect_slice))) {
    undeclared_names.insert(undeclared_names.end(), names.begin(), names.end());
  }
  for (const RawRecord& line : pending_records_) {
    if (line.get_max_decoded_size() <= max_line_expansion_bytes_) continue;
    return make_error(ErrorCode::kResourceExhausted,
                      "line {}: {}, because each sample's values are padded to the longest: "
                      "record_size_bytes={} max={}",
                      line.number,
                      line.get_max_decoded_size() > kMaxRecordSizeBytes
                          ? "the record exceeds the limit"
                          : "memory-limit is too low for this record",
                      line.get_max_decoded_size(), max_line_expansion_bytes_);
  }
  if (!undeclared_names.empty()) {
    FIDELIS_TRY(decode_tasks_.consume_all());
    FIDELIS_TRY(declare_names(undeclared_names));
  }
  if (text_parser_ == nullptr || !undeclared_names.empty()) {
    const std::string header_text = header_.format_text();
    text_parser_ = std::make_unique<TextParser>(header_text, sample_names_.size());
    source_->dictionary = extend_header_ ? FIDELIS_TRY(shared_dictionary_.map_lines(header_text))
                                         : header_.make_identity_map();
  }
  return {};
}

Status BatchReader::declare_names(const std::vector<UndeclaredName>& names) {
  if (!extend_header_) return add_names(names, header_, BatchHeader());
  shared_dictionary_ =
      FIDELIS_TRY(extend_header_(header_, std::bind_front(add_names, std::cref(names))));
  return {};
}

std::vector<uint32_t> BatchReader::get_contig_order() const {
  return order_checker_.get_contig_order(get_dictionary().get_contigs().size());
}

Digest BatchReader::compute_content_digest() const {
  std::vector<Digest> file_digests;
  file_digests.reserve(inputs_.size());
  for (const Input& input : inputs_) {
    file_digests.push_back(input.has_phase_prefixes()
                               ? input.record_digest.get_digest()
                               : input.unprefixed_record_digest.get_digest());
  }
  return compute_batch_digest(sample_names_, header_, std::move(file_digests));
}

Digest BatchReader::compute_legacy_content_digest() const {
  return compute_batch_digest(sample_names_, header_, list_file_digests());
}

std::vector<Digest> BatchReader::list_file_digests() const {
  std::vector<Digest> file_digests;
  file_digests.reserve(inputs_.size());
  for (const Input& input : inputs_) file_digests.push_back(input.record_digest.get_digest());
  return file_digests;
}

Digest BatchReader::compute_raw_digest() const {
  std::vector<Digest> digests = {raw_header_digest_.value(), raw_attribute_digest_};
  for (const Input& input : inputs_) {
    DigestBuilder builder;
    builder.add_bytes(input.encoding_digest.bytes);
    builder.add_bytes(input.raw_digest.get_digest().bytes);
    digests.push_back(builder.get_digest());
  }
  return compute_batch_digest({}, BatchHeader(), std::move(digests));
}

Digest BatchReader::compute_legacy_raw_digest() const {
  std::vector<Digest> digests = {raw_header_digest_.value()};
  for (const Input& input : inputs_) digests.push_back(input.raw_digest.get_digest());
  return compute_batch_digest({}, BatchHeader(), std::move(digests));
}

Digest compute_batch_digest(const std::vector<std::string>& sample_names, const BatchHeader& header,
                            std::vector<Digest> file_digests) {
  DigestBuilder builder;
  for (const std::string& name : sample_names) add_text(builder, name);
  for (const std::string& declaration : header.list_declarations()) add_text(builder, declaration);
  std::ranges::sort(file_digests);
  for (const Digest& digest : file_digests) builder.add_bytes(digest.bytes);
  return builder.get_digest();
}

}  // namespace fidelis
