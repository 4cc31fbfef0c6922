#pragma once

#include "operators/task_selection.h"

namespace fidelis {

inline constexpr size_t kCallAlleleStream = 0;
inline constexpr size_t kCallSampleStream = 1;
inline constexpr size_t kFirstCallFieldStream = 2;
inline constexpr uint32_t kMaxCallFrameCount = 256;

/// Returns these streams for each frame, each as its size in a varint and its zstd bytes:
/// 1. Per allele, its number of carriers as a varint, and unless that is 0, a BCF type descriptor
///    for GT and for each returned field.
/// 2. Per carrier, its index among the selected samples minus that of the allele's previous
///    carrier, as a varint.
/// 3. For GT and for each returned field, the carriers' cells as in BCF.
Result<Bytes> run_calls_operator(const proto::CallsOperator& request, const SelectedTile& tile);

}  // namespace fidelis
