#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "codec/cell_block.h"

namespace fidelis {

struct PackedRow;

inline constexpr uint32_t kMissingFloatBits = 0x7f800001;

/// The first eight columns of a record. The spans are typed values as in BCF, and the indexes are
/// those of the OutputHeader.
struct OutputSite {
  int32_t contig_index = 0;
  /// Zero-based.
  int64_t position = 0;
  uint32_t reference_length = 0;
  uint32_t quality_bits = kMissingFloatBits;
  uint32_t allele_count = 0;
  uint32_t info_pair_count = 0;
  ByteSpan id;
  ByteSpan alleles;
  ByteSpan filters;
  ByteSpan info;
};

struct OutputField {
  int32_t key_index = 0;
  FieldShape shape;

  bool operator==(const OutputField&) const = default;
};

/// The cells of one field for consecutive samples, laid out as in BCF.
struct CellRun {
  const uint8_t* data = nullptr;
  /// Whether `data` is overwritten by the next record, and so must be copied.
  bool is_temporary = false;
  /// If not zero, `data` has this many equal cells, so adjacent runs with that address can be one.
  uint32_t equal_cell_count = 0;
};

/// One row of the output. It owns none of the bytes.
struct OutputRecord {
  OutputSite site;
  std::vector<OutputField> fields;
  /// The samples are cut into the same runs in every field.
  std::vector<uint32_t> run_sample_counts;
  /// Field by field, with one element per run.
  std::vector<CellRun> runs;
  /// Empty, or one element per run. One that is not null replaces the run's GT cells.
  std::vector<const PackedRow*> packed_rows;
  /// The fields that ViewOptions::measures_genotype_vectors leaves without cells, once per batch.
  std::vector<OutputField> measured_fields;

  const CellRun& get_run(size_t field_index, size_t run_index) const {
    return runs[(field_index * run_sample_counts.size()) + run_index];
  }
};

}  // namespace fidelis
