#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

#include "codec/simd/dispatch.h"
#include "codec/simd/scratch_memory.h"

namespace fidelis::codec {

constexpr size_t round_up(size_t value, size_t multiple) {
  return (value + multiple - 1) / multiple * multiple;
}

/// Whether ascending `indexes`, of which there is at least one, are consecutive.
inline bool is_range(std::span<const uint32_t> indexes) {
  return indexes.back() - indexes.front() + 1 == indexes.size();
}

/// An uninitialized, cache-line-aligned array. Vector code may read and write kSlackCount
/// elements past its end.
template <typename T>
class Plane {
 public:
  static constexpr size_t kSlackCount = 128;

  Plane() = default;
  explicit Plane(size_t count) : memory_((count + kSlackCount) * sizeof(T)) {}
  Plane(size_t count, T value) : Plane(count) { std::fill_n(data(), count, value); }

  T* data() const { return static_cast<T*>(memory_.get_address()); }
  T& operator[](size_t index) const { return data()[index]; }

 private:
  ScratchMemory memory_;
};

/// The layout of planes that have a row per site and a column per sample. The element of a cell is
/// its lane: `row * pitch + sample`. Lanes between `sample_count` and `pitch` are padding.
struct Grid {
  static constexpr uint32_t kVectorLaneCount = 64;
  /// Transposition reads and writes this many rows at once.
  static constexpr uint32_t kRowAlignment = 16;

  explicit Grid(uint32_t samples)
      : sample_count(samples), pitch(samples == 1 ? 1 : round_up(samples, kVectorLaneCount)) {}

  size_t get_lane_count(size_t row_count) const { return row_count * pitch; }

  template <typename T>
  Plane<T> allocate_plane(size_t row_count) const {
    return Plane<T>(get_lane_count(round_up(row_count, kRowAlignment)));
  }

  template <typename T>
  Plane<T> allocate_zero_plane(size_t row_count) const {
    Plane<T> plane = allocate_plane<T>(row_count);
    std::fill_n(plane.data(), get_lane_count(row_count), T{});
    return plane;
  }

  uint32_t sample_count;
  uint32_t pitch;
};

/// The lanes per iteration of a vectorized loop, by the size of its widest planes.
constexpr size_t kIntegerLoop = 16;
constexpr size_t kWordLoop = 32;
constexpr size_t kByteLoop = 64;

// A sanitizer's checks prevent vectorization, which is not an error.
#pragma clang diagnostic push
#pragma clang diagnostic ignored "-Wpass-failed"

/// Calls `visit(index)` for each index below `count`, in a loop that the compiler vectorizes
/// without alias checks. For use inside run_vectorized().
template <size_t kWidth = kWordLoop, typename Visitor>
[[gnu::always_inline]] inline void visit_lanes(size_t count, Visitor visit) {
#pragma clang loop vectorize(assume_safety) vectorize_width(kWidth) interleave_count(1)
  for (size_t index = 0; index < count; ++index) [[clang::always_inline]]
    visit(index);
}

/// As visit_lanes(), for a `visit` that may be called twice. Instead of a scalar remainder, the
/// last vector overlaps the one before it.
template <size_t kWidth = kWordLoop, typename Visitor>
[[gnu::always_inline]] inline void visit_overlapping_lanes(size_t count, Visitor visit) {
  if (count < kWidth) {
#pragma clang loop vectorize(disable) unroll(disable)
    for (size_t index = 0; index < count; ++index) [[clang::always_inline]]
      visit(index);
    return;
  }
#pragma clang loop unroll(disable)
  for (size_t next = 0; next < count; next += kWidth) {
    const size_t first = std::min(next, count - kWidth);
#pragma clang loop vectorize(assume_safety) vectorize_width(kWidth) interleave_count(1) \
    unroll(disable)
    for (size_t index = 0; index < kWidth; ++index) [[clang::always_inline]]
      visit(first + index);
  }
}

#pragma clang diagnostic pop

/// Calls `visit(lane)` for the first `row_count` rows, padding included. Calls must be independent,
/// and `visit` should capture by value.
template <size_t kWidth = kWordLoop, typename Visitor>
void for_each_lane(const Grid& grid, size_t row_count, Visitor visit) {
  run_vectorized(
      [=, count = grid.get_lane_count(row_count)] { visit_lanes<kWidth>(count, visit); });
}

/// As for_each_lane(), calling `visit(lane, values...)` with the row's element of each site column,
/// truncated to 16 bits. Vectorizes across samples, or across rows when there is one sample.
template <size_t kWidth = kWordLoop, typename Visitor, typename... Elements>
void for_each_cell(const Grid& grid, size_t row_count, Visitor visit, const Elements*... columns) {
  if (sizeof...(columns) == 0 || grid.pitch == 1) {
    return for_each_lane(grid, row_count, [=](size_t lane) {
      [[clang::always_inline]] visit(lane, static_cast<int16_t>(columns[lane])...);
    });
  }
  if constexpr (sizeof...(columns) != 0) {
    run_vectorized([=, vector_count = grid.pitch / Grid::kVectorLaneCount] {
      const size_t pitch = size_t{vector_count} * Grid::kVectorLaneCount;
      for (size_t row = 0; row < row_count; ++row) {
        // Loaded here, because in the loop the compiler would turn each load into a gather.
        visit_lanes<kWidth>(pitch,
                            [=, ... values = static_cast<int16_t>(columns[row])](size_t sample) {
                              [[clang::always_inline]] visit(row * pitch + sample, values...);
                            });
      }
    });
  }
}

/// Returns a plane with each row's element of `column`, masked by `mask`.
template <typename Element>
Plane<uint8_t> broadcast_column(const Grid& grid, size_t row_count, const Element* column,
                                uint8_t mask) {
  Plane<uint8_t> plane = grid.allocate_plane<uint8_t>(row_count);
  for_each_cell<kByteLoop>(
      grid, row_count,
      [mask, lanes = plane.data()](size_t lane, int16_t value) { lanes[lane] = value & mask; },
      column);
  return plane;
}

}  // namespace fidelis::codec
