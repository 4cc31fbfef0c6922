#pragma once

#include <span>
#include <vector>

#include "base/byte_io.h"
#include "matrix/field_cells.h"
#include "operators/task_selection.h"

namespace fidelis {

/// Returns these streams, each as its size in a varint and a zstd frame:
/// 1. Per allele, its number of carriers as a varint, and unless that is 0, a BCF type descriptor
///    for GT and for each returned field.
/// 2. Per carrier, its index among the selected samples minus that of the allele's previous
///    carrier, as a varint.
/// 3. For GT and for each returned field, the carriers' cells as in BCF.
Result<Bytes> run_calls_operator(const proto::CallsOperator& request, const SelectedTile& tile);

/// Reads a result of run_calls_operator(), allele by allele.
class CallsReader {
 public:
  /// `field_count` includes GT, and the task selected `sample_count` samples. Errors: kCorruption.
  static Result<CallsReader> open_result(ByteSpan result, size_t field_count,
                                         uint32_t sample_count);

  /// Appends the next allele's carriers to `sample_indexes`, numbered from `first_sample_index`.
  /// Errors: kCorruption.
  Status read_allele(uint32_t first_sample_index, std::vector<uint32_t>& sample_indexes);

  /// These two describe the latest allele. The cells are valid only if it has a carrier.
  uint32_t get_carrier_count() const { return carrier_count_; }
  TypedValue get_cells(size_t field_index) const { return fields_[field_index]; }

 private:
  std::vector<Buffer> buffers_;
  std::vector<ByteReader> streams_;
  std::vector<TypedValue> fields_;
  uint32_t sample_count_ = 0;
  uint32_t carrier_count_ = 0;
};

}  // namespace fidelis
