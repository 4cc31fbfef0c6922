#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "codec/entropy/symbol_model.h"

namespace fidelis::codec {

/// kFast is for intermediate blocks, kThorough for stored chunks.
enum class FitEffort : uint8_t { kFast, kThorough };

/// Counts the symbols of one stream and fits a code to them, in integer arithmetic.
class SymbolHistogram {
 public:
  /// Exact below kRankedSymbolCount, then 8 bins per octave.
  static constexpr unsigned kBinCount = kRankedSymbolCount + 64;
  using Bins = std::array<uint32_t, kBinCount>;

  void add_symbols(const uint8_t* contexts, const int16_t* symbols, size_t count);
  SymbolCode fit_code(FitEffort effort) const;

 private:
  /// The bins of each context, and then those that absorb skipped lanes.
  std::array<uint32_t, size_t{kContextCount + 1} * kBinCount> counts_{};
};

/// The histograms of one field, created on first use.
class FieldHistogram {
 public:
  SymbolHistogram& get_histogram(unsigned stream);
  FieldModel fit_model(FitEffort effort) const;

 private:
  std::array<std::unique_ptr<SymbolHistogram>, FieldModel::kStreamCount> histograms_;
};

}  // namespace fidelis::codec
