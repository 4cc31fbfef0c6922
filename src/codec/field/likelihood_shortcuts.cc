#include "codec/field/likelihood_shortcuts.h"

namespace fidelis::codec {
namespace {

constexpr unsigned kMarkStream = kFirstValueStream + kValueStreamCount + 5;
enum Mark : int16_t { kNoMark, kCapMark, kRepeatMark };
constexpr int16_t kCapFactor = 15;
/// It divides the rows of a strip.
constexpr size_t kStatisticsRowStep = 8;

[[gnu::always_inline]] inline int16_t clamp_value(int16_t value) {
  return std::max<int16_t>(value, 0);
}

/// Returns floor(log2(value)) of a value that is not negative, limited to 0 to 6.
[[gnu::always_inline]] inline int16_t get_octave(int16_t value) {
  const auto get_step = [=](int shift) {
    return std::min<uint16_t>(static_cast<uint16_t>(value) >> shift, 2);
  };
  return static_cast<int16_t>(get_step(1) + get_step(3) + get_step(5));
}

/// What marks depend on, from some row on.
struct LikelihoodRows {
  static LikelihoodRows view_rows(const FieldContext& context, size_t row) {
    const size_t lane = context.grid.get_lane_count(row);
    const auto& values = context.field.values;
    // Statistics may be collected before the source has its totals.
    const int16_t* total_depths = context.source->total_depths;
    return {{&values[0][lane], &values[1][lane], &values[2][lane]},
            total_depths != nullptr ? total_depths + lane : nullptr,
            &context.field.ends[lane]};
  }

  [[gnu::always_inline]] bool is_present(size_t lane) const {
    return ValueSlot(ends, 2).is_present(lane);
  }

  /// `previous` begins one row earlier.
  [[gnu::always_inline]] int16_t find_mark(size_t lane, const LikelihoodRows& previous) const {
    const auto get_difference = [&](size_t index) {
      return planes[index][lane] ^ previous.planes[index][lane];
    };
    const auto difference =
        static_cast<int16_t>(get_difference(0) | get_difference(1) | get_difference(2));
    const bool is_repeat = (difference == 0) & previous.is_present(lane);
    const bool is_capped = planes[2][lane] == static_cast<int16_t>(planes[1][lane] * kCapFactor);
    return !is_present(lane) ? kNoMark : is_repeat ? kRepeatMark : is_capped ? kCapMark : kNoMark;
  }

  std::array<const int16_t*, 3> planes;
  const int16_t* total_depths;
  const uint8_t* ends;
};

/// Copies the last of `row_count` rows for the next strip.
void keep_last_row(const FieldContext& context, size_t row_count) {
  const size_t pitch = context.grid.pitch;
  const LikelihoodRows row = LikelihoodRows::view_rows(context, row_count - 1);
  FieldEncoding& encoding = *context.encoding;
  encoding.last_likelihoods = Plane<int16_t>(4 * pitch);
  int16_t* next = encoding.last_likelihoods.data();
  for (const int16_t* plane : {row.planes[0], row.planes[1], row.planes[2], row.total_depths})
    next = std::copy_n(plane, pitch, next);
  encoding.last_ends = Plane<uint8_t>(pitch);
  std::copy_n(row.ends, pitch, encoding.last_ends.data());
}

/// Calls `visit(first_lane, lane, rows, previous)` for each cell of `row_count` rows. `rows` begins
/// at `first_lane`, and `previous` one row earlier. The first row of a block is preceded by one
/// with the same depths and without PL.
template <typename Visitor>
void for_each_lane_pair(const FieldContext& context, size_t row_count, Visitor visit) {
  if (row_count == 0) return;
  const size_t pitch = context.grid.pitch;
  const LikelihoodRows first = LikelihoodRows::view_rows(context, 0);
  const Plane<uint8_t> no_ends(pitch, 0);
  LikelihoodRows previous{first.planes, first.total_depths, no_ends.data()};
  if (context.field.first_row != 0) {
    const int16_t* last = context.encoding->last_likelihoods.data();
    previous = {{last, last + pitch, last + 2 * pitch},
                last + 3 * pitch,
                context.encoding->last_ends.data()};
  }
  for_each_lane(context.grid, 1, [=](size_t lane) { visit(0, lane, first, previous); });
  for_each_lane(context.grid, row_count - 1,
                [=, second = LikelihoodRows::view_rows(context, 1)](size_t lane) {
                  visit(pitch, lane, second, first);
                });
}

}  // namespace

void LikelihoodShortcuts::collect_mark_statistics(const FieldContext& context,
                                                  FieldStatistics& statistics) {
  if (context.field.values.size() < 3) return;
  run_vectorized([&, pitch = size_t{context.grid.pitch}] {
    for (size_t row = 1; row < context.field.row_counts[2]; row += kStatisticsRowStep) {
      uint16_t count = 0;
      visit_lanes(pitch, [&count, rows = LikelihoodRows::view_rows(context, row),
                          previous = LikelihoodRows::view_rows(context, row - 1)](size_t sample) {
        count += rows.find_mark(sample, previous) != kNoMark;
      });
      statistics.mark_count += count;
      statistics.mark_cell_count += context.grid.sample_count;
    }
  });
}

LikelihoodShortcuts::LikelihoodShortcuts(const FieldContext& context) : context_(context) {
  if (context.field.values.size() < 3) return;
  int32_t is_used = context.coder.is_encoding() && context.encoding->statistics.has_many_marks();
  context.coder.code_parameter(is_used);
  if (is_used == 0) return;
  row_count_ = context.field.row_counts[2];
  marks_ = context.grid.allocate_plane<int16_t>(row_count_);
  const Plane<uint8_t> contexts = context.grid.allocate_plane<uint8_t>(row_count_);
  for_each_lane_pair(
      context, row_count_,
      [states = context.calls.states.data(), contexts = contexts.data()](
          size_t first_lane, size_t lane, const LikelihoodRows& rows,
          const LikelihoodRows& previous) {
        const int16_t total = clamp_value(rows.total_depths[lane]);
        const auto size = static_cast<int16_t>(
            get_octave(total) + (total == clamp_value(previous.total_depths[lane]) ? 8 : 0));
        const bool is_coded = rows.is_present(lane) & (states[first_lane + lane] == kReferenceCall);
        contexts[first_lane + lane] = is_coded ? size : kSkippedContext;
      });
  if (context.coder.is_encoding() && row_count_ != 0) {
    for_each_lane_pair(context, row_count_,
                       [contexts = contexts.data(), marks = marks_.data()](
                           size_t first_lane, size_t lane, const LikelihoodRows& rows,
                           const LikelihoodRows& previous) {
                         const int16_t mark = rows.find_mark(lane, previous);
                         const bool is_coded = contexts[first_lane + lane] != kSkippedContext;
                         marks[first_lane + lane] = is_coded ? mark : int16_t{kNoMark};
                       });
    keep_last_row(context, row_count_);
  }
  context.code_symbols(kMarkStream, 2, contexts.data(), marks_.data());
}

void LikelihoodShortcuts::skip_lanes(size_t index, uint8_t* contexts) const {
  if (row_count_ == 0) return;
  for_each_lane(
      context_.grid, row_count_,
      [=, marks = marks_.data(), min_mark = index == 2 ? kCapMark : kRepeatMark](size_t lane) {
        const uint8_t context = contexts[lane];
        contexts[lane] = marks[lane] >= min_mark ? kSkippedContext : context;
      });
}

void LikelihoodShortcuts::restore_values() const {
  if (row_count_ == 0 || context_.coder.is_encoding()) return;
  const auto& values = context_.field.values;
  const auto restore_lane = [planes =
                                 std::array{values[0].data(), values[1].data(), values[2].data()},
                             marks = marks_.data()](size_t lane, size_t previous_lane) {
    const int16_t mark = marks[lane];
    const std::array decoded = {
        planes[0][lane], planes[1][lane],
        mark == kCapMark ? static_cast<int16_t>(planes[1][lane] * kCapFactor) : planes[2][lane]};
#pragma unroll
    for (size_t index = 0; index < planes.size(); ++index) {
      const int16_t previous_value = planes[index][previous_lane];
      planes[index][lane] = mark == kRepeatMark ? previous_value : decoded[index];
    }
  };
  run_vectorized([=, row_count = row_count_, pitch = size_t{context_.grid.pitch}] {
    for (size_t row = 0; row < row_count; ++row) {
      const size_t previous_first = (row - (row != 0)) * pitch;
      visit_lanes(pitch, [=](size_t sample) {
        [[clang::always_inline]] restore_lane(row * pitch + sample, previous_first + sample);
      });
    }
  });
}

}  // namespace fidelis::codec
