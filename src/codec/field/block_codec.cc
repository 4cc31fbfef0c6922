#include "codec/field/block_codec.h"

#include "codec/field/genotype_codec.h"
#include "codec/field/numeric_rows.h"
#include "codec/field/opaque_rows.h"
#include "codec/field/predictors.h"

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

void code_value_planes(const FieldContext& context) {
  switch (context.field.role) {
    case FieldRole::kAlleleDepths:
    case FieldRole::kLocalAlleleDepths:
      return code_allele_depths(context);
    case FieldRole::kDepth:
      return code_depths(context);
    case FieldRole::kLikelihoods:
    case FieldRole::kLocalLikelihoods:
      return code_likelihoods(context);
    case FieldRole::kGenotypeQuality:
      return code_genotype_qualities(context);
    case FieldRole::kLocalAlleles:
      return code_local_alleles(context);
    case FieldRole::kDosages:
      return code_dosages(context);
    case FieldRole::kProbabilities:
      return code_probabilities(context);
    default:
      return code_generic_values(context);
  }
}

}  // namespace

FieldPlanes& BlockCodec::create_field(size_t field_index) {
  const uint32_t row_count = order_.row_count;
  return fields_[field_index] = {.role = roles_[field_index],
                                 .types = Plane<int32_t>(row_count),
                                 .value_counts = Plane<int32_t>(row_count),
                                 .forms = Plane<int32_t>(row_count),
                                 .numeric_counts = Plane<int32_t>(row_count),
                                 .row_keys = Plane<int32_t>(row_count),
                                 .cells = Plane<const uint8_t*>(row_count)};
}

void BlockCodec::encode_field(size_t field_index, const FieldColumn* column, uint32_t first_site,
                              PlaneCoder& coder) {
  FieldPlanes& field = create_field(field_index);
  int32_t preferred_form = kIntegerForm;
  for (uint32_t row = 0; row < order_.row_count; ++row) {
    const uint32_t site = first_site + order_.site_of_row[row];
    const FieldShape shape = column != nullptr ? column->shapes[site] : FieldShape();
    field.types[row] = static_cast<int32_t>(shape.type);
    field.value_counts[row] = static_cast<int32_t>(shape.value_count);
    field.cells[row] = column != nullptr ? column->rows[site] : nullptr;
    field.forms[row] = choose_row_form(field.role, shape, order_.allele_counts[row],
                                       field.cells[row], grid_.sample_count, preferred_form);
    if (coder.has_minimal_site_columns())
      preferred_form = std::max(preferred_form, field.forms[row]);
  }
  if (field.role == FieldRole::kGeneric &&
      has_categorical_cells(field, order_.row_count, grid_.sample_count)) {
    std::fill_n(field.forms.data(), order_.row_count, kOpaqueForm);
  }
  code_shapes(field, coder);
  code_cells(field_index, coder);
  release_field(field_index);
}

const FieldPlanes& BlockCodec::decode_shapes(size_t field_index, uint32_t max_cell_size,
                                             PlaneCoder& coder) {
  FieldPlanes& field = create_field(field_index);
  code_shapes(field, coder);
  if (!has_valid_shapes(order_, field, max_cell_size)) coder.set_failed();
  return field;
}

const FieldPlanes& BlockCodec::decode_cells(size_t field_index, PlaneCoder& coder) {
  if (!coder.has_failed()) code_cells(field_index, coder);
  return fields_[field_index];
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
  const auto [max_count, opaque_count] =
      run_vectorized([types = field.types.data(), counts = field.value_counts.data(),
                      forms = field.forms.data(), numeric_counts = field.numeric_counts.data(),
                      keys = field.row_keys.data(), row_count = order_.row_count] {
        int32_t maximum = 0;
        uint32_t other_count = 0;
        visit_lanes(row_count, [=, &maximum, &other_count](size_t row) {
          const int32_t value_count = counts[row];
          const int32_t count = forms[row] != kOpaqueForm ? value_count : 0;
          const int32_t key = count << 8 | types[row] << 4 | forms[row];
          numeric_counts[row] = count;
          keys[row] = count != 0 ? key : kOpaqueRowKey;
          maximum = count > maximum ? count : maximum;
          other_count += count != value_count;
        });
        return std::pair(maximum, other_count);
      });
  if (max_count != 0) code_numeric_cells(field_index, max_count, coder);
  if (opaque_count != 0) code_opaque_rows(coder, order_.row_count, field);
}

const FieldPlanes* BlockCodec::find_source(FieldRole role) const {
  const std::optional<size_t> index = find_source_field(role, roles_);
  if (!index) return nullptr;
  const FieldPlanes& source = *index == 0 ? first_field_ : fields_[*index];
  // A field without numeric rows in this block has no planes, and predicts nothing.
  return source.values.empty() ? nullptr : &source;
}

void BlockCodec::code_numeric_cells(size_t field_index, uint32_t max_value_count,
                                    PlaneCoder& coder) {
  FieldPlanes& field = fields_[field_index];
  if (field.role == FieldRole::kGenotype) return code_genotypes(coder, order_, field);
  allocate_value_planes(grid_, order_.row_count, max_value_count, field);
  if (!calls_) calls_ = summarize_calls(grid_, order_, {first_field_, site_offset_});
  const bool is_local = has_local_alleles(field.role);
  const CallPlanes local_calls =
      is_local ? localize_calls(grid_, order_.row_count, *calls_) : CallPlanes();
  const FieldContext context{coder, grid_, is_local ? local_calls : *calls_,
                             find_source(field.role), field};
  code_cell_ends(coder, context.calls, context.source, field);
  code_value_planes(context);
  if (coder.is_decoding()) pad_value_planes(grid_, field);
}

}  // namespace fidelis::codec
