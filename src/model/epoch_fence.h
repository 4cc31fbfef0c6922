#pragma once

#include <compare>
#include <cstdint>
#include <optional>

namespace fidelis {

/// A node's latest known catalog epoch (docs/internals/catalog-protocol.md). It only increases.
struct EpochFence {
  uint32_t epoch_number = 0;
  /// The epoch has written a record, so its catalog has been restored.
  bool is_open = false;

  auto operator<=>(const EpochFence&) const = default;
};

/// Returns the fence after a claim of `epoch_number`, or nothing if the node refuses it. A node
/// grants each number once.
inline std::optional<EpochFence> apply_epoch_claim(EpochFence fence, uint32_t epoch_number) {
  if (epoch_number <= fence.epoch_number) return std::nullopt;
  return EpochFence{epoch_number, false};
}

/// Returns the fence after `epoch_number` writes a record, or nothing if the node refuses that.
/// Epoch 0 is never claimed or restored, so it leaves no fence.
inline std::optional<EpochFence> apply_record_write(EpochFence fence, uint32_t epoch_number) {
  if (epoch_number < fence.epoch_number) return std::nullopt;
  return EpochFence{epoch_number, epoch_number != 0};
}

}  // namespace fidelis
