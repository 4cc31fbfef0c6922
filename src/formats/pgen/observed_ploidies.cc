#include "formats/pgen/observed_ploidies.h"

#include <algorithm>

namespace fidelis::pgen {

void ObservedPloidies::add_packed_calls(const PackedRow& row, size_t first_sample_index) {
  for (size_t index = 0; index < row.words.size(); ++index) {
    add_word({row.words[index].get_haploid(), row.words[index].diploid}, first_sample_index);
    first_sample_index += row.word_sample_counts[index];
  }
}

void ObservedPloidies::add_diploid_calls(size_t first_sample_index, size_t sample_count) {
  for (size_t offset = 0; offset < sample_count; offset += kWordBitCount) {
    add_word({.diploid = get_sample_mask(std::min(kWordBitCount, sample_count - offset))},
             first_sample_index + offset);
  }
}

void ObservedPloidies::add_call(size_t sample_index, bool is_haploid) {
  add_word(is_haploid ? Word{.haploid = 1} : Word{.diploid = 1}, sample_index);
}

void ObservedPloidies::merge_ploidies(const ObservedPloidies& other) {
  for (size_t index = 0; index < words_.size(); ++index)
    add_word(other.words_[index], index * kWordBitCount);
}

void ObservedPloidies::add_word(Word word, size_t first_sample_index) {
  Word* const output = &words_[first_sample_index / kWordBitCount];
  const size_t shift = first_sample_index % kWordBitCount;
  output[0].haploid |= word.haploid << shift;
  output[0].diploid |= word.diploid << shift;
  if (shift == 0) return;
  output[1].haploid |= word.haploid >> (kWordBitCount - shift);
  output[1].diploid |= word.diploid >> (kWordBitCount - shift);
}

}  // namespace fidelis::pgen
