#include "vcf/bcf_encoder.h"

#include <limits>

#include "vcf/typed_output.h"

namespace fidelis {
namespace {

/// The two lengths and the six fixed words of the shared part.
constexpr size_t kFixedSizeBytes = 32;

uint8_t* write_field_prefix(uint8_t* output, const OutputField& field) {
  return write_type_descriptor(write_typed_index(output, field.key_index), field.shape);
}

/// Serves rows of many samples, whose cells may stay where they are.
void append_large_fields(const OutputRecord& record, OutputBuffer& output) {
  const CellSegment* segment = record.segments.data();
  for (const OutputField& field : record.fields) {
    output.commit_bytes(write_field_prefix(output.reserve_bytes(kMaxKeyPrefixBytes), field));
    for (const uint32_t sample_count : record.segment_sample_counts) {
      const ByteSpan cells(segment->data, sample_count * field.shape.get_cell_size());
      segment->is_temporary ? output.append_bytes(cells) : output.append_reference(cells);
      ++segment;
    }
  }
}

uint8_t* write_small_fields(const OutputRecord& record, uint8_t* output) {
  const CellSegment* segment = record.segments.data();
  const std::span<const uint32_t> sample_counts = record.segment_sample_counts;
  for (const OutputField field : record.fields) {
    output = write_field_prefix(output, field);
    for (const uint32_t sample_count : sample_counts) {
      output = copy_bytes({(segment++)->data, sample_count * field.shape.get_cell_size()}, output);
    }
  }
  return output;
}

}  // namespace

Status append_bcf_record(const OutputHeader& header, const OutputRecord& record,
                         OutputBuffer& output) {
  const OutputSite& site = record.site;
  const size_t sample_count = header.sample_names.size();
  const size_t site_size = kFixedSizeBytes + site.id.size() + site.alleles.size() +
                           site.filters.size() + site.info.size();
  size_t fields_size = 0;
  for (const OutputField& field : record.fields) {
    fields_size += get_typed_index_size(field.key_index) + get_type_descriptor_size(field.shape) +
                   (sample_count * field.shape.get_cell_size());
  }
  if (site.position >= std::numeric_limits<int32_t>::max() || sample_count >= 1 << 24 ||
      site_size + fields_size > std::numeric_limits<uint32_t>::max() ||
      record.fields.size() > 0xff || site.allele_count > 0xffff || site.info_pair_count > 0xffff)
      [[unlikely]] {
    return make_error(ErrorCode::kUnsupported,
                      "the record at {}:{} exceeds the limits of BCF; write VCF instead: "
                      "size_bytes={} sample_count={} field_count={} allele_count={}",
                      header.contig_names[site.contig_index], site.position + 1,
                      site_size + fields_size, header.sample_names.size(), record.fields.size(),
                      site.allele_count);
  }
  const bool is_small = fields_size < OutputBuffer::kMinReferenceBytes;
  uint8_t* end =
      output.reserve_bytes(site_size + (is_small ? fields_size + kMaxKeyPrefixBytes : 0));
  const auto write_word = [&](size_t word) {
    store_unaligned(end, static_cast<uint32_t>(word));
    end += sizeof(uint32_t);
  };
  write_word(site_size - (2 * sizeof(uint32_t)));
  write_word(fields_size);
  write_word(site.contig_index);
  write_word(site.position);
  write_word(site.reference_length);
  write_word(site.quality_bits);
  write_word((site.allele_count << 16) | site.info_pair_count);
  write_word((record.fields.size() << 24) | sample_count);
  end = copy_bytes(site.id, end);
  end = copy_bytes(site.alleles, end);
  end = copy_bytes(site.filters, end);
  end = copy_bytes(site.info, end);
  output.commit_bytes(is_small ? write_small_fields(record, end) : end);
  if (!is_small) append_large_fields(record, output);
  return {};
}

}  // namespace fidelis
