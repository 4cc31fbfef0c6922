#pragma once

#include <memory>
#include <vector>

#include "formats/vcf/input/batch_reader.h"

namespace fidelis {

/// Sites [first_site, first_site + site_count) of `block`.
struct RecordRun {
  std::shared_ptr<const RecordBlock> block;
  uint32_t first_site = 0;
  uint32_t site_count = 0;
};

/// The records of one block of a tile. It may cross contigs and files.
struct AssembledBlock {
  /// Own the rows of join_cells().
  std::vector<RecordRun> runs;
  uint32_t site_count = 0;
  /// The block reached its memory limit before its number of sites, so it must end its site group.
  bool is_short = false;

  /// Returns the cells of all runs, without copying any.
  CellBlock join_cells() const;
  /// Returns about the bytes that the runs keep alive.
  size_t get_memory_size() const;
  /// Returns the block's share of the input files.
  double get_input_size() const;
};

/// Regroups records into blocks with a fixed number of sites. A block above `max_block_bytes` ends
/// early, and later blocks have fewer sites, a power of two.
class BlockAssembler {
 public:
  explicit BlockAssembler(uint32_t block_site_count, size_t max_block_bytes = SIZE_MAX)
      : block_site_count_(block_site_count), max_block_bytes_(max_block_bytes) {}

  /// Returns the blocks that `records` complete. An empty list ends the input, and returns the
  /// last, shorter block if there is one.
  std::vector<AssembledBlock> add_records(const RecordBlocks& records);

 private:
  uint32_t block_site_count_;
  const size_t max_block_bytes_;
  AssembledBlock partial_block_;
};

}  // namespace fidelis
