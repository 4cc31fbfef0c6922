#pragma once

#include "codec/field/value_coder.h"

/// Each function codes all value planes of `context.field`, whose ends are already coded.
namespace fidelis::codec {

/// Any numeric field, along the genome.
void code_generic_values(const FieldContext& context);

/// AD and LAD: the total along the genome, then each ALT allele's share given GT.
void code_allele_depths(const FieldContext& context);
/// DP from the total of the source, AD or LAD.
void code_depths(const FieldContext& context);
/// PL and LPL from GT and the source, AD or LAD.
void code_likelihoods(const FieldContext& context);
/// Adds the rows to the statistics that code_likelihoods() encodes with.
void collect_likelihood_statistics(const FieldContext& context, FieldStatistics& statistics);
/// GQ from the source: PL, LPL or DP.
void code_genotype_qualities(const FieldContext& context);
void collect_quality_statistics(const FieldContext& context, FieldStatistics& statistics);
/// LAA from GT.
void code_local_alleles(const FieldContext& context);

/// DS from GT.
void code_dosages(const FieldContext& context);
/// GP from GT and the source, DS, if there is one.
void code_probabilities(const FieldContext& context);

}  // namespace fidelis::codec
