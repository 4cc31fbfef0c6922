#pragma once

#include "matrix/matrix_row.h"
#include "query/output/arrays/array.h"
#include "query/output/arrays/array_schema.h"
#include "query/output/arrays/number_rows.h"

namespace fidelis {

/// Writes one INFO or FORMAT key into consecutive rows of its array. A cell is the key's value for
/// one sample, or for the whole row in INFO; cells are counted from the start of the array.
class KeyWriter {
 public:
  /// Cells are converted in steps of this many: enough for vector loops, and still in the cache.
  static constexpr size_t kStepCellCount = 512;

  /// Strings go to part `part_index` of the array. The arguments must outlive the writer.
  KeyWriter(const ArrayKey& key, ArraySet& arrays, size_t array_index, size_t part_index,
            size_t first_row_index);

  /// Makes the rows that were not written before `row_index` missing. Returns false when a cell of
  /// that row has been written already.
  bool advance_to_row(size_t row_index);
  /// Writes the next cells. Returns false when their type does not fit the array.
  bool append_cells(const FieldCells& cells, size_t cell_count);
  /// Writes the next rows as far as NumberRows::write_rows() can, and returns their number.
  size_t append_number_rows(const NumberRows& rows);
  /// Gives the written cells the conventions of the array. Call it after the last one.
  void convert_cells();

 private:
  void append_missing_cells(size_t cell_count);
  void write_string_cell(size_t cell_index, std::string_view text);
  template <typename T>
  void convert_integers(size_t cell_count);

  const ArrayKey& key_;
  Array& array_;
  /// Of a cell in the array.
  FieldShape shape_;
  size_t row_cell_count_;
  size_t cell_index_;
  /// The last cells, which are still encoded as in BCF.
  size_t unconverted_cell_count_ = 0;
  ByteColumn* strings_ = nullptr;
  uint8_t* mask_ = nullptr;
  /// For GT.
  uint8_t* phased_ = nullptr;
};

}  // namespace fidelis
