#include "formats/pgen/hard_calls.h"

#include <algorithm>
#include <bit>

#include "codec/simd/dispatch.h"
#include "matrix/genotype_code.h"

namespace fidelis::pgen {

void HardCalls::clear_calls(ObservedPloidies* ploidies) {
  ploidies_ = ploidies;
  refused_sample_index_.reset();
  haploid_sample_index_.reset();
  has_diploid_call_ = false;
  word_count_ = appended_sample_count_ = 0;
  rare_calls_.clear();
}

void HardCalls::append_calls(const PackedRow& row, uint32_t sample_count, uint32_t allele_count) {
  const size_t max_word_count =
      word_count_ + std::max(row.words.size(), count_genotype_words(sample_count));
  if (words_.size() < max_word_count) words_.resize(max_word_count);
  size_t word_index = word_count_;
  row.words.empty() ? append_missing_words(sample_count) : append_words(row);
  record_ploidies(row);
  // A listed cell is missing in the bits, so its word has not been omitted.
  for (std::span<const ListedCode> codes = row.listed_codes; !codes.empty();) {
    const std::span<const ListedCode> cell = take_listed_cell(codes);
    while (word_index + 1 < word_count_ && words_[word_index + 1].first_sample_index <=
                                               appended_sample_count_ + cell[0].sample_index) {
      ++word_index;
    }
    add_listed_cell(cell, allele_count, word_index);
  }
  appended_sample_count_ += sample_count;
}

void HardCalls::record_ploidies(const PackedRow& row) {
  if (ploidies_ != nullptr) ploidies_->add_packed_calls(row, appended_sample_count_);
  uint64_t diploid = 0;
  uint64_t haploid = 0;
  for (const GenotypeWord& word : row.words) {
    diploid |= word.diploid;
    haploid |= word.get_haploid();
  }
  has_diploid_call_ |= diploid != 0;
  uint32_t first_sample_index = appended_sample_count_;
  for (size_t index = 0; haploid != 0 && !haploid_sample_index_; ++index) {
    if (const uint64_t bits = row.words[index].get_haploid(); bits != 0)
      haploid_sample_index_ = first_sample_index + std::countr_zero(bits);
    first_sample_index += row.word_sample_counts[index];
  }
}

void HardCalls::append_words(const PackedRow& row) {
  if (word_keys_.size() < row.words.size()) word_keys_.resize(row.words.size());
  word_count_ += codec::run_vectorized([words = row.words, counts = row.word_sample_counts.data(),
                                        keys = word_keys_.data(), output = &words_[word_count_],
                                        first_key = uint64_t{appended_sample_count_} << 32] {
    size_t kept_count = 0;
    uint64_t key = first_key;
    for (size_t index = 0; index < words.size(); ++index) {
      const GenotypeWord& word = words[index];
      // The rows of a slab are adjacent, and exceed the L2 cache.
      constexpr size_t kPrefetchWordCount = 96;
      __builtin_prefetch(&word + kPrefetchWordCount);
      const uint64_t count = counts[index];
      const uint64_t others = (word.get_called() ^ get_sample_mask(count)) | word.first_alternates |
                              word.last_alternates;
      keys[kept_count] = key;
      kept_count += others != 0 ? 1 : 0;
      key += (count << 32) + 1;
    }
#pragma clang loop vectorize(disable)
    for (size_t entry = 0; entry < kept_count; ++entry) {
      const auto index = static_cast<uint32_t>(keys[entry]);
      const GenotypeWord word = words[index];
      const uint64_t missing = word.get_called() ^ get_sample_mask(counts[index]);
      const uint64_t heterozygous = word.first_alternates ^ word.last_alternates;
      const uint64_t phased = heterozygous & word.flags;
      output[entry] = {heterozygous | missing,
                       (word.first_alternates & word.last_alternates) | missing,
                       heterozygous,
                       phased,
                       phased & word.first_alternates,
                       static_cast<uint32_t>(keys[entry] >> 32)};
    }
    return kept_count;
  });
}

void HardCalls::append_missing_words(uint32_t sample_count) {
  CallWord* word = words_.data() + word_count_;
  for (uint32_t first = 0; first < sample_count; first += kSamplesPerWord) {
    const uint64_t samples =
        get_sample_mask(std::min<size_t>(kSamplesPerWord, sample_count - first));
    *word++ = {
        .low = samples, .high = samples, .first_sample_index = appended_sample_count_ + first};
  }
  word_count_ += count_genotype_words(sample_count);
}

void HardCalls::add_listed_cell(std::span<const ListedCode> cell, uint32_t allele_count,
                                size_t word_index) {
  const size_t ploidy =
      std::ranges::find(cell, kEndOfVectorInt32, &ListedCode::code) - cell.begin();
  if (ploidy != 1 && ploidy != 2) return;
  const int32_t last_code = cell[ploidy - 1].code;
  const uint32_t sample_index = appended_sample_count_ + cell[0].sample_index;
  const int32_t first_allele = decode_allele(cell[0].code);
  const int32_t last_allele = decode_allele(last_code);
  if (first_allele < 0 && last_allele < 0) return;
  const bool is_half_call = first_allele < 0 || last_allele < 0;
  if (is_half_call && half_call_mode_ == HalfCallMode::kMissing) return;
  if (is_half_call && half_call_mode_ == HalfCallMode::kError && !refused_sample_index_)
    refused_sample_index_ = sample_index;
  const bool is_haploid =
      ploidy == 1 || (is_half_call && half_call_mode_ == HalfCallMode::kHaploid);
  const int32_t substitute = is_haploid ? std::max(first_allele, last_allele) : 0;
  const uint32_t first = first_allele < 0 ? substitute : first_allele;
  const uint32_t last = last_allele < 0 ? substitute : last_allele;
  const uint32_t higher = std::max(first, last);
  // PLINK 2 gives ALT=. the index 1.
  if (higher >= std::max(allele_count, 2U)) return;
  if (ploidies_ != nullptr) ploidies_->add_call(sample_index, is_haploid);
  if (ploidy == 1) haploid_sample_index_ = sample_index;
  has_diploid_call_ |= ploidy == 2 && !is_half_call;
  CallWord& word = words_[word_index];
  const uint64_t bit = uint64_t{1} << (sample_index - word.first_sample_index);
  word.set_category(bit, static_cast<Category>(std::min(first, 1U) + std::min(last, 1U)));
  if (higher > 1) rare_calls_.push_back({word_index, bit, std::min(first, last), higher});
  const uint64_t heterozygous = first != last ? bit : 0;
  const uint64_t phased = heterozygous * (last_code & 1);
  word.heterozygous |= heterozygous;
  word.phased |= phased;
  word.swapped |= first > last ? phased : 0;
}

void HardCalls::expand_words() {
  std::vector<CallWord> expanded(count_genotype_words(sample_count_));
  for (size_t index = 0; index < expanded.size(); ++index)
    expanded[index].first_sample_index = index * kSamplesPerWord;
  for (const CallWord& word : get_words())
    expanded[word.first_sample_index / kSamplesPerWord] = word;
  for (RareCall& call : rare_calls_)
    call.word_index = words_[call.word_index].first_sample_index / kSamplesPerWord;
  words_ = std::move(expanded);
  word_count_ = words_.size();
}

}  // namespace fidelis::pgen
