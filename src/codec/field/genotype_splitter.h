#pragma once

#include "codec/field/field_planes.h"

namespace fidelis::codec {

/// What the kinds of a block need, in ascending order of cost.
enum KindRange : int32_t { kUsualKinds, kUsualOrMissingKinds, kRegularKinds, kAllKinds };

struct GenotypePlanes {
  /// Per row; see kFlippedStyle.
  int32_t* styles;
  uint16_t* words;
  /// Each cell's kind XOR its row's usual one.
  int16_t* kinds;
  /// kIgnoredSymbol where the kind says it all.
  int16_t* symbols;
};

/// Fills `planes` from the numeric rows of `field.cells`. Other rows and padding lanes become 0.
KindRange split_genotypes(const Grid& grid, const SiteOrder& order, const FieldPlanes& field,
                          bool may_flip_rows, const GenotypePlanes& planes);

}  // namespace fidelis::codec
