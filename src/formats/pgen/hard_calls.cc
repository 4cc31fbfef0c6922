#include "formats/pgen/hard_calls.h"

#include <algorithm>

#include "codec/simd/dispatch.h"
#include "matrix/genotype_code.h"

namespace fidelis::pgen {
namespace {

/// Appends runs of up to 64 samples to the two planes of a HardCalls.
class PlaneWriter {
 public:
  PlaneWriter(HardCalls& calls, size_t sample_index)
      : low_words_(calls.low_words.data()),
        high_words_(calls.high_words.data()),
        sample_index_(sample_index),
        low_(low_words_[sample_index / kSamplesPerWord]),
        high_(high_words_[sample_index / kSamplesPerWord]) {}

  /// The bits after `sample_count` are zero.
  [[gnu::always_inline]] void append_bits(uint64_t low, uint64_t high, size_t sample_count) {
    const size_t shift = sample_index_ % kSamplesPerWord;
    low_words_[sample_index_ / kSamplesPerWord] = low_ |= low << shift;
    high_words_[sample_index_ / kSamplesPerWord] = high_ |= high << shift;
    sample_index_ += sample_count;
    if (__builtin_unpredictable(shift + sample_count < kSamplesPerWord)) return;
    low_ = low >> 1 >> (kSamplesPerWord - 1 - shift);
    high_ = high >> 1 >> (kSamplesPerWord - 1 - shift);
  }

  /// Returns the index of the next sample.
  [[gnu::always_inline]] size_t finish_planes() const {
    low_words_[sample_index_ / kSamplesPerWord] = low_;
    high_words_[sample_index_ / kSamplesPerWord] = high_;
    return sample_index_;
  }

 private:
  uint64_t* low_words_;
  uint64_t* high_words_;
  size_t sample_index_;
  uint64_t low_;
  uint64_t high_;
};

}  // namespace

HardCalls::HardCalls(size_t row_sample_count)
    : sample_count(row_sample_count),
      low_words(get_word_count() + 1),
      high_words(get_word_count() + 1) {}

void HardCalls::clear_calls() {
  appended_word_count_ = appended_sample_count_ = 0;
  low_words[0] = high_words[0] = 0;
  rare_calls.clear();
}

Heterozygotes* HardCalls::extend_heterozygotes(size_t word_count) {
  appended_word_count_ += word_count;
  if (heterozygotes_.size() < appended_word_count_) heterozygotes_.resize(appended_word_count_);
  return heterozygotes_.data() + (appended_word_count_ - word_count);
}

void HardCalls::append_calls(const PackedRow& row, uint32_t allele_count) {
  const size_t first_sample_index = appended_sample_count_;
  Heterozygotes* const masks = extend_heterozygotes(row.words.size());
  appended_sample_count_ = codec::run_vectorized(
      [this, masks, first_sample_index, words = row.words, counts = row.word_sample_counts] {
        PlaneWriter writer(*this, first_sample_index);
        for (size_t index = 0; index < words.size(); ++index) {
          const GenotypeWord word = words[index];
          const size_t count = counts[index];
          const uint64_t missing = word.get_called() ^ get_sample_mask(count);
          const uint64_t heterozygous = word.first_alternates ^ word.last_alternates;
          writer.append_bits(heterozygous | missing,
                             (word.first_alternates & word.last_alternates) | missing, count);
          const uint64_t phased = heterozygous & word.flags;
          masks[index] = {heterozygous, phased, phased & word.first_alternates};
        }
        return writer.finish_planes();
      });
  size_t word_index = 0;
  uint32_t word_start = 0;
  for (std::span<const ListedCode> codes = row.listed_codes; !codes.empty();) {
    const std::span<const ListedCode> cell = take_listed_cell(codes);
    while (cell[0].sample_index >= word_start + row.word_sample_counts[word_index])
      word_start += row.word_sample_counts[word_index++];
    add_listed_cell(cell, first_sample_index, allele_count, masks[word_index],
                    get_sample_bit(cell[0].sample_index - word_start));
  }
}

void HardCalls::add_listed_cell(std::span<const ListedCode> cell, size_t first_sample_index,
                                uint32_t allele_count, Heterozygotes& masks, uint64_t bit) {
  const size_t ploidy = std::ranges::find(cell, kEndOfVectorInt32, &ListedCode::code) - cell.begin();
  if (ploidy != 1 && ploidy != 2) return;
  const int32_t last_code = cell[ploidy - 1].code;
  const uint32_t first = decode_allele(cell[0].code);
  const uint32_t last = decode_allele(last_code);
  const auto [lower, higher] = std::minmax(first, last);
  if (higher >= allele_count) return;
  const auto sample_index = static_cast<uint32_t>(first_sample_index + cell[0].sample_index);
  set_category(sample_index, static_cast<Category>(std::min(first, 1U) + std::min(last, 1U)));
  if (higher > 1) rare_calls.push_back({sample_index, lower, higher});
  if (first == last) return;
  masks.all |= bit;
  if ((last_code & 1) == 0) return;
  masks.phased |= bit;
  if (first > last) masks.swapped |= bit;
}

void HardCalls::append_missing_calls(size_t count) {
  const size_t word_count = count_genotype_words(count);
  std::fill_n(extend_heterozygotes(word_count), word_count, Heterozygotes());
  PlaneWriter writer(*this, appended_sample_count_);
  for (size_t first = 0; first < count; first += kSamplesPerWord) {
    const size_t run_count = std::min(kSamplesPerWord, count - first);
    writer.append_bits(get_sample_mask(run_count), get_sample_mask(run_count), run_count);
  }
  appended_sample_count_ = writer.finish_planes();
}

void HardCalls::set_category(size_t sample_index, Category category) {
  const uint64_t bit = get_sample_bit(sample_index);
  uint64_t& low = low_words[sample_index / kSamplesPerWord];
  uint64_t& high = high_words[sample_index / kSamplesPerWord];
  low = (low & ~bit) | (bit * (category & 1));
  high = (high & ~bit) | (bit * (category / 2));
}

}  // namespace fidelis::pgen
