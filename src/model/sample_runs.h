#pragma once

#include <google/protobuf/repeated_field.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/result.h"

namespace fidelis {

/// A subset of a batch's samples, as pairs of lengths: skipped samples, then selected ones. A whole
/// batch or one sample takes one pair, and no subset takes more than a byte per stored sample.
using SampleRuns = google::protobuf::RepeatedField<uint32_t>;

/// Makes `sample_indexes` ascend strictly.
void sort_sample_indexes(std::vector<uint32_t>& sample_indexes);

/// `sample_indexes` must ascend strictly.
SampleRuns encode_sample_runs(std::span<const uint32_t> sample_indexes);

/// Returns ascending sample indexes. Errors: kInvalidArgument unless `runs` consists of pairs that
/// end within `sample_count`.
Result<std::vector<uint32_t>> decode_sample_runs(const SampleRuns& runs,
                                                 uint32_t sample_count = UINT32_MAX);

}  // namespace fidelis
