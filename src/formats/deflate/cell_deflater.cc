#include "formats/deflate/cell_deflater.h"

#include "formats/deflate/token_writer.h"

namespace fidelis::cell_deflate {
namespace {

/// Bounds a block's code lengths and its end.
constexpr size_t kMaxBlockOverheadBytes = 320;

}  // namespace

ByteSpan CellDeflater::deflate_sections(const uint8_t* input, std::span<const Section> sections) {
  constexpr uint32_t kStoredType = 0;
  constexpr uint32_t kDynamicType = 2;
  // No token takes more than kMaxCodewordBits per input byte.
  const size_t max_size_bytes = (2 * kMaxInputBytes) + (sections.size() * kMaxBlockOverheadBytes);
  if (output_.size() < max_size_bytes) output_.resize(max_size_bytes);
  BitWriter writer(output_.data());
  for (const Section& section : sections) {
    const ByteSpan bytes(input, section.size_bytes);
    input += bytes.size();
    writer.write_bits(&section == &sections.back() ? 1 : 0, 1);
    writer.write_bits(section.cell_size == 0 ? kStoredType : kDynamicType, 2);
    if (section.cell_size == 0) {
      writer.align_to_byte();
      writer.write_bits(bytes.size() | ((bytes.size() ^ 0xffff) << 16), 32);
      writer.write_aligned_bytes(bytes);
      continue;
    }
    const ByteSpan cells = bytes.subspan(section.prefix_size_bytes);
    const TokenRange tokens{
        bytes.data(),
        input,
        {matches_.data(), find_cell_matches(cells, section.cell_size, matches_.data())},
        cells.data()};
    const BlockCodes codes = build_codes(tokens);
    write_code_lengths(codes.literals, codes.distances, writer);
    write_tokens(tokens, section.cell_size, codes, writer);
  }
  return {output_.data(), writer.align_to_byte()};
}

}  // namespace fidelis::cell_deflate
