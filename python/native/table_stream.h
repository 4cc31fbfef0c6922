#pragma once

#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "block_stream.h"
#include "model/shard.h"
#include "query/output/count/allele_count.h"

namespace fidelis::python {

/// A running query whose blocks become Arrow record batches.
struct TableStream {
  std::shared_ptr<BlockStream> blocks;
  /// Valid after the last block.
  std::shared_ptr<const CountStats> stats;
  /// For calls, each field's name, its Arrow type, and whether it is a list of that type.
  std::vector<std::tuple<std::string, std::string, bool>> fields;
  std::optional<Shard> shard;
};

}  // namespace fidelis::python
