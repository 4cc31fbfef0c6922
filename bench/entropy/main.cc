// Compares the tile codec's entropy stage with zstd and with the order-0 bound, on planes of
// geometrically distributed symbols.
#include <fmt/format.h>

#include <chrono>
#include <cmath>
#include <map>
#include <random>

#include "base/compression.h"
#include "codec/entropy/symbol_coder.h"
#include "codec/entropy/symbol_histogram.h"
#include "codec/simd/plane.h"

namespace fidelis::codec {
namespace {

/// As in a position-major unit.
constexpr size_t kPlaneSize = size_t{1} << 14;
/// Enough planes that the branch predictor cannot learn them.
constexpr size_t kPlaneCount = 64;
constexpr size_t kSymbolCount = kPlaneSize * kPlaneCount;

/// Prints the size of `planes` and the best of several times for decoding them all.
template <typename Decoder>
void print_result(std::string_view name, const std::vector<Buffer>& planes, Decoder decode) {
  size_t size_bytes = 0;
  for (const Buffer& plane : planes) size_bytes += plane.size();
  std::chrono::duration<double, std::nano> best_time = std::chrono::hours(1);
  for (int round = 0; round < 40; ++round) {
    const auto start = std::chrono::steady_clock::now();
    for (const Buffer& plane : planes) decode(plane);
    best_time = std::min<decltype(best_time)>(best_time, std::chrono::steady_clock::now() - start);
  }
  fmt::print("  {:9}{:7.3f} bits{:7.2f} G symbols/s\n", name, 8.0 * size_bytes / kSymbolCount,
             kSymbolCount / best_time.count());
}

void measure_zstd(const Plane<int16_t>& symbols) {
  std::vector<Buffer> planes;
  for (size_t first = 0; first < kSymbolCount; first += kPlaneSize) {
    planes.push_back(
        Buffer::copy_from(compress_zstd(Bytes(&symbols[first], &symbols[first + kPlaneSize]), 1)));
  }
  print_result("zstd -1", planes, [](const Buffer& plane) {
    FIDELIS_CHECK(decompress_zstd(plane.get_span(), kPlaneSize).is_ok());
  });
}

void measure_class_code(const Plane<int16_t>& symbols) {
  const Plane<uint8_t> contexts(kSymbolCount, 0);
  SymbolHistogram histogram;
  histogram.add_symbols(contexts.data(), symbols.data(), kSymbolCount);
  const SymbolModel model(histogram.fit_code(FitEffort::kThorough));
  std::vector<Buffer> planes;
  for (size_t first = 0; first < kSymbolCount; first += kPlaneSize) {
    BitWriter writer;
    encode_symbols(model, contexts.data(), &symbols[first], kPlaneSize, writer);
    planes.push_back(Buffer::copy_from(writer.get_bytes()));
  }
  const Plane<int16_t> output(kPlaneSize);
  for (const auto& [level, name] : {std::pair(SimdLevel::kAvx512, "AVX-512"),
                                    {SimdLevel::kAvx2, "AVX2"},
                                    {SimdLevel::kBaseline, "baseline"}}) {
    if (limit_simd_level(level) != level) continue;
    print_result(name, planes, [&](const Buffer& plane) {
      BitReader reader(plane.get_span());
      decode_symbols(model, contexts.data(), kPlaneSize, reader, SymbolUse::kStore, output.data());
    });
    FIDELIS_CHECK(
        std::equal(output.data(), output.data() + kPlaneSize, &symbols[kSymbolCount - kPlaneSize]));
  }
}

void measure_distribution(double zero_share) {
  const ScratchScope scratch_scope;
  std::mt19937 random(1);
  std::geometric_distribution<int> distribution(zero_share);
  const Plane<int16_t> symbols(kSymbolCount);
  std::map<int16_t, double> shares;
  for (size_t index = 0; index < kSymbolCount; ++index) {
    symbols[index] = static_cast<int16_t>(std::min(distribution(random), UINT8_MAX));
    shares[symbols[index]] += 1.0 / kSymbolCount;
  }
  double entropy_bits = 0;
  for (const auto& [symbol, share] : shares) entropy_bits -= share * std::log2(share);
  fmt::print("{:.0f}% zeros: order-0 bound {:.3f} bits\n", zero_share * 100, entropy_bits);
  measure_zstd(symbols);
  measure_class_code(symbols);
}

}  // namespace
}  // namespace fidelis::codec

int main() {
  for (const double zero_share : {0.98, 0.6, 0.15})
    fidelis::codec::measure_distribution(zero_share);
}
