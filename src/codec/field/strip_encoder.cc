#include "codec/field/strip_encoder.h"

#include "codec/field/numeric_coder.h"
#include "codec/field/numeric_rows.h"

namespace fidelis::codec {
namespace {

class StripEncoder {
 public:
  StripEncoder(const Grid& grid, const SiteOrder& order, GenotypeSource genotypes,
               std::span<const FieldPlanes> fields)
      : grid_(grid),
        order_(order),
        genotypes_(genotypes),
        fields_(fields),
        encodings_(fields.size()) {
    for (const FieldPlanes& field : fields) {
      roles_.push_back(field.role);
      recorders_.emplace_back(grid);
    }
  }

  /// Loads each strip from the input again, which is faster than keeping its planes.
  void visit_strips(void (NumericCoder::*visit)() const) {
    const uint32_t step = choose_strip_row_count(grid_);
    for (uint32_t first_row = 0; first_row < order_.row_count; first_row += step)
      visit_strip(first_row, std::min(step, order_.row_count - first_row), visit);
  }

  std::vector<PlaneRecorder> take_recorders() { return std::move(recorders_); }

 private:
  void visit_strip(uint32_t first_row, uint32_t row_count, void (NumericCoder::*visit)() const) {
    const CallPlanes calls =
        summarize_calls(grid_, {&order_.site_of_row[first_row], row_count}, genotypes_);
    std::vector<FieldPlanes> strips(fields_.size());
    for (size_t index = 0; index < fields_.size(); ++index) {
      if (fields_[index].row_counts.empty()) continue;
      strips[index] = load_strip(grid_, fields_[index], first_row, row_count);
      const std::optional<size_t> source_index = find_source_field(roles_[index], roles_);
      const bool has_source = source_index && !strips[*source_index].values.empty();
      recorders_[index].start_strip(first_row);
      const NumericCoder coder({recorders_[index], grid_, calls,
                                has_source ? &strips[*source_index] : nullptr, strips[index],
                                &encodings_[index]});
      (coder.*visit)();
    }
  }

  const Grid& grid_;
  const SiteOrder& order_;
  GenotypeSource genotypes_;
  std::span<const FieldPlanes> fields_;
  std::vector<FieldRole> roles_;
  std::vector<FieldEncoding> encodings_;
  std::vector<PlaneRecorder> recorders_;
};

}  // namespace

uint32_t choose_strip_row_count(const Grid& grid) {
  constexpr uint32_t kStripLaneCount = 1U << 14;
  return std::max(std::bit_floor(kStripLaneCount / grid.pitch), PlaneRecorder::kRowAlignment);
}

std::vector<PlaneRecorder> record_strips(const Grid& grid, const SiteOrder& order,
                                         GenotypeSource genotypes,
                                         std::span<const FieldPlanes> fields) {
  StripEncoder encoder(grid, order, genotypes, fields);
  encoder.visit_strips(&NumericCoder::survey_cells);
  encoder.visit_strips(&NumericCoder::code_cells);
  return encoder.take_recorders();
}

}  // namespace fidelis::codec
