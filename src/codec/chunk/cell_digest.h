#pragma once

#include <array>
#include <vector>

#include "base/digest.h"
#include "codec/cell_block.h"

namespace fidelis::codec {

/// The hashes of the sites of a CellBlock. Its rows may be added in any order.
class SiteHashes {
 public:
  using Halves = std::array<uint64_t, 2>;

  explicit SiteHashes(const CellBlock& cells);

  /// `column` is one of the block's, and `sites` count from `first_site`.
  void add_rows(const FieldColumn& column, uint32_t first_site, std::span<const uint32_t> sites);
  const std::vector<Halves>& get_hashes() const { return hashes_; }

 private:
  uint32_t sample_count_;
  std::vector<Halves> hashes_;
};

/// The digest of a run of sites: a polynomial in the hashes of the sites, so that it does not
/// depend on how the run is cut into blocks, and blocks can be hashed in parallel.
class CellDigest {
 public:
  CellDigest() = default;
  CellDigest(const Digest& digest, uint32_t site_count);

  /// A column that no site has makes no difference.
  void add_cells(const CellBlock& cells);
  void add_sites(const SiteHashes& sites);
  void add_digest(const CellDigest& next);
  Digest get_digest() const;

 private:
  std::array<uint64_t, 2> sums_{};
  uint32_t site_count_ = 0;
};

}  // namespace fidelis::codec
