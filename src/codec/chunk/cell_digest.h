#pragma once

#include <array>

#include "base/digest.h"
#include "codec/cell_block.h"

namespace fidelis::codec {

/// The digest of a run of sites: a polynomial in the hashes of the sites, so that it does not
/// depend on how the run is cut into blocks, and blocks can be hashed in parallel.
class CellDigest {
 public:
  CellDigest() = default;
  CellDigest(const Digest& digest, uint32_t site_count);

  /// A column that no site has makes no difference.
  void add_cells(const CellBlock& cells);
  void add_digest(const CellDigest& next);
  Digest get_digest() const;

 private:
  std::array<uint64_t, 2> sums_{};
  uint32_t site_count_ = 0;
};

}  // namespace fidelis::codec
