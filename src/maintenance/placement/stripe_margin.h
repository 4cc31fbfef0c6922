#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace fidelis {

/// The machines that each hold a copy from which one slot's primary can be rebuilt.
using SlotMachines = std::vector<uint32_t>;

/// Returns the largest number of further machine losses that the stripe survives whichever
/// machines they hit, or -1 when it cannot be decoded now. `slots` has one element per slot,
/// parity included, and names at most 64 machines. With `alternative_slots`, each slot may be on
/// those machines instead, and the result is the least margin of all combinations.
int compute_margin(std::span<const SlotMachines> slots,
                   std::span<const SlotMachines> alternative_slots = {});

}  // namespace fidelis
