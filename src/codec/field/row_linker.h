#pragma once

#include "codec/entropy/bit_matrix.h"

/// The encoder's choices for code_linked_rows().
namespace fidelis::codec {

constexpr uint32_t kDensityLevelCount = 5;

/// What a row is XORed with: the row `distance` rows before it, or zeros for distance 0.
struct RowLink {
  uint32_t distance = 0;
  bool is_inverted = false;

  static RowLink parse_link(uint32_t code) { return {code / 2, code % 2 != 0}; }
  int32_t get_code() const { return static_cast<int32_t>(distance * 2 + is_inverted); }
};

struct LinkOptions {
  /// How many of the preceding rows with several set bits a row is compared with. A power of two,
  /// or 0.
  uint32_t search_row_count;
  /// The bits that a link has to save.
  uint32_t link_bit_count;
  /// Two levels instead of kDensityLevelCount, which keeps their site column short.
  bool is_coarse;
  /// Of the same dimensions as the matrix: its bits that may decode to anything. May be null.
  const BitMatrix* ignored = nullptr;
};

/// Writes each row's link code and level, and returns what remains of the rows. Sets the ignored
/// bits of `matrix` to what they will decode to.
BitMatrix link_rows(const BitMatrix& matrix, const LinkOptions& options, int32_t* links,
                    int32_t* levels);

}  // namespace fidelis::codec
