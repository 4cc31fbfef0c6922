#pragma once

#include <span>

#include "codec/entropy/bit_stream.h"
#include "codec/simd/plane.h"

namespace fidelis::codec {

/// Rows of one bit per sample and plane. A row holds its planes one after the other, each padded to
/// whole words.
class BitMatrix {
 public:
  BitMatrix() = default;
  /// All bits are 0.
  BitMatrix(uint32_t row_count, uint32_t plane_count, uint32_t sample_count)
      : row_count_(row_count),
        plane_count_(plane_count),
        sample_count_(sample_count),
        plane_word_count_((sample_count + 63) / 64),
        words_(row_count * get_row_word_count(), 0) {}

  uint32_t get_row_count() const { return row_count_; }
  uint32_t get_plane_count() const { return plane_count_; }
  uint32_t get_sample_count() const { return sample_count_; }
  size_t get_plane_word_count() const { return plane_word_count_; }
  size_t get_row_word_count() const { return plane_word_count_ * plane_count_; }

  uint64_t* get_words(size_t row, size_t plane = 0) const {
    return words_.data() + row * get_row_word_count() + plane * plane_word_count_;
  }

  /// Sets the bits of all samples in `row`, and leaves its padding 0.
  void fill_row(size_t row) const {
    for (size_t plane = 0; plane < plane_count_; ++plane) {
      uint64_t* words = get_words(row, plane);
      std::fill_n(words, plane_word_count_, UINT64_MAX);
      words[plane_word_count_ - 1] >>= (0 - sample_count_) % 64;
    }
  }

 private:
  uint32_t row_count_ = 0;
  uint32_t plane_count_ = 0;
  uint32_t sample_count_ = 0;
  size_t plane_word_count_ = 0;
  Plane<uint64_t> words_;
};

/// Calls `visit(sample)` for each set bit among the first `sample_count` of `words`, in order.
template <typename Visitor>
[[gnu::always_inline]] inline void visit_set_samples(const uint64_t* words, uint32_t sample_count,
                                                     Visitor visit) {
  for (uint32_t first = 0; first < sample_count; first += 64) {
    for (uint64_t bits = words[first / 64] & get_valid_lanes(first, sample_count); bits != 0;
         bits &= bits - 1)
      visit(first + std::countr_zero(bits));
  }
}

/// One plane of some rows of a matrix.
struct BitRows {
  const BitMatrix& matrix;
  size_t plane;
  /// Ascending.
  std::span<const uint32_t> rows;
};

}  // namespace fidelis::codec
