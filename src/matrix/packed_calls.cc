#include "matrix/packed_calls.h"

#include <algorithm>
#include <array>
#include <bit>

#include "codec/simd/dispatch.h"
#include "matrix/matrix_row.h"

namespace fidelis {
namespace {

constexpr uint32_t kWordSampleCount = GenotypeWord::kSampleCount;
constexpr std::array kPlanes = {&GenotypeWord::first_alternates, &GenotypeWord::last_alternates,
                                &GenotypeWord::diploid, &GenotypeWord::flags};

/// Returns the words of `row` with 64 samples in each but the last.
std::vector<GenotypeWord> align_words(const PackedRow& row, uint32_t sample_count) {
  std::vector<GenotypeWord> words(count_genotype_words(sample_count) + 1);
  size_t first_sample = 0;
  for (size_t index = 0; index < row.words.size(); ++index) {
    GenotypeWord* const output = &words[first_sample / kWordSampleCount];
    const size_t shift = first_sample % kWordSampleCount;
    for (const auto plane : kPlanes) {
      output[0].*plane |= row.words[index].*plane << shift;
      output[1].*plane |= row.words[index].*plane >> 1 >> (kWordSampleCount - 1 - shift);
    }
    first_sample += row.word_sample_counts[index];
  }
  words.pop_back();
  return words;
}

/// Returns the GT cell of one sample of `row`, which is bit `bit_index` of `word`, in `codes`.
FieldCells unpack_cell(const PackedRow& row, const GenotypeWord& word, uint32_t bit_index,
                       uint32_t sample_index, std::vector<int32_t>& codes) {
  const auto get_bit = [=](uint64_t bits) { return static_cast<int32_t>(bits >> bit_index & 1); };
  codes.clear();
  if (get_bit(word.get_called()) != 0)
    codes.push_back(encode_allele(get_bit(word.first_alternates)));
  if (get_bit(word.diploid) != 0) codes.push_back(encode_allele(get_bit(word.last_alternates)));
  for (const ListedCode& value :
       std::ranges::equal_range(row.listed_codes, sample_index, {}, &ListedCode::sample_index)) {
    codes.push_back(value.code);
  }
  if (codes.empty()) codes.push_back(encode_allele(-1));
  return {{ValueType::kInt32, static_cast<uint32_t>(codes.size())},
          reinterpret_cast<const uint8_t*>(codes.data())};
}

/// Calls derive_call() once for each combination of inputs, and applies the result to all samples
/// of a word that have that combination.
class WordDeriver {
 public:
  WordDeriver(const Derivation& derivation, std::span<const PackedEvidence> evidence,
              uint32_t sample_count, PackedRowStorage& output)
      : derivation_(derivation), cells_(evidence.size()), output_(output) {
    for (size_t index = 0; index < evidence.size(); ++index) {
      add_input(evidence[index].genotypes, cells_[index].genotypes);
      add_input(evidence[index].unmasked_genotypes, cells_[index].unmasked_genotypes);
    }
    choose_word_layout(sample_count);
    if (derivation.rule != DerivationRule::kAssumedReference) return;
    assumed_calls_ = derivation.reference_calls->calls;
    has_mixed_ploidies_ = !derivation.reference_calls->has_one_ploidy();
  }

  PackedDerivation derive_words() {
    output_.words.assign(output_.word_sample_counts.size(), {});
    output_.listed_codes.clear();
    codec::run_vectorized([this] {
      for (Position word; word.index < output_.words.size(); ++word.index) {
        [[clang::always_inline]] derive_word(word);
        word.first_sample_index += output_.word_sample_counts[word.index];
      }
    });
    // The called alleles of a cell stay before its missing ones.
    std::ranges::sort(output_.listed_codes, {}, [](const ListedCode& value) {
      return std::pair(value.sample_index, -value.code);
    });
    return {{output_.words, output_.word_sample_counts, output_.listed_codes}, tally_};
  }

 private:
  /// A signature has the assumed ploidy, and then this many bits of each input.
  static constexpr size_t kSignatureBitCount = 4;
  static constexpr size_t kMaxSignedInputCount = 56 / kSignatureBitCount;

  struct Input {
    PackedRow row;
    /// In `cells_`.
    FieldCells* cell = nullptr;
    /// The listed codes from the current word on.
    std::span<const ListedCode> remaining_codes;
    std::vector<int32_t> codes;
    std::vector<GenotypeWord> aligned_words;
  };
  struct Position {
    size_t index = 0;
    uint32_t first_sample_index = 0;
  };

  void add_input(const PackedRow& row, FieldCells& cell) {
    if (!row.words.empty()) inputs_.push_back({row, &cell, row.listed_codes});
  }

  void choose_word_layout(uint32_t sample_count) {
    std::vector<uint8_t>& counts = output_.word_sample_counts;
    counts.clear();
    const auto has_first_layout = [&](const Input& input) {
      return std::ranges::equal(input.row.word_sample_counts, inputs_[0].row.word_sample_counts);
    };
    if (!inputs_.empty() && std::ranges::all_of(inputs_, has_first_layout))
      return append_bytes(counts, inputs_[0].row.word_sample_counts);
    append_word_sample_counts(sample_count, counts);
    for (Input& input : inputs_)
      input.row.words = input.aligned_words = align_words(input.row, sample_count);
  }

  void derive_word(Position word) {
    uint64_t remaining = get_sample_mask(output_.word_sample_counts[word.index]);
    const uint32_t end_sample = word.first_sample_index + output_.word_sample_counts[word.index];
    for (Input& input : inputs_) {
      std::span<const ListedCode>& codes = input.remaining_codes;
      while (!codes.empty() && codes[0].sample_index < end_sample) {
        const uint32_t bit_index =
            take_listed_cell(codes)[0].sample_index - word.first_sample_index;
        const uint64_t sample = remaining & (uint64_t{1} << bit_index);
        if (sample != 0) set_calls(word, sample, derive_sample(word, bit_index));
        remaining &= ~sample;
      }
    }
    while (remaining != 0) {
      const uint32_t bit_index = std::countr_zero(remaining);
      uint64_t samples = remaining;
      uint64_t signature = 0;
      if (has_mixed_ploidies_) {
        // That is the ploidy, or 0 for a call that is missing already.
        signature = assumed_calls_[word.first_sample_index + bit_index].called_count;
        samples &= find_ploidy_samples(word, signature);
      }
      for (const Input& input : inputs_) {
        const GenotypeWord& calls = input.row.words[word.index];
        for (const uint64_t plane :
             {calls.first_alternates | calls.last_alternates,
              calls.first_alternates & calls.last_alternates, calls.diploid, calls.get_called()}) {
          const uint64_t bit = plane >> bit_index & 1;
          samples &= plane ^ (bit - 1);
          signature = (2 * signature) + bit;
        }
      }
      [[clang::always_inline]] set_calls(word, samples, find_call(signature, word, bit_index));
      remaining &= ~samples;
    }
  }

  uint64_t find_ploidy_samples(Position word, uint8_t ploidy) const {
    uint64_t samples = 0;
    for (uint32_t index = 0; index < output_.word_sample_counts[word.index]; ++index)
      samples |= uint64_t{assumed_calls_[word.first_sample_index + index].called_count == ploidy}
                 << index;
    return samples;
  }

  DerivedCall find_call(uint64_t signature, Position word, uint32_t bit_index) {
    constexpr uint64_t kHashFactor = 0x9e3779b97f4a7c15;
    auto& [known_signature, call] =
        known_calls_[(signature * kHashFactor) >> (64 - kCacheBitCount)];
    if (known_signature != signature || inputs_.size() > kMaxSignedInputCount) {
      known_signature = signature;
      call = derive_sample(word, bit_index);
    }
    return call;
  }

  [[gnu::noinline]] DerivedCall derive_sample(Position word, uint32_t bit_index) {
    const uint32_t sample_index = word.first_sample_index + bit_index;
    for (Input& input : inputs_) {
      *input.cell =
          unpack_cell(input.row, input.row.words[word.index], bit_index, sample_index, input.codes);
    }
    return derive_call(derivation_, cells_, coverage_, 0,
                       assumed_calls_.empty() ? DerivedCall() : assumed_calls_[sample_index]);
  }

  void set_calls(Position word, uint64_t samples, DerivedCall call) {
    if (call.called_count == 0) return;
    tally_.add_tally(call.tally_copies(std::popcount(samples)));
    if (call.called_count < call.ploidy || call.ploidy > 2) return list_calls(word, samples, call);
    GenotypeWord& output = output_.words[word.index];
    (call.ploidy == 2 ? output.diploid : output.flags) |= samples;
  }

  [[gnu::noinline]] void list_calls(Position word, uint64_t samples, DerivedCall call) {
    for (; samples != 0; samples &= samples - 1) {
      for (uint32_t index = 0; index < call.ploidy; ++index) {
        output_.listed_codes.push_back({0, word.first_sample_index + std::countr_zero(samples),
                                        encode_allele(index < call.called_count ? 0 : -1)});
      }
    }
  }

  static constexpr size_t kCacheBitCount = 6;

  const Derivation& derivation_;
  const LengthCoverage coverage_;
  /// The cells of one sample.
  std::vector<EvidenceCells> cells_;
  PackedRowStorage& output_;
  std::vector<Input> inputs_;
  std::span<const DerivedCall> assumed_calls_;
  bool has_mixed_ploidies_ = false;
  std::array<std::pair<std::optional<uint64_t>, DerivedCall>, 1U << kCacheBitCount> known_calls_;
  SiteTally tally_;
};

}  // namespace

PackedRow mask_packed_calls(const PackedRow& row, PackedRowStorage& storage) {
  if (row.mask_failures.empty()) return row;
  storage.words.resize(row.words.size());
  std::ranges::transform(row.words, row.mask_failures, storage.words.begin(),
                         [](GenotypeWord word, uint64_t failures) {
                           for (const auto plane : kPlanes) word.*plane &= ~failures;
                           return word;
                         });
  storage.listed_codes.clear();
  size_t word_index = 0;
  uint32_t first_sample = 0;
  for (const ListedCode& value : row.listed_codes) {
    while (value.sample_index >= first_sample + row.word_sample_counts[word_index])
      first_sample += row.word_sample_counts[word_index++];
    if ((row.mask_failures[word_index] >> (value.sample_index - first_sample) & 1) == 0)
      storage.listed_codes.push_back(value);
  }
  return {storage.words, row.word_sample_counts, storage.listed_codes};
}

PackedRow split_packed_calls(const PackedRow& row, std::span<const uint32_t> allele_map,
                             PackedRowStorage& storage) {
  if (allele_map.empty()) return row;
  storage.listed_codes.assign(row.listed_codes.begin(), row.listed_codes.end());
  for (ListedCode& value : storage.listed_codes)
    value.code = remap_genotype_code(value.code, allele_map);
  if (allele_map[1] != kDroppedAllele)
    return {row.words, row.word_sample_counts, storage.listed_codes};
  storage.words.resize(row.words.size());
  std::ranges::transform(row.words, storage.words.begin(), [](const GenotypeWord& word) {
    return GenotypeWord{.diploid = word.diploid, .flags = word.flags};
  });
  return {storage.words, row.word_sample_counts, storage.listed_codes};
}

PackedDerivation derive_packed_calls(const Derivation& derivation,
                                     std::span<const PackedEvidence> evidence,
                                     uint32_t sample_count, PackedRowStorage& storage) {
  return WordDeriver(derivation, evidence, sample_count, storage).derive_words();
}

}  // namespace fidelis
