#pragma once

#include <span>
#include <vector>

#include "base/byte_io.h"
#include "base/result.h"
#include "matrix/field_cells.h"

namespace fidelis {

/// A decompressed frame of one tile's result of run_calls_operator().
struct TileCalls {
  /// Removes the first frame from `result`. `field_count` includes GT. The task selected
  /// `sample_count` samples, which the reader numbers from `first_sample_index`.
  /// Errors: kCorruption.
  static Result<TileCalls> take_frame(Buffer& result, size_t field_count,
                                      uint32_t first_sample_index, uint32_t sample_count);

  std::vector<Buffer> streams;
  uint32_t first_sample_index = 0;
  uint32_t sample_count = 0;
};

/// Joins the results of one request to several tiles, allele by allele. Not thread-safe.
class CallsReader {
 public:
  /// `tiles` ascend by sample, and each has `field_count` fields.
  CallsReader(std::vector<TileCalls> tiles, size_t field_count);

  /// Returns the next allele's carriers, ascending. Errors: kCorruption.
  Result<std::span<const uint32_t>> read_allele();
  /// The cells of the latest allele's carriers, if it has any.
  std::span<const FieldCells> get_fields() const { return fields_; }
  /// Holds the carriers and the cells of all alleles.
  const Buffer& get_storage() const { return storage_; }

 private:
  struct Cursor {
    ByteReader alleles;
    ByteReader samples;
    uint32_t first_sample_index;
    uint32_t sample_count;
  };

  /// These three return whether the streams are valid.
  bool read_carriers(Cursor& cursor, uint64_t carrier_count);
  bool read_shapes(ByteReader& alleles);
  bool read_cells(size_t tile_index, size_t carrier_count);

  const std::vector<TileCalls> tiles_;
  std::vector<Cursor> cursors_;
  /// By tile, and then by field.
  std::vector<ByteReader> cell_readers_;
  Buffer storage_;
  uint32_t* carriers_end_ = nullptr;
  /// These three are by field.
  std::vector<uint8_t*> cell_ends_;
  std::vector<FieldCells> fields_;
  std::vector<size_t> cell_sizes_;
  /// The bytes that the shapes of `fields_` were parsed from.
  ByteSpan descriptors_;
};

}  // namespace fidelis
