#include "codec/field/row_linker.h"

#include <array>
#include <bit>
#include <optional>

namespace fidelis::codec {
namespace {

/// Returns the level of a row with `count` set bits. Their limits are about 5 times apart.
int32_t choose_level(uint32_t count, uint32_t lane_count, bool is_coarse) {
  if (is_coarse) return count > 8 && count * 16 > lane_count ? 1 : 0;
  constexpr std::array<uint32_t, kDensityLevelCount - 1> kInverseFractions = {600, 120, 24, 5};
  int32_t level = 0;
  // One or two bits say little about a row's density, so narrow rows have fewer levels.
  for (const uint32_t inverse : kInverseFractions)
    level += inverse * 2 <= lane_count && count * inverse > lane_count ? 1 : 0;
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

/// Recent rows, stored so that one vector operation compares a row with several of them.
class RowWindow {
 public:
  /// `capacity` is a power of two, unless no row is added.
  RowWindow(size_t capacity, size_t word_count)
      : capacity_(capacity),
        word_count_(word_count),
        words_(capacity * word_count),
        rows_(capacity),
        difference_counts_(capacity) {}

  [[gnu::always_inline]] void add_row(uint32_t row, const uint64_t* words) {
    const size_t slot = added_count_++ & (capacity_ - 1);
    rows_[slot] = row;
    for (size_t word = 0; word < word_count_; ++word) words_[word * capacity_ + slot] = words[word];
  }

  /// Returns the row that is most similar in the `lane_count` bits of `mask`, as it is or inverted;
  /// of several, the last.
  [[gnu::always_inline]] std::optional<uint32_t> find_nearest_row(const uint64_t* words,
                                                                  const uint64_t* mask,
                                                                  uint64_t lane_count) const {
    if (added_count_ == 0) return std::nullopt;
    const size_t slot_count = std::min(added_count_, capacity_);
    uint64_t* counts = difference_counts_.data();
    std::fill_n(counts, slot_count, 0);
    for (size_t word = 0; word < word_count_; ++word) {
      visit_lanes<8>(slot_count, [counts, candidates = &words_[word * capacity_],
                                  bits = words[word], known = mask[word]](size_t slot) {
        counts[slot] += std::popcount((candidates[slot] ^ bits) & known);
      });
    }
    uint64_t best = UINT64_MAX;
    for (size_t slot = 0; slot < slot_count; ++slot)
      best = std::min(best, std::min(counts[slot], lane_count - counts[slot]) << 32 | ~rows_[slot]);
    return ~static_cast<uint32_t>(best);
  }

 private:
  size_t capacity_;
  size_t word_count_;
  size_t added_count_ = 0;
  Plane<uint64_t> words_;
  Plane<uint32_t> rows_;
  Plane<uint64_t> difference_counts_;
};

class RowLinker {
 public:
  RowLinker(const BitMatrix& matrix, const LinkOptions& options)
      : matrix_(matrix),
        options_(options),
        word_count_(matrix.get_row_word_count()),
        lane_count_(matrix.get_plane_count() * matrix.get_sample_count()),
        window_(options.search_row_count, word_count_),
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
      const std::optional<uint32_t> nearest_row = window_.find_nearest_row(
          matrix_.get_words(row), masks_.get_words(kKnownBits), known_count_);
      window_.add_row(row, matrix_.get_words(row));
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
  RowWindow window_;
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
