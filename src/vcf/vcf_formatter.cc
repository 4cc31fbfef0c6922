#include "vcf/vcf_formatter.h"

#include <algorithm>

namespace fidelis {

Status VcfFormatter::append_record(const OutputRecord& record) {
  const OutputSite& site = record.site;
  const std::string& contig_name = header_.contig_names[site.contig_index];
  output_.append_text(contig_name);
  uint8_t* const text = output_.reserve_bytes(1 + kMaxNumberTextBytes);
  *text = '\t';
  output_.commit_bytes(write_integer(text + 1, site.position + 1));
  bool is_valid = append_id_and_alleles(site);
  append_value('\t', {{ValueType::kFloat, 1},
                      {reinterpret_cast<const uint8_t*>(&site.quality_bits), sizeof(float)}});
  is_valid = is_valid && append_filters(site) && append_info(site);
  if (!is_valid) {
    return make_error(ErrorCode::kCorruption, "invalid site columns at {}:{}", contig_name,
                      site.position + 1);
  }
  if (!header_.sample_names.empty()) append_samples(record);
  output_.append_text("\n");
  return {};
}

bool VcfFormatter::append_id_and_alleles(const OutputSite& site) {
  ByteReader id_reader(site.id);
  const std::optional<TypedValue> id = read_typed_value(id_reader);
  if (!id) return false;
  append_value('\t', *id);
  ByteReader reader(site.alleles);
  for (uint32_t index = 0; index < site.allele_count; ++index) {
    const std::optional<TypedValue> allele = read_typed_value(reader);
    if (!allele) return false;
    append_value(index < 2 ? '\t' : ',', *allele);
  }
  for (uint32_t index = site.allele_count; index < 2; ++index) output_.append_text("\t.");
  return true;
}

bool VcfFormatter::append_filters(const OutputSite& site) {
  ByteReader reader(site.filters);
  const std::optional<TypedValue> filters = read_typed_value(reader);
  if (!filters) return false;
  if (filters->shape.value_count == 0) output_.append_text("\t.");
  for (uint32_t index = 0; index < filters->shape.value_count; ++index) {
    if (!filters->is_integer() ||
        !append_key(index == 0 ? '\t' : ';', filters->get_integer(index))) {
      return false;
    }
  }
  return true;
}

bool VcfFormatter::append_info(const OutputSite& site) {
  if (site.info_pair_count == 0) output_.append_text("\t.");
  ByteReader reader(site.info);
  for (uint32_t index = 0; index < site.info_pair_count; ++index) {
    const std::optional<InfoPair> pair = read_info_pair(reader);
    if (!pair || !append_key(index == 0 ? '\t' : ';', pair->key_index)) return false;
    if (pair->value.shape.value_count > 0) append_value('=', pair->value);
  }
  return true;
}

bool VcfFormatter::append_key(char separator, int32_t key_index) {
  if (static_cast<size_t>(key_index) >= header_.key_names.size()) return false;
  output_.append_text({&separator, 1});
  output_.append_text(header_.key_names[key_index]);
  return true;
}

void VcfFormatter::append_value(char separator, const TypedValue& value) {
  uint8_t* const text = output_.reserve_bytes(get_max_text_size(value.shape) + kMaxNumberTextBytes);
  *text = separator;
  output_.commit_bytes(value_writer_.write_vector(text + 1, value.shape, value.data.data()));
}

void VcfFormatter::append_samples(const OutputRecord& record) {
  if (record.fields.empty()) {
    for (size_t index = 0; index <= header_.sample_names.size(); ++index)
      output_.append_text("\t.");
    return;
  }
  cursors_.clear();
  size_t max_sample_text_size = 0;
  for (const OutputField& field : record.fields) {
    append_key(cursors_.empty() ? '\t' : ':', field.key_index);
    cursors_.push_back({field.shape, field.key_index == header_.genotype_key_index,
                        field.shape.get_cell_size(), nullptr});
    max_sample_text_size += get_max_text_size(field.shape);
  }
  for (size_t segment = 0; segment < record.segment_sample_counts.size(); ++segment) {
    for (size_t field = 0; field < cursors_.size(); ++field) {
      cursors_[field].cell = record.get_segment(field, segment).data;
    }
    // The reservation is several times the text, so it is made for a few samples at a time.
    constexpr size_t kStepSampleCount = 512;
    const size_t sample_count = record.segment_sample_counts[segment];
    for (size_t first = 0; first < sample_count; first += kStepSampleCount) {
      append_segment(std::min(kStepSampleCount, sample_count - first), max_sample_text_size);
    }
  }
}

void VcfFormatter::append_segment(size_t sample_count, size_t max_sample_text_size) {
  uint8_t* text =
      output_.reserve_bytes((sample_count * max_sample_text_size) + kMaxNumberTextBytes);
  // Local copies stay in registers, although the byte stores may alias the members.
  const ValueTextWriter writer = value_writer_;
  const std::span<FieldCursor> cursors = cursors_;
  if (cursors.size() == 1 && cursors[0].is_genotype) {
    text = writer.write_genotype_columns(text, cursors[0].shape, cursors[0].cell, sample_count);
  } else {
    for (size_t sample = 0; sample < sample_count; ++sample) {
      uint8_t separator = '\t';
      for (const FieldCursor& cursor : cursors) {
        const uint8_t* const cell = cursor.cell + (sample * cursor.cell_size);
        *text = std::exchange(separator, ':');
        text = cursor.is_genotype ? writer.write_genotype(text + 1, cursor.shape, cell)
                                  : writer.write_vector(text + 1, cursor.shape, cell);
      }
    }
  }
  output_.commit_bytes(text);
  for (FieldCursor& cursor : cursors) cursor.cell += sample_count * cursor.cell_size;
}

}  // namespace fidelis
