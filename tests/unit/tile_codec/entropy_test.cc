#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <cmath>
#include <map>
#include <numeric>
#include <random>

#include "codec/entropy/bit_row_coder.h"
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

/// Each row has its own density.
BitMatrix generate_bits(uint32_t seed, uint32_t row_count, uint32_t sample_count) {
  std::mt19937 random(seed);
  BitMatrix matrix(row_count, 2, sample_count);
  for (uint32_t row = 0; row < row_count; ++row) {
    const uint32_t zero_mask = get_low_mask(seed % 2 == 0 ? random() % 14 : seed % 14);
    for (uint32_t sample = 0; sample < sample_count; ++sample)
      matrix.get_words(row, 1)[sample / 64] |= uint64_t{(random() & zero_mask) == 0} << sample % 64;
  }
  return matrix;
}

bool has_same_bits(const BitMatrix& expected, const BitMatrix& actual) {
  return std::equal(expected.get_words(0), expected.get_words(expected.get_row_count()),
                    actual.get_words(0));
}

TEST(EntropyStage, BitRowsRoundTripAsAListAndAsRuns) {
  EXPECT_TRUE(rc::check([](uint32_t seed) {
    const uint32_t sample_count = *rc::gen::resize(100, rc::gen::inRange(1U, 300U));
    const uint32_t unit_sample_count = *rc::gen::inRange(1U, sample_count + 1);
    std::vector<uint32_t> rows(*rc::gen::inRange(1U, 200U));
    std::iota(rows.begin(), rows.end(), 0);
    const BitMatrix expected = generate_bits(seed, rows.size(), sample_count);
    limit_simd_level(static_cast<SimdLevel>(seed % 3));

    BitWriter writer;
    write_bit_list({expected, 1, rows}, writer);
    std::vector<Buffer> streams = {Buffer::copy_from(writer.get_bytes())};
    BitReader reader(streams[0].get_span());
    const BitMatrix listed(rows.size(), 2, sample_count);
    read_bit_list(reader, {listed, 1, rows});
    RC_ASSERT(!reader.has_failed() && has_same_bits(expected, listed));

    const uint32_t parameter = choose_run_parameter({expected, 1, rows});
    std::vector<BitWriter> writers((sample_count + unit_sample_count - 1) / unit_sample_count);
    write_bit_runs({expected, 1, rows}, parameter, unit_sample_count, writers);
    std::vector<BitReader> readers;
    for (const BitWriter& unit_writer : writers)
      readers.emplace_back(
          streams.emplace_back(Buffer::copy_from(unit_writer.get_bytes())).get_span());
    const BitMatrix from_runs(rows.size(), 2, sample_count);
    read_bit_runs(readers, parameter, unit_sample_count, {from_runs, 1, rows});
    RC_ASSERT(std::ranges::none_of(readers, &BitReader::has_failed));
    RC_ASSERT(has_same_bits(expected, from_runs));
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
