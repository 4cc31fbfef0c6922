#include <gtest/gtest.h>
#include <zlib.h>

#include <algorithm>
#include <latch>
#include <random>
#include <thread>
#include <vector>

#include "codec/simd/dispatch.h"
#include "formats/deflate/cell_deflater.h"
#include "formats/deflate/huffman_code.h"
#include "formats/vcf/bcf_encoder.h"
#include "formats/vcf/bgzf_compressor.h"

namespace fidelis {
namespace {

using cell_deflate::CellDeflater;
using cell_deflate::Section;

constexpr int kRawWindowBits = -15;
constexpr int kGzipWindowBits = 31;

/// Expects one whole stream of at most 64 KiB.
Bytes inflate_with_zlib(ByteSpan input, int window_bits) {
  Bytes output(1 << 16);
  z_stream stream{.next_in = const_cast<uint8_t*>(input.data()),
                  .avail_in = static_cast<uInt>(input.size()),
                  .next_out = output.data(),
                  .avail_out = static_cast<uInt>(output.size())};
  EXPECT_EQ(inflateInit2(&stream, window_bits), Z_OK);
  EXPECT_EQ(inflate(&stream, Z_FINISH), Z_STREAM_END);
  EXPECT_EQ(stream.avail_in, 0U);
  output.resize(stream.total_out);
  inflateEnd(&stream);
  return output;
}

Bytes join_spans(const OutputBuffer& buffer) {
  Bytes bytes;
  for (const ByteSpan span : buffer.list_spans()) append_bytes(bytes, span);
  return bytes;
}

Bytes inflate_bgzf(const OutputBuffer& buffer) {
  const Bytes compressed = join_spans(buffer);
  Bytes bytes;
  for (ByteSpan blocks = compressed; !blocks.empty();) {
    const size_t block_size = load_unaligned<uint16_t>(&blocks[16]) + 1;
    append_bytes(bytes, inflate_with_zlib(blocks.first(block_size), kGzipWindowBits));
    blocks = blocks.subspan(block_size);
  }
  return bytes;
}

/// Returns a number below 2^`max_bit_count`, with a uniform magnitude.
size_t draw_size(std::mt19937& random, unsigned max_bit_count) {
  const size_t limit = size_t{1} << (random() % (max_bit_count + 1));
  return random() % limit;
}

/// Mixes noise, runs and copies from any distance.
Bytes draw_cells(std::mt19937& random, size_t size_bytes, size_t cell_size) {
  Bytes bytes;
  const unsigned value_bit_count = random() % 12;
  const unsigned length_bit_count = 1 + (random() % 15);
  while (bytes.size() < size_bytes) {
    const size_t distance = draw_size(random, 15) * cell_size;
    for (size_t count = 1 + draw_size(random, length_bit_count); count > 0; --count) {
      const bool is_copy = distance > 0 && distance <= bytes.size();
      bytes.push_back(is_copy ? bytes[bytes.size() - distance]
                              : draw_size(random, value_bit_count));
    }
  }
  bytes.resize(size_bytes);
  return bytes;
}

void append_test_record(uint32_t sample_count, const std::vector<Bytes>& fields, Bytes& output) {
  OutputHeader header;
  header.sample_names.resize(sample_count);
  OutputRecord record{.run_sample_counts = {sample_count}};
  for (const Bytes& cells : fields) {
    const auto value_count = static_cast<uint32_t>(cells.size() / sample_count);
    record.fields.push_back(
        {static_cast<int32_t>(value_count * 20), {ValueType::kInt8, value_count}});
    record.runs.push_back({cells.data()});
  }
  OutputBuffer buffer;
  ASSERT_TRUE(append_bcf_record(header, record, buffer));
  append_bytes(output, join_spans(buffer));
}

TEST(CellDeflater, RandomSectionsAreValidAndEqualOnEveryInstructionSet) {
  CellDeflater deflater;
  for (unsigned seed = 0; seed < 600; ++seed) {
    std::mt19937 random(seed);
    Bytes input;
    std::vector<Section> sections(1 + draw_size(random, 4));
    for (auto& [size_bytes, prefix_size, cell_size] : sections) {
      size_bytes = std::min(draw_size(random, 20), CellDeflater::kMaxInputBytes - input.size());
      prefix_size = std::min(draw_size(random, 3), size_bytes);
      cell_size = random() % 8 == 0 ? draw_size(random, 17) : random() % 13;
      append_bytes(input, draw_cells(random, size_bytes, cell_size));
    }
    Bytes padded = input;
    padded.resize(input.size() + cell_deflate::kInputPaddingBytes);
    padded.shrink_to_fit();
    const ByteSpan deflated = deflater.deflate_sections(padded.data(), sections);
    ASSERT_EQ(inflate_with_zlib(deflated, kRawWindowBits), input) << "seed=" << seed;
    const Bytes expected(deflated.begin(), deflated.end());
    const codec::SimdLevel level = codec::get_simd_level();
    codec::limit_simd_level(codec::SimdLevel::kBaseline);
    const ByteSpan scalar = deflater.deflate_sections(padded.data(), sections);
    codec::limit_simd_level(level);
    ASSERT_TRUE(std::ranges::equal(scalar, expected)) << "seed=" << seed;
  }
}

TEST(CellDeflater, ARunAfterCellsThatRarelyRepeatIsStillFound) {
  constexpr size_t kCellSize = 6;
  constexpr size_t kNoiseBytes = 2000 * kCellSize;
  constexpr size_t kSizeBytes = 5 * kNoiseBytes;
  std::mt19937 random(1);
  Bytes input(kSizeBytes + cell_deflate::kInputPaddingBytes);
  for (size_t index = 0; index < kSizeBytes; ++index)
    input[index] = index < kNoiseBytes ? random() : input[index - kCellSize];
  CellDeflater deflater;
  const Section section{kSizeBytes, 0, kCellSize};
  const ByteSpan deflated = deflater.deflate_sections(input.data(), {&section, 1});
  EXPECT_LT(deflated.size(), kNoiseBytes + 1000);
  input.resize(kSizeBytes);
  EXPECT_EQ(inflate_with_zlib(deflated, kRawWindowBits), input);
}

TEST(CellDeflater, SkewedCountsGetCompleteCodesWithinTheLimit) {
  for (unsigned seed = 0; seed < 2000; ++seed) {
    std::mt19937 random(seed);
    const uint32_t max_bit_count = seed % 2 == 0 ? 7 : 14;
    std::vector<uint32_t> counts(2 + (random() % (seed % 2 == 0 ? 18 : 285)));
    for (uint32_t& count : counts) count = draw_size(random, 16);
    std::vector<cell_deflate::Codeword> codewords(counts.size());
    cell_deflate::build_huffman_code(counts, max_bit_count, codewords);
    uint32_t kraft_sum = 0;
    for (size_t symbol = 0; symbol < counts.size(); ++symbol) {
      const uint32_t bit_count = codewords[symbol].bit_count;
      ASSERT_LE(bit_count, max_bit_count) << "seed=" << seed;
      ASSERT_TRUE(bit_count > 0 || counts[symbol] == 0) << "seed=" << seed;
      if (bit_count > 0) kraft_sum += 1U << (max_bit_count - bit_count);
    }
    ASSERT_EQ(kraft_sum, 1U << max_bit_count) << "seed=" << seed;
  }
}

TEST(BcfCompression, ZlibRestoresRecordsFromAnySpans) {
  for (unsigned seed = 0; seed < 40; ++seed) {
    std::mt19937 random(seed);
    const uint32_t sample_count = 390 + draw_size(random, 15);
    Bytes records;
    while (records.size() < 250'000) {
      std::vector<Bytes> fields(random() % 5);
      for (Bytes& cells : fields) {
        const size_t cell_size = draw_size(random, 5);
        cells = draw_cells(random, cell_size * sample_count, cell_size);
        if (seed % 8 == 0) std::ranges::generate(cells, std::ref(random));
      }
      append_test_record(sample_count, fields, records);
    }
    OutputBuffer input;
    for (ByteSpan remaining = records; !remaining.empty();) {
      const size_t size_bytes = std::min(draw_size(random, 12), remaining.size());
      input.append_reference(remaining.first(size_bytes));
      remaining = remaining.subspan(size_bytes);
    }
    ASSERT_EQ(inflate_bgzf(compress_bcf_records(input)), records) << "seed=" << seed;
  }
}

TEST(BcfCompression, SmallRecordsThatRepeatKeepTheirMatches) {
  std::mt19937 random(1);
  Bytes cells(4000);
  for (uint8_t& code : cells) code = 2 + (random() % 4);
  Bytes records;
  for (int index = 0; index < 200; ++index) append_test_record(2000, {cells}, records);
  OutputBuffer input;
  input.append_reference(records);
  EXPECT_EQ(compress_bcf_records(input).get_copied_size(),
            compress_bgzf(input, kDefaultCompressionLevel).get_copied_size());
}

/// Returns sample columns. Some are empty, and some longer than a match.
std::string draw_sample_text(std::mt19937& random, size_t size_bytes) {
  std::string text;
  while (text.size() < size_bytes) {
    const uint32_t depth = random() % 40;
    text += fmt::format("\t0/0:{0},0:{0}:{1}:0,{1},{2}", depth, 3 * depth, random() % 2000);
    if (random() % 200 == 0) text.append(draw_size(random, 10), random() % 2 == 0 ? '\t' : '7');
  }
  return text;
}

TEST(CellDeflater, ZlibRestoresText) {
  cell_deflate::CellDeflater deflater;
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    const size_t size_bytes = std::clamp<size_t>(draw_size(random, 17), 1, 0xffff);
    std::string text = draw_sample_text(random, size_bytes + cell_deflate::kInputPaddingBytes);
    if (seed % 3 == 0)
      std::ranges::generate(text, [&] { return '\t' + (random() % (1 + seed % 4)); });
    const ByteSpan input = view_as_bytes(text).first(size_bytes);
    const cell_deflate::Section section{size_bytes, 0, cell_deflate::kTextCellSize};
    ASSERT_EQ(
        inflate_with_zlib(deflater.deflate_sections(input.data(), {&section, 1}), kRawWindowBits),
        Bytes(input.begin(), input.end()))
        << "seed=" << seed;
  }
}

TEST(CellDeflater, LongCellsGetSeveralMatches) {
  std::mt19937 random(1);
  std::string text;
  while (text.size() < 60'000) {
    text += fmt::format("\t{}", random());
    for (int index = 0; index < 3; ++index) text += fmt::format(":{0},{0},{0},{0}", random());
    if (random() % 50 == 0) text += text.substr(text.size() / 2, 600);
  }
  const Bytes expected(text.begin(), text.end());
  text.append(cell_deflate::kInputPaddingBytes, '\0');
  CellDeflater deflater;
  const Section section{expected.size(), 0, cell_deflate::kTextCellSize};
  const ByteSpan deflated = deflater.deflate_sections(view_as_bytes(text).data(), {&section, 1});
  EXPECT_EQ(inflate_with_zlib(deflated, kRawWindowBits), expected);
  // Literals alone take 3.5 bits each.
  EXPECT_LT(deflated.size(), expected.size() / 4);
}

TEST(HeaderCompression, HashedAndNumberedNamesKeepTheirBytesAndSize) {
  std::mt19937_64 random(1);
  for (const bool is_hashed : {false, true}) {
    std::string text;
    for (int index = 0; index < 3000; ++index) text += fmt::format("##contig=<ID=c{}>\n", index);
    for (int index = 0; text.size() < 400'000; ++index)
      text += is_hashed ? fmt::format("\t{:016x}", random()) : fmt::format("\tS{:07}", index);
    OutputBuffer header;
    header.append_text(text + '\n');
    const OutputBuffer compressed = compress_header(header);
    EXPECT_EQ(inflate_bgzf(compressed), join_spans(header));
    EXPECT_LE(compressed.get_copied_size(),
              1.06 * compress_bgzf(header, kDefaultCompressionLevel).get_copied_size());
  }
}

TEST(Repetitions, KeepTheirBytesThroughCopiesAndCompression) {
  for (unsigned seed = 0; seed < 40; ++seed) {
    std::mt19937 random(seed);
    OutputBuffer input;
    Bytes expected;
    for (int index = 0; index < 8; ++index) {
      const std::string text = draw_sample_text(random, draw_size(random, 17));
      input.append_text(text);
      append_bytes(expected, view_as_bytes(text));
      Bytes pattern(seed % 2 == 0 ? 2 : draw_size(random, 13));
      std::ranges::generate(pattern, [&] { return random() % 2; });
      const size_t count = (random() % 200'000) / std::max<size_t>(pattern.size(), 1);
      input.append_repetitions(pattern, count);
      for (size_t repetition = 0; repetition < count; ++repetition) append_bytes(expected, pattern);
    }
    ASSERT_EQ(join_spans(input), expected) << "seed=" << seed;
    ASSERT_EQ(inflate_bgzf(compress_vcf_records(input)), expected) << "seed=" << seed;
    ASSERT_EQ(inflate_bgzf(compress_bgzf(input, seed % 3)), expected) << "seed=" << seed;
    OutputBuffer copy;
    for (const OutputBuffer::Piece& piece : input.list_pieces())
      copy.append_piece(piece, /*copies_bytes=*/true);
    ASSERT_EQ(join_spans(compress_vcf_records(copy)), join_spans(compress_vcf_records(input)));
  }
}

/// ISA-L's igzip hashes the address of its state in place of the bytes at offset 2 of a block. That
/// changes the output if those bytes recur, and the address selects their entry of the hash table.
TEST(Bgzf, CompressesEqualInputToEqualBytesInEveryThread) {
  constexpr int kThreadCount = 8;
  constexpr int kInputCount = 2000;
  for (const int level : {1, kDefaultCompressionLevel}) {
    std::vector<Bytes> outputs(kThreadCount);
    // While all threads exist, their compressors have different addresses.
    std::latch completion(kThreadCount);
    std::vector<std::jthread> threads;
    threads.reserve(kThreadCount);
    for (Bytes& output : outputs) {
      threads.emplace_back([&] {
        for (int index = 0; index < kInputCount; ++index) {
          OutputBuffer input;
          for (int count = 0; count < 5; ++count) {
            input.append_text(
                fmt::format("{}{}\t{}\tA\tC\t.\tPASS\t0/1\n", count + 10, index, index));
          }
          append_bytes(output, join_spans(compress_bgzf(input, level)));
        }
        completion.arrive_and_wait();
      });
    }
    threads.clear();
    EXPECT_EQ(std::ranges::count(outputs, outputs[0]), kThreadCount) << "level=" << level;
  }
}

}  // namespace
}  // namespace fidelis
