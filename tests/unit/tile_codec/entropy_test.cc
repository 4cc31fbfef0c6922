#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <cmath>
#include <map>
#include <random>

#include "codec/entropy/row_decoder.h"
#include "codec/entropy/site_column.h"
#include "codec/entropy/symbol_coder.h"
#include "codec/entropy/symbol_histogram.h"
#include "codec/simd/plane.h"

namespace fidelis::codec {
namespace {

struct Symbols {
  explicit Symbols(size_t symbol_count)
      : count(symbol_count), contexts(count, 0), values(count, 0) {}

  SymbolModel fit_model() const {
    SymbolHistogram histogram;
    histogram.add_symbols(contexts.data(), values.data(), count);
    return SymbolModel(histogram.fit_code(FitEffort::kThorough));
  }

  Buffer encode_values(const SymbolModel& model) const {
    BitWriter writer;
    encode_symbols(model, contexts.data(), values.data(), count, writer);
    return Buffer::copy_from(writer.get_bytes());
  }

  size_t count;
  Plane<uint8_t> contexts;
  Plane<int16_t> values;
};

/// Each context has its own share of zeros and its own magnitude.
Symbols generate_symbols(uint32_t seed, size_t count) {
  std::mt19937 random(seed);
  Symbols symbols(count);
  const size_t run_length = seed % 2 == 0 ? 1 : 128;
  for (size_t lane = 0; lane < count; ++lane) {
    const unsigned context =
        lane % run_length != 0 ? symbols.contexts[lane - 1] : random() % (kContextCount + 1);
    const bool is_skipped = context >= kContextCount;
    symbols.contexts[lane] = is_skipped ? kSkippedContext : context;
    if (is_skipped || random() % (1U << (context + seed) % 11) != 0) continue;
    symbols.values[lane] = static_cast<int16_t>(random() & get_low_mask((context * seed) % 17));
  }
  return symbols;
}

TEST(EntropyStage, AnySymbolsRoundTripUnderAModelOfOtherSymbols) {
  EXPECT_TRUE(rc::check([](uint32_t model_seed, uint32_t seed) {
    const SymbolModel model = generate_symbols(model_seed, 20000).fit_model();
    const Symbols symbols = generate_symbols(seed, *rc::gen::inRange(1, 5000));
    const Buffer expected = symbols.encode_values(model);
    for (const SimdLevel level : {SimdLevel::kBaseline, SimdLevel::kAvx2, SimdLevel::kAvx512}) {
      limit_simd_level(level);
      RC_ASSERT(std::ranges::equal(symbols.encode_values(model), expected));
      BitReader reader(expected.get_span());
      const Plane<int16_t> decoded(symbols.count);
      decode_symbols(model, symbols.contexts.data(), symbols.count, reader, SymbolUse::kStore,
                     decoded.data());
      RC_ASSERT(!reader.has_failed());
      RC_ASSERT(std::equal(decoded.data(), decoded.data() + symbols.count, symbols.values.data()));
    }
  }));
}

/// Context `c` has level `c % kLevelCount`.
SymbolModel build_model_with_all_levels() {
  SymbolCode code;
  for (unsigned context = 0; context < kContextCount; ++context)
    code.contexts[context].level = context % kLevelCount;
  return SymbolModel(code);
}

TEST(EntropyStage, SparseRowsDecodeToTheEncodedPlane) {
  const SymbolModel model = build_model_with_all_levels();
  EXPECT_TRUE(rc::check([&](uint32_t seed) {
    constexpr uint32_t kRowCount = 40;
    std::mt19937 random(seed);
    const Grid grid(*rc::gen::inRange(2U, 300U));
    const Symbols symbols(grid.get_lane_count(kRowCount));
    std::fill_n(symbols.contexts.data(), symbols.count, kSkippedContext);
    std::vector<uint32_t> rows;
    std::vector<int32_t> contexts;
    for (uint32_t row = random() % 3; row < kRowCount; row += 1 + random() % 3) {
      rows.push_back(row);
      contexts.push_back(static_cast<int32_t>(random() % kContextCount));
      const uint32_t zero_mask = get_low_mask(random() % 10);
      for (size_t sample = 0; sample < grid.sample_count; ++sample) {
        const size_t lane = grid.get_lane_count(row) + sample;
        symbols.contexts[lane] = contexts.back();
        if ((random() & zero_mask) == 0) symbols.values[lane] = static_cast<int16_t>(random());
      }
    }
    const Buffer bytes = symbols.encode_values(model);
    for (const SimdLevel level : {SimdLevel::kBaseline, SimdLevel::kAvx2, SimdLevel::kAvx512}) {
      limit_simd_level(level);
      BitReader reader(bytes.get_span());
      const Plane<int16_t> decoded(symbols.count, 0);
      decode_sparse_rows(model, grid, {rows, contexts.data()}, reader, decoded.data());
      RC_ASSERT(!reader.has_failed());
      RC_ASSERT(std::equal(decoded.data(), decoded.data() + symbols.count, symbols.values.data()));
    }
  }));
}

TEST(EntropyStage, GeometricSymbolsAreWithin7PercentOfTheirEntropy) {
  for (const double zero_share : {0.999, 0.98, 0.85, 0.6, 0.4, 0.15, 0.01}) {
    std::mt19937 random(1);
    std::geometric_distribution<int16_t> distribution(zero_share);
    const Symbols symbols(200000);
    std::map<int16_t, double> counts;
    for (size_t lane = 0; lane < symbols.count; ++lane)
      ++counts[symbols.values[lane] = distribution(random)];
    double entropy_bits = 0;
    for (const auto& [symbol, count] : counts)
      entropy_bits += count * std::log2(symbols.count / count);
    // A non-zero symbol of a sparse context costs at least a bit, even if it is nearly always 1.
    const double class_bits = zero_share > 0.7 ? symbols.count - counts[0] : 0;
    EXPECT_LT(symbols.encode_values(symbols.fit_model()).size() * 8.0,
              entropy_bits * 1.07 + class_bits)
        << "zero_share=" << zero_share;
  }
}

TEST(EntropyStage, SiteColumnRoundTrips) {
  EXPECT_TRUE(rc::check([] {
    const auto values = *rc::gen::container<std::vector<int32_t>>(rc::gen::oneOf(
        rc::gen::element(0, 0, 0, 1, INT32_MIN, INT32_MAX), rc::gen::arbitrary<int32_t>()));
    BitWriter writer;
    write_site_column(values, writer);
    const Buffer bytes = Buffer::copy_from(writer.get_bytes());
    BitReader reader(bytes.get_span());
    std::vector<int32_t> decoded(values.size());
    read_site_column(reader, decoded);
    RC_ASSERT(!reader.has_failed());
    RC_ASSERT(decoded == values);
  }));
}

}  // namespace
}  // namespace fidelis::codec
