#pragma once

#include <deque>
#include <filesystem>
#include <stop_token>

#include "base/files.h"
#include "formats/pgen/record_encoder.h"

namespace fidelis::pgen {

/// A .pgen file of storage mode 0x10. It lacks its magic number until it is finished.
class PgenFile {
 public:
  /// Creates or truncates `path`. Errors: kInvalidArgument for a pipe or a device.
  static Result<PgenFile> create_file(const std::filesystem::path& path, uint32_t sample_count);

  /// Errors: kUnsupported for more records than PLINK 2 reads.
  Status append_records(const EncodedRecords& records);
  /// Moves the records behind the header, whose size depends on their number, and writes it.
  /// Errors: kCancelled after a stop.
  Status finish_file(const std::stop_token& stop_token = {}) const;

 private:
  /// The magic number, the mode, the two counts and the flags.
  static constexpr uint64_t kFixedHeaderBytes = 12;

  PgenFile(File file, uint32_t sample_count)
      : file_(std::move(file)), sample_count_(sample_count) {}
  Status move_records(uint64_t destination_offset, const std::stop_token& stop_token) const;

  File file_;
  uint32_t sample_count_;
  uint64_t records_size_bytes_ = 0;
  std::deque<uint8_t> record_types_;
  std::deque<uint32_t> record_sizes_;
};

}  // namespace fidelis::pgen
