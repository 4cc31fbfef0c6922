#pragma once

#include "codec/field/value_coder.h"

namespace fidelis::codec {

/// Each site's parameters of the model in likelihood_model-inl.h.
struct LikelihoodColumns {
  /// Sums the errors to which minimal site columns are fitted. `context` has a source.
  static void collect_error_statistics(const FieldContext& context, FieldStatistics& statistics);
  /// Codes them. When encoding, fits them to the biallelic genotypes. `alternate_depths` are those
  /// of ReadLoader.
  static LikelihoodColumns code_columns(const FieldContext& context,
                                        const SourcePlane& alternate_depths);

  Plane<int32_t> qualities;
  Plane<int32_t> match_noises;
  Plane<int32_t> mismatch_noises;
};

}  // namespace fidelis::codec
