#pragma once

#include "codec/field/value_coder.h"

namespace fidelis::codec {

/// Cells that were joint-called from gVCF reference blocks often repeat the first three PL of the
/// preceding site, or have PL[2] = 15 PL[1], GATK's cap. A plane marks such cells, in the blocks
/// that have many, and their values are then not coded.
class LikelihoodShortcuts {
 public:
  /// Counts the cells of every eighth row that would have a mark.
  static void collect_mark_statistics(const FieldContext& context, FieldStatistics& statistics);
  /// Codes the marks. `context` has a source, and must outlive this.
  explicit LikelihoodShortcuts(const FieldContext& context);

  /// Sets the contexts of the lanes whose value `index` is not coded.
  void skip_lanes(size_t index, uint8_t* contexts) const;
  /// Completes the first three planes after they have been decoded.
  void restore_values() const;

 private:
  const FieldContext& context_;
  /// The rows with three planes, or 0 if the block has no marks.
  uint32_t row_count_ = 0;
  Plane<int16_t> marks_;
};

}  // namespace fidelis::codec
