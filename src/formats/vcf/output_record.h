#pragma once

#include <algorithm>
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
  /// Whether the cells are known to be equal, which saves comparing them.
  bool is_uniform = false;
};

/// The GT of consecutive samples. Without either member, their calls are missing.
struct PackedRun {
  const PackedRow* calls = nullptr;
  bool is_diploid_reference = false;
};

/// One row of the output. It owns none of the bytes.
struct OutputRecord {
  OutputSite site;
  std::vector<OutputField> fields;
  /// The samples are cut into the same runs in every field.
  std::vector<uint32_t> run_sample_counts;
  /// Field by field, with one element per run.
  std::vector<CellRun> runs;
  /// Empty, or one element per run in place of `fields`.
  std::vector<PackedRun> packed_runs;
  /// The fields that ViewOptions::measures_genotype_vectors leaves without cells, once per batch.
  std::vector<OutputField> measured_fields;

  const CellRun& get_run(size_t field_index, size_t run_index) const {
    return runs[(field_index * run_sample_counts.size()) + run_index];
  }
  /// Whether all cells of the field in the run equal the first one in run `first_run_index`.
  bool repeats_first_cell(size_t field_index, size_t first_run_index, size_t run_index) const {
    const size_t cell_size = fields[field_index].shape.get_cell_size();
    const CellRun& run = get_run(field_index, run_index);
    // A longer cell gains nothing from OutputBuffer::append_repetitions().
    constexpr size_t kMaxCellBytes = 2000;
    return run_sample_counts[run_index] > 0 && cell_size <= kMaxCellBytes &&
           std::equal(run.data, run.data + cell_size, get_run(field_index, first_run_index).data) &&
           (run.is_uniform ||
            std::equal(run.data + cell_size, run.data + (run_sample_counts[run_index] * cell_size),
                       run.data));
  }
};

}  // namespace fidelis
