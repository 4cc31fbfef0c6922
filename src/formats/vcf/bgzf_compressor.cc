#include "formats/vcf/bgzf_compressor.h"

#include <isa-l/crc.h>
#include <libdeflate.h>

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <utility>

#include "formats/vcf/bcf_sections.h"

namespace fidelis {
namespace {

using cell_deflate::Section;

/// Incompressible input of this size still fits in kMaxBlockBytes.
constexpr size_t kMaxInputBytes = 0xff00;
static_assert(OutputBuffer::kMaxPeriodicBytes <= kMaxInputBytes);
constexpr size_t kMaxBlockBytes = 0x10000;
/// The gzip header with the BC subfield, whose last two bytes are the block size minus 1.
constexpr size_t kHeaderBytes = 18;
constexpr size_t kTrailerBytes = 8;
constexpr size_t kMaxPayloadBytes = kMaxBlockBytes - kHeaderBytes - kTrailerBytes;

/// With fewer samples, code tables for each field cost more than they save.
constexpr size_t kMinCellDeflateSampleCount = 400;
/// libdeflate finds matches in the previous record if records are smaller than DEFLATE's window.
/// One of kComparisonInterval blocks is then compressed by both encoders, and CellDeflater serves
/// the next ones if its result has at most kMaxSizePercent of the other's size.
constexpr size_t kComparisonInterval = 32;
constexpr size_t kMaxSizePercent = 105;
constexpr size_t kMinComparedInputBytes = 3 * kMaxInputBytes;
/// For VCF text the encoders are compared once per call, on this many bytes.
constexpr size_t kComparedTextBytes = 16 << 10;
/// So short a text understates CellDeflater by about 4%. Rows of 3 alleles must pass.
constexpr size_t kMaxTextSizePercent = 116;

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

/// Appends a block whose payload `write_payload` writes to the given bytes; it returns their
/// number.
template <typename PayloadWriter>
void append_block(ByteSpan input, OutputBuffer& output, const PayloadWriter& write_payload) {
  uint8_t* const block = output.reserve_bytes(kMaxBlockBytes);
  const size_t deflated_size =
      write_payload(MutableByteSpan(block + kHeaderBytes, kMaxPayloadBytes));
  FIDELIS_CHECK(deflated_size > 0);
  std::memcpy(block, kEofBlock.data(), kHeaderBytes);
  store_unaligned<uint16_t>(block + kHeaderBytes - 2,
                            kHeaderBytes + deflated_size + kTrailerBytes - 1);
  uint8_t* const trailer = block + kHeaderBytes + deflated_size;
  store_unaligned<uint32_t>(trailer, crc32_gzip_refl(0, input.data(), input.size()));
  store_unaligned<uint32_t>(trailer + 4, input.size());
  output.commit_bytes(trailer + kTrailerBytes);
}

void append_libdeflate_block(ByteSpan input, int level, OutputBuffer& output) {
  append_block(input, output, [&](MutableByteSpan payload) {
    return libdeflate_deflate_compress(get_thread_compressor(level), input.data(), input.size(),
                                       payload.data(), payload.size());
  });
}

void append_deflated_block(ByteSpan input, ByteSpan deflated, OutputBuffer& output) {
  append_block(input, output, [&](MutableByteSpan payload) {
    std::ranges::copy(deflated, payload.data());
    return deflated.size();
  });
}

cell_deflate::CellDeflater& get_thread_deflater() {
  thread_local cell_deflate::CellDeflater deflater;
  return deflater;
}

/// Each thread compresses a repetition once.
void append_periodic_block(OutputBuffer::Piece piece, OutputBuffer& output) {
  constexpr size_t kMaxCachedBytes = 256 << 10;
  constexpr size_t kEntryOverheadBytes = 128;
  thread_local std::map<std::tuple<size_t, std::string>, Bytes, std::less<>> blocks;
  thread_local size_t cached_bytes = 0;
  const std::tuple key(piece.bytes.size(), view_as_text(piece.bytes.first(piece.period)));
  if (const auto entry = blocks.find(key); entry != blocks.end())
    return output.append_bytes(entry->second);
  const uint8_t* const start = output.reserve_bytes(kMaxBlockBytes);
  Bytes input(piece.bytes.size() + cell_deflate::kInputPaddingBytes);
  std::ranges::copy(piece.bytes, input.data());
  const Section section{piece.bytes.size(), 0, piece.period};
  append_deflated_block(
      piece.bytes, get_thread_deflater().deflate_sections(input.data(), {&section, 1}), output);
  const ByteSpan block(start, output.reserve_bytes(0));
  if (cached_bytes > kMaxCachedBytes) {
    blocks.clear();
    cached_bytes = 0;
  }
  blocks.emplace(key, Bytes(block.begin(), block.end()));
  cached_bytes += block.size() + piece.period + kEntryOverheadBytes;
}

/// Appends the blocks of repetitions. Calls `visit_input` to append each other block, whose input
/// has the padding that CellDeflater needs. It also gets the bytes of repetitions since its last
/// call.
template <typename Visitor>
void append_blocks(std::span<const OutputBuffer::Piece> pieces, int level, OutputBuffer& output,
                   const Visitor& visit_input) {
  thread_local Bytes pending(kMaxInputBytes + cell_deflate::kInputPaddingBytes);
  size_t pending_size = 0;
  size_t skipped_bytes = 0;
  const auto flush_input = [&] {
    if (pending_size == 0) return;
    // The matcher reads the padding, so an earlier block's bytes could change the output.
    std::fill_n(pending.data() + pending_size, cell_deflate::kInputPaddingBytes, 0);
    visit_input(ByteSpan(pending.data(), std::exchange(pending_size, 0)),
                std::exchange(skipped_bytes, 0));
  };
  for (auto [span, period] : pieces) {
    if (period != 0 && level != 0) {
      flush_input();
      append_periodic_block({span, period}, output);
      skipped_bytes += span.size();
      continue;
    }
    while (!span.empty()) {
      const size_t size_bytes = std::min(span.size(), kMaxInputBytes - pending_size);
      std::memcpy(pending.data() + pending_size, span.data(), size_bytes);
      pending_size += size_bytes;
      span = span.subspan(size_bytes);
      if (pending_size == kMaxInputBytes) flush_input();
    }
  }
  flush_input();
}

/// Saves the copies of a growing buffer.
OutputBuffer reserve_output(std::span<const OutputBuffer::Piece> pieces, size_t expected_ratio) {
  constexpr size_t kPeriodicRatio = 128;
  size_t size_bytes = kMaxBlockBytes;
  for (const auto [bytes, period] : pieces)
    size_bytes += bytes.size() / (period == 0 ? expected_ratio : kPeriodicRatio);
  OutputBuffer output;
  output.reserve_bytes(size_bytes);
  return output;
}

ByteSpan deflate_text(ByteSpan input) {
  const Section section{input.size(), 0, cell_deflate::kTextCellSize};
  return get_thread_deflater().deflate_sections(input.data(), {&section, 1});
}

/// Compares both encoders on the end of `input`, which has sample columns rather than INFO.
bool suits_text_matcher(ByteSpan input) {
  input = input.last(kComparedTextBytes);
  std::array<uint8_t, kComparedTextBytes> deflated;
  return deflate_text(input).size() * 100 <=
         libdeflate_deflate_compress(get_thread_compressor(kDefaultCompressionLevel), input.data(),
                                     input.size(), deflated.data(), deflated.size()) *
             kMaxTextSizePercent;
}

/// `has_sample_columns` selects the blocks for which CellDeflater is tried.
OutputBuffer compress_text(const OutputBuffer& text, bool (*has_sample_columns)(ByteSpan)) {
  const std::vector<OutputBuffer::Piece> pieces = text.list_pieces();
  OutputBuffer output = reserve_output(pieces, /*expected_ratio=*/3);
  std::optional<bool> deflates_cells;
  append_blocks(pieces, kDefaultCompressionLevel, output, [&](ByteSpan input, size_t) {
    const bool is_candidate = has_sample_columns(input);
    if (is_candidate && !deflates_cells && input.size() >= kComparedTextBytes)
      deflates_cells = suits_text_matcher(input);
    if (is_candidate && deflates_cells.value_or(false)) {
      if (const ByteSpan deflated = deflate_text(input); deflated.size() <= kMaxPayloadBytes)
        return append_deflated_block(input, deflated, output);
    }
    append_libdeflate_block(input, kDefaultCompressionLevel, output);
  });
  return output;
}

/// Removes the first `size_bytes` from `sections`, and returns them.
std::vector<Section> take_sections(std::span<Section>& sections, size_t size_bytes) {
  std::vector<Section> taken;
  for (; size_bytes > 0 && sections[0].size_bytes <= size_bytes; sections = sections.subspan(1)) {
    taken.push_back(sections[0]);
    size_bytes -= sections[0].size_bytes;
  }
  if (size_bytes == 0) return taken;
  auto& [remaining_size, prefix_size, cell_size] = sections[0];
  taken.push_back({size_bytes, std::min(size_bytes, prefix_size), cell_size});
  remaining_size -= size_bytes;
  prefix_size = cell_size == 0 ? 0 : remaining_size % cell_size;
  return taken;
}

size_t sum_section_sizes(std::span<const Section> sections) {
  size_t size_bytes = 0;
  for (const Section& section : sections) size_bytes += section.size_bytes;
  return size_bytes;
}

/// Also true without sections.
bool has_small_records(std::span<const Section> sections) {
  const size_t record_count = std::ranges::count(sections, size_t{0}, &Section::cell_size);
  return sum_section_sizes(sections) <= record_count * cell_deflate::kMaxDistance;
}

}  // namespace

OutputBuffer compress_bgzf(const OutputBuffer& input, int level) {
  OutputBuffer output;
  append_blocks(input.list_pieces(), level, output,
                [&](ByteSpan bytes, size_t) { append_libdeflate_block(bytes, level, output); });
  return output;
}

OutputBuffer compress_bcf_records(const OutputBuffer& records) {
  const std::vector<ByteSpan> spans = records.list_spans();
  std::vector<Section> sections = list_bcf_sections(spans, kMinCellDeflateSampleCount);
  const bool compares_encoders = has_small_records(sections);
  if (compares_encoders && sum_section_sizes(sections) < kMinComparedInputBytes)
    return compress_bgzf(records, kDefaultCompressionLevel);
  cell_deflate::CellDeflater& deflater = get_thread_deflater();
  const std::vector<OutputBuffer::Piece> pieces = records.list_pieces();
  OutputBuffer output = reserve_output(pieces, /*expected_ratio=*/2);
  std::span<Section> remaining = sections;
  bool deflates_cells = true;
  size_t block_index = 0;
  append_blocks(
      pieces, kDefaultCompressionLevel, output, [&](ByteSpan input, size_t skipped_bytes) {
        take_sections(remaining, skipped_bytes);
        const std::vector<Section> block_sections = take_sections(remaining, input.size());
        const bool is_compared = compares_encoders && block_index++ % kComparisonInterval == 0;
        ByteSpan deflated;
        if (is_compared || deflates_cells) {
          deflated = deflater.deflate_sections(input.data(), block_sections);
          if (!is_compared && deflated.size() <= kMaxPayloadBytes)
            return append_deflated_block(input, deflated, output);
        }
        const size_t start = output.get_copied_size();
        append_libdeflate_block(input, kDefaultCompressionLevel, output);
        if (is_compared)
          deflates_cells =
              deflated.size() * 100 <= (output.get_copied_size() - start) * kMaxSizePercent;
      });
  return output;
}

OutputBuffer compress_vcf_records(const OutputBuffer& records) {
  return compress_text(records, [](ByteSpan) { return true; });
}

OutputBuffer compress_header(const OutputBuffer& header) {
  return compress_text(header, [](ByteSpan input) {
    return view_as_text(input).find('\n') == std::string_view::npos;
  });
}

ByteSpan get_bgzf_eof_block() { return kEofBlock; }

}  // namespace fidelis
