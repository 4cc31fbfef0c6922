#include "matrix/frequency_filter.h"

namespace fidelis {

Result<bool> passes_frequency_filter(const MatrixPlan& plan, const RowFrequency& row) {
  if (!plan.max_frequency) return true;
  const auto make_undefined_error = [&](std::string_view cause) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "--max-af needs the AF of {}:{}, which is undefined because {}", row.contig,
                      row.position + 1, cause);
  };
  if (row.absent_samples.has_undeclared_batch) {
    return make_undefined_error(
        "a batch that was ingested without --unlisted lacks the row; give --unlisted reference if "
        "the batches list every site that has a carrier, or else --unlisted missing");
  }
  if (row.absent_samples.has_unknown_ploidy) {
    return make_undefined_error(
        "a batch lacks the row, and for some of its samples the ploidy is unknown; --unlisted "
        "missing leaves the batch out of AN, and -s can exclude the samples that are missing "
        "there");
  }
  if (row.absent_samples.has_unknown_overlap) {
    return make_undefined_error(fmt::format(
        "the allele spans over {} bases, and a batch may have records in the rest of it, which "
        "are not examined; filter by AC and AN without --max-af, or give regions without the "
        "allele",
        kMaxContextLength));
  }
  // A split row lacks calls only if a batch lists its allele twice, which no option resolves.
  if (!row.absent_samples.defines_frequency && plan.row_form != RowForm::kSplit) {
    return make_undefined_error(
        "a batch has its calls in another row, or did not test one of its alleles; give "
        "--split-alleles");
  }
  const auto frequency = compute_allele_frequency(row.copy_count, row.called_allele_count);
  return frequency && *frequency <= *plan.max_frequency;
}

}  // namespace fidelis
