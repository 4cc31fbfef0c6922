#pragma once

#include <span>

#include "codec/entropy/bit_matrix.h"
#include "codec/entropy/symbol_coder.h"
#include "codec/entropy/symbol_histogram.h"
#include "codec/simd/plane.h"

namespace fidelis::codec {

/// Symbols and their contexts. Both planes come from Grid::allocate_plane().
struct SymbolPlane {
  /// Selects the model.
  unsigned stream;
  uint32_t row_count;
  uint8_t* contexts;
  int16_t* symbols;
  /// Applies to decoding.
  SymbolUse use = SymbolUse::kStore;
  /// More than `row_count` if these rows are a strip of the block's plane.
  uint32_t block_row_count = row_count;
};

/// Moves one field's site columns and planes to or from bit streams. Field codecs are written once
/// against this interface, for both directions and both layouts: an argument is an input when
/// encoding and an output when decoding.
class PlaneCoder {
 public:
  PlaneCoder(const Grid& grid, bool is_decoding, bool has_minimal_site_columns)
      : grid_(grid),
        is_decoding_(is_decoding),
        has_minimal_site_columns_(has_minimal_site_columns) {}
  virtual ~PlaneCoder() = default;

  const Grid& get_grid() const { return grid_; }
  bool is_decoding() const { return is_decoding_; }
  bool is_encoding() const { return !is_decoding_; }

  /// Whether the encoder should choose parameters per block rather than per site. False when
  /// decoding.
  bool has_minimal_site_columns() const { return has_minimal_site_columns_; }

  /// Codes one number per site. All samples of the tile share it. A decoded number is untrusted.
  virtual void code_site_column(int32_t* values, size_t count) = 0;
  /// As code_site_column(), for one number per block.
  virtual void code_parameter(int32_t& value) { code_site_column(&value, 1); }

  /// Overwrites the contexts of padding lanes.
  void code_symbols(const SymbolPlane& plane);

  /// Codes bits that are about equally likely to be set. Decoding needs rows of zeros.
  virtual void code_bits(const BitRows& rows) = 0;

  /// Records that the decoded data is invalid.
  void set_failed() { has_failed_ = true; }
  virtual bool has_failed() const { return has_failed_; }

 private:
  virtual void code_plane(const SymbolPlane& plane) = 0;

  Grid grid_;
  bool is_decoding_;
  bool has_minimal_site_columns_;
  bool has_failed_ = false;
};

/// The bit streams of one field in one block of sites.
template <typename Stream>
struct FieldStreams {
  Stream* site_stream = nullptr;
  /// One per unit. With `unit_sample_count` 0 there is one, ordered by site, then sample.
  /// Otherwise each has that many consecutive samples, ordered by sample, then site.
  std::span<Stream> cell_streams;
  uint32_t unit_sample_count = 0;
};

class PlaneEncoder final : public PlaneCoder {
 public:
  PlaneEncoder(const Grid& grid, bool has_minimal_site_columns, const FieldModel& model,
               FieldStreams<BitWriter> streams)
      : PlaneCoder(grid, false, has_minimal_site_columns), model_(model), streams_(streams) {}

  void code_site_column(int32_t* values, size_t count) override;
  void code_bits(const BitRows& rows) override;

  bool has_unit_per_sample() const { return streams_.unit_sample_count == 1; }
  /// Encodes the part of a plane that one cell stream holds, in that stream's order.
  void encode_unit(unsigned stream, size_t unit, const uint8_t* contexts, const int16_t* symbols,
                   size_t count);

 private:
  void code_plane(const SymbolPlane& plane) override;

  const FieldModel& model_;
  FieldStreams<BitWriter> streams_;
};

class PlaneDecoder final : public PlaneCoder {
 public:
  PlaneDecoder(const Grid& grid, const FieldModel& model, FieldStreams<BitReader> streams)
      : PlaneCoder(grid, true, false), model_(model), streams_(streams) {}

  void code_site_column(int32_t* values, size_t count) override;
  void code_bits(const BitRows& rows) override;
  bool has_failed() const override;

 private:
  void code_plane(const SymbolPlane& plane) override;

  const FieldModel& model_;
  FieldStreams<BitReader> streams_;
};

/// Encodes into a histogram.
class PlaneCounter final : public PlaneCoder {
 public:
  PlaneCounter(const Grid& grid, bool has_minimal_site_columns, FieldHistogram& histogram)
      : PlaneCoder(grid, false, has_minimal_site_columns), histogram_(histogram) {}

  void code_site_column(int32_t* /*values*/, size_t /*count*/) override {}
  void code_bits(const BitRows& /*rows*/) override {}

 private:
  void code_plane(const SymbolPlane& plane) override;

  FieldHistogram& histogram_;
};

}  // namespace fidelis::codec
