#include "codec/field/numeric_coder.h"

#include "codec/field/numeric_rows.h"
#include "codec/field/predictors.h"

namespace fidelis::codec {
namespace {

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

NumericCoder::NumericCoder(const FieldContext& context)
    : local_calls_(has_local_alleles(context.field.role)
                       ? localize_calls(context.grid, context.field.row_counts[0], context.calls)
                       : CallPlanes()),
      context_{context.coder,
               context.grid,
               has_local_alleles(context.field.role) ? local_calls_ : context.calls,
               context.source,
               context.field,
               context.encoding} {}

void NumericCoder::collect_statistics(FieldStatistics& statistics) const {
  const FieldRole role = context_.field.role;
  collect_end_statistics(context_, statistics);
  if (role == FieldRole::kLikelihoods || role == FieldRole::kLocalLikelihoods)
    collect_likelihood_statistics(context_, statistics);
  if (role == FieldRole::kGenotypeQuality) collect_quality_statistics(context_, statistics);
}

void NumericCoder::code_cells() const {
  code_cell_ends(context_);
  code_value_planes(context_);
  if (context_.coder.is_decoding()) pad_value_planes(context_.grid, context_.field);
}

}  // namespace fidelis::codec
