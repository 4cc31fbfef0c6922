#pragma once

#include <variant>
#include <vector>

#include "codec/field/plane_coder.h"

namespace fidelis::codec {

/// Joins the site columns and the planes of a block's strips, which all make the same calls. A
/// sample's stream holds whole planes, so none can be written before the last strip.
class PlaneRecorder final : public PlaneCoder {
 public:
  /// A sample's contexts of this many rows fill a cache line.
  static constexpr uint32_t kRowAlignment = 64;

  explicit PlaneRecorder(const Grid& grid) : PlaneCoder(grid, false, true) {}

  /// `first_row` is 0 or follows the preceding strip, and is a multiple of kRowAlignment.
  void start_strip(uint32_t first_row);
  /// Passes the joined columns and planes to `encoder`, which has a unit per sample.
  void write_recording(PlaneEncoder& encoder);

  void code_site_column(int32_t* values, size_t count) override;
  void code_parameter(int32_t& value) override;
  void code_bits(const BitRows& rows) override;

 private:
  using SiteColumn = std::vector<int32_t>;
  /// Ordered by sample, then row.
  struct SamplePlane {
    unsigned stream;
    uint32_t row_count;
    size_t pitch;
    Plane<uint8_t> contexts;
    Plane<int16_t> symbols;
  };

  void code_plane(const SymbolPlane& plane) override;

  std::vector<std::variant<SiteColumn, SamplePlane>> calls_;
  size_t next_call_index_ = 0;
  uint32_t first_row_ = 0;
};

}  // namespace fidelis::codec
