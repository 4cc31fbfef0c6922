#include "matrix/frequency_filter.h"

#include <charconv>
#include <cmath>
#include <map>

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
  if (row.absent_samples.has_empty_filter) {
    return make_undefined_error(
        "the filter list drops a batch's record whose FILTER is \".\", and with it that batch's "
        "carriers; add \".\" to the list, as in -f PASS,., or leave out the batch");
  }
  if (row.absent_samples.has_unknown_ploidy) {
    return make_undefined_error(
        "a batch lacks the row, and for some of its samples the ploidy is unknown; --unlisted "
        "missing leaves the batch out of AN, and -s can exclude the samples that are missing "
        "there");
  }
  if (plan.row_form != RowForm::kSplit &&
      (row.absent_samples.other_row_count > 0 || row.absent_samples.has_incomplete_source)) {
    return make_undefined_error(
        "a batch has its calls in another row, or did not test one of its alleles; give "
        "--split-alleles");
  }
  return {};
}

bool is_missing_fraction(const FrequencyOption& option) {
  return option.bound == &FrequencyFilter::max_missing_fraction;
}

/// The values that a row could have if the calls that it lacks were known.
struct ValueRange {
  double min_value = 0;
  double max_value = 0;
};

ValueRange take_minimum(ValueRange left, ValueRange right) {
  return {std::min(left.min_value, right.min_value), std::min(left.max_value, right.max_value)};
}

ValueRange measure_missing_fraction(const MatrixPlan& plan, const RowFrequency& row) {
  const double sample_count = tests_chromosome_y_samples(plan, row.contig)
                                  ? plan.count_contig_samples(row.contig)
                                  : std::max(plan.sample_count, 1U);
  const double missing_count = sample_count - row.complete_call_count;
  // No option joins the rows of an allele that a batch lists twice.
  const double other_row_count =
      plan.row_form == RowForm::kSplit ? 0 : row.absent_samples.other_row_count;
  return {std::max(0.0, missing_count - other_row_count) / sample_count,
          missing_count / sample_count};
}

/// Returns nothing for AF with an AN of 0.
std::optional<ValueRange> measure_alleles(const MatrixPlan& plan, const RowFrequency& row,
                                          bool is_count, bool is_minor) {
  const AbsentSamples& absent = row.absent_samples;
  double copy_count = row.copy_count;
  double total = row.called_allele_count;
  // The copies that other rows may have.
  double other_count = absent.has_split_allele && plan.row_form != RowForm::kSplit ? UINT32_MAX : 0;
  other_count += absent.respelled_source_allele_count;
  double omitted_count = absent.omitted_allele_count;
  if (const std::optional<RepeatedAllele>& repeated = row.repeated_allele) {
    copy_count = repeated->min_copy_count;
    total = repeated->called_allele_count + absent.called_allele_count;
    other_count += repeated->max_copy_count - copy_count;
    omitted_count += repeated->omitted_allele_count;
  }
  const double respelled_count = absent.respelled_allele_count;
  const double reference_count = total - copy_count;
  ValueRange alternate{copy_count, copy_count + other_count + respelled_count};
  if (is_minor && row.min_alternate_count) {
    alternate = {static_cast<double>(*row.min_alternate_count),
                 *row.min_alternate_count + alternate.max_value - row.copy_count};
  }
  ValueRange reference{std::max(0.0, reference_count - other_count),
                       reference_count + omitted_count};
  if (!is_count) {
    if (total == 0) return std::nullopt;
    alternate = {alternate.min_value / (total + omitted_count),
                 std::min(1.0, alternate.max_value / (total + respelled_count))};
    reference = {reference.min_value / (total + respelled_count),
                 reference.max_value / (total + omitted_count)};
  }
  if (!is_minor) return alternate;
  ValueRange minor = take_minimum(alternate, reference);
  if (!is_count) minor.max_value = std::min(minor.max_value, 0.5);
  return minor;
}

Error make_undecided_error(const MatrixPlan& plan, const RowFrequency& row,
                           const FrequencyOption& option, ValueRange range) {
  const std::string subject =
      fmt::format("--{} cannot decide {}:{},", option.name, row.contig, row.position + 1);
  const bool needs_frequency = !option.is_count && !is_missing_fraction(option);
  if (plan.row_form != RowForm::kSplit && !needs_frequency &&
      (row.absent_samples.other_row_count > 0 || row.absent_samples.has_split_allele)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} because a batch has its calls in another row; give --split-alleles",
                      subject);
  }
  std::string_view cause =
      "a batch that lacks the row has samples with an overlapping allele, or a filtered "
      "overlapping record or one without GT, which AN leaves out; bound AC with --min-ac or "
      "--max-ac instead, or "
      "give "
      "regions without the allele";
  if (row.repeated_allele) {
    cause =
        "a batch lists the allele twice; give regions without the allele, or ingest the batch with "
        "one record for it";
  } else if (row.absent_samples.respelled_allele_count > 0 ||
             row.absent_samples.respelled_source_allele_count > 0) {
    cause =
        "a batch may spell the indel at another position, and one spelling is not left-aligned; "
        "give regions without the allele, or ingest that batch after `bcftools norm -m- -f "
        "REFERENCE`";
  } else if (row.absent_samples.has_unknown_overlap) {
    cause =
        "the FORMAT/LEN blocks of a batch are examined only in the first bases of a long allele; "
        "bound AC with --min-ac or --max-ac instead, or give regions without the allele";
  } else if (row.absent_samples.has_uncallable_batch) {
    cause =
        "a batch with --unlisted reference lacks the row outside its callable regions or contigs, "
        "so that AN leaves out its non-carriers; give regions that are callable in all selected "
        "batches, select only the batches that cover the row, or bound AC with --min-ac or "
        "--max-ac "
        "instead";
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} whose value is between {:g} and {:g}, because {}", subject, range.min_value,
                    range.max_value, cause);
}

uint32_t sum_member(std::span<const RepeatedAllele::Tally> tallies,
                    uint32_t RepeatedAllele::Tally::* member) {
  uint32_t sum = 0;
  for (const RepeatedAllele::Tally& tally : tallies) sum += tally.*member;
  return sum;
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

RepeatedAllele RepeatedAllele::sum_tallies(std::span<const Tally> tallies, size_t source_count) {
  std::map<uint32_t, std::vector<Tally>> batches;
  for (const Tally& tally : tallies) batches[tally.batch_index].push_back(tally);
  RepeatedAllele sum;
  for (const auto& [batch_index, records] : batches) {
    const Tally most_called = std::ranges::max(records, {}, &Tally::called_allele_count);
    // A missing call counts as diploid.
    const uint32_t omitted_count =
        std::min(sum_member(records, &Tally::called_allele_count) - most_called.called_allele_count,
                 2 * most_called.incomplete_call_count);
    sum.min_copy_count += std::ranges::max(records, {}, &Tally::copy_count).copy_count;
    sum.max_copy_count += std::min(sum_member(records, &Tally::copy_count),
                                   most_called.called_allele_count + omitted_count);
    sum.called_allele_count += most_called.called_allele_count;
    sum.omitted_allele_count += omitted_count;
  }
  sum.has_other_calls = sum_member(tallies.subspan(source_count), &Tally::copy_count) > 0 ||
                        sum.called_allele_count + sum.omitted_allele_count >
                            sum_member(tallies.first(source_count), &Tally::called_allele_count);
  return sum;
}

bool tests_chromosome_y_samples(const MatrixPlan& plan, std::string_view contig) {
  if (!plan.frequency_filter.max_missing_fraction) return false;
  const uint32_t sample_count = plan.count_contig_samples(contig);
  return sample_count > 0 && sample_count < plan.sample_count;
}

Result<bool> passes_frequency_filter(const MatrixPlan& plan, const RowFrequency& row) {
  if (!plan.frequency_filter.is_active()) return true;
  if (!row.has_genotypes) return false;
  const FrequencyOption* undecided_option = nullptr;
  ValueRange undecided_range;
  for (const bool needs_frequency : {false, true}) {
    for (const FrequencyOption& option : kFrequencyOptions) {
      const std::optional<FrequencyBound>& bound = plan.frequency_filter.*option.bound;
      if (!bound) continue;
      if (needs_frequency != (bound->is_minor || !(option.is_count || is_missing_fraction(option))))
        continue;
      if (needs_frequency) FIDELIS_TRY(check_frequency_is_defined(plan, row, option.name));
      if (is_missing_fraction(option) && tests_chromosome_y_samples(plan, row.contig))
        FIDELIS_TRY(plan.check_contig_code(row.contig, "--max-missing-fraction"));
      const std::optional<ValueRange> range =
          is_missing_fraction(option)
              ? measure_missing_fraction(plan, row)
              : measure_alleles(plan, row, option.is_count, bound->is_minor);
      const auto passes_bound = [&](double value) {
        return option.is_minimum ? value >= bound->value : value <= bound->value;
      };
      if (!range || (!passes_bound(range->min_value) && !passes_bound(range->max_value)))
        return false;
      if (passes_bound(range->min_value) && passes_bound(range->max_value)) continue;
      undecided_option = &option;
      undecided_range = *range;
    }
  }
  if (undecided_option == nullptr) return true;
  return make_undecided_error(plan, row, *undecided_option, undecided_range);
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
