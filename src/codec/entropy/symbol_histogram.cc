#include "codec/entropy/symbol_histogram.h"

#include <numeric>

#include "codec/simd/plane.h"

namespace fidelis::codec {
namespace {

using Bins = SymbolHistogram::Bins;
using Widths = decltype(ContextCode::widths);

constexpr uint32_t kSymbolLimit = 1U << 16;
/// Costs and counts have this many fractional bits.
constexpr unsigned kFractionBitCount = 8;

/// The base-2 logarithm of the width of the bin of `symbol`, which is not ranked.
unsigned get_bin_shift(uint32_t symbol) { return std::bit_width(symbol) - 4; }

[[gnu::always_inline]] inline unsigned get_bin(uint32_t symbol) {
  // A float's exponent and first 3 fraction bits number the eighths of octaves, and vectorize.
  const auto get_eighth = [](int32_t value) {
    return std::bit_cast<uint32_t>(static_cast<float>(value)) >> 20;
  };
  const unsigned bin = kRankedSymbolCount + get_eighth(static_cast<int32_t>(symbol)) -
                       get_eighth(kRankedSymbolCount);
  return symbol < kRankedSymbolCount ? symbol : bin;
}

/// The distribution of the symbols that are coded with classes.
class Distribution {
 public:
  Distribution(const Bins& bins, uint32_t first_symbol) : first_symbol_(first_symbol) {
    for (size_t bin = bins.size(); bin-- > 0;) tails_[bin] = tails_[bin + 1] + bins[bin];
  }

  /// Gives each class about half of the symbols that the classes before it leave.
  Widths fit_widths_greedily() const {
    Widths widths;
    uint32_t base = first_symbol_;
    unsigned width = 0;
    for (uint8_t& class_width : widths) {
      const uint64_t tail = count_tail(base);
      width = tail == 0 ? std::min(width + 2, 15U) : 0;
      while (width < 15 &&
             count_tail(base + (1U << width)) + count_tail(base + (2U << width)) > tail) {
        ++width;
      }
      class_width = width;
      base += 1U << width;
    }
    return widths;
  }

  /// Coordinate descent over runs of adjacent widths.
  Widths refine_widths(Widths widths) const {
    uint64_t best_cost = compute_cost(widths);
    for (bool has_improved = true; has_improved;) {
      has_improved = false;
      for (unsigned move = 0; move < widths.size() * 6; ++move) {
        Widths candidate = widths;
        const size_t first = move / 6;
        const size_t run_lengths[] = {1, 2, widths.size()};
        const size_t end = std::min(first + run_lengths[move / 2 % 3], widths.size());
        for (size_t index = first; index < end; ++index) {
          candidate[index] = std::clamp(candidate[index] + (move % 2 == 0 ? 1 : -1), 0, 15);
        }
        const uint64_t cost = compute_cost(candidate);
        if (cost >= best_cost) continue;
        widths = candidate;
        best_cost = cost;
        has_improved = true;
      }
    }
    return widths;
  }

  uint64_t compute_cost(const Widths& widths) const {
    uint64_t cost = 0;
    uint32_t base = first_symbol_;
    uint64_t tail = count_tail(base);
    for (unsigned index = 0; index < widths.size(); ++index) {
      base += 1U << widths[index];
      const uint64_t next_tail = count_tail(base);
      cost += (tail - next_tail) * (index + 1 + widths[index]);
      tail = next_tail;
    }
    return cost + tail * (kClassCount + 16);
  }

 private:
  /// The number of symbols that are at least `symbol`, interpolated within a bin.
  uint64_t count_tail(uint32_t symbol) const {
    if (symbol >= kSymbolLimit) return 0;
    const unsigned bin = get_bin(symbol);
    const uint64_t tail = uint64_t{tails_[bin]} << kFractionBitCount;
    if (symbol < kRankedSymbolCount) return tail;
    const unsigned shift = get_bin_shift(symbol);
    const uint64_t bin_count = uint64_t{tails_[bin] - tails_[bin + 1]} << kFractionBitCount;
    return tail - (bin_count * (symbol & get_low_mask(shift)) >> shift);
  }

  uint32_t first_symbol_;
  std::array<uint32_t, SymbolHistogram::kBinCount + 1> tails_{};
};

struct ContextFit {
  ContextCode code;
  uint64_t cost = 0;
};

/// Returns the cheapest sparse level and the cost of its gaps.
ContextFit fit_gap_level(uint64_t zero_count, uint64_t nonzero_count) {
  ContextFit best{.cost = UINT64_MAX};
  // Half an unseen symbol keeps a small sample from choosing too sparse a level.
  const uint64_t gap_count = (nonzero_count << kFractionBitCount) + (1U << (kFractionBitCount - 1));
  for (unsigned level = 1; level < kLevelCount; ++level) {
    const unsigned low_bit_count = kGapLowBitCounts[level];
    // Truncation shortens a quotient by (1 - 2^-low_bit_count) / 2 on average.
    const uint64_t cost = gap_count * low_bit_count + gap_count / 2 +
                          (((zero_count << kFractionBitCount) + gap_count / 2) >> low_bit_count);
    if (cost < best.cost) best = {{.level = static_cast<uint8_t>(level)}, cost};
  }
  return best;
}

ContextFit fit_classes(const Bins& bins, ContextFit fit, FitEffort effort) {
  const Distribution distribution(bins, fit.code.level != 0);
  fit.code.widths = distribution.fit_widths_greedily();
  if (effort == FitEffort::kThorough) fit.code.widths = distribution.refine_widths(fit.code.widths);
  fit.cost += distribution.compute_cost(fit.code.widths);
  return fit;
}

uint64_t sum_bins(const Bins& bins) { return std::accumulate(bins.begin(), bins.end(), 0U); }

ContextFit fit_context(const Bins& bins, FitEffort effort) {
  const uint64_t total_count = sum_bins(bins);
  if (total_count == 0) return {};
  const ContextFit dense = fit_classes(bins, {}, effort);
  if (uint64_t{bins[0]} * 2 <= total_count) return dense;
  const ContextFit sparse =
      fit_classes(bins, fit_gap_level(bins[0], total_count - bins[0]), effort);
  // A gap decodes several times slower than a dense symbol, so it has to save a quarter of a bit.
  const uint64_t margin = (total_count - bins[0]) << (kFractionBitCount - 2);
  return sparse.cost + margin < dense.cost ? sparse : dense;
}

/// Applies and returns the mask that turns a symbol with a two-thirds majority into 0.
uint8_t apply_xor_mask(Bins& bins) {
  const unsigned mask = std::max_element(bins.begin(), bins.begin() + 16) - bins.begin();
  if (mask == 0 || uint64_t{bins[mask]} * 3 <= sum_bins(bins) * 2) return 0;
  for (unsigned symbol = 0; symbol < kRankedSymbolCount; ++symbol) {
    if (symbol < (symbol ^ mask)) std::swap(bins[symbol], bins[symbol ^ mask]);
  }
  return mask;
}

using ContextBins = std::array<Bins, kContextCount>;

/// Returns the cost, and sets the levels and widths of `code`.
uint64_t fit_contexts(const ContextBins& counts, FitEffort effort, SymbolCode& code) {
  uint64_t cost = uint64_t{code.ranked_symbols.size()} * 8 << kFractionBitCount;
  for (unsigned context = 0; context < kContextCount; ++context) {
    const ContextFit fit = fit_context(counts[context], effort);
    code.contexts[context].level = fit.code.level;
    code.contexts[context].widths = fit.code.widths;
    cost += fit.cost;
  }
  return cost;
}

/// Orders the non-zero symbols below `limit` that are frequent enough to pay for their entry in the
/// code.
std::vector<uint8_t> rank_symbols(const ContextBins& counts, unsigned limit) {
  constexpr uint64_t kMinCount = 16;
  std::array<uint64_t, kRankedSymbolCount> totals{};
  std::vector<uint8_t> symbols;
  for (unsigned symbol = 1; symbol < limit; ++symbol) {
    for (const Bins& bins : counts) totals[symbol] += bins[symbol];
    if (totals[symbol] >= kMinCount) symbols.push_back(symbol);
  }
  std::ranges::sort(symbols, std::greater(),
                    [&](uint8_t symbol) { return std::pair(totals[symbol], -symbol); });
  return symbols;
}

ContextBins renumber_symbols(const ContextBins& counts, const SymbolModel& model) {
  ContextBins renumbered = counts;
  for (unsigned context = 0; context < kContextCount; ++context) {
    for (unsigned symbol = 0; symbol < kRankedSymbolCount; ++symbol) {
      renumbered[context][model.rank_of_symbol[symbol]] = counts[context][symbol];
    }
  }
  return renumbered;
}

}  // namespace

void SymbolHistogram::add_symbols(const uint8_t* contexts, const int16_t* symbols, size_t count) {
  const Plane<uint16_t> index_plane(count);
  run_vectorized([=, indexes = index_plane.data(), counts = counts_.data()] {
    visit_lanes(count, [=](size_t lane) {
      const auto context = std::min<uint16_t>(contexts[lane], kContextCount);
      indexes[lane] = context * kBinCount + get_bin(static_cast<uint16_t>(symbols[lane]));
    });
    // Runs of equal lanes are common, and would serialize on one counter.
    constexpr size_t kRunLength = 16;
    size_t lane = 0;
    for (; lane + kRunLength < count; lane += kRunLength) {
      if (std::memcmp(indexes + lane, indexes + lane + 1, kRunLength * sizeof(*indexes)) == 0) {
        counts[indexes[lane]] += kRunLength;
        continue;
      }
      for (const uint16_t index : std::span(indexes + lane, kRunLength)) ++counts[index];
    }
    for (; lane < count; ++lane) ++counts[indexes[lane]];
  });
}

SymbolCode SymbolHistogram::fit_code(FitEffort effort) const {
  ContextBins counts;
  SymbolCode code;
  for (unsigned context = 0; context < kContextCount; ++context) {
    std::copy_n(&counts_[size_t{context} * kBinCount], kBinCount, counts[context].begin());
    code.contexts[context].xor_mask = apply_xor_mask(counts[context]);
  }
  uint64_t cost = fit_contexts(counts, effort, code);
  if (effort == FitEffort::kFast) return code;
  for (const unsigned limit : {kFewRankedSymbolCount, kRankedSymbolCount}) {
    SymbolCode ranked_code = code;
    ranked_code.ranked_symbols = rank_symbols(counts, limit);
    if (ranked_code.ranked_symbols.size() == code.ranked_symbols.size()) continue;
    const uint64_t ranked_cost =
        fit_contexts(renumber_symbols(counts, SymbolModel(ranked_code)), effort, ranked_code);
    // Ranks slow decoding, so they have to save 1.5%, and ranking all symbols 3% more.
    if (ranked_cost + cost / (limit == kRankedSymbolCount ? 32 : 64) >= cost) continue;
    code = std::move(ranked_code);
    cost = ranked_cost;
  }
  return code;
}

SymbolHistogram& FieldHistogram::get_histogram(unsigned stream) {
  if (!histograms_[stream]) histograms_[stream] = std::make_unique<SymbolHistogram>();
  return *histograms_[stream];
}

FieldModel FieldHistogram::fit_model(FitEffort effort) const {
  FieldModel model;
  for (unsigned stream = 0; stream < histograms_.size(); ++stream) {
    if (!histograms_[stream]) continue;
    const SymbolCode code = histograms_[stream]->fit_code(effort);
    if (code != SymbolCode{}) model.set_code(stream, code);
  }
  return model;
}

}  // namespace fidelis::codec
