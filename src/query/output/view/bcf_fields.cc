#include "query/output/view/bcf_fields.h"

#include <algorithm>

#include "formats/vcf/bcf_encoder.h"

namespace fidelis {

static_assert(kCopySizeBytes >= kMaxKeyPrefixBytes && kCopySizeBytes <= Buffer::kPaddingBytes);

BcfFieldWriter::BcfFieldWriter(const ColumnBatch& batch, size_t format_index) {
  fields_.reserve(batch.formats[format_index].size());
  for (const auto& [field, rows, offset] : batch.formats[format_index]) {
    Field& entry = fields_.emplace_back();
    entry.prefix_size_bytes =
        write_bcf_field_prefix(entry.prefix.data(), field) - entry.prefix.data();
    entry.row_size_bytes = field.shape.get_cell_size() * batch.sample_count;
    entry.rows = rows;
    entry.offset = offset;
    size_bytes_ += entry.prefix_size_bytes + entry.row_size_bytes;
    copied_size_bytes_ += entry.prefix_size_bytes;
    if (entry.row_size_bytes < OutputBuffer::kMinReferenceBytes)
      copied_size_bytes_ += entry.row_size_bytes;
  }
  has_short_rows_ =
      batch.has_site_slots && !fields_.empty() && size_bytes_ <= kMaxShortRowBytes && plan_parts();
}

bool BcfFieldWriter::plan_parts() {
  constexpr uint32_t kNoInput = UINT32_MAX;
  std::array<uint32_t, kMaxShortRowBytes> input_offsets;
  input_offsets.fill(kNoInput);
  size_t output_offset = 0;
  for (const Field& field : fields_) {
    if (field.offset > UINT16_MAX) return false;
    std::copy_n(field.prefix.begin(), field.prefix_size_bytes, &prefix_bytes_[output_offset]);
    output_offset += field.prefix_size_bytes;
    for (size_t index = 0; index < field.row_size_bytes; ++index)
      input_offsets[output_offset++] = field.offset + index;
  }
  for (size_t part = 0; part < kPartCount; ++part) {
    const auto offsets = std::span(input_offsets).subspan(part * kPartBytes, kPartBytes);
    const uint32_t first_offset = std::ranges::min(offsets);
    part_offsets_[part] = first_offset == kNoInput ? 0 : first_offset;
    for (size_t index = 0; index < kPartBytes; ++index) {
      const bool has_input = offsets[index] != kNoInput;
      if (has_input && offsets[index] - first_offset >= kPartBytes) return false;
      byte_indexes_[(part * kPartBytes) + index] = has_input ? offsets[index] - first_offset : 0x80;
    }
  }
  return true;
}

void BcfFieldWriter::append_row(size_t row_index, OutputBuffer& output) const {
  uint8_t* end = output.reserve_bytes(copied_size_bytes_ + kCopySizeBytes);
  for (const Field& field : fields_) {
    std::memcpy(end, field.prefix.data(), kCopySizeBytes);
    end += field.prefix_size_bytes;
    if (field.row_size_bytes < OutputBuffer::kMinReferenceBytes) {
      end = copy_padded(field.rows[row_index] + field.offset, field.row_size_bytes, end);
    } else {
      output.commit_bytes(end);
      output.append_reference({field.rows[row_index] + field.offset, field.row_size_bytes});
    }
  }
  output.commit_bytes(end);
}

}  // namespace fidelis
