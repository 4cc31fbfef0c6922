#pragma once

#include <optional>
#include <span>

#include "codec/entropy/bit_stream.h"

/// A self-describing code for per-site parameters: the most frequent value, then the positions of
/// the other values and their differences from it. A constant column costs a few bits.
namespace fidelis::codec {

void write_site_column(std::span<const int32_t> values, BitWriter& writer);

/// Fills `values`, with arbitrary numbers if the bits are corrupt.
void read_site_column(BitReader& reader, std::span<int32_t> values);

/// Returns the value of a column that is not empty, if it is constant. Otherwise it leaves `reader`
/// within the column.
std::optional<int32_t> read_constant_site_column(BitReader& reader);

}  // namespace fidelis::codec
