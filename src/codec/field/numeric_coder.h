#pragma once

#include "codec/field/field_context.h"

namespace fidelis::codec {

/// Codes the numeric rows of a field other than GT, in a block or in a strip of one.
class NumericCoder {
 public:
  /// All that `context` refers to must outlive this. Its field has allocated value planes.
  explicit NumericCoder(const FieldContext& context);

  /// Adds the rows of a loaded field to `statistics`.
  void collect_statistics(FieldStatistics& statistics) const;
  void code_cells() const;

 private:
  CallPlanes local_calls_;
  FieldContext context_;
};

}  // namespace fidelis::codec
