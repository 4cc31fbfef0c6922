#include "formats/vcf/value_text.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <htslib/vcf.h>

#include <cmath>
#include <random>

#include "base/random.h"
#include "formats/vcf/sample_text.h"
#include "query/rows/cell_conversion.h"

namespace fidelis {
namespace {

constexpr ValueType kIntegerTypes[] = {ValueType::kInt8, ValueType::kInt16, ValueType::kInt32};

std::string format_with_htslib(FieldShape shape, const void* values) {
  kstring_t text = KS_INITIALIZE;
  bcf_fmt_array(&text, static_cast<int>(shape.value_count), static_cast<int>(shape.type),
                const_cast<void*>(values));
  std::string result(ks_c_str(&text), ks_len(&text));
  ks_free(&text);
  return result;
}

/// The buffer has exactly the promised size, so that ASan sees an overrun.
std::string format_vector(FieldShape shape, const void* values) {
  Bytes text(get_max_text_size(shape) + kMaxNumberTextBytes);
  return {text.data() + 1, ValueTextWriter().write_vector(text.data(), ':', shape,
                                                          static_cast<const uint8_t*>(values))};
}

/// A third of the values are missing or the end of a vector.
Bytes make_random_values(ValueType type, size_t value_count, std::mt19937& generator) {
  const size_t value_size = get_value_size(type);
  Bytes values(value_count * value_size);
  for (size_t offset = 0; offset < values.size(); offset += value_size) {
    const uint32_t bits = generator() % 3 == 0
                              ? (1U << (8 * value_size - 1)) + (generator() % 2)
                              : static_cast<int32_t>(generator()) >> (generator() % 32);
    std::memcpy(&values[offset], &bits, value_size);
  }
  return values;
}

void expect_float_text(float value) {
  constexpr FieldShape kShape = {ValueType::kFloat, 1};
  const std::string text = format_vector(kShape, &value);
  const std::string rounded_text = format_with_htslib(kShape, &value);
  ASSERT_LT(text.size(), get_max_text_size(kShape) - 2);
  if (std::isnan(value) || std::strtof(rounded_text.c_str(), nullptr) == value) {
    ASSERT_EQ(text, rounded_text) << std::bit_cast<uint32_t>(value);
  } else {
    ASSERT_EQ(std::strtof(text.c_str(), nullptr), value) << text;
    ASSERT_EQ(static_cast<float>(std::strtod(text.c_str(), nullptr)), value) << text;
  }
}

TEST(ValueText, FloatColumnsEqualSingleFloats) {
  std::array<uint32_t, FloatTexts::kCount> bits{};
  FloatTexts texts;
  size_t formatted_count = 0;
  for (uint64_t index = 0; index < 4000 * bits.size(); ++index) {
    const uint32_t near_decade =
        std::bit_cast<uint32_t>(std::pow(10.0F, (index / 4 % 13) - 5.0F)) + (index / 52 % 9) - 4;
    const std::array<uint32_t, 4> values = {
        static_cast<uint32_t>(mix_bits(index)),
        std::bit_cast<uint32_t>(static_cast<float>(index % 50001) / 1000),
        std::bit_cast<uint32_t>(static_cast<float>(mix_bits(index) % (1 << 24)) /
                                (1 << (index % 31))),
        near_decade};
    bits[index % bits.size()] = values[index % 4];
    if ((index + 1) % bits.size() != 0) continue;
    texts.format_magnitudes(bits);
    for (size_t lane = 0; lane < bits.size(); ++lane) {
      if (texts.sizes[lane] == 0) continue;
      ++formatted_count;
      std::array<uint8_t, kMaxNumberTextBytes> actual{};
      std::array<uint8_t, kMaxNumberTextBytes> expected{};
      ASSERT_EQ(view_as_text({actual.data(), texts.write_text(lane, actual.data())}),
                view_as_text(
                    {expected.data(),
                     write_float(expected.data(), std::fabs(std::bit_cast<float>(bits[lane])))}));
    }
  }
  EXPECT_GT(formatted_count, 1000 * bits.size());
}

TEST(ValueText, FloatsOfMoreThanSixDigitsHaveTheirShortestText) {
  const float values[] = {1234567.0F, 0.9999999F, -1.2345678e-9F};
  EXPECT_EQ(format_vector({ValueType::kFloat, 3}, values), "1234567,0.9999999,-1.2345678e-09");
  expect_float_text(7.038531e-26F);
}

TEST(ValueText, ComputedFrequenciesEqualHtslib) {
  constexpr FieldShape kShape = {ValueType::kFloat, 1};
  for (const double total : {3.0, 1024.0, 5008.0, 1'000'002.0, 16'777'216.0}) {
    for (uint32_t count = 0; count <= std::min(total, 6000.0); ++count) {
      const auto frequency = static_cast<float>(count / total);
      // Fidelis and htslib 1.16 round a tie up, and htslib 1.21 rounds it to an even digit.
      const bool is_tie = fmt::format("{:.20e}", frequency).substr(7, 15) == "500000000000000";
      const float reference = is_tie ? std::nextafter(frequency, INFINITY) : frequency;
      std::array<uint8_t, kMaxNumberTextBytes> text{};
      ASSERT_EQ(std::string(text.data(), write_rounded_float(text.data(), frequency)),
                format_with_htslib(kShape, &reference));
    }
  }
}

TEST(ValueText, FloatsReadBackAndEqualHtslibWhereItsTextDoes) {
  for (uint64_t index = 0; index < 300000 && !HasFailure(); ++index) {
    expect_float_text(std::bit_cast<float>(static_cast<uint32_t>(mix_bits(index))));
    expect_float_text(static_cast<float>(index) / 1000);
    // Binary fractions include the ties of rounding.
    expect_float_text(static_cast<float>(mix_bits(index) % (1 << 24)) / (1 << (index % 20)));
  }
  for (const float boundary :
       {0.0F, 1e-4F, 1e-3F, 0.1F, 1.0F, 10.0F, 1e5F, 999999.0F, 1e6F, INFINITY}) {
    for (uint32_t step = 0; step < 200; ++step) {
      expect_float_text(std::bit_cast<float>(std::bit_cast<uint32_t>(boundary) + step - 100));
      expect_float_text(-boundary);
    }
  }
}

TEST(ValueText, IntegerVectorsEqualHtslib) {
  std::mt19937 generator(1);
  for (size_t index = 0; index < 30000; ++index) {
    const FieldShape shape{kIntegerTypes[index % 3], static_cast<uint32_t>(generator() % 5)};
    const Bytes values = make_random_values(shape.type, shape.value_count, generator);
    ASSERT_EQ(format_vector(shape, values.data()), format_with_htslib(shape, values.data()));
  }
}

std::string format_samples(const std::vector<FieldCursor>& fields, size_t sample_count) {
  Bytes text(1 << 16);
  return {text.data(), SampleTextWriter().write_samples(text.data(), fields, sample_count)};
}

TEST(SampleText, Genotypes) {
  const Bytes codes = {2, 21, 0, 1, 2, 4, 5, 3, 2, 2, 2, 2, 2, 2, 0, 0, 4, 4, 2, 22, 4, 0x81};
  const std::string expected = "\t0|9\t.|.\t0/1\t1|0\t0/0\t0/0\t0/0\t./.\t1/1";
  EXPECT_EQ(format_samples({{kDiploidShape, true, codes.data()}}, 9), expected);
  EXPECT_EQ(format_samples({{kDiploidShape, true, codes.data()}}, 11), expected + "\t0/10\t1");
}

TEST(SampleText, IntegerFieldsEqualHtslib) {
  std::mt19937 generator(3);
  for (size_t sample_count = 1; sample_count < 100; ++sample_count) {
    std::vector<Bytes> values(3);
    std::vector<FieldCursor> fields;
    for (Bytes& cells : values) {
      const FieldShape shape{kIntegerTypes[generator() % 2],
                             static_cast<uint32_t>(1 + generator() % 4)};
      cells = make_random_values(shape.type, sample_count * shape.value_count, generator);
      fields.push_back({shape, false, cells.data()});
    }
    std::string expected;
    for (size_t sample = 0; sample < sample_count; ++sample) {
      for (const FieldCursor& field : fields) {
        expected += &field == fields.data() ? '\t' : ':';
        expected +=
            format_with_htslib(field.shape, field.cells + (sample * field.shape.get_cell_size()));
      }
    }
    ASSERT_EQ(format_samples(fields, sample_count), expected);
  }
}

TEST(CellConversion, WideningKeepsTheText) {
  std::mt19937 generator(2);
  for (size_t index = 0; index < 3000; ++index) {
    const FieldShape input{kIntegerTypes[index % 3], static_cast<uint32_t>(1 + generator() % 7)};
    const FieldShape output{std::max(input.type, kIntegerTypes[generator() % 3]),
                            static_cast<uint32_t>(input.value_count + generator() % 5)};
    const size_t sample_count = 1 + generator() % 150;
    const Bytes values =
        make_random_values(input.type, sample_count * input.value_count, generator);
    Bytes widened(sample_count * output.get_cell_size());
    widen_cells({input, values.data()}, output, sample_count, widened.data());
    for (size_t sample = 0; sample < sample_count; ++sample) {
      ASSERT_EQ(format_with_htslib(output, &widened[sample * output.get_cell_size()]),
                format_with_htslib(input, &values[sample * input.get_cell_size()]));
    }
  }
}

}  // namespace
}  // namespace fidelis
