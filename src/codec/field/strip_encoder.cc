#include "codec/field/strip_encoder.h"

#include "codec/field/numeric_coder.h"
#include "codec/field/numeric_rows.h"

namespace fidelis::codec {
namespace {

class StripEncoder {
 public:
  StripEncoder(const Grid& grid, const SiteOrder& order, GenotypeSource genotypes,
               std::span<const FieldPlanes> fields)
      : grid_(grid), order_(order), genotypes_(genotypes), fields_(fields) {
    for (const FieldPlanes& field : fields) roles_.push_back(field.role);
    reset_fields(std::vector<FieldStatistics>(fields.size()));
  }

  /// Returns statistics of a few rows, which nearly always give the choices of the whole block.
  std::vector<FieldStatistics> collect_row_statistics() {
    constexpr uint32_t kRunRowCount = 8;
    std::vector<FieldStatistics> statistics(fields_.size());
    const uint32_t step = FieldStatistics::get_error_row_step(order_.row_count);
    for (uint32_t first_row = 0; first_row < order_.row_count; first_row += step) {
      visit_strip(first_row, std::min(kRunRowCount, step),
                  [&](size_t field, const NumericCoder& coder) {
                    coder.collect_statistics(statistics[field]);
                  });
    }
    return statistics;
  }

  /// Records all rows with the choices of `assumed`, and returns their statistics. Calls
  /// `visit_sites` of the fields if `visits_sites`.
  std::vector<FieldStatistics> record_rows(const std::vector<FieldStatistics>& assumed,
                                           bool visits_sites) {
    reset_fields(assumed);
    std::vector<FieldStatistics> statistics(fields_.size());
    const uint32_t step = choose_strip_row_count(grid_);
    for (uint32_t first_row = 0; first_row < order_.row_count; first_row += step) {
      for (size_t field = 0; field < fields_.size() && visits_sites; ++field)
        fields_[field].visit_sites(get_sites(first_row, step));
      visit_strip(first_row, step, [&](size_t field, const NumericCoder& coder) {
        recorders_[field].start_strip(first_row);
        coder.collect_statistics(statistics[field]);
        coder.code_cells();
      });
    }
    return statistics;
  }

  std::vector<PlaneRecorder> take_recorders() { return std::move(recorders_); }

 private:
  void reset_fields(const std::vector<FieldStatistics>& statistics) {
    encodings_.clear();
    recorders_.clear();
    for (const FieldStatistics& statistics : statistics) {
      encodings_.push_back({statistics});
      recorders_.emplace_back(grid_);
    }
  }

  std::span<const uint32_t> get_sites(uint32_t first_row, uint32_t max_row_count) const {
    return {&order_.site_of_row[first_row], std::min(max_row_count, order_.row_count - first_row)};
  }

  /// Loads some rows, and calls `visit(field_index, coder)` for each field that has numeric ones.
  template <typename Visitor>
  void visit_strip(uint32_t first_row, uint32_t max_row_count, Visitor visit) {
    const std::span<const uint32_t> sites = get_sites(first_row, max_row_count);
    const CallPlanes calls = summarize_calls(grid_, sites, genotypes_);
    std::vector<FieldPlanes> strips(fields_.size());
    for (size_t field = 0; field < fields_.size(); ++field) {
      if (fields_[field].row_counts.empty()) continue;
      strips[field] = load_strip(grid_, fields_[field], first_row, sites.size());
      const std::optional<size_t> source = find_source_field(roles_[field], roles_);
      const bool has_source = source && !strips[*source].values.empty();
      visit(field,
            NumericCoder({recorders_[field], grid_, calls, has_source ? &strips[*source] : nullptr,
                          strips[field], &encodings_[field]}));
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
  // Statistics of all rows beforehand would read the cells from memory twice.
  const std::vector<FieldStatistics> assumed = encoder.collect_row_statistics();
  const std::vector<FieldStatistics> actual = encoder.record_rows(assumed, /*visits_sites=*/true);
  if (!std::ranges::equal(assumed, actual, &FieldStatistics::has_same_choices))
    encoder.record_rows(actual, /*visits_sites=*/false);
  return encoder.take_recorders();
}

}  // namespace fidelis::codec
