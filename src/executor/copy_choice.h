#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace fidelis {

/// The nodes of a chunk's primary and of its replica. 0 stands for a missing copy.
using CopyNodeIds = std::array<uint32_t, 2>;

/// Returns for each chunk whether to read its replica, so that the most chunks that any node serves
/// are as few as possible. The result depends only on the argument (journal/hdd-capacity.md).
std::vector<bool> choose_balanced_copies(std::span<const CopyNodeIds> chunks);

}  // namespace fidelis
