#include "query/plan/matrix_scan.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "matrix/call_mask.h"
#include "matrix/frequency_filter.h"
#include "matrix/split_chromosome.h"
#include "matrix/undecided_mask.h"
#include "matrix/variant_matches.h"
#include "model/header_line.h"
#include "model/renamed_id.h"
#include "query/exec/located_sites.h"
#include "query/plan/block_span_check.h"
#include "query/plan/field_selection.h"
#include "query/plan/private_site_search.h"
#include "query/plan/profile_correction.h"
#include "query/plan/record_kind_probe.h"
#include "query/plan/region_context.h"
#include "query/plan/span_probe.h"
#include "query/plan/variant_search.h"
#include "query/selection/shard_selection.h"

namespace fidelis {
namespace {

bool needs_context(const MatrixPlan& plan, const MatrixOptions& options, MatrixUse use,
                   bool converts_genotypes) {
  if (use == MatrixUse::kHeader || use == MatrixUse::kStoredRows) return false;
  if (plan.batches.size() < 2) {
    return plan.row_form == RowForm::kSplit ||
           ((options.depends_on_calls() || converts_genotypes) && plan.has_block_lengths());
  }
  if (plan.row_form != RowForm::kStored || plan.has_block_lengths()) return true;
  const auto resolves_absent_cells = [&](const BatchRules& batch) {
    return options.filter_names || options.frequency_filter.is_active() || batch.unlisted ||
           batch.may_have_reference_blocks;
  };
  return use == MatrixUse::kCalls && std::ranges::any_of(plan.batches, resolves_absent_cells);
}

/// Shards with different calls or rows must not be concatenated. A default changes no digest.
void add_shard_options(const MatrixOptions& options, ScanRequest& request) {
  const auto add_option = [&](std::string_view name, const auto& value) {
    add_shard_option(name, fmt::format("{}", value), request);
  };
  if (options.unlisted) add_option("unlisted", static_cast<int>(*options.unlisted));
  if (options.mask.min_quality) add_option("min_gq", *options.mask.min_quality);
  if (options.mask.min_depth) add_option("min_dp", *options.mask.min_depth);
  if (options.mask.absent_field != AbsentMaskField::kError)
    add_option("absent_mask_field", static_cast<int>(options.mask.absent_field));
  for (const FrequencyOption& option : kFrequencyOptions) {
    const std::optional<FrequencyBound>& bound = options.frequency_filter.*option.bound;
    std::string name(option.name);
    std::ranges::replace(name, '-', '_');
    if (bound) add_option(name + (bound->is_minor ? "_minor" : ""), bound->value);
  }
  if (!options.filter_names) return;
  for (const std::string& name :
       std::set(options.filter_names->begin(), options.filter_names->end())) {
    add_option("filter", name);
  }
}

std::vector<std::string> list_mask_field_names(const CallMask& mask) {
  std::vector<std::string> names;
  for (const MaskRule& rule : kMaskRules) {
    if (!(mask.*rule.minimum)) continue;
    for (const MaskRule::Field& field : rule.fields) names.emplace_back(field.name);
  }
  return names;
}

bool defines_filter(const ScanBatch& batch, std::string_view name) {
  return find_dictionary_index(batch.manifest->header_text(), "FILTER", name).has_value();
}

/// A name that `batch` does not define may be the former one of a FILTER that a withdrawal has
/// renamed, unless the list has all of the new names. Sets `rules.undecided_filter_indexes`.
Status check_renamed_filters(const ScanSnapshot& snapshot, const ScanBatch& batch,
                             std::span<const std::string> filter_names, BatchRules& rules) {
  const std::string prefix = make_renamed_id_prefix(batch.manifest->batch_name());
  const std::string& header_text = batch.manifest->header_text();
  if (header_text.find(prefix) == std::string::npos) return {};
  std::vector<int32_t> unlisted_indexes;
  for (const HeaderLine& line : parse_header_lines(header_text)) {
    const std::string_view id = line.find_attribute("ID");
    if (line.get_kind() == "FILTER" && id.starts_with(prefix) &&
        std::ranges::count(filter_names, id) == 0)
      unlisted_indexes.push_back(line.dictionary_index);
  }
  if (unlisted_indexes.empty()) return {};
  for (const std::string& name : filter_names) {
    if (name == "." || name == "PASS" || name.starts_with(kRenamedIdPrefix) ||
        defines_filter(batch, name))
      continue;
    // An unselected batch gives no calls, so it refuses the filters of the selected ones only at a
    // row that depends on it.
    const auto has_filter = [&](const ScanBatch& other) {
      return !other.sample_indexes.empty() && defines_filter(other, name);
    };
    if (batch.sample_indexes.empty() && std::ranges::any_of(snapshot.batches, has_filter)) {
      rules.undecided_filter_indexes = unlisted_indexes;
      continue;
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "batch \"{}\" defines no FILTER \"{}\", but a withdrawal may have renamed it "
                      "to {}...; use the names of that batch's header, or query it separately",
                      batch.manifest->batch_name(), name, prefix);
  }
  return {};
}

Result<std::shared_ptr<MatrixPlan>> make_matrix_plan(
    const ScanSnapshot& snapshot, const MatrixOptions& options, RowForm row_form, MatrixUse use,
    const GenotypeConversionPredicate& converts_genotypes) {
  auto plan = std::make_shared<MatrixPlan>();
  // Only the records of different batches are merged.
  plan->row_form =
      row_form == RowForm::kMerged && snapshot.batches.size() < 2 ? RowForm::kStored : row_form;
  plan->frequency_filter = options.frequency_filter;
  for (const ScanBatch& batch : snapshot.batches) {
    BatchRules& rules = plan->batches.emplace_back(batch.manifest, batch.sample_indexes, options);
    if (options.filter_names)
      FIDELIS_TRY(check_renamed_filters(snapshot, batch, *options.filter_names, rules));
    // An unselected record only adds a row without a carrier, unless it is merged into another.
    if (row_form != RowForm::kMerged &&
        (options.is_non_reference_only || options.frequency_filter.requires_carrier()))
      rules.undecided_filter_indexes.clear();
    if (batch.withdrawn_sample_count > 0) mask_absent_fields(rules);
    plan->sample_count += batch.sample_indexes.size();
  }
  if (!plan->batches.empty() &&
      std::ranges::none_of(plan->batches, &BatchRules::may_pass_filters)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no selected batch defines a FILTER of the list \"{}\"; names are "
                      "case-sensitive, as in \"PASS,.\"",
                      fmt::join(*options.filter_names, ","));
  }
  plan->has_context = needs_context(*plan, options, use,
                                    converts_genotypes && snapshot.batches.size() == 1 &&
                                        converts_genotypes(*snapshot.batches[0].manifest));
  // Without a bound, the stored rows of one batch are its records, as in bcftools.
  plan->compares_stored_records =
      row_form != RowForm::kSplit && use == MatrixUse::kCalls &&
      (plan->batches.size() > 1 || options.frequency_filter.is_active());
  return plan;
}

/// A scan of several batches reads these columns and rows without being asked.
void request_block_records(const MatrixPlan& matrix, ScanRequest& request) {
  if (matrix.batches.size() != 1) return;
  request.site_columns |= kSiteAlleles | kSiteStructuralInfo;
  request.needs_only_carrier_rows = false;
  if (matrix.batches[0].schema.has_allele_keys()) request.add_info_keys(kAlleleKeyNames);
}

/// Derives from their records what the manifests of earlier versions lack.
Status correct_profiles(ScanClient& client, const ScanPlan& plan, const RegionSet& long_spans,
                        MatrixPlan& matrix) {
  const std::vector<ScanBatch>& batches = plan.snapshot.batches;
  for (size_t index = 0; batches.size() > 1 && index < batches.size(); ++index) {
    if (batches[index].sample_indexes.empty()) continue;
    FIDELIS_TRY(correct_batch_profile(client, plan.request, batches[index], matrix.batches[index]));
  }
  return find_structural_starts(client, plan.request, long_spans, plan.snapshot, matrix);
}

/// An earlier release accepted such batches.
Status check_split_chromosomes(const ScanPlan& plan) {
  std::vector<const proto::Manifest*> manifests;
  for (const ScanBatch& batch : plan.snapshot.batches) manifests.push_back(batch.manifest.get());
  const std::optional<RegionSet>& regions = plan.request.regions;
  const std::optional<SplitChromosome> split =
      find_split_chromosome(manifests, plan.snapshot.contigs, [&](const SplitChromosome& found) {
        if (found.has_accepted_autosome(plan.snapshot.contigs)) return false;
        return !regions || !regions->get_ranges(found.first.contig).empty() ||
               !regions->get_ranges(found.second.contig).empty();
      });
  if (!split) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{}, so a variant of both has two rows and wrong counts; select other contigs "
                    "or only one of these batches, or replace one with its contig renamed",
                    split->describe_parts());
}

/// An earlier ingest took the ploidies of Hail's blocks from their GT, so that females have chrY.
Status check_chromosome_y_samples(const ScanPlan& plan, const MatrixPlan& matrix) {
  if (!matrix.frequency_filter.max_missing_fraction) return {};
  for (const ScanBatch& batch : plan.snapshot.batches) {
    const proto::Manifest& manifest = *batch.manifest;
    if (batch.sample_indexes.empty() ||
        (manifest.has_record_kinds() && !manifest.record_kinds().has_untracked_ploidies()) ||
        !make_record_schema(manifest).fields.corrects_block_genotypes())
      continue;
    for (const std::string_view contig : list_contigs_with_records(manifest)) {
      if (!PloidyZones(contig, 0, manifest.contigs()).is_chromosome_y() ||
          (plan.request.regions && plan.request.regions->get_ranges(contig).empty()))
        continue;
      return make_error(
          ErrorCode::kFailedPrecondition,
          "--max-missing-fraction needs the samples that have contig \"{}\", which an "
          "earlier version has not recorded for the blocks of batch \"{}\"; select "
          "other contigs, or ingest that batch again",
          contig, manifest.batch_name());
    }
  }
  return {};
}

/// Completes `plan`, which has only its request. Each probe reads only what the earlier ones have
/// fixed. Only the region context can repeat the snapshot, since it may need more slots.
Result<std::shared_ptr<MatrixPlan>> plan_matrix_scan(
    ScanClient& client, const MatrixOptions& options, RowForm row_form, MatrixUse use,
    const GenotypeConversionPredicate& converts_genotypes, ScanPlan& plan) {
  std::shared_ptr<MatrixPlan> matrix;
  RegionContext context;
  // Set while the regions of `plan` include their context.
  std::optional<RegionSet> requested_regions;
  do {
    plan.snapshot = FIDELIS_TRY(client.fetch_snapshot(plan.request));
    // A new snapshot may have new batches, with a context of their own.
    if (requested_regions) plan.request.regions = std::exchange(requested_regions, std::nullopt);
    plan.located_sites.reset();
    matrix =
        FIDELIS_TRY(make_matrix_plan(plan.snapshot, options, row_form, use, converts_genotypes));
    // A merged row also has the records at its position that are outside the regions.
    const bool lists_merged_records =
        plan.request.lists_private_sites && matrix->row_form == RowForm::kMerged &&
        std::ranges::any_of(plan.snapshot.batches, &ScanBatch::row_withdrawal_count);
    if (!matrix->derives_cells() && !matrix->compares_stored_records && !lists_merged_records)
      break;
    request_block_records(*matrix, plan.request);
    if (!plan.request.regions) break;
    context = FIDELIS_TRY(find_region_context(client, matrix->row_form, plan));
    if (context.ranges.get_contigs().empty()) break;
    discard_located_pages(plan);
    requested_regions =
        std::exchange(plan.request.regions, unite_regions(*plan.request.regions, context.ranges));
  } while (!covers_regions(plan.snapshot, context.ranges));

  if (use == MatrixUse::kSites || use == MatrixUse::kCalls) {
    FIDELIS_TRY(check_split_chromosomes(plan));
    FIDELIS_TRY(check_chromosome_y_samples(plan, *matrix));
  }
  FIDELIS_TRY(omit_unused_fields(client, plan, use, *matrix));
  const bool derives_calls = use == MatrixUse::kCalls && matrix->derives_cells();
  // Only the derived cells of a split row depend on a block.
  if (derives_calls || (use != MatrixUse::kHeader && row_form != RowForm::kSplit)) {
    for (const ScanBatch& batch : plan.snapshot.batches)
      FIDELIS_TRY(check_length_spans(client, plan.request, batch, derives_calls));
  }
  if (use == MatrixUse::kCalls && matrix->includes_context()) {
    for (size_t index = 0; const ScanBatch& batch : plan.snapshot.batches)
      matrix->batches[index++].shift_ranges =
          FIDELIS_TRY(fetch_shift_ranges(client, plan.request, batch));
  }
  if (derives_calls) {
    FIDELIS_TRY(correct_profiles(client, plan, context.long_spans, *matrix));
    for (BatchRules& rules : matrix->batches) rules.select_coverage_fields(matrix->row_form);
  }
  add_needed_fields(*matrix, plan);
  plan.includes_context = matrix->includes_context();
  plan.expects_split_rows = row_form == RowForm::kSplit;
  matrix->regions = std::move(requested_regions);
  if (!matrix->regions && row_form == RowForm::kSplit) matrix->regions = plan.request.regions;
  matrix->variants = plan.request.variants;
  matrix->shard = plan.request.shard;
  return matrix;
}

}  // namespace

Result<MatrixScan> open_matrix_scan(ScanClient& client, ScanRequest request,
                                    const MatrixOptions& options, RowForm row_form, MatrixUse use,
                                    const GenotypeConversionPredicate& converts_genotypes) {
  if (options.filter_names && options.filter_names->empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the filter list is empty");
  }
  FIDELIS_TRY(resolve_variants(client, request));
  FIDELIS_CHECK(!request.variants || row_form == RowForm::kSplit);
  request.has_split_rows = row_form == RowForm::kSplit;
  if (request.variants) request.add_info_keys(kAlleleKeyNames);
  add_shard_options(options, request);
  request.audited_field_names = list_mask_field_names(options.mask);
  // kMask gives the same calls for an absent field as for missing values.
  if (options.mask.absent_field != AbsentMaskField::kMask)
    request.mask_field_names = request.audited_field_names;
  if (options.filter_names) request.site_columns |= kSiteFilters;
  if (row_form == RowForm::kSplit || options.frequency_filter.is_active()) {
    request.site_columns |= kSiteAlleles | kSiteStructuralInfo;
    if (request.info_key_names) request.add_info_keys(kAlleleKeyNames);
  }
  request.finds_private_records = true;
  ScanPlan plan{.request = std::move(request), .private_records = PrivateRecords::kOmitted};
  if (plan.request.variants) plan.probe_stats = plan.request.variants->search_stats;
  std::shared_ptr<MatrixPlan> matrix;
  const auto complete_plan = [&](ScanPlan& attempt) -> Status {
    matrix =
        FIDELIS_TRY(plan_matrix_scan(client, options, row_form, use, converts_genotypes, attempt));
    return {};
  };
  FIDELIS_TRY(use == MatrixUse::kHeader && !plan.request.lists_private_sites
                  ? complete_plan(plan)
                  : plan_with_private_sites(client, plan, complete_plan));
  std::unique_ptr<Scan> scan = FIDELIS_TRY(client.open_planned_scan(std::move(plan)));
  matrix->contigs = scan->get_snapshot().contigs;
  if (use == MatrixUse::kCalls && matrix->includes_context())
    matrix->span_reader = make_span_probe(client, *scan, *matrix);
  return MatrixScan{std::move(scan), matrix};
}

}  // namespace fidelis
