#pragma once

#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "formats/vcf/output_buffer.h"

namespace fidelis {

/// Copies of repeated patterns, in pages that vmsplice(2) can pass to a pipe. The pipe and whatever
/// its reader splices it to refer to such pages for an unknown time, so they are written once and
/// never reused: they return to the kernel, which counts those references. Not thread-safe.
class SplicedRepetitions {
 public:
  /// Returns the bytes of `buffer` as non-empty spans, of which those of its repetitions are in
  /// these pages as far as there is room. A span in these pages never ends a repetition, and so
  /// never a record.
  std::vector<ByteSpan> list_spans(const OutputBuffer& buffer);

  bool contains_address(const void* address) const;

 private:
  /// Returns repetitions of `pattern`, or nothing if the pages are full or cannot be mapped.
  ByteSpan share_repetitions(ByteSpan pattern);

  std::shared_ptr<uint8_t> pages_;
  /// The keys point into the values.
  std::map<std::string_view, ByteSpan> repetitions_;
};

}  // namespace fidelis
