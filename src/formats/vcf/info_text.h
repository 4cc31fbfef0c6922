#pragma once

#include <optional>

#include "codec/byte_column.h"
#include "formats/vcf/output_header.h"
#include "formats/vcf/value_text.h"

namespace fidelis {

/// Writes INFO pairs as VCF text, each after a semicolon. Not thread-safe.
class InfoTextWriter {
 public:
  /// `header` must outlive the writer.
  explicit InfoTextWriter(const OutputHeader& header);

  /// These bound the text, without what writing it overwrites.
  size_t get_max_keys_size(size_t key_count) const { return key_count * (max_key_size_ + 1); }
  size_t get_max_info_size(size_t size_bytes) const {
    // A stored byte becomes at most 5 characters, or is part of a key. A pair has at least 3 bytes.
    return (5 * size_bytes) + get_max_keys_size(size_bytes / 3);
  }

  /// These return the end of their text, or nullptr for invalid bytes or an unknown key.
  uint8_t* write_key(uint8_t* text, char separator, int32_t key_index) const;
  uint8_t* write_pairs(uint8_t* text, ByteSpan pairs) const;

  /// Returns write_pairs() of each value of `pairs`, or nothing if that fails. Floats are faster if
  /// all pairs have one `key_index`; else it is kNoKey.
  std::optional<ByteColumn> format_column(const ByteColumn& pairs, int32_t key_index) const;

 private:
  /// Writes the text from `start` on, sets `offsets`, and returns as write_pairs().
  uint8_t* write_float_rows(const PaddedColumn& pairs, int32_t key_index,
                            std::span<uint32_t> offsets, uint8_t* start) const;

  const OutputHeader& header_;
  const ValueTextWriter value_writer_;
  size_t max_key_size_ = 0;
};

}  // namespace fidelis
