#include "formats/vcf/bgzf_compressor.h"

#include <libdeflate.h>

#include <algorithm>
#include <array>
#include <memory>

namespace fidelis {
namespace {

/// Incompressible input of this size still fits in kMaxBlockBytes.
constexpr size_t kMaxInputBytes = 0xff00;
constexpr size_t kMaxBlockBytes = 0x10000;
/// The gzip header with the BC subfield, whose last two bytes are the block size minus 1.
constexpr size_t kHeaderBytes = 18;
constexpr size_t kTrailerBytes = 8;

constexpr std::array<uint8_t, 28> kEofBlock = {0x1f, 0x8b, 8,   4,   0, 0, 0,  0, 0, 0xff,
                                               6,    0,    'B', 'C', 2, 0, 27, 0, 3, 0,
                                               0,    0,    0,   0,   0, 0, 0,  0};

/// A compressor has tables of several hundred kilobytes, so each thread keeps one.
libdeflate_compressor* get_thread_compressor(int level) {
  thread_local std::unique_ptr<libdeflate_compressor, decltype(&libdeflate_free_compressor)>
      compressor(nullptr, libdeflate_free_compressor);
  thread_local int compressor_level = -1;
  if (compressor_level != level) {
    compressor.reset(libdeflate_alloc_compressor(level));
    compressor_level = level;
  }
  FIDELIS_CHECK(compressor != nullptr);
  return compressor.get();
}

void append_block(ByteSpan input, int level, OutputBuffer& output) {
  uint8_t* const block = output.reserve_bytes(kMaxBlockBytes);
  const size_t deflated_size = libdeflate_deflate_compress(
      get_thread_compressor(level), input.data(), input.size(), block + kHeaderBytes,
      kMaxBlockBytes - kHeaderBytes - kTrailerBytes);
  FIDELIS_CHECK(deflated_size > 0);
  std::memcpy(block, kEofBlock.data(), kHeaderBytes);
  store_unaligned<uint16_t>(block + kHeaderBytes - 2,
                            kHeaderBytes + deflated_size + kTrailerBytes - 1);
  uint8_t* const trailer = block + kHeaderBytes + deflated_size;
  store_unaligned<uint32_t>(trailer, libdeflate_crc32(0, input.data(), input.size()));
  store_unaligned<uint32_t>(trailer + 4, input.size());
  output.commit_bytes(trailer + kTrailerBytes);
}

}  // namespace

OutputBuffer compress_bgzf(const OutputBuffer& input, int level) {
  OutputBuffer output;
  Bytes pending;
  pending.reserve(kMaxInputBytes);
  for (ByteSpan segment : input.list_segments()) {
    while (!segment.empty()) {
      const size_t size_bytes = std::min(segment.size(), kMaxInputBytes - pending.size());
      append_bytes(pending, segment.first(size_bytes));
      segment = segment.subspan(size_bytes);
      if (pending.size() == kMaxInputBytes) {
        append_block(pending, level, output);
        pending.clear();
      }
    }
  }
  if (!pending.empty()) append_block(pending, level, output);
  return output;
}

ByteSpan get_bgzf_eof_block() { return kEofBlock; }

}  // namespace fidelis
