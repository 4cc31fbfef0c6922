#include "codec/field/genome_predictor.h"

#include "codec/entropy/residual.h"
#include "codec/field/numeric_rows.h"

namespace fidelis::codec {
namespace {

/// What a sample adds to the site's center.
enum Blend : int16_t { kAverageDeviation, kMixedDeviation, kLastDeviation, kNoDeviation };
constexpr size_t kBlendCount = 4;
constexpr int kAverageFractionBitCount = 4;

[[gnu::always_inline]] inline int16_t predict_deviation(int16_t blend, int16_t average,
                                                        int16_t last) {
  const auto rounded =
      static_cast<int16_t>(static_cast<int16_t>(average + (1 << (kAverageFractionBitCount - 1))) >>
                           kAverageFractionBitCount);
  const auto mixed = static_cast<int16_t>(static_cast<int16_t>(rounded + last + 1) >> 1);
  const int16_t near = blend == kMixedDeviation ? mixed : last;
  const int16_t far = blend == kAverageDeviation ? rounded : int16_t{0};
  return blend == kMixedDeviation || blend == kLastDeviation ? near : far;
}

/// Calls `visit` with `blend` as a constant, which removes the other blends from its loop.
template <typename Visitor>
[[gnu::always_inline]] inline void visit_blend(int16_t blend, Visitor visit) {
  [[clang::always_inline]] switch (blend) {
    case kAverageDeviation:
      return visit(kAverageDeviation);
    case kMixedDeviation:
      return visit(kMixedDeviation);
    case kLastDeviation:
      return visit(kLastDeviation);
    default:
      return visit(kNoDeviation);
  }
}

/// Each sample's deviations from the centers of the preceding rows.
class SampleHistory {
 public:
  /// `state` must outlive this.
  explicit SampleHistory(const GenomeState& state)
      : averages_(state.averages.data()), lasts_(state.lasts.data()) {}

  int16_t* get_averages() const { return averages_; }
  int16_t* get_lasts() const { return lasts_; }

  /// The moving average starts as a plain mean, and ends with weight 1/8.
  static int get_weight_shift(size_t row) { return row < 6 ? std::bit_width(row + 1) - 1 : 3; }

  [[gnu::always_inline]] static void add_deviation(bool is_present, int16_t deviation,
                                                   int weight_shift, int16_t& average,
                                                   int16_t& last) {
    const auto error = static_cast<int16_t>(deviation * (1 << kAverageFractionBitCount) - average);
    // Conditions would become masked stores, which AVX2 lacks for 16 bits.
    const auto mask = static_cast<int16_t>(-int16_t{is_present});
    average = static_cast<int16_t>(average + (error >> (weight_shift & 3) & mask));
    last = static_cast<int16_t>(last + ((deviation - last) & mask));
  }

 private:
  int16_t* averages_;
  int16_t* lasts_;
};

GenomeState create_state(const Grid& grid) {
  return {Plane<int16_t>(grid.pitch, 0), Plane<int16_t>(grid.pitch, 0), 0, kAverageDeviation};
}

struct RowParameters {
  int16_t center = 0;
  int16_t blend = kAverageDeviation;
};

/// One row of the plane that is being encoded.
struct RowValues {
  const int16_t* values;
  ValueSlot slot;
  size_t first_lane;
  size_t lane_count;

  bool is_present(size_t lane) const { return slot.is_present(first_lane + lane); }
};

[[gnu::always_inline]] inline uint16_t get_magnitude(int16_t residual) {
  // The cap keeps one outlier from deciding for the row.
  return std::min<uint16_t>(residual < 0 ? -residual : residual, 511);
}

/// Returns the value that most lanes have, if one of the first does, and otherwise the mean.
[[gnu::always_inline]] inline int16_t find_center(const RowValues& row, uint32_t& present_count) {
  const int16_t* values = row.values;
  const int16_t candidate = row.lane_count < 3 || values[0] == values[1] ? values[0] : values[2];
  int32_t sum = 0;
  uint32_t count = 0;
  uint32_t match_count = 0;
  for (size_t lane = 0; lane < row.lane_count; ++lane) {
    const int16_t value = values[lane];
    count += row.is_present(lane);
    match_count += row.is_present(lane) & (value == candidate);
    sum += row.is_present(lane) ? value : 0;
  }
  present_count = count;
  if (count == 0 || match_count * 2 > count) return candidate;
  return static_cast<int16_t>((int64_t{sum} + count / 2) / count);
}

[[gnu::always_inline]] inline std::array<uint32_t, kBlendCount> sum_magnitudes(
    const RowValues& row, int16_t center, const SampleHistory& history) {
  const int16_t* averages = history.get_averages();
  const int16_t* lasts = history.get_lasts();
  std::array<uint32_t, kBlendCount> sums{};
  // 128 capped magnitudes fit in 16 bits, and are enough to choose by.
  std::array<uint16_t, kBlendCount> short_sums{};
  for (size_t lane = 0; lane < std::min<size_t>(row.lane_count, 128); ++lane) {
    const auto deviation = static_cast<int16_t>(row.values[lane] - center);
#pragma unroll
    for (size_t blend = 0; blend < kBlendCount; ++blend) {
      const uint16_t magnitude = get_magnitude(static_cast<int16_t>(
          deviation - predict_deviation(static_cast<int16_t>(blend), averages[lane], lasts[lane])));
      short_sums[blend] += row.is_present(lane) ? magnitude : 0;
    }
  }
  std::ranges::copy(short_sums, sums.begin());
  return sums;
}

/// A parameter changes only if that saves about 6 bits.
[[gnu::always_inline]] inline RowParameters fit_row(const RowValues& row,
                                                    const SampleHistory& history,
                                                    RowParameters previous,
                                                    uint32_t& present_count) {
  const int16_t centers[] = {previous.center, find_center(row, present_count)};
  RowParameters best = previous;
  uint64_t best_cost = UINT64_MAX;
  for (const int16_t center : std::span(centers, centers[0] == centers[1] ? 1 : 2)) {
    const auto sums = sum_magnitudes(row, center, history);
    for (size_t blend = 0; blend < kBlendCount; ++blend) {
      const uint32_t change_count = uint32_t{center != previous.center} +
                                    uint32_t{static_cast<int16_t>(blend) != previous.blend};
      const uint64_t cost = uint64_t{sums[blend] + 4} * (present_count + 1 + change_count * 4);
      if (cost >= best_cost) continue;
      best = {center, static_cast<int16_t>(blend)};
      best_cost = cost;
    }
  }
  return best;
}

/// Per row: the change of the center, the blend, and the context.
struct SiteColumns {
  Plane<int32_t> center_steps;
  Plane<int32_t> blends;
  Plane<int32_t> contexts;
};

[[gnu::always_inline]] inline void encode_row(const RowValues& row, RowParameters parameters,
                                              int weight_shift, const SampleHistory& history,
                                              int16_t* symbols, RowResiduals& residuals) {
  uint16_t nonzero_count = 0;
  uint32_t magnitude_sum = 0;
  visit_lanes(row.lane_count, [=, &nonzero_count, &magnitude_sum, averages = history.get_averages(),
                               lasts = history.get_lasts()](size_t lane) {
    const auto deviation = static_cast<int16_t>(row.values[lane] - parameters.center);
    const auto difference = static_cast<int16_t>(
        deviation - predict_deviation(parameters.blend, averages[lane], lasts[lane]));
    const int16_t residual = row.is_present(lane) ? difference : int16_t{0};
    symbols[lane] = fold_residual(residual);
    nonzero_count += residual != 0;
    magnitude_sum += get_magnitude(residual);
    SampleHistory::add_deviation(row.is_present(lane), deviation, weight_shift, averages[lane],
                                 lasts[lane]);
  });
  residuals.nonzero_count = nonzero_count;
  residuals.magnitude_sum = magnitude_sum;
}

/// The values that stand for plane `index` of a field.
struct PlaneValues {
  RowValues get_row(size_t row) const {
    return {values + row * pitch, ValueSlot(field, index), row * pitch, pitch};
  }
  size_t get_row_count() const { return field.row_counts[index]; }

  const FieldPlanes& field;
  size_t index;
  const int16_t* values;
  size_t pitch;
};

[[gnu::always_inline]] inline RowParameters fit_rows(const Grid& grid, const PlaneValues& plane) {
  const GenomeState state = create_state(grid);
  const SampleHistory history(state);
  const Plane<int16_t> symbols(grid.pitch);
  RowResiduals residuals;
  std::vector<int16_t> centers;
  for (size_t row = 0; row < plane.get_row_count(); ++row) {
    const int16_t center = find_center(plane.get_row(row), residuals.value_count);
    if (residuals.value_count != 0) centers.push_back(center);
  }
  std::ranges::sort(centers);
  RowParameters parameters{centers.empty() ? int16_t{0} : centers[centers.size() / 2]};
  std::array<uint32_t, kBlendCount> sums{};
  for (size_t row = 0; row < plane.get_row_count(); ++row) {
    const RowValues row_values = plane.get_row(row);
    std::ranges::transform(sums, sum_magnitudes(row_values, parameters.center, history),
                           sums.begin(), std::plus());
    encode_row(row_values, parameters, SampleHistory::get_weight_shift(row), history,
               symbols.data(), residuals);
  }
  parameters.blend = static_cast<int16_t>(std::ranges::min_element(sums) - sums.begin());
  return parameters;
}

/// Returns the parameters that suit the last rows of the block, for use in all of them.
RowParameters fit_block(const FieldContext& context, size_t index, ValueDeriver derive_values) {
  constexpr uint32_t kFitRowCount = 48;
  const Grid& grid = context.grid;
  const FieldPlanes& block = context.field.get_block();
  const uint32_t row_count = std::min(block.row_counts[index], kFitRowCount);
  FieldPlanes strip = load_strip(grid, block, block.row_counts[index] - row_count, row_count);
  const PlaneValues plane{
      strip, index,
      derive_values != nullptr ? derive_values(grid, strip) : strip.values[index].data(),
      grid.pitch};
  return run_vectorized([&] { return fit_rows(grid, plane); });
}

/// `parameters` are those of all rows if `is_per_block`.
void encode_rows(const PlaneValues& plane, bool is_per_block, RowParameters parameters,
                 GenomeState& state, const SiteColumns& columns, int16_t* symbols) {
  run_vectorized([&, history = SampleHistory(state)] {
    int32_t row_context = kContextCount / 2;
    for (size_t row = 0; row < plane.get_row_count(); ++row) {
      const RowValues row_values = plane.get_row(row);
      RowResiduals residuals;
      if (!is_per_block)
        parameters = fit_row(row_values, history, parameters, residuals.value_count);
      encode_row(row_values, parameters,
                 SampleHistory::get_weight_shift(plane.field.first_row + row), history,
                 symbols + row_values.first_lane, residuals);
      if (!is_per_block) row_context = classify_residuals(residuals, row_context);
      columns.center_steps[row] =
          static_cast<int16_t>(parameters.center - std::exchange(state.center, parameters.center));
      columns.blends[row] = state.blend = parameters.blend;
      columns.contexts[row] = row_context;
    }
  });
}

Plane<int16_t> encode_values(const FieldContext& context, size_t index, const int16_t* values,
                             ValueDeriver derive_values, const SiteColumns& columns) {
  const bool is_per_block = context.coder.has_minimal_site_columns();
  const bool starts_block = context.field.first_row == 0;
  context.encoding->genome_states.resize(context.field.values.size());
  GenomeState& state = context.encoding->genome_states[index];
  if (starts_block) state = create_state(context.grid);
  const RowParameters parameters = is_per_block && starts_block
                                       ? fit_block(context, index, derive_values)
                                       : RowParameters{state.center, state.blend};
  Plane<int16_t> symbols = context.grid.allocate_plane<int16_t>(context.field.row_counts[index]);
  encode_rows({context.field, index, values, context.grid.pitch}, is_per_block, parameters, state,
              columns, symbols.data());
  return symbols;
}

/// Replaces the symbols of a plane with its values.
class RowDecoder {
 public:
  RowDecoder(const FieldContext& context, size_t index, const SiteColumns& columns, int16_t* values)
      : slot_(context.field, index),
        row_count_(context.field.row_counts[index]),
        center_steps_(columns.center_steps.data()),
        blends_(columns.blends.data()),
        values_(values) {}

  [[gnu::always_inline]] void decode_rows(const Grid& grid) const {
    const GenomeState state = create_state(grid);
    const SampleHistory history(state);
    int16_t center = 0;
    for (size_t row = 0, pitch = grid.pitch; row < row_count_; ++row) {
      center = static_cast<int16_t>(center + center_steps_[row]);
      visit_blend(static_cast<int16_t>(blends_[row]), [&](int16_t blend) {
        visit_lanes(
            pitch, [=, *this, weight_shift = SampleHistory::get_weight_shift(row),
                    averages = history.get_averages(), lasts = history.get_lasts()](size_t sample) {
              const size_t lane = row * pitch + sample;
              decode_lane(lane, slot_.is_present(lane), {center, blend}, weight_shift,
                          averages[sample], lasts[sample]);
            });
      });
    }
  }

  /// With one sample, the history stays in registers, and its latency bounds the loop. All else is
  /// done by vector, before and after it.
  void decode_one_sample() const {
    const auto [first_blend, has_one_blend, has_one_center] = run_vectorized([*this] {
      int32_t blend_changes = 0;
      int32_t center_changes = 0;
      for (size_t row = 1; row < row_count_; ++row) {
        blend_changes |= blends_[row] ^ blends_[0];
        center_changes |= center_steps_[row];
      }
      return std::tuple(blends_[0], blend_changes == 0, center_changes == 0);
    });
    if (!has_one_blend || !has_one_center) return decode_varying_rows();
    const Grid grid(1);
    for_each_lane(grid, row_count_,
                  [values = values_](size_t row) { values[row] = unfold_residual(values[row]); });
    visit_blend(static_cast<int16_t>(first_blend), [*this](int16_t blend) {
      int16_t average = 0;
      int16_t last = 0;
      const auto decode_row = [&](size_t row, int weight_shift) {
        if (!slot_.is_present(row)) [[unlikely]]
          return;
        values_[row] = static_cast<int16_t>(predict_deviation(blend, average, last) + values_[row]);
        SampleHistory::add_deviation(true, values_[row], weight_shift, average, last);
      };
      constexpr size_t kStartRowCount = 8;
      for (size_t row = 0; row < std::min(kStartRowCount, row_count_); ++row)
        decode_row(row, SampleHistory::get_weight_shift(row));
#pragma clang loop unroll_count(4)
      for (size_t row = kStartRowCount; row < row_count_; ++row)
        decode_row(row, SampleHistory::get_weight_shift(kStartRowCount));
    });
    for_each_lane(grid, row_count_, [*this, center = center_steps_[0]](size_t row) {
      const auto value = static_cast<int16_t>(static_cast<int16_t>(center) + values_[row]);
      const int16_t sentinel = slot_.get_sentinel(row);
      values_[row] = slot_.is_present(row) ? value : sentinel;
    });
  }

 private:
  void decode_varying_rows() const {
    int16_t center = 0;
    int16_t average = 0;
    int16_t last = 0;
    for (size_t row = 0; row < row_count_; ++row) {
      center = static_cast<int16_t>(center + center_steps_[row]);
      decode_lane(row, slot_.is_present(row), {center, static_cast<int16_t>(blends_[row])},
                  SampleHistory::get_weight_shift(row), average, last);
    }
  }

  [[gnu::always_inline]] void decode_lane(size_t lane, bool is_present, RowParameters parameters,
                                          int weight_shift, int16_t& average, int16_t& last) const {
    const auto deviation = static_cast<int16_t>(predict_deviation(parameters.blend, average, last) +
                                                unfold_residual(values_[lane]));
    const int16_t sentinel = slot_.get_sentinel(lane);
    values_[lane] = is_present ? static_cast<int16_t>(parameters.center + deviation) : sentinel;
    SampleHistory::add_deviation(is_present, deviation, weight_shift, average, last);
  }

  ValueSlot slot_;
  size_t row_count_;
  const int32_t* center_steps_;
  const int32_t* blends_;
  int16_t* values_;
};

int32_t classify_scaled_residuals(const RowResiduals& residuals, uint64_t eighths) {
  constexpr uint32_t kInverseFractions[] = {256, 32, 8, 3};
  // Mean magnitudes, in eighths.
  constexpr uint32_t kMagnitudes[] = {5, 8, 12, 18, 26, 38, 56, 96, 192, 512, 1536};
  const uint64_t count = residuals.value_count;
  int32_t context = 0;
  for (const uint32_t inverse : kInverseFractions) {
    if (residuals.nonzero_count * eighths * inverse < count * 8) return context;
    ++context;
  }
  for (const uint32_t magnitude : kMagnitudes) {
    context += residuals.magnitude_sum * eighths >= count * magnitude;
  }
  return context;
}

}  // namespace

int32_t classify_residuals(const RowResiduals& residuals, int32_t previous_context) {
  constexpr uint32_t kMinValueCount = 12;
  if (residuals.value_count < kMinValueCount ||
      (classify_scaled_residuals(residuals, 7) <= previous_context &&
       previous_context <= classify_scaled_residuals(residuals, 9))) {
    return previous_context;
  }
  return classify_scaled_residuals(residuals, 8);
}

void code_along_genome(const FieldContext& context, size_t index, unsigned stream, int16_t* values,
                       ValueDeriver derive_values) {
  PlaneCoder& coder = context.coder;
  const uint32_t row_count = context.field.row_counts[index];
  const SiteColumns columns{Plane<int32_t>(row_count), Plane<int32_t>(row_count),
                            Plane<int32_t>(row_count)};
  const Plane<int16_t> symbols = coder.is_encoding()
                                     ? encode_values(context, index, values, derive_values, columns)
                                     : Plane<int16_t>();
  coder.code_site_column(columns.center_steps.data(), row_count);
  coder.code_site_column(columns.blends.data(), row_count);
  coder.code_site_column(columns.contexts.data(), row_count);

  const Plane<uint8_t> contexts = context.grid.allocate_plane<uint8_t>(row_count);
  for_each_cell<kByteLoop>(
      context.grid, row_count,
      [contexts = contexts.data(), slot = ValueSlot(context.field, index)](size_t lane,
                                                                           int16_t row_context) {
        contexts[lane] =
            slot.is_present(lane) ? row_context & (kContextCount - 1) : kSkippedContext;
      },
      columns.contexts.data());
  context.code_symbols(stream, index, contexts.data(),
                       coder.is_encoding() ? symbols.data() : values);
  if (coder.is_encoding()) return;
  const RowDecoder decoder(context, index, columns, values);
  if (context.grid.pitch == 1) return decoder.decode_one_sample();
  run_vectorized([decoder, grid = context.grid] { decoder.decode_rows(grid); });
}

}  // namespace fidelis::codec
