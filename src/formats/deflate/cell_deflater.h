#pragma once

#include <span>
#include <vector>

#include "formats/deflate/bit_writer.h"
#include "formats/deflate/cell_matcher.h"

namespace fidelis::cell_deflate {

/// Consecutive input bytes that become one DEFLATE block.
struct Section {
  size_t size_bytes = 0;
  /// The bytes that precede the first whole cell; at most `size_bytes`.
  size_t prefix_size_bytes = 0;
  /// Zero for bytes that are stored uncompressed.
  size_t cell_size = 0;
};

/// A DEFLATE encoder for arrays of fixed-size cells. Each array gets its own Huffman codes, which
/// makes up for a much cheaper match search (journal/bgzf.md). Not thread-safe.
class CellDeflater {
 public:
  static constexpr size_t kMaxInputBytes = 0xffff;

  /// `sections` is not empty and covers at most kMaxInputBytes from `input` on, which
  /// kInputPaddingBytes must follow. Returns a raw DEFLATE stream, which may be larger than the
  /// input and is valid until the next call.
  ByteSpan deflate_sections(const uint8_t* input, std::span<const Section> sections);

 private:
  std::vector<Match> matches_ = std::vector<Match>((kMaxInputBytes / kMinMatchBytes) + 1);
  Bytes output_;
};

}  // namespace fidelis::cell_deflate
