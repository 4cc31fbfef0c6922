#pragma once

#include <hwy/highway.h>

#include <array>
#include <span>
#include <vector>

#include "formats/vcf/output_buffer.h"
#include "query/rows/column_batch.h"

namespace fidelis {

/// Writes the FORMAT part of the BCF records that share one stored FORMAT.
class BcfFieldWriter {
 public:
  /// So many bytes after a row may be overwritten.
  static constexpr size_t kMaxOverwriteBytes = 32;

  /// `batch` must outlive the writer.
  BcfFieldWriter(const ColumnBatch& batch, size_t format_index);

  size_t get_field_count() const { return fields_.size(); }
  size_t get_size_bytes() const { return size_bytes_; }
  /// Less than get_size_bytes() when some cells are large enough to stay where they are.
  size_t get_copied_size() const { return copied_size_bytes_; }

  bool has_short_rows() const { return has_short_rows_; }
  /// Needs has_short_rows(). `cells` is the row's slot.
  [[gnu::always_inline]] uint8_t* write_short_row(const uint8_t* cells, uint8_t* output) const {
    write_part(0, cells, output);
    if (size_bytes_ <= kPartBytes) return output + size_bytes_;
    // Written without a branch, three parts cover one sample's usual fields at 2 and at 3 alleles.
    write_part(1, cells, output);
    write_part(2, cells, output);
#pragma clang loop unroll(disable)
    for (size_t index = 3; index * kPartBytes < size_bytes_; ++index)
      write_part(index, cells, output);
    return output + size_bytes_;
  }

  /// Appends any row. `output` may refer to its cells.
  void append_row(size_t row_index, OutputBuffer& output) const;

 private:
  static constexpr size_t kMaxShortRowBytes = 96;
  static constexpr size_t kPartBytes = 16;
  static constexpr size_t kPartCount = kMaxShortRowBytes / kPartBytes;

  struct Field {
    std::array<uint8_t, kCopySizeBytes> prefix{};
    size_t prefix_size_bytes = 0;
    size_t row_size_bytes = 0;
    const uint8_t* const* rows = nullptr;
    size_t offset = 0;
  };

  /// Returns false when the output is not a few shuffles of a row's adjacent cells.
  bool plan_parts();

  [[gnu::always_inline]] void write_part(size_t index, const uint8_t* cells,
                                         uint8_t* output) const {
    namespace hn = hwy::HWY_NAMESPACE;
    const hn::FixedTag<uint8_t, kPartBytes> tag;
    const auto values = hn::TableLookupBytesOr0(hn::LoadU(tag, cells + part_offsets_[index]),
                                                hn::Load(tag, &byte_indexes_[index * kPartBytes]));
    hn::StoreU(hn::Or(values, hn::Load(tag, &prefix_bytes_[index * kPartBytes])), tag,
               output + (index * kPartBytes));
  }

  /// For each output byte of a short row: its index from its part's offset in the cells, with 0x80
  /// for none, and its value where it is part of a field's prefix.
  alignas(kPartBytes) std::array<uint8_t, kMaxShortRowBytes> byte_indexes_{};
  alignas(kPartBytes) std::array<uint8_t, kMaxShortRowBytes> prefix_bytes_{};
  std::array<uint32_t, kPartCount> part_offsets_{};
  bool has_short_rows_ = false;
  size_t size_bytes_ = 0;
  size_t copied_size_bytes_ = 0;
  std::vector<Field> fields_;
};

}  // namespace fidelis
