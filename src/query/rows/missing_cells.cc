#include "query/rows/missing_cells.h"

#include "query/rows/cell_conversion.h"

namespace fidelis {

const uint8_t* MissingCells::find_cells(FieldShape shape, bool is_genotype) {
  constexpr size_t kMaxSizeBytes = size_t{16} << 20;
  const std::tuple key(shape.type, shape.value_count, is_genotype);
  const size_t row_size_bytes = shape.get_cell_size() * sample_count_;
  const MutexLock lock(mutex_);
  if (const auto found = rows_.find(key); found != rows_.end()) return found->second.data();
  // A rare long shape must leave room for the usual ones.
  if (size_bytes_ + (4 * row_size_bytes) > kMaxSizeBytes) return nullptr;
  const Buffer row = Buffer::allocate(row_size_bytes);
  fill_missing_cells(shape, is_genotype, sample_count_, row.data());
  size_bytes_ += row_size_bytes + Buffer::kPaddingBytes;
  return rows_.emplace(key, row).first->second.data();
}

}  // namespace fidelis
