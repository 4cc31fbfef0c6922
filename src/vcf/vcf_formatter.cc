#include "vcf/vcf_formatter.h"

#include <algorithm>

#include "vcf/typed_output.h"

namespace fidelis {

Status VcfFormatter::append_record(const OutputRecord& record) {
  const OutputSite& site = record.site;
  const std::string& contig_name = header_.contig_names[site.contig_index];
  output_.append_text(contig_name);
  uint8_t* const text = output_.reserve_bytes(1 + kMaxNumberTextBytes);
  *text = '\t';
  output_.commit_bytes(write_integer(text + 1, site.position + 1));
  append_id_and_alleles(site);
  append_value('\t', {{ValueType::kFloat, 1},
                      {reinterpret_cast<const uint8_t*>(&site.quality_bits), sizeof(float)}});
  if (!append_filters(site) || !append_info(site)) {
    return make_error(ErrorCode::kCorruption, "invalid site columns at {}:{}", contig_name,
                      site.position + 1);
  }
  if (!header_.sample_names.empty()) append_samples(record);
  output_.append_text("\n");
  return {};
}

void VcfFormatter::append_id_and_alleles(const OutputSite& site) {
  append_value('\t', parse_typed_value(site.id));
  ByteSpan alleles = site.alleles;
  for (uint32_t index = 0; index < site.allele_count; ++index) {
    append_value(index < 2 ? '\t' : ',', take_typed_value(alleles));
  }
  for (uint32_t index = site.allele_count; index < 2; ++index) output_.append_text("\t.");
}

bool VcfFormatter::append_filters(const OutputSite& site) {
  const TypedValue filters = parse_typed_value(site.filters);
  if (filters.shape.value_count == 0) output_.append_text("\t.");
  for (uint32_t index = 0; index < filters.shape.value_count; ++index) {
    if (!filters.is_integer() || !append_key(index == 0 ? '\t' : ';', filters.get_integer(index))) {
      return false;
    }
  }
  return true;
}

bool VcfFormatter::append_info(const OutputSite& site) {
  if (site.info_pair_count == 0) output_.append_text("\t.");
  char separator = '\t';
  bool has_valid_keys = true;
  return visit_info_pairs(site.info,
                          [&](const InfoPair& pair) {
                            has_valid_keys &=
                                append_key(std::exchange(separator, ';'), pair.key_index);
                            if (pair.value.shape.value_count > 0) append_value('=', pair.value);
                          }) &&
         has_valid_keys;
}

bool VcfFormatter::append_key(char separator, int32_t key_index) {
  if (static_cast<size_t>(key_index) >= header_.key_names.size()) return false;
  const std::string& name = header_.key_names[key_index];
  uint8_t* const text = output_.reserve_bytes(1 + name.size());
  *text = separator;
  output_.commit_bytes(copy_bytes(view_as_bytes(name), text + 1));
  return true;
}

void VcfFormatter::append_value(char separator, const TypedValue& value) {
  uint8_t* const text = output_.reserve_bytes(get_max_text_size(value.shape) + kMaxNumberTextBytes);
  output_.commit_bytes(value_writer_.write_vector(text, separator, value.shape, value.data.data()));
}

void VcfFormatter::append_samples(const OutputRecord& record) {
  if (record.fields.empty()) {
    for (size_t index = 0; index <= header_.sample_names.size(); ++index)
      output_.append_text("\t.");
    return;
  }
  cursors_.resize(record.fields.size());
  size_t max_sample_text_size = 0;
  for (size_t index = 0; index < cursors_.size(); ++index) {
    const OutputField& field = record.fields[index];
    append_key(index == 0 ? '\t' : ':', field.key_index);
    cursors_[index].shape = field.shape;
    cursors_[index].is_genotype = field.key_index == header_.genotype_key_index;
    max_sample_text_size += get_max_text_size(field.shape);
  }
  // The intermediate words of this many samples stay in the first-level cache.
  constexpr size_t kStepSampleCount = 256;
  for (size_t segment = 0; segment < record.segment_sample_counts.size(); ++segment) {
    const size_t sample_count = record.segment_sample_counts[segment];
    for (size_t first = 0; first < sample_count; first += kStepSampleCount) {
      for (size_t index = 0; index < cursors_.size(); ++index) {
        cursors_[index].cells = record.get_segment(index, segment).data +
                                (first * cursors_[index].shape.get_cell_size());
      }
      const size_t count = std::min(kStepSampleCount, sample_count - first);
      uint8_t* const text =
          output_.reserve_bytes((count * max_sample_text_size) + kMaxNumberTextBytes);
      output_.commit_bytes(sample_writer_.write_samples(text, cursors_, count));
    }
  }
}

}  // namespace fidelis
