#pragma once

#include <map>
#include <tuple>

#include "base/mutex.h"
#include "codec/cell_block.h"

namespace fidelis {

/// Rows of missing cells, which records refer to instead of filling their own. With many batches,
/// most cells of the output are these. Thread-safe.
class MissingCells {
 public:
  explicit MissingCells(uint32_t sample_count) : sample_count_(sample_count) {}

  /// Returns the cells of fill_missing_cells(), which live as long as this object; or nullptr when
  /// a new shape would exceed the memory that it may take.
  const uint8_t* find_cells(FieldShape shape, bool is_genotype);

 private:
  const uint32_t sample_count_;
  Mutex mutex_;
  std::map<std::tuple<ValueType, uint32_t, bool>, Buffer> rows_ FIDELIS_GUARDED_BY(mutex_);
  size_t size_bytes_ FIDELIS_GUARDED_BY(mutex_) = 0;
};

}  // namespace fidelis
