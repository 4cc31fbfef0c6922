#include "matrix/frequency_filter.h"

#include <charconv>
#include <cmath>

namespace fidelis {
namespace {

Status check_frequency_is_defined(const MatrixPlan& plan, const RowFrequency& row,
                                  std::string_view option_name) {
  const auto make_undefined_error = [&](std::string_view cause) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "--{} needs the AF of {}:{}, which is undefined because {}", option_name,
                      row.contig, row.position + 1, cause);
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
        "are not examined; filter by AC and AN without --{}, or give regions without the "
        "allele",
        kMaxContextLength, option_name));
  }
  // A split row lacks calls only if a batch lists its allele twice, which no option resolves.
  if (!row.absent_samples.defines_frequency && plan.row_form != RowForm::kSplit) {
    return make_undefined_error(
        "a batch has its calls in another row, or did not test one of its alleles; give "
        "--split-alleles");
  }
  return {};
}

bool is_missing_fraction(const FrequencyOption& option) {
  return option.bound == &FrequencyFilter::max_missing_fraction;
}

std::optional<double> measure_row(const MatrixPlan& plan, const RowFrequency& row,
                                  const FrequencyOption& option, bool is_minor) {
  if (is_missing_fraction(option))
    return static_cast<double>(plan.sample_count - row.called_sample_count) / plan.sample_count;
  const uint32_t copy_count = is_minor
                                  ? row.minor_copy_count.value_or(std::min(
                                        row.copy_count, row.called_allele_count - row.copy_count))
                                  : row.copy_count;
  if (option.is_count) return copy_count;
  return compute_allele_frequency(copy_count, row.called_allele_count);
}

Status check_bound_order(const std::optional<FrequencyBound>& minimum,
                         const std::optional<FrequencyBound>& maximum, std::string_view name) {
  if (!minimum || !maximum || minimum->is_minor != maximum->is_minor ||
      minimum->value <= maximum->value) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "--min-{0}={1} is greater than --max-{0}={2}",
                    name, minimum->value, maximum->value);
}

}  // namespace

Result<bool> passes_frequency_filter(const MatrixPlan& plan, const RowFrequency& row) {
  if (!plan.frequency_filter.is_active()) return true;
  for (const bool needs_frequency : {false, true}) {
    for (const FrequencyOption& option : kFrequencyOptions) {
      const std::optional<FrequencyBound>& bound = plan.frequency_filter.*option.bound;
      if (!bound) continue;
      if (needs_frequency != (bound->is_minor || !(option.is_count || is_missing_fraction(option))))
        continue;
      if (needs_frequency) FIDELIS_TRY(check_frequency_is_defined(plan, row, option.name));
      const std::optional<double> value = measure_row(plan, row, option, bound->is_minor);
      if (!value || (option.is_minimum ? *value < bound->value : *value > bound->value))
        return false;
    }
  }
  return true;
}

Status set_frequency_bound(std::string_view name, std::string_view text, FrequencyFilter& filter) {
  const auto* const option = std::ranges::find(kFrequencyOptions, name, &FrequencyOption::name);
  FIDELIS_CHECK(option != kFrequencyOptions.end());
  FrequencyBound bound;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), bound.value);
  const std::string_view suffix(end, text.end());
  bound.is_minor = suffix == ":minor";
  if (error != std::errc() || (!suffix.empty() && (is_missing_fraction(*option) ||
                                                   (!bound.is_minor && suffix != ":nref")))) {
    return make_error(ErrorCode::kInvalidArgument, "--{}={} is not a number{}", name, text,
                      is_missing_fraction(*option) ? "" : ", or a number with \":minor\"");
  }
  const uint32_t max_value = option->is_count ? UINT32_MAX : 1;
  if (std::isnan(bound.value) || bound.value < 0 || bound.value > max_value)
    return make_error(ErrorCode::kInvalidArgument, "--{}={} is not from 0 to {}", name, text,
                      max_value);
  if (option->is_count && bound.value != std::floor(bound.value))
    return make_error(ErrorCode::kInvalidArgument, "--{}={} is not an integer", name, text);
  filter.*option->bound = bound;
  FIDELIS_TRY(check_bound_order(filter.min_count, filter.max_count, "ac"));
  return check_bound_order(filter.min_frequency, filter.max_frequency, "af");
}

}  // namespace fidelis
