#include "codec/field/row_linker.h"

#include <array>
#include <bit>
#include <optional>

namespace fidelis::codec {
namespace {

/// Returns the level of a row with `count` set bits. Their limits are about 5 times apart.
int32_t choose_level(uint32_t count, uint32_t lane_count, bool is_coarse) {
  if (is_coarse) return count > 8 && count * 16 > lane_count ? 1 : 0;
  constexpr std::array<uint32_t, kDensityLevelCount - 1> kInverseFractions = {120, 24, 5};
  int32_t level = 0;
  // One or two bits say little about a row's density.
  for (const uint32_t inverse : kInverseFractions)
    level += count > 2 && count * inverse > lane_count;
  return level;
}

/// Returns 8 log2(value), interpolated linearly between the powers of two.
uint32_t get_log_eighths(uint32_t value) {
  const uint32_t exponent = std::bit_width(value) - 1;
  return exponent * 8 + (value * 8 >> exponent) - 8;
}

/// The size in bits of the gaps of a row with `count` set bits.
uint32_t estimate_row_size(uint32_t count, uint32_t lane_count) {
  if (count == 0) return 0;
  return count * (get_log_eighths(lane_count) - get_log_eighths(count) + 12) / 8;
}

/// The first words of the planes of recent rows, stored so that one vector operation compares a row
/// with several of them.
class RowSignatures {
 public:
  static constexpr size_t kWordCount = 8;
  using Signature = std::array<uint64_t, kWordCount>;

  /// `capacity` is a power of two, unless no row is added.
  explicit RowSignatures(size_t capacity)
      : capacity_(capacity), words_(capacity * kWordCount), rows_(capacity) {}

  [[gnu::always_inline]] static Signature get_signature(const BitMatrix& matrix, size_t row) {
    Signature signature{};
    const size_t count =
        std::min(kWordCount / matrix.get_plane_count(), matrix.get_plane_word_count());
    for (size_t plane = 0; plane < matrix.get_plane_count(); ++plane)
      std::copy_n(matrix.get_words(row, plane), count, &signature[plane * count]);
    return signature;
  }

  [[gnu::always_inline]] void add_row(uint32_t row, const Signature& signature) {
    const size_t slot = added_count_++ & (capacity_ - 1);
    rows_[slot] = row;
    for (size_t word = 0; word < kWordCount; ++word)
      words_[word * capacity_ + slot] = signature[word];
  }

  /// Returns the row that is most similar in the bits of `mask`, as it is or inverted; of several,
  /// the last.
  [[gnu::always_inline]] std::optional<uint32_t> find_nearest_row(const Signature& signature,
                                                                  const Signature& mask) const {
    uint64_t lane_count = 0;
    for (const uint64_t word : mask) lane_count += std::popcount(word);
    uint64_t best = UINT64_MAX;
    for (size_t slot = 0; slot < std::min(added_count_, capacity_); ++slot) {
      uint64_t count = 0;
#pragma unroll
      for (size_t word = 0; word < kWordCount; ++word)
        count += std::popcount((words_[word * capacity_ + slot] ^ signature[word]) & mask[word]);
      best = std::min(best, std::min(count, lane_count - count) << 32 | ~rows_[slot]);
    }
    return added_count_ == 0 ? std::nullopt : std::optional(~static_cast<uint32_t>(best));
  }

 private:
  size_t capacity_;
  size_t added_count_ = 0;
  Plane<uint64_t> words_;
  Plane<uint32_t> rows_;
};

class RowLinker {
 public:
  RowLinker(const BitMatrix& matrix, const LinkOptions& options)
      : matrix_(matrix),
        options_(options),
        word_count_(matrix.get_row_word_count()),
        lane_count_(matrix.get_plane_count() * matrix.get_sample_count()),
        signatures_(options.search_row_count),
        masks_(kMaskCount, matrix.get_plane_count(), matrix.get_sample_count()),
        known_count_(lane_count_) {
    masks_.fill_row(kAllBits);
    masks_.fill_row(kKnownBits);
  }

  /// Chooses the link and the level of `row`, and writes what remains of it to `residuals`.
  [[gnu::always_inline]] void link_row(uint32_t row, int32_t& link, int32_t& level,
                                       uint64_t* residuals) {
    if (options_.ignored != nullptr) find_known_bits(row);
    Candidate best = compare_row(row, 0);
    if (options_.search_row_count != 0 && best.count >= kMinLinkedCount) {
      const RowSignatures::Signature signature = RowSignatures::get_signature(matrix_, row);
      const std::optional<uint32_t> nearest_row =
          signatures_.find_nearest_row(signature, RowSignatures::get_signature(masks_, kKnownBits));
      signatures_.add_row(row, signature);
      const Candidate linked = nearest_row ? compare_row(row, row - *nearest_row) : best;
      if (linked.bit_count < best.bit_count) best = linked;
    }
    link = best.link.get_code();
    level = choose_level(best.count, lane_count_, options_.is_coarse);
    subtract_reference(row, best.link, residuals);
  }

 private:
  enum MaskRow : uint8_t { kNoBits, kAllBits, kKnownBits, kMaskCount };
  static constexpr uint32_t kMinLinkedCount = 2;

  struct Candidate {
    RowLink link;
    /// The set bits that remain, and the estimated size with the link.
    uint32_t count;
    uint32_t bit_count;
  };

  const uint64_t* get_reference(uint32_t row, uint32_t distance) const {
    return distance == 0 ? masks_.get_words(kNoBits) : matrix_.get_words(row - distance);
  }

  [[gnu::always_inline]] void find_known_bits(uint32_t row) {
    uint64_t count = 0;
    visit_lanes<4>(word_count_,
                   [&count, all = masks_.get_words(kAllBits), known = masks_.get_words(kKnownBits),
                    ignored = options_.ignored->get_words(row)](size_t word) {
                     known[word] = all[word] & ~ignored[word];
                     count += std::popcount(known[word]);
                   });
    known_count_ = count;
  }

  [[gnu::always_inline]] Candidate compare_row(uint32_t row, uint32_t distance) const {
    uint64_t sum = 0;
    visit_lanes<4>(word_count_,
                   [&sum, words = matrix_.get_words(row), reference = get_reference(row, distance),
                    known = masks_.get_words(kKnownBits)](size_t word) {
                     sum += std::popcount((words[word] ^ reference[word]) & known[word]);
                   });
    const uint32_t count = sum;
    const uint32_t bit_count = estimate_row_size(count, lane_count_);
    const uint32_t inverted_bit_count =
        estimate_row_size(known_count_ - count, lane_count_) + options_.link_bit_count;
    const Candidate plain{
        {distance, false}, count, bit_count + (distance != 0 ? options_.link_bit_count : 0)};
    if (plain.bit_count <= inverted_bit_count || count * 2 <= known_count_) return plain;
    return {{distance, true}, known_count_ - count, inverted_bit_count};
  }

  [[gnu::always_inline]] void subtract_reference(uint32_t row, RowLink link,
                                                 uint64_t* residuals) const {
    visit_lanes<4>(
        word_count_,
        [residuals, words = matrix_.get_words(row), reference = get_reference(row, link.distance),
         inversion = masks_.get_words(link.is_inverted ? kAllBits : kNoBits),
         known = masks_.get_words(kKnownBits)](size_t word) {
          const uint64_t prediction = reference[word] ^ inversion[word];
          residuals[word] = (words[word] ^ prediction) & known[word];
          words[word] = prediction ^ residuals[word];
        });
  }

  const BitMatrix& matrix_;
  LinkOptions options_;
  size_t word_count_;
  uint32_t lane_count_;
  RowSignatures signatures_;
  /// Indexed by MaskRow. The known bits are those of the current row that are not ignored.
  BitMatrix masks_;
  uint32_t known_count_;
};

}  // namespace

BitMatrix link_rows(const BitMatrix& matrix, const LinkOptions& options, int32_t* links,
                    int32_t* levels) {
  BitMatrix residuals(matrix.get_row_count(), matrix.get_plane_count(), matrix.get_sample_count());
  run_vectorized([&] {
    RowLinker linker(matrix, options);
    for (uint32_t row = 0; row < matrix.get_row_count(); ++row)
      linker.link_row(row, links[row], levels[row], residuals.get_words(row));
  });
  return residuals;
}

}  // namespace fidelis::codec
