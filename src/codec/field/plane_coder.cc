#include "codec/field/plane_coder.h"

#include <functional>
#include <optional>

#include "codec/entropy/bit_row_coder.h"
#include "codec/entropy/residual.h"
#include "codec/entropy/site_column.h"
#include "codec/entropy/symbol_coder.h"
#include "codec/simd/transpose.h"

namespace fidelis::codec {
namespace {

/// Up to a strip of samples, transposed so that each sample's lanes are consecutive.
class SampleStrip {
 public:
  SampleStrip(const Grid& grid, uint32_t row_count, uint32_t unit_sample_count)
      : grid_(grid),
        row_count_(row_count),
        unit_sample_count_(unit_sample_count),
        // A power-of-two pitch would map every sample to one cache set.
        pitch_(round_up(row_count, Grid::kRowAlignment) + (row_count > 512 ? 64 : 0)),
        capacity_(unit_sample_count == 1 ? Grid::kVectorLaneCount : grid.pitch),
        contexts_(pitch_ * capacity_),
        symbols_(pitch_ * capacity_) {}

  /// Calls `code_unit(unit, contexts, symbols, lane_count)` for each unit, in order. It encodes the
  /// symbols, or stores them if there is a `decoding_use`.
  template <typename UnitCoder>
  void code_units(const uint8_t* contexts, int16_t* symbols, std::optional<SymbolUse> decoding_use,
                  UnitCoder code_unit) {
    for (uint32_t first = 0; first < grid_.sample_count; first += capacity_) {
      const uint32_t count = std::min(capacity_, grid_.sample_count - first);
      transpose_plane(contexts + first, grid_.pitch, row_count_, count, contexts_.data(), pitch_);
      if (!decoding_use) {
        transpose_plane(symbols + first, grid_.pitch, row_count_, count, symbols_.data(), pitch_);
      }
      for (uint32_t sample = 0; sample < count; sample += unit_sample_count_) {
        const uint32_t end = std::min(sample + unit_sample_count_, count);
        skip_padding(sample, end);
        code_unit((first + sample) / unit_sample_count_, &contexts_[sample * pitch_],
                  &symbols_[sample * pitch_], (end - sample - 1) * pitch_ + row_count_);
      }
      if (decoding_use == SymbolUse::kAddPrediction) add_predictions(count, symbols + first);
      if (decoding_use == SymbolUse::kStore)
        transpose_plane(symbols_.data(), pitch_, count, row_count_, symbols + first, grid_.pitch);
    }
  }

 private:
  /// Transposes a few rows at a time, which the L1 cache holds until they are used.
  void add_predictions(uint32_t sample_count, int16_t* output) const {
    constexpr size_t kStepRowCount = 64;
    const size_t width = round_up(sample_count, Grid::kVectorLaneCount);
    const Plane<int16_t> rows(kStepRowCount * width);
    for (size_t first = 0; first < row_count_; first += kStepRowCount) {
      const size_t count = std::min(kStepRowCount, row_count_ - first);
      transpose_plane(&symbols_[first], pitch_, sample_count, count, rows.data(), width);
      run_vectorized([=, rows = rows.data(), pitch = size_t{grid_.pitch}] {
        for (size_t row = 0; row < count; ++row) {
          visit_lanes(width, [symbols = rows + row * width,
                              lanes = output + (first + row) * pitch](size_t lane) {
            lanes[lane] = add_prediction(symbols[lane], lanes[lane]);
          });
        }
      });
    }
  }

  void skip_padding(uint32_t first_sample, uint32_t end_sample) {
    for (uint32_t sample = first_sample; sample + 1 < end_sample; ++sample) {
      std::fill_n(&contexts_[sample * pitch_ + row_count_], pitch_ - row_count_, kSkippedContext);
    }
  }

  const Grid& grid_;
  uint32_t row_count_;
  uint32_t unit_sample_count_;
  size_t pitch_;
  uint32_t capacity_;
  Plane<uint8_t> contexts_;
  Plane<int16_t> symbols_;
};

bool is_transposed(const Grid& grid, uint32_t unit_sample_count) {
  return unit_sample_count != 0 && grid.sample_count != 1;
}

}  // namespace

void PlaneCoder::code_symbols(const SymbolPlane& plane) {
  const size_t padding_count = grid_.pitch - grid_.sample_count;
  for (size_t row = 0; row < plane.row_count && padding_count != 0; ++row) {
    std::fill_n(plane.contexts + row * grid_.pitch + grid_.sample_count, padding_count,
                kSkippedContext);
  }
  code_plane(plane);
}

void PlaneEncoder::code_site_column(int32_t* values, size_t count) {
  write_site_column({values, count}, *streams_.site_stream);
}

void PlaneEncoder::code_bits(const BitRows& rows) {
  if (streams_.unit_sample_count == 0) return write_bit_list(rows, streams_.cell_streams[0]);
  const uint32_t parameter = choose_run_parameter(rows);
  streams_.site_stream->write_gamma(parameter);
  write_bit_runs(rows, parameter, streams_.unit_sample_count, streams_.cell_streams);
}

void PlaneEncoder::encode_unit(unsigned stream, size_t unit, const uint8_t* contexts,
                               const int16_t* symbols, size_t count) {
  encode_symbols(model_.get_model(stream), contexts, symbols, count, streams_.cell_streams[unit]);
}

void PlaneEncoder::code_plane(const SymbolPlane& plane) {
  const Grid& grid = get_grid();
  const auto encode = std::bind_front(&PlaneEncoder::encode_unit, this, plane.stream);
  if (!is_transposed(grid, streams_.unit_sample_count))
    return encode(0, plane.contexts, plane.symbols, grid.get_lane_count(plane.row_count));
  SampleStrip(grid, plane.row_count, streams_.unit_sample_count)
      .code_units(plane.contexts, plane.symbols, std::nullopt, encode);
}

void PlaneDecoder::code_site_column(int32_t* values, size_t count) {
  read_site_column(*streams_.site_stream, {values, count});
}

void PlaneDecoder::code_bits(const BitRows& rows) {
  if (streams_.unit_sample_count == 0) return read_bit_list(streams_.cell_streams[0], rows);
  read_bit_runs(streams_.cell_streams, streams_.site_stream->read_gamma(),
                streams_.unit_sample_count, rows);
}

bool PlaneDecoder::has_failed() const {
  return PlaneCoder::has_failed() || streams_.site_stream->has_failed() ||
         std::ranges::any_of(streams_.cell_streams, &BitReader::has_failed);
}

void PlaneDecoder::code_plane(const SymbolPlane& plane) {
  const auto [stream, row_count, contexts, symbols, use, block_row_count] = plane;
  const Grid& grid = get_grid();
  const SymbolModel& model = model_.get_model(stream);
  if (!is_transposed(grid, streams_.unit_sample_count))
    return decode_symbols(model, contexts, grid.get_lane_count(row_count), streams_.cell_streams[0],
                          use, symbols);
  SampleStrip(grid, row_count, streams_.unit_sample_count)
      .code_units(
          contexts, symbols, use,
          [&](size_t unit, const uint8_t* unit_contexts, int16_t* unit_symbols, size_t count) {
            decode_symbols(model, unit_contexts, count, streams_.cell_streams[unit],
                           SymbolUse::kStore, unit_symbols);
          });
}

void PlaneCounter::code_plane(const SymbolPlane& plane) {
  histogram_.get_histogram(plane.stream)
      .add_symbols(plane.contexts, plane.symbols, get_grid().get_lane_count(plane.row_count));
}

}  // namespace fidelis::codec
