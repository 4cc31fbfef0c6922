#include "codec/entropy/bit_row_coder.h"

#include "codec/entropy/rice_code.h"

namespace fidelis::codec {
namespace {

/// Divides lane numbers by a sample count, with a multiplication.
class LaneDivider {
 public:
  explicit LaneDivider(uint32_t sample_count)
      : shift_(kMaxBitLaneShift + std::bit_width(sample_count - 1)),
        factor_((uint64_t{1} << shift_) / sample_count + 1) {}

  [[gnu::always_inline]] uint32_t divide_lane(uint32_t lane) const {
    return uint64_t{lane} * factor_ >> shift_;
  }

 private:
  unsigned shift_;
  uint32_t factor_;
};

size_t count_lanes(const BitRows& rows) {
  return rows.rows.size() * rows.matrix.get_sample_count();
}

size_t count_set_bits(const BitRows& rows) {
  size_t count = 0;
  for (const uint32_t row : rows.rows) {
    const uint64_t* words = rows.matrix.get_words(row, rows.plane);
    for (const uint64_t word : std::span(words, rows.matrix.get_plane_word_count()))
      count += std::popcount(word);
  }
  return count;
}

/// Calls `visit(index, sample)` for each set bit of row `rows.rows[index]`, in order.
template <typename Visitor>
void visit_set_bits(const BitRows& rows, Visitor visit) {
  for (uint32_t index = 0; index < rows.rows.size(); ++index) {
    visit_set_samples(rows.matrix.get_words(rows.rows[index], rows.plane),
                      rows.matrix.get_sample_count(),
                      [&](uint32_t sample) { visit(index, sample); });
  }
}

/// Vector code does all the arithmetic, and leaves a scalar loop of loads. Overwrites `lanes`.
[[gnu::always_inline]] inline void set_lanes(const BitRows& rows, uint32_t* lanes, size_t count) {
  const Plane<uint32_t> column_plane(count);
  uint32_t* columns = column_plane.data();
  uint32_t* indexes = lanes;
  const uint32_t sample_count = rows.matrix.get_sample_count();
  visit_lanes<kIntegerLoop>(round_up(count, kIntegerLoop),
                            [=, divider = LaneDivider(sample_count)](size_t index) {
                              const uint32_t lane = lanes[index];
                              const uint32_t row_index = divider.divide_lane(lane);
                              const uint32_t sample = lane - row_index * sample_count;
                              indexes[index] = row_index;
                              // The offset of the sample's byte, and its bit.
                              columns[index] = sample / 8 << 16 | 1U << sample % 8;
                            });
  auto* bytes = reinterpret_cast<uint8_t*>(rows.matrix.get_words(0, rows.plane));
  const auto* column_bytes = reinterpret_cast<const uint8_t*>(columns);
  const uint32_t* row_numbers = rows.rows.data();
  const size_t row_size = rows.matrix.get_row_word_count() * sizeof(uint64_t);
#pragma clang loop vectorize(disable) unroll(disable)
  for (size_t index = 0; index < count; ++index) {
    const size_t offset = load_unaligned<uint16_t>(column_bytes + index * 4 + 2);
    bytes[row_numbers[indexes[index]] * row_size + offset] |= column_bytes[index * 4];
  }
}

/// The units of a run-length code; the last may have fewer samples.
struct SampleUnits {
  uint32_t sample_count;
  uint32_t unit_sample_count;

  uint32_t get_sample_count(uint32_t unit) const {
    return std::min(unit_sample_count, sample_count - unit * unit_sample_count);
  }
};

/// Writes `zero_count` zeros, and then `bit_count` `bits`.
void write_after_zeros(uint32_t zero_count, uint64_t bits, unsigned bit_count, BitWriter& writer) {
  BitCursor cursor = writer.open_cursor(zero_count + bit_count);
  cursor.write_zeros(zero_count);
  cursor.write_short_bits(bits, bit_count);
  writer.close_cursor(cursor);
}

/// The number of zero bits that skip at least `lane_count` lanes.
uint32_t count_final_steps(uint32_t lane_count, unsigned low_bit_count) {
  return (lane_count + get_low_mask(low_bit_count)) >> low_bit_count;
}

/// Calls `visit(lane)` for each set lane of one unit.
template <typename Visitor>
void read_runs(BitReader& reader, unsigned low_bit_count, uint32_t lane_count, Visitor visit) {
  constexpr uint32_t kMaxStepCount = 32;
  for (uint32_t lane = 0; lane < lane_count && !reader.has_failed();) {
    const uint64_t bits = load_bits(reader.get_bytes(), reader.get_position());
    const uint32_t limit =
        std::min(count_final_steps(lane_count - lane, low_bit_count), kMaxStepCount);
    const uint32_t step_count = std::countr_zero(bits | uint64_t{1} << limit);
    lane += step_count << low_bit_count;
    if (step_count == limit) {
      reader.set_position(reader.get_position() + step_count);
      continue;
    }
    lane += bits >> (step_count + 1) & get_low_mask(low_bit_count);
    reader.set_position(reader.get_position() + step_count + 1 + low_bit_count);
    if (lane >= lane_count) return reader.set_failed();
    visit(lane++);
  }
}

}  // namespace

void write_bit_list(const BitRows& rows, BitWriter& writer) {
  const size_t count = count_set_bits(rows);
  writer.write_gamma(count);
  if (count == 0) return;
  const Plane<uint32_t> lanes(count);
  visit_set_bits(rows, [next = lanes.data(), sample_count = rows.matrix.get_sample_count()](
                           uint32_t index, uint32_t sample) mutable {
    *next++ = index * sample_count + sample;
  });
  write_rice_positions({lanes.data(), count}, choose_gap_parameter(count_lanes(rows), count),
                       writer);
}

void read_bit_list(BitReader& reader, const BitRows& rows) {
  const size_t count = reader.read_gamma();
  if (count == 0) return;
  const size_t lane_count = count_lanes(rows);
  if (count > std::min(lane_count, reader.get_remaining_bit_count())) return reader.set_failed();
  const Plane<uint32_t> lanes(count);
  if (read_rice_positions(reader, choose_gap_parameter(lane_count, count), lane_count,
                          {lanes.data(), count}))
    run_vectorized([&] { set_lanes(rows, lanes.data(), count); });
}

uint32_t choose_run_parameter(const BitRows& rows) {
  const size_t count = count_set_bits(rows);
  return count == 0 ? 0 : choose_gap_parameter(count_lanes(rows), count) + 1;
}

void write_bit_runs(const BitRows& rows, uint32_t parameter, uint32_t unit_sample_count,
                    std::span<BitWriter> writers) {
  if (parameter == 0) return;
  const unsigned low_bit_count = parameter - 1;
  const SampleUnits units{rows.matrix.get_sample_count(), unit_sample_count};
  const LaneDivider divider(unit_sample_count);
  const Plane<uint32_t> next_lanes(writers.size(), 0);
  visit_set_bits(rows, [&](uint32_t index, uint32_t sample) {
    const uint32_t unit = divider.divide_lane(sample);
    const uint32_t lane = index * units.get_sample_count(unit) + sample - unit * unit_sample_count;
    const uint32_t gap = lane - std::exchange(next_lanes[unit], lane + 1);
    write_after_zeros(gap >> low_bit_count, (gap & get_low_mask(low_bit_count)) * 2 + 1,
                      low_bit_count + 1, writers[unit]);
  });
  for (uint32_t unit = 0; unit < writers.size(); ++unit) {
    const uint32_t lane_count = rows.rows.size() * units.get_sample_count(unit);
    write_after_zeros(count_final_steps(lane_count - next_lanes[unit], low_bit_count), 0, 0,
                      writers[unit]);
  }
}

void read_bit_runs(std::span<BitReader> readers, uint32_t parameter, uint32_t unit_sample_count,
                   const BitRows& rows) {
  if (parameter == 0) return;
  if (parameter > kMaxBitLaneShift + 1) return readers[0].set_failed();
  const SampleUnits units{rows.matrix.get_sample_count(), unit_sample_count};
  for (uint32_t unit = 0; unit < readers.size(); ++unit) {
    const uint32_t sample_count = units.get_sample_count(unit);
    read_runs(readers[unit], parameter - 1, rows.rows.size() * sample_count, [&](uint32_t lane) {
      const uint32_t index = sample_count == 1 ? lane : lane / sample_count;
      const uint32_t sample = unit * unit_sample_count + lane - index * sample_count;
      rows.matrix.get_words(rows.rows[index], rows.plane)[sample / 64] |= uint64_t{1}
                                                                          << sample % 64;
    });
  }
}

}  // namespace fidelis::codec
