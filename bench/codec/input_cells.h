#pragma once

#include <string>
#include <vector>

#include "codec/tile_encoder.h"
#include "formats/vcf/input/block_assembler.h"

namespace fidelis::bench {

/// A whole VCF or BCF file in memory, in the segments that ingest would encode.
struct InputCells {
  TileSchema schema;
  uint32_t site_count = 0;
  uint32_t sample_count = 0;
  std::vector<CellBlock> blocks;
  /// Own the rows of `blocks`.
  std::vector<AssembledBlock> records;
  uint64_t site_chunk_size_bytes = 0;
};

Result<InputCells> read_input_cells(const std::string& path);

/// Returns the size of `path` as `bcftools view -Ob` writes it.
Result<uint64_t> measure_bcf_size(const std::string& path);

}  // namespace fidelis::bench
