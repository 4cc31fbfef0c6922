#pragma once

#include "codec/byte_column.h"
#include "matrix/format_column.h"

/// Rows of a few numbers each: an INFO key, or a FORMAT key of a few samples. Their shapes change
/// too often for loops over runs, so a table by type descriptor converts a cell without a branch.
///
/// A **plain** row is absent, or has cells of at most 8 numbers in 16 bytes. For writing, they must
/// be non-negative integers or one float. For measuring, no integer may be -1 or -2.
namespace fidelis {

/// With more samples, a vector loop per run of rows is faster.
inline constexpr size_t kMaxShortRowCellCount = 4;

/// The rows of one FORMAT key, or of one INFO key with one cell each.
class NumberRows {
 public:
  /// Buffer::kPaddingBytes after each row must be readable.
  NumberRows(const FormatColumn& field, size_t cell_count);
  /// As in InfoPart.
  NumberRows(int32_t key_index, const ByteColumn& pairs, std::span<const uint32_t> entry_indexes);

  size_t get_row_count() const { return row_count_; }
  size_t get_cell_count() const { return cell_count_; }
  FieldCells get_row(size_t row_index) const;

  /// Widens `shape` to that of the plain rows, and returns the other rows. Of rows
  /// that share an entry, it returns one.
  std::vector<uint32_t> measure_plain_rows(FieldShape& shape) const;

  /// Writes all rows as cells of `shape`, which is of int32 or float and holds each row, with the
  /// conventions of Array. Returns the row count, or a row before which all are written, and from
  /// which on a type does not fit.
  size_t write_rows(FieldShape shape, uint32_t* output) const;

 private:
  /// Calls `function` with a function that returns the descriptor and the values of a row.
  template <typename Function>
  auto call_with_reader(const Function& function) const;

  /// These serve rows with entry indexes.
  std::vector<uint32_t> list_distinct_rows() const;
  size_t write_entries(FieldShape shape, uint32_t* output) const;
  FieldCells get_entry(size_t entry_index) const;

  /// Whether each row is a pair of one float, as for most INFO keys. The pairs then have one size.
  bool has_only_single_floats() const;

  const FormatColumn* field_ = nullptr;
  std::optional<PaddedColumn> pairs_;
  std::span<const uint32_t> entry_indexes_;
  size_t entry_count_ = 0;
  size_t key_size_bytes_ = 0;
  size_t row_count_;
  size_t cell_count_ = 1;
};

}  // namespace fidelis
