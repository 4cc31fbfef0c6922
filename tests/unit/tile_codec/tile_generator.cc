#include <algorithm>
#include <bit>
#include <random>

#include "base/byte_io.h"
#include "tests/unit/tile_codec/test_tile.h"

namespace fidelis {
namespace {

enum Field : FieldId {
  kGt,
  kAd,
  kDp,
  kGq,
  kPl,
  kDs,
  kGp,
  kLaa,
  kLad,
  kLpl,
  kPid,
  kPs,
  kAb,
  kFieldCount
};
constexpr std::array<const char*, kFieldCount> kFieldNames = {
    "GT", "AD", "DP", "GQ", "PL", "DS", "GP", "LAA", "LAD", "LPL", "PID", "PS", "AB"};
constexpr int64_t kMissing = INT64_MIN;
constexpr int64_t kEnd = INT64_MIN + 1;

/// Integers, characters, or the bits of floats.
using Cell = std::vector<int64_t>;

/// std::uniform_int_distribution differs between libraries, and the golden chunks need these bytes.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}
  uint32_t draw_below(uint64_t limit) { return engine_() % limit; }
  bool draw_one_in(uint64_t count) { return draw_below(count) == 0; }

 private:
  std::mt19937_64 engine_;
};

int64_t encode_decimal(int64_t numerator, int64_t denominator) {
  return std::bit_cast<uint32_t>(
      static_cast<float>(static_cast<double>(numerator) / static_cast<double>(denominator)));
}

class TileBuilder {
 public:
  explicit TileBuilder(uint32_t sample_count) {
    tile_.cells.sample_count = sample_count;
    for (FieldId field = 0; field < kFieldCount; ++field) {
      tile_.schema.fields.push_back({kFieldNames[field]});
      tile_.cells.columns.push_back({field});
    }
  }

  void add_site(uint16_t allele_count) {
    ++tile_.cells.site_count;
    tile_.cells.allele_counts.push_back(allele_count);
    for (FieldColumn& column : tile_.cells.columns) column.shapes.emplace_back();
  }

  /// Pads short cells with ends of vector.
  void add_row(FieldId field, ValueType type, const std::vector<Cell>& cells) {
    const size_t value_count = std::ranges::max(cells, {}, &Cell::size).size();
    const size_t value_size = get_value_size(type);
    tile_.cells.columns[field].shapes.back() = {type, static_cast<uint32_t>(value_count)};
    const uint32_t missing_bits =
        type == ValueType::kFloat ? 0x7f800001 : 1U << (value_size * 8 - 1);
    for (Cell cell : cells) {
      cell.resize(value_count, type == ValueType::kChar ? 0 : kEnd);
      for (const int64_t value : cell) {
        const uint32_t bits = value <= kEnd ? missing_bits + (value - kMissing) : value;
        append_bytes(bytes_[field], {reinterpret_cast<const uint8_t*>(&bits), value_size});
      }
    }
  }

  TestTile build_tile() {
    tile_.cells.allocate_rows();
    for (const FieldColumn& column : tile_.cells.columns)
      std::ranges::copy(bytes_[column.field_id], column.rows[0]);
    return tile_;
  }

 private:
  TestTile tile_;
  std::array<Bytes, kFieldCount> bytes_;
};

using Call = std::array<Cell, kFieldCount>;

Cell compute_likelihoods(Random& random, const Cell& depths, uint32_t low, uint32_t high) {
  const auto get_cost = [&](size_t first, size_t second) {
    const int64_t match_count = depths[first] + (first != second ? depths[second] : 0);
    return (first != second ? 3 * match_count : 0) - 32 * match_count;
  };
  Cell likelihoods;
  for (size_t second = 0; second < depths.size(); ++second) {
    for (size_t first = 0; first <= second; ++first) {
      const int64_t cost = std::max<int64_t>(get_cost(first, second) - get_cost(low, high), 0);
      likelihoods.push_back(cost + (cost > 100 && first == second ? random.draw_below(20) : 0));
    }
  }
  return likelihoods;
}

Call generate_call(Random& random, uint32_t allele_count, uint32_t first, uint32_t second,
                   uint32_t depth) {
  Call call;
  call.fill({kMissing});
  call[kPid] = {'.'};
  call[kGt] = {0, 0};
  if (random.draw_one_in(40)) return call;
  const auto [low, high] = std::minmax(first, second);
  call[kGt] = {low * 2 + 2, high * 2 + 2};
  call[kAd] = Cell(allele_count);
  for (uint32_t read = 0; read < depth; ++read) ++call[kAd][random.draw_one_in(2) ? low : high];
  call[kDp] = {depth + random.draw_one_in(20)};
  call[kPl] = compute_likelihoods(random, call[kAd], low, high);
  Cell sorted = call[kPl];
  std::ranges::sort(sorted);
  call[kGq] = {std::min<int64_t>(sorted[1], 99)};
  const int64_t dosage = (low == 1) + (high == 1);
  const int64_t error = random.draw_one_in(10) ? random.draw_below(300) : 0;
  const int64_t thousandths = dosage * 1000 + (dosage == 2 ? -error : error);
  const int64_t homozygous = std::max<int64_t>(thousandths - 1000, 0);
  call[kDs] = {encode_decimal(thousandths, 1000)};
  call[kGp] = {encode_decimal(1000 - thousandths + homozygous, 1000),
               encode_decimal(thousandths - 2 * homozygous, 1000),
               encode_decimal(homozygous, 1000)};
  call[kLad] = {call[kAd][0]};
  if (high != 0) {
    call[kLaa] = {high};
    call[kLad].push_back(call[kAd][high]);
    call[kAb] = {std::bit_cast<uint32_t>(static_cast<float>(call[kAd][high]) /
                                         static_cast<float>(depth + 1))};
    call[kPid] = {'4', '2', '_', 'A', '_', 'C' + random.draw_below(3)};
    call[kPs] = {43000000 + random.draw_below(4)};
  }
  call[kLpl] = compute_likelihoods(random, call[kLad], low != 0, high != 0);
  return call;
}

void shorten_likelihoods(Random& random, const Cell& previous, Cell& likelihoods) {
  if (likelihoods.size() < 3 || likelihoods[0] != 0) return;
  if (random.draw_one_in(3)) likelihoods[2] = likelihoods[1] * 15;
  if (random.draw_one_in(3) && previous.size() == likelihoods.size()) likelihoods = previous;
}

int64_t generate_value(Random& random, ValueType type, uint32_t style) {
  if (type != ValueType::kChar && random.draw_one_in(12))
    return random.draw_one_in(2) ? kMissing : kEnd;
  if (style == 0) return random.draw_below(uint64_t{1} << 32);
  // Includes the limits of the 16-bit planes.
  const int64_t number = style == 1   ? random.draw_below(8)
                         : style == 2 ? random.draw_below(127)
                                      : int64_t{random.draw_below(65540)} - 32770;
  return type == ValueType::kFloat ? encode_decimal(number, 100) : number;
}

void add_irregular_row(Random& random, FieldId field, uint32_t sample_count, TileBuilder& builder) {
  constexpr ValueType kTypes[] = {ValueType::kInt8,  ValueType::kInt8,  ValueType::kInt8,
                                  ValueType::kInt16, ValueType::kInt32, ValueType::kFloat,
                                  ValueType::kChar};
  const ValueType type = kTypes[random.draw_below(std::size(kTypes))];
  const uint32_t value_count = random.draw_one_in(200) ? random.draw_below(300)
                               : random.draw_one_in(4) ? random.draw_below(12)
                                                       : 1 + random.draw_below(3);
  const uint32_t style = random.draw_below(4);
  std::vector<Cell> cells(sample_count);
  for (uint32_t sample = 0; sample < sample_count; ++sample) {
    Cell& cell = cells[sample];
    cell.resize(random.draw_one_in(5) ? random.draw_below(value_count + 1) : value_count);
    for (int64_t& value : cell) value = generate_value(random, type, style);
    if (random.draw_one_in(10) && type != ValueType::kChar) cell.resize(value_count, kMissing);
    if (sample > 0 && random.draw_one_in(3)) cell = cells[random.draw_below(sample)];
  }
  builder.add_row(field, type, cells);
}

}  // namespace

TestTile generate_realistic_tile(uint64_t seed, uint32_t site_count, uint32_t sample_count) {
  constexpr std::array<ValueType, kFieldCount> kTypes = {
      ValueType::kInt8,  ValueType::kInt8,  ValueType::kInt8, ValueType::kInt8, ValueType::kInt16,
      ValueType::kFloat, ValueType::kFloat, ValueType::kInt8, ValueType::kInt8, ValueType::kInt16,
      ValueType::kChar,  ValueType::kInt32, ValueType::kFloat};
  Random random(seed);
  TileBuilder builder(sample_count);
  std::vector<uint32_t> haplotypes(size_t{sample_count} * 2);
  std::vector<uint32_t> depths(sample_count, 30);
  std::vector<Cell> previous_likelihoods(sample_count);
  for (uint32_t site = 0; site < site_count; ++site) {
    const uint32_t allele_count = random.draw_one_in(8) ? 3 + random.draw_below(3) : 2;
    const uint32_t inverse_frequency = 1U << random.draw_below(11);
    const uint32_t inverse_change_rate = random.draw_one_in(3) ? 30 : 1;
    for (uint32_t& allele : haplotypes) {
      if (allele < allele_count && !random.draw_one_in(inverse_change_rate)) continue;
      allele = random.draw_one_in(inverse_frequency) ? 1 + random.draw_below(allele_count - 1) : 0;
    }
    std::array<std::vector<Cell>, kFieldCount> rows;
    for (size_t sample = 0; sample < sample_count; ++sample) {
      depths[sample] = std::clamp(depths[sample] + random.draw_below(5), 3U, 62U) - 2;
      Call call = generate_call(random, allele_count, haplotypes[2 * sample],
                                haplotypes[2 * sample + 1], depths[sample]);
      // The first sites come from gVCF reference blocks.
      if (site * 3 < site_count)
        shorten_likelihoods(random, previous_likelihoods[sample], call[kPl]);
      previous_likelihoods[sample] = call[kPl];
      for (FieldId field = 0; field < kFieldCount; ++field) rows[field].push_back(call[field]);
      // Later sites are phased, and the last ones haploid in every other sample.
      Cell& genotype = rows[kGt].back();
      if (site * 2 >= site_count) genotype[1] |= 1;
      if (site * 4 >= site_count * 3 && sample % 2 == 0) genotype.pop_back();
    }
    builder.add_site(allele_count);
    for (FieldId field = 0; field < kFieldCount; ++field) {
      if (field != kPid || site % 3 == 0) builder.add_row(field, kTypes[field], rows[field]);
    }
  }
  return builder.build_tile();
}

TestTile generate_irregular_tile(uint64_t seed, uint32_t site_count, uint32_t sample_count) {
  Random random(seed);
  TileBuilder builder(sample_count);
  const uint32_t field_mask =
      random.draw_below(1U << kFieldCount) | random.draw_below(1U << kFieldCount);
  for (uint32_t site = 0; site < site_count; ++site) {
    builder.add_site(random.draw_one_in(50) ? random.draw_below(65536) : random.draw_below(5));
    for (FieldId field = 0; field < kFieldCount; ++field) {
      if ((field_mask >> field & 1) != 0 && !random.draw_one_in(10))
        add_irregular_row(random, field, sample_count, builder);
    }
  }
  return builder.build_tile();
}

}  // namespace fidelis
