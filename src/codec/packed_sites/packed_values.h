#pragma once

#include "codec/packed_sites/templated_values.h"
#include "codec/site_block.h"

namespace fidelis::packed_sites {

/// At least one byte string. Where it saves space or time, the repeated ones are stored once.
class PackedValues {
 public:
  PackedValues(std::span<const ByteSpan> values, ValueSyntax syntax);
  PackedValues(const ByteColumn& column, ValueSyntax syntax);
  /// `indexes` is as in read_packed_integers().
  static Result<PackedValues> read_values(ByteReader& reader, size_t count, IndexSpan indexes);
  /// Returns the unpacked size of the `count` values that `reader` starts with, without reading
  /// their elements. For short values it is an upper bound.
  static Result<uint64_t> measure_values(ByteReader reader, size_t count);

  void append_values(Bytes& output) const;
  /// Errors: kCorruption when the values have more than `max_size_bytes`.
  Result<ByteColumn> unpack_column(size_t max_size_bytes) &&;

 private:
  PackedValues() = default;

  /// Value i is entry `entry_indexes[i]` of `source`. `repeated_entries` are those that get a code.
  static PackedValues build_dictionary(const TemplatedValues& source, Integers entry_indexes,
                                       IndexSpan repeated_entries);

  /// Requires repeated values.
  PackedValues select_values(IndexSpan indexes) const;

  uint32_t repeated_count_ = 0;
  /// Per value; empty without repeated values. The entries from `repeated_count_` on are used once
  /// each, in order, so one code stands for all of them.
  Integers entry_indexes_;
  TemplatedValues entries_;
};

}  // namespace fidelis::packed_sites
