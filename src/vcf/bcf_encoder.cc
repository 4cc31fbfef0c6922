#include "vcf/bcf_encoder.h"

#include <limits>

namespace fidelis {
namespace {

/// The two lengths and the six fixed words of the shared part.
constexpr size_t kFixedSizeBytes = 32;
/// A typed key and a type descriptor with a typed length.
constexpr size_t kMaxFieldPrefixBytes = 11;

uint8_t* write_typed_index(uint8_t* output, uint32_t value) {
  const ValueType type = value <= 127     ? ValueType::kInt8
                         : value <= 32767 ? ValueType::kInt16
                                          : ValueType::kInt32;
  output[0] = 0x10 | static_cast<uint8_t>(type);
  store_unaligned(output + 1, value);
  return output + 1 + get_value_size(type);
}

uint8_t* write_field_prefix(uint8_t* output, const OutputField& field) {
  output = write_typed_index(output, field.key_index);
  const uint32_t value_count = field.shape.value_count;
  *output++ = (std::min<uint32_t>(value_count, 15) << 4) | static_cast<uint8_t>(field.shape.type);
  return value_count < 15 ? output : write_typed_index(output, value_count);
}

void append_fields(const OutputRecord& record, OutputBuffer& output) {
  const CellSegment* segment = record.segments.data();
  for (const OutputField& field : record.fields) {
    output.commit_bytes(write_field_prefix(output.reserve_bytes(kMaxFieldPrefixBytes), field));
    for (const uint32_t sample_count : record.segment_sample_counts) {
      const ByteSpan cells(segment->data, sample_count * field.shape.get_cell_size());
      segment->is_temporary ? output.append_bytes(cells) : output.append_reference(cells);
      ++segment;
    }
  }
}

}  // namespace

Status append_bcf_record(const OutputHeader& header, const OutputRecord& record,
                         OutputBuffer& output) {
  const OutputSite& site = record.site;
  const size_t sample_count = header.sample_names.size();
  const size_t fixed_offset = output.get_copied_size();
  const size_t record_offset = output.get_size();
  output.commit_bytes(output.reserve_bytes(kFixedSizeBytes) + kFixedSizeBytes);
  for (const ByteSpan column : {site.id, site.alleles, site.filters, site.info}) {
    output.append_bytes(column);
  }
  const size_t fields_offset = output.get_size();
  append_fields(record, output);

  const size_t size_bytes = output.get_size() - record_offset;
  if (site.position >= std::numeric_limits<int32_t>::max() || sample_count >= 1 << 24 ||
      size_bytes > std::numeric_limits<uint32_t>::max() || record.fields.size() > 0xff ||
      site.allele_count > 0xffff || site.info_pair_count > 0xffff) [[unlikely]] {
    return make_error(ErrorCode::kUnsupported,
                      "the record at {}:{} exceeds the limits of BCF; write VCF instead: "
                      "size_bytes={} sample_count={} field_count={} allele_count={}",
                      header.contig_names[site.contig_index], site.position + 1, size_bytes,
                      sample_count, record.fields.size(), site.allele_count);
  }
  const uint32_t words[] = {static_cast<uint32_t>(fields_offset - record_offset - 8),
                            static_cast<uint32_t>(output.get_size() - fields_offset),
                            static_cast<uint32_t>(site.contig_index),
                            static_cast<uint32_t>(site.position),
                            site.reference_length,
                            site.quality_bits,
                            (site.allele_count << 16) | site.info_pair_count,
                            static_cast<uint32_t>((record.fields.size() << 24) | sample_count)};
  std::memcpy(output.get_copied_data() + fixed_offset, words, kFixedSizeBytes);
  return {};
}

}  // namespace fidelis
