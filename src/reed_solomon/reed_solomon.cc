#include "reed_solomon/reed_solomon.h"

#include <fmt/format.h>
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <cstring>
#include <numeric>

namespace fidelis {
namespace {

constexpr size_t kTableBytesPerCoefficient = 32;
/// Keeps the targets in the L2 cache between sources, and every length within ISA-L's `int`.
constexpr size_t kStepBytes = 64 << 10;

/// Returns one row per target: its coefficients over the sources.
Result<Bytes> compute_coefficients(uint32_t data_slot_count, std::span<const uint32_t> source_slots,
                                   std::span<const uint32_t> target_slots) {
  const size_t width = data_slot_count;
  Bytes generator((width + kParitySlotCount) * width);
  gf_gen_cauchy1_matrix(generator.data(), static_cast<int>(width + kParitySlotCount),
                        static_cast<int>(width));

  Bytes source_rows(width * width);
  for (size_t row = 0; row < width; ++row) {
    std::memcpy(&source_rows[row * width], &generator[source_slots[row] * width], width);
  }
  Bytes inverse(width * width);
  if (gf_invert_matrix(source_rows.data(), inverse.data(), static_cast<int>(width)) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "source_slots=[{}] are not distinct",
                      fmt::join(source_slots, ","));
  }

  // Each target's generator row times the inverse. Not with gf_mul(), which a statically linked
  // OpenSSL also defines.
  std::vector<uint8_t*> inverse_rows;
  for (size_t row = 0; row < width; ++row) inverse_rows.push_back(&inverse[row * width]);
  Bytes coefficients(target_slots.size() * width);
  Bytes tables(width * kTableBytesPerCoefficient);
  const auto count = static_cast<int>(width);
  for (size_t row = 0; row < target_slots.size(); ++row) {
    uint8_t* product = &coefficients[row * width];
    ec_init_tables(count, 1, &generator[target_slots[row] * width], tables.data());
    ec_encode_data(count, count, 1, tables.data(), inverse_rows.data(), &product);
  }
  return coefficients;
}

}  // namespace

Result<SlotDecoder> SlotDecoder::create_decoder(uint32_t data_slot_count,
                                                std::span<const uint32_t> source_slots,
                                                std::span<const uint32_t> target_slots,
                                                size_t size_bytes) {
  const auto is_in_stripe = [&](uint32_t slot) {
    return slot < data_slot_count + kParitySlotCount;
  };
  if (data_slot_count == 0 || data_slot_count > kMaxDataSlotCount ||
      source_slots.size() != data_slot_count || target_slots.empty() ||
      !std::ranges::all_of(source_slots, is_in_stripe) ||
      !std::ranges::all_of(target_slots, is_in_stripe)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot decode target_slots=[{}] from source_slots=[{}]: data_slot_count={}",
                      fmt::join(target_slots, ","), fmt::join(source_slots, ","), data_slot_count);
  }
  Bytes coefficients =
      FIDELIS_TRY(compute_coefficients(data_slot_count, source_slots, target_slots));

  SlotDecoder decoder;
  decoder.source_slots_.assign(source_slots.begin(), source_slots.end());
  decoder.size_bytes_ = size_bytes;
  decoder.tables_.resize(coefficients.size() * kTableBytesPerCoefficient);
  ec_init_tables(static_cast<int>(data_slot_count), static_cast<int>(target_slots.size()),
                 coefficients.data(), decoder.tables_.data());
  for (size_t index = 0; index < target_slots.size(); ++index) {
    std::ranges::fill(decoder.targets_.emplace_back(Buffer::allocate(size_bytes)), 0);
  }
  return decoder;
}

Result<SlotDecoder> SlotDecoder::create_parity_encoder(uint32_t data_slot_count,
                                                       size_t size_bytes) {
  std::vector<uint32_t> slots(data_slot_count + kParitySlotCount);
  std::iota(slots.begin(), slots.end(), 0);
  return create_decoder(data_slot_count, std::span(slots).first(data_slot_count),
                        std::span(slots).last(kParitySlotCount), size_bytes);
}

void SlotDecoder::add_source(uint32_t slot_index, ByteSpan bytes, size_t offset) {
  const auto source = std::ranges::find(source_slots_, slot_index);
  FIDELIS_CHECK(source != source_slots_.end());
  const size_t end = std::min(size_bytes_, offset + bytes.size());
  std::vector<uint8_t*> outputs(targets_.size());
  for (size_t position = offset; position < end; position += kStepBytes) {
    std::ranges::transform(targets_, outputs.begin(),
                           [&](const Buffer& target) { return target.data() + position; });
    ec_encode_data_update(static_cast<int>(std::min(kStepBytes, end - position)),
                          static_cast<int>(source_slots_.size()), static_cast<int>(outputs.size()),
                          static_cast<int>(source - source_slots_.begin()), tables_.data(),
                          const_cast<uint8_t*>(bytes.data()) + (position - offset), outputs.data());
  }
}

}  // namespace fidelis
