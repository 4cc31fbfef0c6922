#include "formats/pgen/record_encoder.h"

#include <algorithm>
#include <bit>

#include "formats/pgen/packed_lists.h"

namespace fidelis::pgen {
namespace {

constexpr uint32_t kMaxAlleleCount = 255;

/// The bits of a record's type.
constexpr uint8_t kRareCallsType = 0x08;
constexpr uint8_t kPhasesType = 0x10;
constexpr uint8_t kSparseDosagesType = 0x20;
constexpr uint8_t kDenseDosagesType = 0x60;
constexpr uint8_t kDosagePhasesType = 0x80;

/// `field` is an element of `record.fields`.
TypedValue get_run_cells(const OutputRecord& record, const OutputField& field, size_t run_index) {
  return {field.shape,
          {record.get_run(&field - record.fields.data(), run_index).data,
           record.run_sample_counts[run_index] * field.shape.get_cell_size()}};
}

/// Returns the cells of all samples, which are copied to `storage` if they are not adjacent.
TypedValue gather_cells(const OutputRecord& record, int32_t key_index, Bytes& storage) {
  const auto field = std::ranges::find(record.fields, key_index, &OutputField::key_index);
  if (field == record.fields.end()) return {};
  if (record.run_sample_counts.size() == 1) return get_run_cells(record, *field, 0);
  storage.clear();
  for (size_t index = 0; index < record.run_sample_counts.size(); ++index)
    append_bytes(storage, get_run_cells(record, *field, index).data);
  return {field->shape, storage};
}

/// Returns 0, 1, 2, 4 or 8.
uint32_t choose_bit_count(uint32_t max_value) {
  return max_value == 0 ? 0 : std::bit_ceil<uint32_t>(std::bit_width(max_value));
}

/// Appends the patch set of `category`, and returns its format.
uint8_t append_patch_set(std::span<const CallWord> words, std::span<const RareCall> rare_calls,
                         Category category, uint32_t allele_count, Bytes& output) {
  constexpr uint8_t kBitArrayFormat = 0;
  constexpr uint8_t kEmptyFormat = 15;
  const auto is_patch = [&](const RareCall& call) {
    return (call.lower_allele == 0) == (category == kOneAlternate);
  };
  if (std::ranges::none_of(rare_calls, is_patch)) return kEmptyFormat;
  PackedArrayWriter flags(output);
  auto next_call = rare_calls.begin();
  for (size_t index = 0; index < words.size(); ++index) {
    uint64_t rare = 0;
    for (; next_call != rare_calls.end() && next_call->word_index == index; ++next_call)
      rare |= next_call->bit;
    flags.append_masked_bits(rare, ~words[index].find_other_samples(category));
  }
  flags.finish_array();
  PackedArrayWriter alleles(output);
  for (const RareCall& call : rare_calls) {
    if (!is_patch(call)) continue;
    if (category == kOneAlternate) {
      alleles.append_value(call.higher_allele - 2, choose_bit_count(allele_count - 3));
      continue;
    }
    const uint32_t bit_count = choose_bit_count(allele_count - 2);
    alleles.append_value(call.lower_allele - 1, bit_count);
    if (allele_count > 3) alleles.append_value(call.higher_allele - 1, bit_count);
  }
  alleles.finish_array();
  return kBitArrayFormat;
}

uint8_t append_rare_call_track(std::span<const CallWord> words, std::span<const RareCall> calls,
                               uint32_t allele_count, Bytes& output) {
  if (calls.empty()) return 0;
  const size_t formats_offset = output.size();
  output.push_back(0);
  const uint8_t first_format = append_patch_set(words, calls, kOneAlternate, allele_count, output);
  const uint8_t second_format =
      append_patch_set(words, calls, kTwoAlternates, allele_count, output);
  output[formats_offset] = first_format | (second_format << 4);
  return kRareCallsType;
}

uint8_t append_phase_track(std::span<const CallWord> words, Bytes& output) {
  uint64_t phased = 0;
  uint64_t unphased = 0;
  for (const CallWord& word : words) {
    phased |= word.phased;
    unphased |= word.phased ^ word.heterozygous;
  }
  if (phased == 0) return 0;
  if (unphased != 0) {
    PackedArrayWriter flags(output);
    flags.append_value(1, 1);
    for (const CallWord& word : words) flags.append_masked_bits(word.phased, word.heterozygous);
    flags.finish_array();
  }
  PackedArrayWriter phases(output);
  if (unphased == 0) phases.append_value(0, 1);
  for (const CallWord& word : words) phases.append_masked_bits(word.swapped, word.phased);
  phases.finish_array();
  return kPhasesType;
}

uint8_t append_dosage_phase_tracks(std::span<const Dosage> dosages, Bytes& output) {
  if (std::ranges::none_of(dosages, &Dosage::phase_difference)) return 0;
  PackedArrayWriter flags(output);
  for (const Dosage& dosage : dosages) flags.append_value(dosage.phase_difference != 0 ? 1 : 0, 1);
  flags.finish_array();
  for (const Dosage& dosage : dosages) {
    if (dosage.phase_difference != 0) append_fixed(output, dosage.phase_difference);
  }
  return kDosagePhasesType;
}

}  // namespace

RecordEncoder::RecordEncoder(const OutputHeader& header, HalfCallMode half_call_mode)
    : sample_names_(header.sample_names),
      genotype_key_index_(header.genotype_key_index),
      dosage_key_index_(static_cast<int32_t>(std::ranges::find(header.key_names, "DS") -
                                             header.key_names.begin())),
      calls_(header.sample_names.size(), half_call_mode),
      main_track_(header.sample_names.size()) {}

Status RecordEncoder::load_calls(const OutputRecord& record) {
  const uint32_t allele_count = record.site.allele_count;
  const TypedValue dosage_cells = gather_cells(record, dosage_key_index_, dosage_cells_);
  if (!dosage_cells.data.empty()) {
    const TypedValue genotypes = gather_cells(record, genotype_key_index_, genotype_cells_);
    const uint32_t sample_count = calls_.get_sample_count();
    calls_.append_calls(packer_.pack_row(genotypes, sample_count, allele_count), sample_count,
                        allele_count);
    return load_dosages(dosage_cells, genotypes, allele_count, calls_, dosages_);
  }
  dosages_.clear();
  const auto field = std::ranges::find(record.fields, genotype_key_index_, &OutputField::key_index);
  for (size_t index = 0; index < record.run_sample_counts.size(); ++index) {
    const uint32_t sample_count = record.run_sample_counts[index];
    const PackedRun run = record.packed_runs.empty() ? PackedRun() : record.packed_runs[index];
    if (run.is_diploid_reference) {
      calls_.append_reference_calls(sample_count);
      continue;
    }
    if (run.calls != nullptr) {
      calls_.append_calls(*run.calls, sample_count, allele_count);
      continue;
    }
    const TypedValue cells =
        field == record.fields.end() ? TypedValue() : get_run_cells(record, *field, index);
    calls_.append_calls(packer_.pack_row(cells, sample_count, allele_count), sample_count,
                        allele_count);
  }
  return {};
}

Status RecordEncoder::append_record(const OutputRecord& record, EncodedRecords& output,
                                    ObservedPloidies* ploidies) {
  const uint32_t allele_count = record.site.allele_count;
  if (allele_count > kMaxAlleleCount) {
    return make_error(ErrorCode::kUnsupported,
                      "allele_count={} exceeds the {} of PLINK 2; use --split-alleles",
                      allele_count, kMaxAlleleCount);
  }
  calls_.clear_calls(ploidies);
  FIDELIS_TRY(load_calls(record));
  if (const auto sample_index = calls_.get_refused_sample_index()) {
    return make_error(ErrorCode::kUnsupported,
                      "sample \"{}\" has a half call, such as 0/., which PGEN cannot hold; give "
                      "--half-call haploid, missing or reference",
                      sample_names_[*sample_index]);
  }
  const size_t start = output.bytes.size();
  uint8_t type = main_track_.append_track(calls_.get_words(), output.bytes);
  type |= append_rare_call_track(calls_.get_words(), calls_.get_rare_calls(), allele_count,
                                 output.bytes);
  type |= append_phase_track(calls_.get_words(), output.bytes);
  type |= append_dosage_tracks(output.bytes);
  type |= append_dosage_phase_tracks(dosages_, output.bytes);
  output.types.push_back(type);
  output.sizes.push_back(output.bytes.size() - start);
  return {};
}

uint8_t RecordEncoder::append_dosage_tracks(Bytes& output) {
  if (dosages_.empty()) return 0;
  sample_indexes_.clear();
  for (const Dosage& dosage : dosages_) sample_indexes_.push_back(dosage.sample_index);
  const bool is_sparse = dosages_.size() <= get_max_difflist_length(calls_.get_sample_count());
  if (is_sparse) {
    append_difflist(sample_indexes_, {}, calls_.get_sample_count(), output);
  } else {
    const size_t flags_offset = output.size();
    output.resize(flags_offset + ((calls_.get_sample_count() + 7) / 8), 0);
    for (const uint32_t index : sample_indexes_)
      output[flags_offset + (index / 8)] |= 1 << (index % 8);
  }
  for (const Dosage& dosage : dosages_) append_fixed(output, dosage.value);
  return is_sparse ? kSparseDosagesType : kDenseDosagesType;
}

}  // namespace fidelis::pgen
