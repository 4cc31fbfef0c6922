#include "codec/field/likelihood_shortcuts.h"

namespace fidelis::codec {
namespace {

constexpr unsigned kMarkStream = kFirstValueStream + kValueStreamCount + 5;
enum Mark : int16_t { kNoMark, kCapMark, kRepeatMark };
constexpr int16_t kCapFactor = 15;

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

/// The first three planes.
struct Likelihoods {
  explicit Likelihoods(const FieldPlanes& field)
      : planes{field.values[0].data(), field.values[1].data(), field.values[2].data()},
        slot(field, 2) {}

  /// `previous_lane` is the lane in the preceding row, or `lane` in the first row.
  [[gnu::always_inline]] int16_t find_mark(size_t lane, size_t previous_lane) const {
    const auto get_difference = [=](const int16_t* plane) {
      return plane[lane] ^ plane[previous_lane];
    };
    const auto difference = static_cast<int16_t>(
        get_difference(planes[0]) | get_difference(planes[1]) | get_difference(planes[2]));
    const bool has_previous = slot.is_present(previous_lane);
    const bool is_repeat = (difference == 0) & has_previous & (lane != previous_lane);
    const bool is_capped = planes[2][lane] == static_cast<int16_t>(planes[1][lane] * kCapFactor);
    return !slot.is_present(lane) ? kNoMark
           : is_repeat            ? kRepeatMark
           : is_capped            ? kCapMark
                                  : kNoMark;
  }

  std::array<int16_t*, 3> planes;
  ValueSlot slot;
};

/// Calls `visit(lane, previous_lane)`, as find_mark() takes them.
template <typename Visitor>
void for_each_lane_pair(const Grid& grid, size_t row_count, Visitor visit) {
  for_each_lane(grid, 1, [=](size_t lane) { visit(lane, lane); });
  for_each_lane(grid, row_count - 1,
                [=, pitch = size_t{grid.pitch}](size_t lane) { visit(lane + pitch, lane); });
}

/// Decides by every eighth row whether more than 1 in 12 cells would have a mark.
bool has_many_marks(const Grid& grid, uint32_t row_count, const Likelihoods& likelihoods) {
  return run_vectorized([=] {
    size_t mark_count = 0;
    size_t cell_count = 0;
    for (size_t row = 1; row < row_count; row += 8, cell_count += grid.sample_count) {
      uint16_t count = 0;
      const size_t previous_first = grid.get_lane_count(row - 1);
      visit_lanes(grid.pitch,
                  [&, likelihoods, previous_first, pitch = size_t{grid.pitch}](size_t sample) {
                    count += likelihoods.find_mark(previous_first + pitch + sample,
                                                   previous_first + sample) != kNoMark;
                  });
      mark_count += count;
    }
    return mark_count * 12 > cell_count;
  });
}

}  // namespace

LikelihoodShortcuts::LikelihoodShortcuts(const FieldContext& context) : context_(context) {
  if (context.field.values.size() < 3) return;
  const uint32_t row_count = context.field.row_counts[2];
  const Likelihoods likelihoods(context.field);
  int32_t is_used =
      context.coder.is_encoding() && has_many_marks(context.grid, row_count, likelihoods);
  context.coder.code_site_column(&is_used, 1);
  if (is_used == 0) return;
  row_count_ = row_count;
  marks_ = context.grid.allocate_plane<int16_t>(row_count);
  const Plane<uint8_t> contexts = context.grid.allocate_plane<uint8_t>(row_count);
  for_each_lane_pair(
      context.grid, row_count,
      [slot = likelihoods.slot, totals = context.source->total_depths,
       states = context.calls.states.data(),
       contexts = contexts.data()](size_t lane, size_t previous_lane) {
        const int16_t total = clamp_value(totals[lane]);
        const auto size = static_cast<int16_t>(
            get_octave(total) + (total == clamp_value(totals[previous_lane]) ? 8 : 0));
        const bool is_coded = slot.is_present(lane) & (states[lane] == kReferenceCall);
        contexts[lane] = is_coded ? size : kSkippedContext;
      });
  if (context.coder.is_encoding()) {
    for_each_lane_pair(context.grid, row_count,
                       [likelihoods, contexts = contexts.data(), marks = marks_.data()](
                           size_t lane, size_t previous_lane) {
                         const int16_t mark = likelihoods.find_mark(lane, previous_lane);
                         marks[lane] = contexts[lane] != kSkippedContext ? mark : int16_t{kNoMark};
                       });
  }
  context.coder.code_symbols(kMarkStream, row_count, contexts.data(), marks_.data());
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
  const auto restore_lane = [planes = Likelihoods(context_.field).planes, marks = marks_.data()](
                                size_t lane, size_t previous_lane) {
    const int16_t mark = marks[lane];
    const std::array values = {
        planes[0][lane], planes[1][lane],
        mark == kCapMark ? static_cast<int16_t>(planes[1][lane] * kCapFactor) : planes[2][lane]};
#pragma unroll
    for (size_t index = 0; index < planes.size(); ++index) {
      const int16_t previous_value = planes[index][previous_lane];
      planes[index][lane] = mark == kRepeatMark ? previous_value : values[index];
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
