#include "formats/pgen/pgen_file.h"

#include <fcntl.h>

#include <algorithm>

#include "formats/output_file.h"
#include "formats/pgen/packed_lists.h"

namespace fidelis::pgen {

Result<PgenFile> PgenFile::create_file(const std::filesystem::path& path, uint32_t sample_count) {
  if (std::error_code error; std::filesystem::is_other(path, error)) {
    return make_error(ErrorCode::kInvalidArgument, "output={}: PGEN needs a regular file",
                      path.string());
  }
  return PgenFile(FIDELIS_TRY(File::open_path(path, O_RDWR | O_CREAT | O_TRUNC, 0666)),
                  sample_count);
}

Status PgenFile::append_records(const EncodedRecords& records) {
  constexpr size_t kMaxRecordCount = 0x7ffffffd;
  if (record_types_.size() + records.types.size() > kMaxRecordCount) {
    return make_error(ErrorCode::kUnsupported, "PGEN holds at most {} rows", kMaxRecordCount);
  }
  FIDELIS_TRY(file_.write_at(kFixedHeaderBytes + records_size_bytes_, records.bytes));
  records_size_bytes_ += records.bytes.size();
  record_types_.insert(record_types_.end(), records.types.begin(), records.types.end());
  record_sizes_.insert(record_sizes_.end(), records.sizes.begin(), records.sizes.end());
  return {};
}

Status PgenFile::finish_file(const std::stop_token& stop_token) const {
  constexpr size_t kBlockRecordCount = 1 << 16;
  constexpr uint8_t kWholeByteTypesFlag = 0x04;
  constexpr uint8_t kTrustedReferencesFlag = 0x40;
  const size_t record_count = record_types_.size();
  const size_t length_size =
      get_integer_size(record_count == 0 ? 0 : std::ranges::max(record_sizes_));
  const size_t block_count = (record_count + kBlockRecordCount - 1) / kBlockRecordCount;
  uint64_t index_offset = kFixedHeaderBytes + (block_count * sizeof(uint64_t));
  uint64_t record_offset = index_offset + (record_count * (1 + length_size));
  FIDELIS_TRY(move_records(record_offset, stop_token));

  Bytes header = {0x6c, 0x1b, 0x10};
  append_fixed(header, static_cast<uint32_t>(record_count));
  append_fixed(header, sample_count_);
  header.push_back(kTrustedReferencesFlag | kWholeByteTypesFlag | (length_size - 1));
  for (size_t first = 0; first < record_count; first += kBlockRecordCount) {
    append_fixed(header, record_offset);
    const size_t end = std::min(first + kBlockRecordCount, record_count);
    Bytes entries;
    for (size_t index = first; index < end; ++index) entries.push_back(record_types_[index]);
    for (size_t index = first; index < end; ++index) {
      append_sized_integer(record_sizes_[index], length_size, entries);
      record_offset += record_sizes_[index];
    }
    FIDELIS_TRY(file_.write_at(index_offset, entries));
    index_offset += entries.size();
  }
  FIDELIS_TRY(file_.write_at(0, header));
  return report_deferred_errors(file_.get_descriptor(), "the .pgen file");
}

Status PgenFile::move_records(uint64_t destination_offset,
                              const std::stop_token& stop_token) const {
  Bytes buffer(std::min<uint64_t>(records_size_bytes_, 1 << 20));
  for (uint64_t offset = records_size_bytes_; offset > 0;) {
    if (stop_token.stop_requested())
      return make_error(ErrorCode::kCancelled, "the PGEN output was cancelled");
    const MutableByteSpan bytes(buffer.data(), std::min<uint64_t>(offset, buffer.size()));
    offset -= bytes.size();
    FIDELIS_TRY(file_.read_at(kFixedHeaderBytes + offset, bytes));
    FIDELIS_TRY(file_.write_at(destination_offset + offset, bytes));
  }
  return {};
}

}  // namespace fidelis::pgen
