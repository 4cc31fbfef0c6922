#pragma once

#include <algorithm>

#include "reed_solomon/reed_solomon.h"

namespace fidelis {

/// Returns the 3 parity chunks, each as long as the longest of the 1 to 17 `data_chunks`.
inline std::vector<Buffer> encode_parity(std::span<const ByteSpan> data_chunks) {
  const size_t size_bytes = std::ranges::max(data_chunks, {}, &ByteSpan::size).size();
  SlotDecoder encoder =
      SlotDecoder::create_parity_encoder(data_chunks.size(), size_bytes).take_value();
  for (uint32_t slot_index = 0; slot_index < data_chunks.size(); ++slot_index) {
    encoder.add_source(slot_index, data_chunks[slot_index]);
  }
  return encoder.get_targets();
}

}  // namespace fidelis
