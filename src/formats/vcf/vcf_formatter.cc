#include "formats/vcf/vcf_formatter.h"

#include <algorithm>
#include <ranges>

#include "formats/vcf/genotype_phase.h"
#include "formats/vcf/typed_output.h"

namespace fidelis {
namespace {

uint8_t* write_missing_column(uint8_t* text) { return copy_bytes(view_as_bytes("\t."), text); }

}  // namespace

VcfFormatter::VcfFormatter(const OutputHeader& header, OutputBuffer& output)
    : header_(header), output_(output) {}

Status VcfFormatter::append_record(const OutputRecord& record, bool has_info_text) {
  const OutputSite& site = record.site;
  const std::string& contig_name = header_.contig_names[site.contig_index];
  uint8_t* text =
      output_.reserve_bytes(contig_name.size() + get_max_site_text_size(site, has_info_text));
  text = copy_bytes(view_as_bytes(contig_name), text);
  *text = '\t';
  text = write_id_and_alleles(write_integer(text + 1, site.position + 1), site);
  text = value_writer_.write_vector(text, '\t', {ValueType::kFloat, 1},
                                    reinterpret_cast<const uint8_t*>(&site.quality_bits));
  text = write_filters(text, site);
  if (text != nullptr) text = write_info(text, site.info, has_info_text);
  if (text == nullptr) {
    return make_error(ErrorCode::kCorruption, "invalid site columns at {}:{}", contig_name,
                      site.position + 1);
  }
  output_.commit_bytes(text);
  if (!header_.sample_names.empty()) append_samples(record);
  output_.append_text("\n");
  return {};
}

size_t VcfFormatter::get_max_site_text_size(const OutputSite& site, bool has_info_text) const {
  constexpr size_t kMaxByteTextSize = 5;
  constexpr size_t kFixedTextSize = 6 * kMaxNumberTextBytes;
  return kFixedTextSize + (kMaxByteTextSize * (site.id.size() + site.alleles.size())) +
         (2 * size_t{site.allele_count}) + info_writer_.get_max_keys_size(site.filters.size()) +
         (has_info_text ? site.info.size() : info_writer_.get_max_info_size(site.info.size()));
}

uint8_t* VcfFormatter::write_id_and_alleles(uint8_t* text, const OutputSite& site) const {
  text = write_value(text, '\t', parse_typed_value(site.id));
  ByteSpan alleles = site.alleles;
  for (uint32_t index = 0; index < site.allele_count; ++index) {
    text = write_value(text, index < 2 ? '\t' : ',', take_typed_value(alleles));
  }
  for (uint32_t index = site.allele_count; index < 2; ++index) text = write_missing_column(text);
  return text;
}

uint8_t* VcfFormatter::write_filters(uint8_t* text, const OutputSite& site) const {
  const TypedValue filters = parse_typed_value(site.filters);
  if (filters.shape.value_count == 0) return write_missing_column(text);
  if (!filters.is_integer()) return nullptr;
  for (uint32_t index = 0; text != nullptr && index < filters.shape.value_count; ++index) {
    text = info_writer_.write_key(text, index == 0 ? '\t' : ';', filters.get_integer(index));
  }
  return text;
}

uint8_t* VcfFormatter::write_info(uint8_t* text, ByteSpan info, bool is_text) const {
  if (info.empty()) return write_missing_column(text);
  uint8_t* const end = is_text ? copy_bytes(info, text) : info_writer_.write_pairs(text, info);
  *text = '\t';
  return end;
}

inline uint8_t* VcfFormatter::write_value(uint8_t* text, char separator,
                                          const TypedValue& value) const {
  return value_writer_.write_vector(text, separator, value.shape, value.data.data());
}

void VcfFormatter::update_format(std::span<const OutputField> fields) {
  if (std::ranges::equal(fields, fields_)) return;
  const bool has_same_keys =
      std::ranges::equal(fields, fields_, {}, &OutputField::key_index, &OutputField::key_index);
  fields_.assign(fields.begin(), fields.end());
  if (!has_same_keys) format_text_.clear();
  cursors_.clear();
  max_sample_text_size_ = 0;
  for (const OutputField& field : fields) {
    cursors_.push_back({field.shape, field.key_index == header_.genotype_key_index});
    max_sample_text_size_ += get_max_text_size(field.shape);
    if (has_same_keys) continue;
    format_text_ += format_text_.empty() ? '\t' : ':';
    if (static_cast<size_t>(field.key_index) < header_.key_names.size())
      format_text_ += header_.key_names[field.key_index];
  }
}

void VcfFormatter::append_samples(const OutputRecord& record) {
  if (record.fields.empty()) {
    for (size_t index = 0; index <= header_.sample_names.size(); ++index)
      output_.append_text("\t.");
    return;
  }
  update_format(record.fields);
  output_.append_text(format_text_);
  // The intermediate words of this many samples stay in the first-level cache.
  constexpr size_t kStepSampleCount = 256;
  const bool has_prefixes = !header_.has_phase_prefixes.empty();
  const size_t step_sample_count = has_prefixes ? 1 : kStepSampleCount;
  size_t sample_index = 0;
  const bool finds_repetitions = !has_prefixes && header_.sample_names.size() >= kStepSampleCount;
  for (size_t run = 0; run < record.run_sample_counts.size();) {
    if (const size_t run_count = finds_repetitions ? append_repeated_samples(record, run) : 0) {
      run += run_count;
      continue;
    }
    const size_t sample_count = record.run_sample_counts[run];
    for (size_t first = 0; first < sample_count; first += step_sample_count) {
      for (size_t index = 0; index < cursors_.size(); ++index) {
        cursors_[index].cells =
            record.get_run(index, run).data + (first * cursors_[index].shape.get_cell_size());
      }
      const size_t count = std::min(step_sample_count, sample_count - first);
      uint8_t* const text =
          output_.reserve_bytes((count * max_sample_text_size_) + kMaxNumberTextBytes + 1);
      output_.commit_bytes(has_prefixes && header_.has_phase_prefixes[sample_index++]
                               ? write_prefixed_sample(text)
                               : sample_writer_.write_samples(text, cursors_, count));
    }
    ++run;
  }
}

size_t VcfFormatter::append_repeated_samples(const OutputRecord& record, size_t first_run_index) {
  const auto field_indexes = std::views::iota(size_t{0}, cursors_.size());
  size_t run_index = first_run_index;
  const auto repeats_first_cell = [&](size_t field_index) {
    return record.repeats_first_cell(field_index, first_run_index, run_index);
  };
  size_t sample_count = 0;
  // The cells of GT differ least often, so it is compared last.
  while (run_index < record.run_sample_counts.size() &&
         std::ranges::all_of(std::views::reverse(field_indexes), repeats_first_cell)) {
    sample_count += record.run_sample_counts[run_index++];
  }
  if (sample_count == 0) return 0;
  for (const size_t index : field_indexes)
    cursors_[index].cells = record.get_run(index, first_run_index).data;
  sample_text_.resize(max_sample_text_size_ + kMaxNumberTextBytes + 1);
  output_.append_repetitions(
      {sample_text_.data(), sample_writer_.write_samples(sample_text_.data(), cursors_, 1)},
      sample_count);
  return run_index - first_run_index;
}

uint8_t* VcfFormatter::write_prefixed_sample(uint8_t* text) {
  const FieldCursor& field = cursors_[0];
  const TypedValue call{field.shape, {field.cells, field.shape.get_cell_size()}};
  if (!field.is_genotype || !has_first_phase_bit(call.shape, call.data))
    return sample_writer_.write_samples(text, cursors_, 1);
  uint8_t* const end = sample_writer_.write_samples(text + 1, cursors_, 1);
  text[0] = '\t';
  text[1] = get_implicit_phase(call) ? '/' : '|';
  return end;
}

}  // namespace fidelis
