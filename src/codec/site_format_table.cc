#include "codec/site_format_table.h"

#include <algorithm>

#include "codec/site_page.h"
#include "codec/typed_value.h"

namespace fidelis {
namespace {

/// BCF counts a record's FORMAT keys in one byte.
constexpr size_t kMaxFieldCount = 255;
/// In a stored field count: each field ends with its `omission_withdrawal_count`.
constexpr uint64_t kOmissionFlag = 256;
/// In a stored field count: the `carrier_mark` of the first field follows the last field.
constexpr uint64_t kCarrierMarkFlag = 512;

}  // namespace

void append_formats(Bytes& output, const std::vector<RecordFormat>& formats,
                    size_t min_compressed_bytes) {
  Bytes table;
  for (const RecordFormat& format : formats) {
    const bool has_omission = std::ranges::any_of(format, &RecordField::omission_withdrawal_count);
    const bool has_mark = !format.empty() && format[0].carrier_mark != 0;
    append_varint(table, format.size() + (has_omission ? kOmissionFlag : 0) +
                             (has_mark ? kCarrierMarkFlag : 0));
    for (const RecordField& field : format) {
      append_fixed(table, field.field_id);
      append_type_descriptor(table, field.shape);
      if (has_omission) append_varint(table, field.omission_withdrawal_count);
    }
    if (has_mark) append_varint(table, format[0].carrier_mark);
  }
  append_stream(output, table, min_compressed_bytes);
}

Result<std::vector<RecordFormat>> read_formats(ByteReader& page_reader) {
  const ScratchArray<uint8_t> table =
      FIDELIS_TRY(read_stream(page_reader, kMaxPageColumnSizeBytes));
  ByteReader reader(table);
  std::vector<RecordFormat> formats;
  while (!reader.get_remaining().empty()) {
    const uint64_t header = reader.read_varint();
    const uint64_t field_count = header & ~(kOmissionFlag | kCarrierMarkFlag);
    const bool has_mark = (header & kCarrierMarkFlag) != 0;
    if (field_count > kMaxFieldCount || formats.size() == kMaxPageSiteCount ||
        (has_mark && field_count == 0)) {
      return make_site_corruption_error("format table");
    }
    for (RecordField& field : formats.emplace_back(field_count)) {
      field.field_id = reader.read_fixed<FieldId>();
      const std::optional<FieldShape> shape = read_type_descriptor(reader);
      if (!shape) return make_site_corruption_error("field shape");
      field.shape = *shape;
      if ((header & kOmissionFlag) != 0) field.omission_withdrawal_count = reader.read_varint();
    }
    if (has_mark) formats.back()[0].carrier_mark = reader.read_varint();
  }
  return formats;
}

}  // namespace fidelis
