#include "formats/vcf/bcf_encoder.h"

#include <algorithm>

#include "formats/vcf/genotype_phase.h"

namespace fidelis {
namespace {

/// Whether `field` is a GT whose first alleles get their phase bit.
bool needs_first_phases(const OutputHeader& header, const OutputField& field) {
  return field.key_index == header.genotype_key_index && TypedValue{field.shape}.is_integer() &&
         header.has_absolute_phases();
}

/// PLINK 2 takes the phase bit in a GT vector of one value for a part of the allele. It reads the
/// same calls correctly from vectors of two values that end after the first.
FieldShape choose_output_shape(const OutputHeader& header, const OutputField& field) {
  if (field.shape.value_count != 1 || !needs_first_phases(header, field)) return field.shape;
  return {field.shape.type, 2};
}

/// Whether `field` is a GT of one value per call, whose stored phase bits are cleared. They have no
/// meaning before VCF 4.4, but some writers set them.
bool clears_first_phases(const OutputHeader& header, const OutputField& field) {
  return is_haploid_genotype_field(header, field) && !header.has_absolute_phases();
}

/// Appends the end-of-vector code to each of `call_count` haploid calls, in place.
void pad_haploid_calls(size_t value_size, size_t call_count, uint8_t* calls) {
  const uint32_t end_code = (1U << ((8 * value_size) - 1)) + 1;
  for (size_t index = call_count; index-- > 0;) {
    uint8_t* const padded = calls + (2 * index * value_size);
    std::memmove(padded, calls + (index * value_size), value_size);
    std::memcpy(padded + value_size, &end_code, value_size);
  }
}

/// Appends the GT cells of all samples, with the phase of each first allele.
void append_genotypes(const OutputHeader& header, const OutputRecord& record, FieldShape shape,
                      bool is_padded, const CellRun* run, OutputBuffer& output) {
  const size_t cell_size = shape.get_cell_size();
  const size_t size_bytes = header.sample_names.size() * cell_size;
  const MutableByteSpan calls(output.reserve_bytes(size_bytes * (is_padded ? 2 : 1)), size_bytes);
  uint8_t* end = calls.data();
  for (const uint32_t sample_count : record.run_sample_counts) {
    end = copy_bytes({(run++)->data, sample_count * cell_size}, end);
  }
  if (header.has_phase_prefixes.empty()) clear_first_phase_bits(shape, calls);
  for (size_t sample = 0; sample < header.has_phase_prefixes.size(); ++sample) {
    if (!header.has_phase_prefixes[sample])
      clear_first_phase_bits(shape, calls.subspan(sample * cell_size, cell_size));
  }
  if (header.has_absolute_phases()) toggle_implicit_phases(shape, calls);
  if (is_padded) pad_haploid_calls(cell_size, header.sample_names.size(), calls.data());
  output.commit_bytes(is_padded ? end + size_bytes : end);
}

/// Adjacent runs of one repeated cell, such as those of batches that lack the row, become one.
void append_field_runs(const OutputRecord& record, size_t field_index, OutputBuffer& output) {
  const std::span<const uint32_t> sample_counts = record.run_sample_counts;
  const size_t cell_size = record.fields[field_index].shape.get_cell_size();
  for (size_t index = 0; index < sample_counts.size();) {
    const CellRun run = record.get_run(field_index, index);
    size_t repetition_count = 0;
    for (const size_t first_index = index;
         index < sample_counts.size() && record.repeats_first_cell(field_index, first_index, index);
         ++index) {
      repetition_count += sample_counts[index];
    }
    if (repetition_count > 0) {
      output.append_repetitions({run.data, cell_size}, repetition_count);
      continue;
    }
    const ByteSpan cells(run.data, sample_counts[index++] * cell_size);
    run.is_temporary ? output.append_bytes(cells) : output.append_reference(cells);
  }
}

/// Serves rows of many samples, whose cells may stay where they are, and rows whose GT changes.
void append_large_fields(const OutputHeader& header, const OutputRecord& record,
                         OutputBuffer& output) {
  for (size_t index = 0; index < record.fields.size(); ++index) {
    const OutputField& field = record.fields[index];
    const FieldShape shape = choose_output_shape(header, field);
    output.commit_bytes(
        write_bcf_field_prefix(output.reserve_bytes(kMaxKeyPrefixBytes), {field.key_index, shape}));
    if (needs_first_phases(header, field) || clears_first_phases(header, field)) {
      append_genotypes(header, record, field.shape, shape != field.shape, &record.get_run(index, 0),
                       output);
    } else {
      append_field_runs(record, index, output);
    }
  }
}

uint8_t* write_small_fields(const OutputRecord& record, uint8_t* output) {
  const CellRun* run = record.runs.data();
  const std::span<const uint32_t> sample_counts = record.run_sample_counts;
  for (const OutputField field : record.fields) {
    output = write_bcf_field_prefix(output, field);
    for (const uint32_t sample_count : sample_counts) {
      output = copy_bytes({(run++)->data, sample_count * field.shape.get_cell_size()}, output);
    }
  }
  return output;
}

}  // namespace

bool is_haploid_genotype_field(const OutputHeader& header, const OutputField& field) {
  return field.key_index == header.genotype_key_index && field.shape.value_count == 1 &&
         TypedValue{field.shape}.is_integer();
}

Error make_bcf_limit_error(const OutputHeader& header, OutputSite site, BcfRecordSizes sizes) {
  return make_error(ErrorCode::kUnsupported,
                    "the record at {}:{} exceeds the limits of BCF; write VCF instead: "
                    "size_bytes={} sample_count={} field_count={} allele_count={}",
                    header.contig_names[site.contig_index], site.position + 1,
                    sizes.site_size_bytes + sizes.fields_size_bytes, sizes.sample_count,
                    sizes.field_count, site.allele_count);
}

Status append_bcf_record(const OutputHeader& header, const OutputRecord& record,
                         OutputBuffer& output) {
  const OutputSite& site = record.site;
  BcfRecordSizes sizes{.site_size_bytes = kBcfFixedSizeBytes + site.id.size() +
                                          site.alleles.size() + site.filters.size() +
                                          site.info.size(),
                       .field_count = record.fields.size(),
                       .sample_count = header.sample_names.size()};
  for (const OutputField& field : record.fields) {
    const FieldShape shape = choose_output_shape(header, field);
    sizes.fields_size_bytes += get_typed_index_size(field.key_index) +
                               get_type_descriptor_size(shape) +
                               (sizes.sample_count * shape.get_cell_size());
  }
  if (!fits_bcf_limits(site, sizes)) return make_bcf_limit_error(header, site, sizes);
  const bool is_small =
      sizes.fields_size_bytes < OutputBuffer::kMinReferenceBytes && !header.has_absolute_phases() &&
      std::ranges::none_of(
          record.fields,
          [&](const OutputField& field) { return clears_first_phases(header, field); });
  uint8_t* end = output.reserve_bytes(
      sizes.site_size_bytes + (is_small ? sizes.fields_size_bytes + kMaxKeyPrefixBytes : 0));
  write_bcf_fixed_words(end, site, sizes);
  end = copy_bytes(site.id, end + kBcfFixedSizeBytes);
  end = copy_bytes(site.alleles, end);
  end = copy_bytes(site.filters, end);
  end = copy_bytes(site.info, end);
  output.commit_bytes(is_small ? write_small_fields(record, end) : end);
  if (!is_small) append_large_fields(header, record, output);
  return {};
}

}  // namespace fidelis
