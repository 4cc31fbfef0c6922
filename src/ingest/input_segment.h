#pragma once

#include <vector>

#include "codec/spill_store.h"
#include "formats/vcf/input/block_assembler.h"

namespace fidelis {

/// The uncompressed cells of consecutive sites for all samples, until every sample group has
/// encoded them. They stay in the input records, or are spilled by sample group. The const methods
/// are thread-safe.
class InputSegment {
 public:
  /// `sample_group_starts` must outlive this.
  explicit InputSegment(const std::vector<uint32_t>& sample_group_starts)
      : sample_group_starts_(sample_group_starts) {}

  /// `cells` is `records.join_cells()`.
  void add_block(AssembledBlock records, CellBlock cells);
  /// Copies the rows to `store`, so that the records can be freed. Errors: those of `store`.
  Status spill_block(CellBlock cells, SpillStore& store);

  uint32_t get_site_count() const { return site_count_; }
  /// Of the records that are held.
  size_t get_memory_size() const { return memory_size_bytes_; }

  /// Returns the cells of one sample group, which may point into this segment.
  /// Errors: kIoError; kCorruption when the spill file returns other bytes than were written.
  Result<CellBlock> load_cells(size_t sample_group) const;

 private:
  struct Block {
    /// Without rows when they are spilled.
    CellBlock cells;
    AssembledBlock records;
    /// Ordered by sample group, field and site.
    ByteSource spilled_rows;
    /// By sample group; empty unless the rows are spilled.
    std::vector<uint32_t> checksums;
  };

  Result<Buffer> load_rows(const Block& block, size_t sample_group) const;
  uint32_t get_sample_count(size_t sample_group) const {
    return sample_group_starts_[sample_group + 1] - sample_group_starts_[sample_group];
  }

  const std::vector<uint32_t>& sample_group_starts_;
  std::vector<Block> blocks_;
  uint32_t site_count_ = 0;
  size_t memory_size_bytes_ = 0;
};

}  // namespace fidelis
