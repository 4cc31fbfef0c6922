#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

/// Systematic Reed-Solomon over GF(2^8) with a Cauchy matrix. A stripe has k data slots, numbered
/// from 0, then 3 parity slots; any k slots determine the others. Byte i of a slot depends only on
/// byte i of the others, so any byte range decodes by itself. A slot that is shorter than the range
/// counts as padded with zeros.
namespace fidelis {

inline constexpr uint32_t kParitySlotCount = 3;
inline constexpr uint32_t kMaxDataSlotCount = 17;

/// Computes target slots from k source slots that arrive in any order and in any number of parts,
/// so memory is that of the targets alone. Not thread-safe.
class SlotDecoder {
 public:
  /// `size_bytes` is the length of the range to compute.
  /// Errors: kInvalidArgument unless `source_slots` are `data_slot_count` distinct slots and all
  /// slots are in the stripe.
  static Result<SlotDecoder> create_decoder(uint32_t data_slot_count,
                                            std::span<const uint32_t> source_slots,
                                            std::span<const uint32_t> target_slots,
                                            size_t size_bytes);
  /// Returns the decoder whose sources are the data slots and whose targets are the parity slots.
  static Result<SlotDecoder> create_parity_encoder(uint32_t data_slot_count, size_t size_bytes);

  /// Adds bytes of a source, at `offset` within the range. Add each byte once; those past the end
  /// of the range are ignored.
  void add_source(uint32_t slot_index, ByteSpan bytes, size_t offset = 0);

  /// In the order of `target_slots`. Complete once every source is added.
  const std::vector<Buffer>& get_targets() const { return targets_; }

 private:
  SlotDecoder() = default;

  std::vector<uint32_t> source_slots_;
  /// ISA-L's expansion of the coefficients, 32 bytes for each.
  Bytes tables_;
  std::vector<Buffer> targets_;
  size_t size_bytes_ = 0;
};

}  // namespace fidelis
