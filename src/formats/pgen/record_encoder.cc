#include "formats/pgen/record_encoder.h"

#include <algorithm>
#include <bit>
#include <optional>

#include "formats/pgen/packed_lists.h"

namespace fidelis::pgen {
namespace {

constexpr uint32_t kMaxAlleleCount = 255;

/// The bits of a record's type. A sparse main track adds the Category of the unlisted samples.
constexpr uint8_t kSparseCallsType = 0x04;
constexpr uint8_t kRareCallsType = 0x08;
constexpr uint8_t kPhasesType = 0x10;
constexpr uint8_t kSparseDosagesType = 0x20;
constexpr uint8_t kDenseDosagesType = 0x60;
constexpr uint8_t kDosagePhasesType = 0x80;

/// Returns the cells of all samples, which are copied to `storage` if they are not adjacent.
TypedValue gather_cells(const OutputRecord& record, int32_t key_index, Bytes& storage) {
  const auto field = std::ranges::find(record.fields, key_index, &OutputField::key_index);
  if (field == record.fields.end()) return {};
  const auto get_cells = [&](size_t index) {
    return ByteSpan(record.get_segment(field - record.fields.begin(), index).data,
                    record.segment_sample_counts[index] * field->shape.get_cell_size());
  };
  if (record.segment_sample_counts.size() == 1) return {field->shape, get_cells(0)};
  storage.clear();
  for (size_t index = 0; index < record.segment_sample_counts.size(); ++index)
    append_bytes(storage, get_cells(index));
  return {field->shape, storage};
}

/// Returns the number of samples outside `category`, unless a difflist of them is too long.
std::optional<size_t> measure_difflist(const HardCalls& calls, Category category) {
  size_t length = 0;
  for (size_t index = 0; index < calls.words.size(); ++index) {
    length += std::popcount(calls.find_other_samples(index, category));
    if (length > get_max_difflist_length(calls.sample_count)) return std::nullopt;
  }
  return length;
}

/// Returns 0, 1, 2, 4 or 8.
uint32_t choose_bit_count(uint32_t max_value) {
  return max_value == 0 ? 0 : std::bit_ceil<uint32_t>(std::bit_width(max_value));
}

/// Appends the patch set of `category`, and returns its format.
uint8_t append_patch_set(const HardCalls& calls, Category category, uint32_t allele_count,
                         Bytes& output) {
  constexpr uint8_t kBitArrayFormat = 0;
  constexpr uint8_t kEmptyFormat = 15;
  std::vector<RareCall> patches = calls.rare_calls;
  std::erase_if(patches, [&](const RareCall& call) {
    return (call.lower_allele == 0) != (category == kOneAlternate);
  });
  if (patches.empty()) return kEmptyFormat;
  PackedArrayWriter flags(output);
  auto patch = patches.begin();
  for (size_t index = 0; index < calls.words.size(); ++index) {
    uint64_t patched = 0;
    for (; patch != patches.end() && patch->sample_index / kSamplesPerWord == index; ++patch)
      patched |= get_sample_bit(patch->sample_index);
    flags.append_masked_bits(
        patched, calls.get_existing_samples(index) ^ calls.find_other_samples(index, category));
  }
  PackedArrayWriter alleles(output);
  for (const RareCall& call : patches) {
    if (category == kOneAlternate) {
      alleles.append_value(call.higher_allele - 2, choose_bit_count(allele_count - 3));
      continue;
    }
    const uint32_t bit_count = choose_bit_count(allele_count - 2);
    alleles.append_value(call.lower_allele - 1, bit_count);
    if (allele_count > 3) alleles.append_value(call.higher_allele - 1, bit_count);
  }
  return kBitArrayFormat;
}

uint8_t append_rare_call_track(const HardCalls& calls, uint32_t allele_count, Bytes& output) {
  if (calls.rare_calls.empty()) return 0;
  const size_t formats_offset = output.size();
  output.push_back(0);
  const uint8_t first_format = append_patch_set(calls, kOneAlternate, allele_count, output);
  const uint8_t second_format = append_patch_set(calls, kTwoAlternates, allele_count, output);
  output[formats_offset] = first_format | (second_format << 4);
  return kRareCallsType;
}

uint8_t append_phase_track(std::span<const Heterozygotes> heterozygotes, Bytes& output) {
  if (std::ranges::none_of(heterozygotes, &Heterozygotes::phased)) return 0;
  const bool are_all_phased = std::ranges::all_of(
      heterozygotes, [](const Heterozygotes& masks) { return masks.phased == masks.all; });
  if (!are_all_phased) {
    PackedArrayWriter flags(output);
    flags.append_value(1, 1);
    for (const Heterozygotes& masks : heterozygotes)
      flags.append_masked_bits(masks.phased, masks.all);
  }
  PackedArrayWriter phases(output);
  if (are_all_phased) phases.append_value(0, 1);
  for (const Heterozygotes& masks : heterozygotes)
    phases.append_masked_bits(masks.swapped, masks.phased);
  return kPhasesType;
}

uint8_t append_dosage_phase_tracks(std::span<const Dosage> dosages, Bytes& output) {
  if (std::ranges::none_of(dosages, &Dosage::phase_difference)) return 0;
  PackedArrayWriter flags(output);
  for (const Dosage& dosage : dosages) flags.append_value(dosage.phase_difference != 0 ? 1 : 0, 1);
  for (const Dosage& dosage : dosages) {
    if (dosage.phase_difference != 0) append_fixed(output, dosage.phase_difference);
  }
  return kDosagePhasesType;
}

}  // namespace

RecordEncoder::RecordEncoder(const OutputHeader& header)
    : genotype_key_index_(header.genotype_key_index),
      dosage_key_index_(static_cast<int32_t>(std::ranges::find(header.key_names, "DS") -
                                             header.key_names.begin())),
      calls_{.sample_count = header.sample_names.size()} {}

Status RecordEncoder::append_record(const OutputRecord& record, EncodedRecords& output) {
  const uint32_t allele_count = record.site.allele_count;
  if (allele_count > kMaxAlleleCount) {
    return make_error(ErrorCode::kUnsupported,
                      "allele_count={} exceeds the {} of PLINK 2; use --split-alleles",
                      allele_count, kMaxAlleleCount);
  }
  const TypedValue genotypes = gather_cells(record, genotype_key_index_, genotype_cells_);
  calls_.load_genotypes(genotypes, allele_count);
  FIDELIS_TRY(load_dosages(gather_cells(record, dosage_key_index_, dosage_cells_), genotypes,
                           allele_count, calls_, dosages_));
  const size_t start = output.bytes.size();
  uint8_t type = append_main_track(output.bytes);
  type |= append_rare_call_track(calls_, allele_count, output.bytes);
  type |= append_phase_track(calls_.heterozygotes, output.bytes);
  type |= append_dosage_tracks(output.bytes);
  type |= append_dosage_phase_tracks(dosages_, output.bytes);
  output.types.push_back(type);
  output.sizes.push_back(output.bytes.size() - start);
  return {};
}

uint8_t RecordEncoder::append_main_track(Bytes& output) {
  for (const Category common : {kTwoReferences, kMissingCall, kTwoAlternates}) {
    const std::optional<size_t> length = measure_difflist(calls_, common);
    if (!length) continue;
    sample_indexes_.resize(*length);
    packed_categories_.assign((*length + 3) / 4, 0);
    uint32_t* const sample_indexes = sample_indexes_.data();
    uint8_t* const categories = packed_categories_.data();
    for (size_t word_index = 0, count = 0; count < *length; ++word_index) {
      const uint64_t word = calls_.words[word_index];
      for (uint64_t mask = calls_.find_other_samples(word_index, common); mask != 0;
           mask &= mask - 1) {
        const int shift = std::countr_zero(mask);
        categories[count / 4] |= ((word >> shift) & 3) << (2 * (count % 4));
        sample_indexes[count++] = (word_index * kSamplesPerWord) + (shift / 2);
      }
    }
    append_difflist(sample_indexes_, packed_categories_, calls_.sample_count, output);
    return kSparseCallsType | common;
  }
  append_bytes(output, {reinterpret_cast<const uint8_t*>(calls_.words.data()),
                        (calls_.sample_count + 3) / 4});
  return 0;
}

uint8_t RecordEncoder::append_dosage_tracks(Bytes& output) {
  if (dosages_.empty()) return 0;
  sample_indexes_.clear();
  for (const Dosage& dosage : dosages_) sample_indexes_.push_back(dosage.sample_index);
  const bool is_sparse = dosages_.size() <= get_max_difflist_length(calls_.sample_count);
  if (is_sparse) {
    append_difflist(sample_indexes_, {}, calls_.sample_count, output);
  } else {
    const size_t flags_offset = output.size();
    output.resize(flags_offset + ((calls_.sample_count + 7) / 8), 0);
    for (const uint32_t index : sample_indexes_)
      output[flags_offset + (index / 8)] |= 1 << (index % 8);
  }
  for (const Dosage& dosage : dosages_) append_fixed(output, dosage.value);
  return is_sparse ? kSparseDosagesType : kDenseDosagesType;
}

}  // namespace fidelis::pgen
