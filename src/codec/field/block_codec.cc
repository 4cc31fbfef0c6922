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
  uint32_t invalid_count = 0;
  run_vectorized([&, role = field.role, types = field.types.data(),
                  counts = field.value_counts.data(), forms = field.forms.data(),
                  allele_counts = order.allele_counts.data()] {
    uint32_t count = 0;
    for (size_t row = 0; row < order.row_count; ++row) {
      const uint32_t type = types[row];
      const uint32_t form = forms[row];
      const uint32_t max_count = type == 3 || type == 5 ? max_cell_size / 4
                                 : type == 2            ? max_cell_size / 2
                                                        : max_cell_size;
      const bool is_numeric =
          allows_numeric_form(role, types[row], counts[row], allele_counts[row]);
      count += (type > 7) | (type == 4) | (type == 6) | (form >= kScales.size()) |
               ((type != 0) & (static_cast<uint32_t>(counts[row]) > max_count)) |
               ((form != kOpaqueForm) & !is_numeric);
    }
    invalid_count = count;
  });
  return invalid_count == 0;
}

}  // namespace

FieldPlanes& BlockCodec::create_field(size_t field_index) {
  const uint32_t row_count = order_.row_count;
  return fields_[field_index] = {.role = roles_[field_index],
                                 .types = Plane<int32_t>(row_count),
                                 .value_counts = Plane<int32_t>(row_count),
                                 .forms = Plane<int32_t>(row_count),
                                 .numeric_counts = Plane<int32_t>(row_count),
                                 .cells = Plane<const uint8_t*>(row_count)};
}

void BlockCodec::encode_field(size_t field_index, const FieldColumn* column, uint32_t first_site,
                              PlaneCoder& coder) {
  FieldPlanes& field = create_field(field_index);
  for (uint32_t row = 0; row < order_.row_count; ++row) {
    const uint32_t site = first_site + order_.site_of_row[row];
    const FieldShape shape = column != nullptr ? column->shapes[site] : FieldShape();
    field.types[row] = static_cast<int32_t>(shape.type);
    field.value_counts[row] = static_cast<int32_t>(shape.value_count);
    field.cells[row] = column != nullptr ? column->rows[site] : nullptr;
    field.forms[row] = choose_row_form(field.role, shape, order_.allele_counts[row],
                                       field.cells[row], grid_.sample_count);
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
  int32_t max_count = 0;
  uint32_t opaque_count = 0;
  run_vectorized([&, counts = field.value_counts.data(), forms = field.forms.data(),
                  numeric_counts = field.numeric_counts.data(),
                  row_count = size_t{order_.row_count}] {
    int32_t maximum = 0;
    uint32_t count = 0;
    visit_lanes(row_count, [=, &maximum, &count](size_t row) {
      numeric_counts[row] = forms[row] != kOpaqueForm ? counts[row] : 0;
      maximum = std::max(maximum, numeric_counts[row]);
      count += numeric_counts[row] != counts[row];
    });
    max_count = maximum;
    opaque_count = count;
  });
  if (max_count != 0) code_numeric_cells(field_index, coder);
  if (opaque_count != 0) code_opaque_rows(coder, order_.row_count, field);
}

void BlockCodec::code_numeric_cells(size_t field_index, PlaneCoder& coder) {
  FieldPlanes& field = fields_[field_index];
  allocate_value_planes(grid_, order_.row_count, field);
  if (field.role == FieldRole::kGenotype) return code_genotypes(coder, order_, field);
  if (coder.is_encoding()) load_value_planes(grid_, field);

  // A field without numeric rows in this block has no planes, and predicts nothing.
  const auto get_predictor = [&](std::optional<size_t> index) {
    return index && !fields_[*index].values.empty() ? &fields_[*index] : nullptr;
  };
  if (!calls_) {
    const bool has_genotypes = roles_[0] == FieldRole::kGenotype;
    calls_ = summarize_calls(grid_, order_.row_count, has_genotypes ? get_predictor(0) : nullptr);
  }
  const bool is_local =
      field.role == FieldRole::kLocalAlleleDepths || field.role == FieldRole::kLocalLikelihoods;
  const CallPlanes local_calls =
      is_local ? localize_calls(grid_, order_.row_count, *calls_) : CallPlanes();
  const FieldContext context{coder, grid_, is_local ? local_calls : *calls_,
                             get_predictor(find_source_field(field.role, roles_)), field};
  code_cell_patterns(coder, context.calls, context.source, field);
  switch (field.role) {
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

}  // namespace fidelis::codec
