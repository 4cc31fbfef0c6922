#include "codec/field/block_codec.h"

#include "codec/entropy/site_column.h"
#include "codec/field/genotype_codec.h"
#include "codec/field/numeric_coder.h"
#include "codec/field/numeric_rows.h"
#include "codec/field/opaque_rows.h"
#include "codec/field/strip_encoder.h"

namespace fidelis::codec {
namespace {

/// Adds `sign` times the expected number of values to each row's.
void offset_value_counts(const SiteOrder& order, uint32_t sign, FieldPlanes& field) {
  for_each_lane(Grid(1), order.row_count,
                [=, role = field.role, counts = field.value_counts.data(),
                 allele_counts = order.allele_counts.data()](size_t row) {
                  counts[row] = static_cast<int32_t>(
                      counts[row] + sign * get_expected_value_count(role, allele_counts[row]));
                });
}

bool has_valid_shapes(const SiteOrder& order, const FieldPlanes& field, uint32_t max_cell_size) {
  return run_vectorized([max_cell_size, row_count = order.row_count, role = field.role,
                         types = field.types.data(), counts = field.value_counts.data(),
                         forms = field.forms.data(), allele_counts = order.allele_counts.data()] {
    // Bit sets of type codes.
    constexpr uint32_t kValidTypes = 0b10101111;
    constexpr uint32_t kAtLeast2Bytes = 0b00101100;
    constexpr uint32_t kAtLeast4Bytes = 0b00101000;
    uint32_t invalid_count = 0;
    for (size_t row = 0; row < row_count; ++row) {
      const uint32_t type = std::min<uint32_t>(types[row], 8);
      const uint32_t form = forms[row];
      const uint32_t count = counts[row];
      const uint32_t max_count =
          max_cell_size >> ((kAtLeast2Bytes >> type & 1) + (kAtLeast4Bytes >> type & 1));
      const bool is_numeric = allows_numeric_form(role, type, count, allele_counts[row]);
      invalid_count += ((kValidTypes >> type & 1) == 0) | (form >= kScales.size()) |
                       ((type != 0) & (count > max_count)) | ((form != kOpaqueForm) & !is_numeric);
    }
    return invalid_count == 0;
  });
}

}  // namespace

FieldPlanes& BlockCodec::create_field(size_t field_index) {
  return fields_[field_index] = FieldPlanes::allocate_shapes(roles_[field_index], order_.row_count);
}

void BlockCodec::load_field(size_t field_index, const FieldColumn* column, uint32_t first_site,
                            bool has_minimal_site_columns, SiteVisitor visit_sites) {
  FieldPlanes& field = create_field(field_index);
  field.visit_sites = std::move(visit_sites);
  int32_t preferred_form = kIntegerForm;
  for (uint32_t row = 0; row < order_.row_count; ++row) {
    const uint32_t site = first_site + order_.site_of_row[row];
    const FieldShape shape = column != nullptr ? column->shapes[site] : FieldShape();
    field.types[row] = static_cast<int32_t>(shape.type);
    field.value_counts[row] = static_cast<int32_t>(shape.value_count);
    field.cells[row] = column != nullptr ? column->rows[site] : nullptr;
    field.forms[row] = choose_row_form(field.role, shape, order_.allele_counts[row],
                                       field.cells[row], grid_.sample_count, preferred_form);
    if (has_minimal_site_columns) preferred_form = std::max(preferred_form, field.forms[row]);
  }
  if (field.role == FieldRole::kGeneric &&
      has_categorical_cells(field, order_.row_count, grid_.sample_count)) {
    std::fill_n(field.forms.data(), order_.row_count, kOpaqueForm);
  }
  classify_rows(order_.row_count, field);
}

void BlockCodec::encode_field(size_t field_index, PlaneCoder& coder) {
  fields_[field_index].visit_sites({order_.site_of_row.data(), order_.row_count});
  code_shapes(fields_[field_index], coder);
  code_cells(field_index, coder);
  release_field(field_index);
}

void BlockCodec::encode_field(size_t field_index, PlaneEncoder& encoder) {
  // Parameters that are fitted site by site, and a source in the first field, need whole planes.
  if (field_index == 0 || roles_[0] != FieldRole::kGenotype ||
      !encoder.has_minimal_site_columns() || !encoder.has_unit_per_sample() ||
      order_.row_count <= choose_strip_row_count(grid_)) {
    return encode_field(field_index, static_cast<PlaneCoder&>(encoder));
  }
  if (recorders_.empty()) {
    // Generic fields predict nothing, so only one of them takes memory at a time.
    const auto roles = roles_.subspan(field_index);
    const size_t count =
        std::max<size_t>(std::ranges::find(roles, FieldRole::kGeneric) - roles.begin(), 1);
    recorders_ = record_strips(grid_, order_, {first_field_, site_offset_},
                               std::span(fields_).subspan(field_index, count));
    std::ranges::reverse(recorders_);
  }
  code_shapes(fields_[field_index], encoder);
  recorders_.back().write_recording(encoder);
  recorders_.pop_back();
  code_opaque_cells(fields_[field_index], encoder);
  release_field(field_index);
}

const FieldPlanes& BlockCodec::decode_shapes(size_t field_index, uint32_t max_cell_size,
                                             PlaneCoder& coder) {
  FieldPlanes& field = create_field(field_index);
  code_shapes(field, coder);
  if (!has_valid_shapes(order_, field, max_cell_size)) coder.set_failed();
  return field;
}

const FieldPlanes* BlockCodec::decode_uniform_shapes(size_t field_index, uint32_t max_cell_size,
                                                     BitReader& reader) {
  const FieldRole role = roles_[field_index];
  // The predictors of these two roles read the forms.
  if (grid_.pitch != 1 || order_.row_count == 0 || role == FieldRole::kDosages ||
      role == FieldRole::kProbabilities)
    return nullptr;
  BitReader next = reader;
  const int32_t type = read_constant_site_column(next).value_or(0);
  if (type != static_cast<int32_t>(ValueType::kInt8) &&
      type != static_cast<int32_t>(ValueType::kInt16))
    return nullptr;
  const std::optional<int32_t> count_offset = read_constant_site_column(next);
  if (!count_offset || read_constant_site_column(next) != kIntegerForm || next.has_failed())
    return nullptr;
  std::optional<FieldPlanes> field =
      make_uniform_field(role, order_, static_cast<ValueType>(type), *count_offset, max_cell_size);
  if (!field) return nullptr;
  reader = next;
  return &(fields_[field_index] = std::move(*field));
}

const FieldPlanes& BlockCodec::decode_cells(size_t field_index, PlaneCoder& coder) {
  FieldPlanes& field = fields_[field_index];
  if (coder.has_failed()) return field;
  if (!field.is_uniform()) classify_rows(order_.row_count, field);
  code_cells(field_index, coder);
  return field;
}

void BlockCodec::release_field(size_t field_index) {
  if (roles_[field_index] == FieldRole::kGeneric) fields_[field_index] = {};
}

void BlockCodec::code_shapes(FieldPlanes& field, PlaneCoder& coder) const {
  if (coder.is_encoding()) offset_value_counts(order_, UINT32_MAX, field);
  coder.code_site_column(field.types.data(), order_.row_count);
  coder.code_site_column(field.value_counts.data(), order_.row_count);
  coder.code_site_column(field.forms.data(), order_.row_count);
  offset_value_counts(order_, 1, field);
}

void BlockCodec::code_cells(size_t field_index, PlaneCoder& coder) {
  FieldPlanes& field = fields_[field_index];
  if (!field.row_counts.empty()) code_numeric_cells(field_index, coder);
  code_opaque_cells(field, coder);
}

void BlockCodec::code_opaque_cells(FieldPlanes& field, PlaneCoder& coder) const {
  if (field.has_opaque_rows) code_opaque_rows(coder, order_.row_count, field);
}

const FieldPlanes* BlockCodec::find_source(FieldRole role) const {
  const std::optional<size_t> index = find_source_field(role, roles_);
  if (!index) return nullptr;
  const FieldPlanes& source = *index == 0 ? first_field_ : fields_[*index];
  // A field without numeric rows in this block has no planes, and predicts nothing.
  return source.values.empty() ? nullptr : &source;
}

void BlockCodec::code_numeric_cells(size_t field_index, PlaneCoder& coder) {
  FieldPlanes& field = fields_[field_index];
  if (field.role == FieldRole::kGenotype) return code_genotypes(coder, order_, field);
  allocate_value_planes(grid_, field);
  if (!calls_) {
    calls_ = summarize_calls(grid_, {order_.site_of_row.data(), order_.row_count},
                             {first_field_, site_offset_});
  }
  FieldEncoding encoding;
  const NumericCoder numeric_coder({coder, grid_, *calls_, find_source(field.role), field,
                                    coder.is_encoding() ? &encoding : nullptr});
  if (coder.is_encoding()) {
    load_cells(grid_, field);
    numeric_coder.collect_statistics(encoding.statistics);
  }
  numeric_coder.code_cells();
}

}  // namespace fidelis::codec
