#include "vcf/input/deflate_tables.h"

#include <algorithm>
#include <utility>

namespace fidelis {
namespace {

using codec::BitReader;
using codec::get_low_mask;
using Codeword = HuffmanCode::Codeword;

constexpr unsigned kEndOfBlockSymbol = 256;
constexpr unsigned kMaxLengthSymbolCount = 286;
constexpr unsigned kMaxDistanceSymbolCount = 30;

/// The values of a length or distance symbol.
struct ValueRange {
  unsigned base;
  unsigned extra_bit_count;

  /// Takes the extra bits that follow the first `bit_count` of `bits`, and adds to that count.
  unsigned read_value(uint64_t bits, unsigned& bit_count) const {
    return base + (bits >> std::exchange(bit_count, bit_count + extra_bit_count) &
                   get_low_mask(extra_bit_count));
  }
};

ValueRange get_lengths(unsigned symbol) {
  if (symbol == kMaxLengthSymbolCount - 1) return {258, 0};
  const unsigned index = symbol - kEndOfBlockSymbol - 1;
  const unsigned extra_bit_count = std::max(index / 4, 1U) - 1;
  return {3 + ((index - extra_bit_count * 4) << extra_bit_count), extra_bit_count};
}

ValueRange get_distances(unsigned symbol) {
  const unsigned extra_bit_count = std::max(symbol / 2, 1U) - 1;
  return {1 + ((symbol - extra_bit_count * 2) << extra_bit_count), extra_bit_count};
}

/// Sets the entry of each codeword that fits an index of `entries` to `make_entry(codeword)`, and
/// the others to their default.
template <typename Entry, size_t kSize, typename EntryMaker>
void fill_entries(const HuffmanCode& code, std::array<Entry, kSize>& entries,
                  EntryMaker make_entry) {
  entries[0] = {};
  for (unsigned bit_count = 1, size = 1; size < kSize; ++bit_count, size *= 2) {
    std::copy_n(entries.begin(), size, entries.begin() + size);
    code.visit_codewords(bit_count,
                         [&](Codeword codeword) { entries[codeword.bits] = make_entry(codeword); });
  }
}

/// Reads the run-length coded bit counts of both codes, after the three counts of the header.
bool read_bit_counts(BitReader& reader, unsigned header_symbol_count,
                     std::span<uint8_t> bit_counts) {
  constexpr uint8_t kOrder[] = {16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15};
  constexpr unsigned kRepeatSymbol = 16;
  constexpr ValueRange kRunLengths[] = {{3, 2}, {3, 3}, {11, 7}};
  std::array<uint8_t, std::size(kOrder)> header_bit_counts{};
  for (const uint8_t symbol : std::span(kOrder, header_symbol_count))
    header_bit_counts[symbol] = reader.read_bits(3);
  HuffmanCode code;
  if (!code.assign_bit_counts(header_bit_counts)) return false;
  std::array<std::array<uint8_t, 2>, 128> entries;
  fill_entries(code, entries, [](Codeword codeword) {
    return std::array{static_cast<uint8_t>(codeword.symbol),
                      static_cast<uint8_t>(codeword.bit_count)};
  });
  for (size_t index = 0; index < bit_counts.size();) {
    const auto [symbol, bit_count] =
        entries[codec::load_bits(reader.get_bytes(), reader.get_position()) % entries.size()];
    reader.set_position(reader.get_position() + bit_count);
    if (symbol < kRepeatSymbol) {
      bit_counts[index++] = symbol;
      continue;
    }
    const ValueRange lengths = kRunLengths[symbol - kRepeatSymbol];
    const size_t count = lengths.base + reader.read_bits(lengths.extra_bit_count);
    if (count > bit_counts.size() - index || (symbol == kRepeatSymbol && index == 0)) return false;
    std::fill_n(&bit_counts[index], count, symbol == kRepeatSymbol ? bit_counts[index - 1] : 0);
    index += count;
  }
  return !reader.has_failed();
}

}  // namespace

bool DeflateTables::read_codes(BitReader& reader) {
  const size_t length_symbol_count = reader.read_bits(5) + kEndOfBlockSymbol + 1;
  const size_t distance_symbol_count = reader.read_bits(5) + 1;
  const unsigned header_symbol_count = reader.read_bits(4) + 4;
  if (length_symbol_count > kMaxLengthSymbolCount ||
      distance_symbol_count > kMaxDistanceSymbolCount) {
    return false;
  }
  std::array<uint8_t, kMaxLengthSymbolCount + kMaxDistanceSymbolCount> storage;
  const std::span bit_counts(storage.data(), length_symbol_count + distance_symbol_count);
  if (!read_bit_counts(reader, header_symbol_count, bit_counts) ||
      !length_code_.assign_bit_counts(bit_counts.first(length_symbol_count)) ||
      !distance_code_.assign_bit_counts(bit_counts.last(distance_symbol_count))) {
    return false;
  }
  fill_literal_entries();
  fill_length_entries();
  fill_distance_entries();
  return true;
}

void DeflateTables::fill_literal_entries() {
  fill_entries(length_code_, literal_entries_, [](Codeword codeword) {
    const unsigned entry = codeword.symbol << 8 | kLiteralFlag | codeword.bit_count;
    return static_cast<LiteralEntry>(codeword.symbol < kEndOfBlockSymbol ? entry : 0);
  });
}

void DeflateTables::fill_length_entries() {
  std::array<Codeword, kMaxLengthSymbolCount - kEndOfBlockSymbol> matches;
  size_t match_count = 0;
  fill_entries(length_code_, length_entries_, [&](Codeword codeword) {
    if (codeword.symbol > kEndOfBlockSymbol) matches[match_count++] = codeword;
    if (codeword.symbol >= kEndOfBlockSymbol) return LengthEntry();
    return LengthEntry{static_cast<uint8_t>(codeword.bit_count),
                       static_cast<uint8_t>(codeword.symbol), 1};
  });
  for (const Codeword& codeword : std::span(matches).first(match_count)) {
    const ValueRange lengths = get_lengths(codeword.symbol);
    if (lengths.base > kMaxShortLength) continue;
    for (size_t index = codeword.bits; index < length_entries_.size();
         index += size_t{1} << codeword.bit_count) {
      unsigned bit_count = codeword.bit_count;
      const unsigned length = lengths.read_value(index, bit_count);
      if (bit_count > kLengthBitCount || length > kMaxShortLength) continue;
      length_entries_[index] = {static_cast<uint8_t>(bit_count), 0, static_cast<uint8_t>(length),
                                0};
    }
  }
}

void DeflateTables::fill_distance_entries() {
  fill_entries(distance_code_, distance_entries_, [](Codeword codeword) {
    const ValueRange distances = get_distances(codeword.symbol);
    return DistanceEntry{static_cast<uint8_t>(codeword.bit_count + distances.extra_bit_count),
                         static_cast<uint8_t>(codeword.bit_count),
                         static_cast<uint16_t>(distances.base)};
  });
  distance_entries_[kUnitDistanceIndex] = {};
}

DeflateToken DeflateTables::decode_token(uint64_t bits) const {
  const Codeword first = length_code_.decode_codeword(bits);
  DeflateToken token{.length = first.symbol != kEndOfBlockSymbol,
                     .literal = static_cast<uint8_t>(first.symbol),
                     .bit_count = first.bit_count};
  if (first.symbol <= kEndOfBlockSymbol) return token;
  token.length = get_lengths(first.symbol).read_value(bits, token.bit_count);
  const Codeword second = distance_code_.decode_codeword(bits >> token.bit_count);
  token.bit_count += second.bit_count;
  token.distance = get_distances(second.symbol).read_value(bits, token.bit_count);
  return token;
}

}  // namespace fidelis
