#pragma once

#include <cstdint>

namespace fidelis {

/// Sixteen bytes with element-wise operators. Every supported CPU has registers of this size, so
/// the output loops need no run-time dispatch.
using ByteVector = uint8_t __attribute__((vector_size(16)));

}  // namespace fidelis
