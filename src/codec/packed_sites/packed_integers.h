#pragma once

#include <span>

#include "codec/site_streams.h"

/// The encodings of site chunk format 2 (docs/internals/format/site-chunk.md). Each read_ function
/// reverses the append_ function of the same name, and returns kCorruption for invalid bytes. Call
/// every function of this namespace within a codec::ScratchScope.
namespace fidelis::packed_sites {

using Integers = ScratchArray<uint32_t>;
using IndexSpan = std::span<const uint32_t>;

/// Bit-packs the differences from a base. The high bits of outliers follow in further levels.
void append_packed_integers(Bytes& output, std::span<const uint32_t> values);
/// Returns the values at the ascending `indexes`, or all if there is none. A few of many values are
/// read without unpacking the others.
Result<Integers> read_packed_integers(ByteReader& reader, size_t count, IndexSpan indexes = {});

/// Returns values[index] for each of `indexes`.
template <typename T>
ScratchArray<T> gather_elements(const ScratchArray<T>& values, IndexSpan indexes) {
  ScratchArray<T> selected(indexes.size());
  const T* const source = values.data();
  T* destination = selected.data();
  for (const uint32_t index : indexes) *destination++ = source[index];
  return selected;
}

/// Returns 0 when there is no value.
uint32_t find_maximum(std::span<const uint32_t> values);

}  // namespace fidelis::packed_sites
