#include "codec/entropy/symbol_model.h"

#include <bitset>

namespace fidelis::codec {
namespace {

constexpr unsigned kMaxWidth = 15;

void write_context_code(const ContextCode& code, BitWriter& writer) {
  const bool is_default = code == ContextCode{};
  writer.write_bits(!is_default, 1);
  if (is_default) return;
  writer.write_bits(code.level, 3);
  writer.write_gamma(code.xor_mask);
  int previous_width = 0;
  for (const int width : code.widths) {
    writer.write_gamma(encode_zigzag(width - previous_width));
    previous_width = width;
  }
}

ContextCode parse_context_code(BitReader& reader) {
  ContextCode code;
  if (reader.read_bits(1) == 0) return code;
  code.level = reader.read_bits(3);
  code.xor_mask = reader.read_gamma() % 16;
  int64_t previous_width = 0;
  for (uint8_t& width : code.widths) {
    previous_width = width = (previous_width + decode_zigzag(reader.read_gamma())) & kMaxWidth;
  }
  return code;
}

SymbolCode parse_symbol_code(BitReader& reader) {
  SymbolCode code;
  for (ContextCode& context : code.contexts) context = parse_context_code(reader);
  std::bitset<kRankedSymbolCount> is_ranked(1);
  for (uint32_t count = reader.read_gamma(); count > 0 && !reader.has_failed(); --count) {
    const uint64_t symbol = reader.read_bits(8);
    if (is_ranked[symbol]) reader.set_failed();
    is_ranked[symbol] = true;
    code.ranked_symbols.push_back(symbol);
  }
  return reader.has_failed() ? SymbolCode{} : code;
}

}  // namespace

SymbolModel::SymbolModel(SymbolCode symbol_code) : code(std::move(symbol_code)) {
  for (unsigned context = 0; context < kContextCount; ++context) {
    const ContextCode& context_code = code.contexts[context];
    level_bits[context] = 1U << context_code.level;
    xor_masks[context] = context_code.xor_mask;
    has_xor_masks |= context_code.xor_mask != 0;
    uint32_t base = context_code.level != 0;
    for (unsigned index = 0; index < kClassCount; ++index) {
      const unsigned width = index + 1 < kClassCount ? context_code.widths[index] : 16;
      const unsigned entry = index * kContextCount + context;
      widths[entry] = width;
      bases[entry] = std::min<uint32_t>(base, UINT16_MAX);
      base_low_bytes[entry] = bases[entry] & 0xff;
      base_high_bytes[entry] = bases[entry] >> 8;
      const bool is_narrow = width <= kMaxNarrowWidth && base_high_bytes[entry] * 16 < kWideEntry;
      narrow_entries[entry] = is_narrow ? width + base_high_bytes[entry] * 16 : kWideEntry;
      base += 1U << width;
    }
  }
  if (code.ranked_symbols.empty()) return;
  ranked_symbol_limit = std::ranges::max(code.ranked_symbols) < kFewRankedSymbolCount
                            ? kFewRankedSymbolCount
                            : kRankedSymbolCount;
  unsigned rank = 0;
  const auto add_symbol = [&](uint8_t symbol) {
    if (rank_of_symbol[symbol] != 0) return;
    rank_of_symbol[symbol] = ++rank;
    symbol_of_rank[rank] = symbol;
  };
  for (const uint8_t symbol : code.ranked_symbols) add_symbol(symbol);
  for (unsigned symbol = 1; symbol < kRankedSymbolCount; ++symbol) add_symbol(symbol);
}

FieldModel FieldModel::parse_model(BitReader& reader) {
  FieldModel model;
  const uint64_t stream_mask = reader.read_bits(kStreamCount);
  model.models_.reserve(std::popcount(stream_mask));
  for (unsigned stream = 0; stream < kStreamCount; ++stream) {
    if ((stream_mask >> stream & 1) != 0) model.set_code(stream, parse_symbol_code(reader));
  }
  return model;
}

void FieldModel::write_model(BitWriter& writer) const {
  for (const uint8_t number : model_numbers_) writer.write_bits(number != 0, 1);
  for (const uint8_t number : model_numbers_) {
    if (number == 0) continue;
    const SymbolCode& code = models_[number - 1].code;
    for (const ContextCode& context : code.contexts) write_context_code(context, writer);
    writer.write_gamma(code.ranked_symbols.size());
    for (const uint8_t symbol : code.ranked_symbols) writer.write_bits(symbol, 8);
  }
}

void FieldModel::set_code(unsigned stream, const SymbolCode& code) {
  models_.emplace_back(code);
  model_numbers_[stream] = models_.size();
}

const SymbolModel& FieldModel::get_model(unsigned stream) const {
  static const SymbolModel default_model;
  return model_numbers_[stream] == 0 ? default_model : models_[model_numbers_[stream] - 1];
}

}  // namespace fidelis::codec
