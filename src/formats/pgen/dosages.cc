#include "formats/pgen/dosages.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>

namespace fidelis::pgen {
namespace {

constexpr int kOneCopy = 1 << 14;
/// The default of plink2's --hard-call-threshold.
constexpr int kMaxHardCallDistance = kOneCopy / 10;

/// Returns NaN for a missing value.
double read_first_value(const TypedValue& cells, size_t sample_index) {
  const size_t value_index = sample_index * cells.shape.value_count;
  if (!cells.is_integer()) return load_unaligned<float>(&cells.data[value_index * sizeof(float)]);
  const int32_t value = cells.get_integer(value_index);
  return value <= kEndOfVectorInt32 ? std::nan("") : value;
}

/// Returns the number of alleles, missing ones included, in the GT cell of `sample_index`.
uint32_t count_call_alleles(const TypedValue& cells, size_t sample_index) {
  const uint32_t max_ploidy = cells.is_integer() ? cells.shape.value_count : 0;
  uint32_t ploidy = 0;
  while (ploidy < max_ploidy &&
         cells.get_integer((sample_index * max_ploidy) + ploidy) != kEndOfVectorInt32) {
    ++ploidy;
  }
  return ploidy;
}

void apply_dosage(uint32_t sample_index, int value, HardCalls& calls,
                  std::vector<Dosage>& dosages) {
  const uint64_t bit = uint64_t{1} << (sample_index % kSamplesPerWord);
  CallWord& word = calls.get_words()[sample_index / kSamplesPerWord];
  const int copy_count = (value + (kOneCopy / 2)) / kOneCopy;
  const int distance = std::abs(value - (copy_count * kOneCopy));
  const int category = distance <= kMaxHardCallDistance ? copy_count : kMissingCall;
  word.set_category(bit, static_cast<Category>(category));
  int phase_difference = 0;
  if (category == kOneAlternate) {
    word.heterozygous |= bit;
  } else {
    if ((word.phased & bit) != 0) phase_difference = std::min(value, (2 * kOneCopy) - value);
    if ((word.swapped & bit) == 0) phase_difference = -phase_difference;
    for (uint64_t* mask : {&word.heterozygous, &word.phased, &word.swapped}) *mask &= ~bit;
  }
  if (distance == 0) return;
  dosages.push_back(
      {sample_index, static_cast<uint16_t>(value), static_cast<int16_t>(phase_difference)});
}

}  // namespace

Status load_dosages(const TypedValue& cells, const TypedValue& genotypes, uint32_t allele_count,
                    HardCalls& calls, std::vector<Dosage>& dosages) {
  dosages.clear();
  if (cells.shape.type == ValueType::kChar) {
    return make_error(ErrorCode::kUnsupported, "PGEN needs a numeric DS, not Type=String");
  }
  calls.expand_words();
  for (uint32_t sample_index = 0; sample_index < calls.get_sample_count(); ++sample_index) {
    const double dosage = read_first_value(cells, sample_index);
    if (std::isnan(dosage)) continue;
    if (allele_count > 2) {
      return make_error(ErrorCode::kUnsupported,
                        "PGEN has no dosages for allele_count={}; use --split-alleles",
                        allele_count);
    }
    const int ploidy = count_call_alleles(genotypes, sample_index) == 1 ? 1 : 2;
    const double value = std::floor((dosage * 2 * kOneCopy / ploidy) + 0.5);
    if (dosage < 0 || value > 2 * kOneCopy) {
      return make_error(ErrorCode::kUnsupported,
                        "PGEN cannot hold DS={:g} at ploidy={}: sample_index={}", dosage, ploidy,
                        sample_index);
    }
    apply_dosage(sample_index, static_cast<int>(value), calls, dosages);
  }
  return {};
}

}  // namespace fidelis::pgen
