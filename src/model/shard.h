#pragma once

#include <cstdint>
#include <string>

namespace fidelis {

/// One of several consecutive row ranges of a query.
struct Shard {
  /// From 1 to `count`.
  uint32_t number = 1;
  uint32_t count = 1;
  /// The rows of this contig that start before this position belong to earlier shards, although
  /// they may overlap this one's regions. The contig is empty for the first shard.
  std::string start_contig;
  int64_t start_position = 0;
  /// In hexadecimal; equal for shards that fit together.
  std::string digest;
  /// The freeze's GetSiteDensityResponse.content_digest, which `digest` covers.
  std::string content_digest;
};

}  // namespace fidelis
