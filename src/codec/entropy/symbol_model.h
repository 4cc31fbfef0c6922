#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "codec/entropy/bit_stream.h"

/// The entropy stage codes 16-bit symbols, each under one of 16 contexts. A symbol is its class in
/// unary and its offset within the class in binary; each context has its own class widths. In a
/// sparse context only non-zero symbols are coded so, and their positions are Rice-coded gaps.
namespace fidelis::codec {

constexpr unsigned kContextCount = 16;
/// The context of a lane that costs no bits and decodes to 0.
constexpr uint8_t kSkippedContext = 0x80;
constexpr unsigned kClassCount = 8;
/// Sparsity level 0 is dense. Contexts of the same higher level share a gap list.
constexpr unsigned kLevelCount = 8;
constexpr std::array<uint8_t, kLevelCount> kGapLowBitCounts = {0, 1, 2, 3, 4, 6, 8, 11};
/// Symbols below this can be renumbered by frequency.
constexpr unsigned kRankedSymbolCount = 256;
/// Renumbering only the symbols below this is several times faster.
constexpr unsigned kFewRankedSymbolCount = 32;
/// Classes of up to this width decode in byte lanes.
constexpr unsigned kMaxNarrowWidth = 7;
constexpr uint8_t kWideEntry = 0x80;

struct ContextCode {
  uint8_t level = 0;
  /// XORed with each symbol, so that a dominant symbol becomes 0. Below 16.
  uint8_t xor_mask = 0;
  /// Offset bits of each class but the last, which has 16. Each is below 16.
  std::array<uint8_t, kClassCount - 1> widths = {0, 1, 2, 4, 6, 8, 11};

  bool operator==(const ContextCode&) const = default;
};

/// The code of one kind of plane, as it is stored.
struct SymbolCode {
  std::array<ContextCode, kContextCount> contexts;
  /// The symbols that take ranks 1, 2, ...; the other non-zero ones follow in ascending order.
  std::vector<uint8_t> ranked_symbols;

  bool operator==(const SymbolCode&) const = default;
};

/// A SymbolCode with the lookup tables of the coder.
struct SymbolModel {
  explicit SymbolModel(SymbolCode symbol_code = {});

  SymbolCode code;
  bool has_xor_masks = false;
  /// Indexed by context; a level is stored as `1 << level`.
  alignas(16) std::array<uint8_t, kContextCount> level_bits{};
  alignas(16) std::array<uint8_t, kContextCount> xor_masks{};
  /// Indexed by `class * kContextCount + context`. A base is the first rank of its class.
  alignas(64) std::array<uint8_t, kClassCount * kContextCount> widths{};
  std::array<uint16_t, kClassCount * kContextCount> bases{};
  std::array<uint8_t, kClassCount * kContextCount> base_low_bytes{};
  std::array<uint8_t, kClassCount * kContextCount> base_high_bytes{};
  /// The width plus 16 times the base's high byte, or kWideEntry if they do not fit.
  std::array<uint8_t, kClassCount * kContextCount> narrow_entries{};
  /// 0, kFewRankedSymbolCount or kRankedSymbolCount. Higher symbols are their own rank.
  unsigned ranked_symbol_limit = 0;
  std::array<uint8_t, kRankedSymbolCount> rank_of_symbol{};
  std::array<uint8_t, kRankedSymbolCount> symbol_of_rank{};
};

/// The models of one field, indexed by stream; a field's codec numbers its kinds of planes.
class FieldModel {
 public:
  static constexpr unsigned kStreamCount = 24;

  /// Sets `reader`'s failure flag if the bits are invalid.
  static FieldModel parse_model(BitReader& reader);
  /// Returns the bytes that parse_model() would allocate.
  static size_t measure_tables(BitReader reader) {
    return std::popcount(reader.read_bits(kStreamCount)) * sizeof(SymbolModel);
  }
  void write_model(BitWriter& writer) const;

  void set_code(unsigned stream, const SymbolCode& code);
  /// A stream without a code has the default one.
  const SymbolModel& get_model(unsigned stream) const;

 private:
  /// 1 + the index into models_, or 0.
  std::array<uint8_t, kStreamCount> model_numbers_{};
  std::vector<SymbolModel> models_;
};

}  // namespace fidelis::codec
