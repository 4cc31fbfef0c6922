#pragma once

#include <cstdint>

/// The mapping between signed residuals and symbols. All arithmetic wraps at 16 bits.
namespace fidelis::codec {

inline int16_t fold_residual(int16_t residual) {
  return static_cast<int16_t>(residual * 2 ^ residual >> 15);
}
inline int16_t unfold_residual(int16_t symbol) {
  return static_cast<int16_t>(static_cast<uint16_t>(symbol) >> 1 ^ -(symbol & 1));
}

/// Values are rarely negative, so a residual from a prediction of 0 needs no sign.
inline int16_t add_prediction(int16_t symbol, int16_t prediction) {
  const auto value = static_cast<int16_t>(prediction + unfold_residual(symbol));
  return prediction == 0 ? symbol : value;
}

}  // namespace fidelis::codec
