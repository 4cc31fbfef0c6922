#pragma once

#include <functional>

#include "codec/chunk/chunk_reader.h"

namespace fidelis::codec {

/// All cells of a tile, decoded on demand from chunks that hold consecutive runs of its sites.
class TileSource {
 public:
  using Visitor = std::function<void(const CellBlock&)>;

  /// Errors: kCorruption, or kInvalidArgument for another sample count than the first chunk's.
  Status add_chunk(const Buffer& chunk);

  /// Makes every cell of `sample_indexes` decode as missing.
  void erase_samples(std::span<const uint32_t> sample_indexes);

  /// Returns the first chunk's header with the sites and fields of all chunks.
  const ChunkHeader& get_header() const { return header_; }

  /// Calls `visit` once, with all samples and fields of the given sites.
  Status visit_sites(uint32_t first_site, uint32_t site_count, const Visitor& visit) const;
  /// Calls `visit` with each run of `step_site_count` sites, in order.
  Status visit_all_sites(uint32_t step_site_count, const Visitor& visit) const;

 private:
  struct Part {
    uint32_t first_site;
    /// Parsed again for each visit, because its models are many times larger than a small chunk.
    Buffer chunk;
  };

  void add_fields(const ChunkHeader& header);
  void erase_cells(const CellBlock& cells) const;

  ChunkHeader header_;
  std::vector<Part> parts_;
  std::vector<uint32_t> erased_samples_;
};

}  // namespace fidelis::codec
