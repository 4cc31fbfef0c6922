#include "codec/field/plane_recorder.h"

#include "codec/simd/transpose.h"

namespace fidelis::codec {

void PlaneRecorder::start_strip(uint32_t first_row) {
  FIDELIS_CHECK(first_row % kRowAlignment == 0);
  first_row_ = first_row;
  next_call_index_ = 0;
}

void PlaneRecorder::write_recording(PlaneEncoder& encoder) {
  finish_streamed_stores();
  for (auto& call : calls_) {
    if (auto* column = std::get_if<SiteColumn>(&call)) {
      encoder.code_site_column(column->data(), column->size());
      continue;
    }
    const auto& [stream, row_count, pitch, contexts, symbols] = std::get<SamplePlane>(call);
    for (size_t sample = 0; sample < get_grid().sample_count; ++sample) {
      encoder.encode_unit(stream, sample, &contexts[sample * pitch], &symbols[sample * pitch],
                          row_count);
    }
  }
  calls_.clear();
}

void PlaneRecorder::code_site_column(int32_t* values, size_t count) {
  if (first_row_ == 0) calls_.emplace_back(SiteColumn());
  auto& column = std::get<SiteColumn>(calls_.at(next_call_index_++));
  column.insert(column.end(), values, values + count);
}

void PlaneRecorder::code_parameter(int32_t& value) {
  code_site_column(&value, first_row_ == 0 ? 1 : 0);
}

void PlaneRecorder::code_bits(const BitRows& /*rows*/) {
  FIDELIS_CHECK(!"only GT has bits, and it is not encoded in strips");
}

void PlaneRecorder::code_plane(const SymbolPlane& plane) {
  const Grid& grid = get_grid();
  if (first_row_ == 0) {
    const size_t pitch = round_up(plane.block_row_count, kRowAlignment);
    calls_.emplace_back(SamplePlane{plane.stream, plane.block_row_count, pitch,
                                    Plane<uint8_t>(pitch * grid.pitch),
                                    Plane<int16_t>(pitch * grid.pitch)});
  }
  const auto& joined = std::get<SamplePlane>(calls_.at(next_call_index_++));
  if (plane.row_count == 0) return;
  stream_transposed_plane(plane.contexts, grid.pitch, plane.row_count, grid.sample_count,
                          &joined.contexts[first_row_], joined.pitch);
  stream_transposed_plane(plane.symbols, grid.pitch, plane.row_count, grid.sample_count,
                          &joined.symbols[first_row_], joined.pitch);
}

}  // namespace fidelis::codec
