#pragma once

#include <cstdint>
#include <string>

namespace fidelis {

struct PlacementNode {
  uint32_t node_id = 0;
  std::string machine;
  /// Live, writable, and not on a drained machine.
  bool accepts_chunks = false;
  uint64_t available_bytes = 0;
  bool is_drained = false;
  /// The same for all nodes of a machine; empty without a label.
  std::string rack;
  /// Down and without a recorded chunk, as after its repair. Only a new stripe's width considers
  /// it.
  bool is_vacant = false;
};

}  // namespace fidelis
