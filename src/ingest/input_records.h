#pragma once

#include <functional>
#include <vector>

#include "formats/vcf/input/batch_reader.h"

namespace fidelis {

struct InputRecords {
  /// Empty at the end of the input.
  RecordBlocks blocks;
  /// What the header had when the blocks were read.
  std::vector<HeaderKey> format_keys;
  std::vector<HeaderContig> new_contigs;
  uint64_t consumed_bytes = 0;
};

/// Calls `consume` on this thread with all records of `reader`, and finally with none. Another
/// thread reads ahead, so `consume` must not use `reader`. Returns the first error of either.
Status consume_input_records(BatchReader& reader, size_t read_size_bytes,
                             const std::function<Status(const InputRecords&)>& consume);

}  // namespace fidelis
