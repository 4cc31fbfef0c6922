#include "query/plan/matrix_scan.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "query/plan/block_span_check.h"
#include "query/plan/local_genotype_layout.h"
#include "query/plan/profile_correction.h"
#include "query/plan/region_context.h"
#include "query/plan/site_probe.h"
#include "query/rows/allele_dependence.h"
#include "query/selection/shard_selection.h"

namespace fidelis {
namespace {

/// Whether a sample's call in a record's row may be in an earlier record, with FORMAT/LEN.
bool has_block_lengths(const MatrixPlan& plan) {
  return std::ranges::any_of(plan.batches, [](const BatchRules& batch) {
    return batch.schema.fields.block_length.has_value();
  });
}

bool needs_context(const MatrixPlan& plan, const MatrixOptions& options, MatrixUse use,
                   bool converts_genotypes) {
  if (use == MatrixUse::kHeader) return false;
  if (plan.batches.size() < 2) {
    return plan.row_form == RowForm::kSplit ||
           ((options.depends_on_calls() || converts_genotypes) && has_block_lengths(plan));
  }
  if (plan.row_form != RowForm::kStored || has_block_lengths(plan)) return true;
  const auto resolves_absent_cells = [&](const BatchRules& batch) {
    return options.filter_names || options.max_frequency || batch.unlisted ||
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
  if (options.max_frequency) add_option("max_af", *options.max_frequency);
  if (!options.filter_names) return;
  for (const std::string& name :
       std::set(options.filter_names->begin(), options.filter_names->end())) {
    add_option("filter", name);
  }
}

Result<std::shared_ptr<MatrixPlan>> make_matrix_plan(
    const ScanSnapshot& snapshot, const MatrixOptions& options, RowForm row_form, MatrixUse use,
    const GenotypeConversionPredicate& converts_genotypes) {
  auto plan = std::make_shared<MatrixPlan>();
  // Only the records of different batches are merged.
  plan->row_form =
      row_form == RowForm::kMerged && snapshot.batches.size() < 2 ? RowForm::kStored : row_form;
  plan->max_frequency = options.max_frequency;
  for (const ScanBatch& batch : snapshot.batches) {
    plan->batches.emplace_back(batch.manifest, batch.sample_indexes, options);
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
  return plan;
}

/// Returns LAA and LA if a requested field of `batch` refers to them.
std::vector<FieldId> list_local_allele_fields(const ScanBatch& batch,
                                              const ScanSnapshot& snapshot) {
  const proto::Manifest& manifest = *batch.manifest;
  const auto get_dependence = [&](int field_id) {
    return get_format_dependence(manifest.format_keys(field_id), manifest, snapshot);
  };
  std::vector<FieldId> field_ids;
  if (std::ranges::none_of(batch.field_ids, refers_to_local_alleles, get_dependence))
    return field_ids;
  for (int field_id = 0; field_id < manifest.format_keys_size(); ++field_id) {
    if (lists_local_alleles(get_dependence(field_id)))
      field_ids.push_back(static_cast<FieldId>(field_id));
  }
  return field_ids;
}

/// Returns `field_ids`, the requested fields of `batch` and those that its calls depend on,
/// ascending.
std::vector<FieldId> list_needed_fields(const ScanBatch& batch, const BatchRules& rules,
                                        const ScanRequest& request, bool derives_cells,
                                        std::vector<FieldId> field_ids) {
  const auto is_requested = [&](std::string_view name) {
    return !request.field_names || std::ranges::count(*request.field_names, name) > 0;
  };
  std::ranges::copy(batch.field_ids, std::back_inserter(field_ids));
  const bool reads_blocks = derives_cells && rules.may_have_reference_blocks;
  if ((reads_blocks && (is_requested("GT") || is_requested("GQ") || is_requested("DP"))) ||
      (rules.schema.fields.computes_genotypes() && is_requested("GT")) ||
      (rules.schema.fields.mask.has_minimum() && is_requested(kDosageFieldName))) {
    std::ranges::copy(rules.schema.fields.list_field_ids(), std::back_inserter(field_ids));
  }
  if (const auto min_depth = find_field_id(*batch.manifest, kMinDepthFieldName);
      min_depth && reads_blocks && is_requested("DP")) {
    field_ids.push_back(*min_depth);
  }
  std::ranges::sort(field_ids);
  field_ids.erase(std::ranges::unique(field_ids).begin(), field_ids.end());
  return field_ids;
}

class MatrixScanOpener {
 public:
  MatrixScanOpener(ScanClient& client, ScanRequest request)
      : client_(client), request_(std::move(request)) {}

  Result<MatrixScan> open_scan(const MatrixOptions& options, RowForm row_form, MatrixUse use,
                               const GenotypeConversionPredicate& converts_genotypes) {
    scan_ = FIDELIS_TRY(client_.open_scan(request_));
    for (bool is_covered = false; !is_covered;) {
      plan_ = FIDELIS_TRY(
          make_matrix_plan(scan_->get_snapshot(), options, row_form, use, converts_genotypes));
      if (derives_cells()) request_block_records();
      is_covered = FIDELIS_TRY(cover_context());
    }
    FIDELIS_TRY(omit_unused_local_fields(use == MatrixUse::kCalls || request_.lists_tile_slots));
    FIDELIS_TRY(omit_unused_substitute_fields(use != MatrixUse::kHeader));
    FIDELIS_TRY(omit_unused_locus_fields());
    if (request_.layout) FIDELIS_TRY(check_layouts());
    if (use == MatrixUse::kCalls && derives_cells()) {
      FIDELIS_TRY(correct_profiles());
      for (BatchRules& rules : plan_->batches) rules.select_coverage_fields(plan_->row_form);
    }
    FIDELIS_TRY(extend_scan());
    if (plan_->has_context) scan_->include_context();
    if (row_form == RowForm::kSplit) scan_->expect_split_rows();
    scan_->add_preceding_reads(context_.stats, start_time_);
    if (has_context_ranges() || row_form == RowForm::kSplit) plan_->regions = request_.regions;
    plan_->shard = request_.shard;
    plan_->contigs = scan_->get_snapshot().contigs;
    return MatrixScan{std::move(scan_), std::move(plan_)};
  }

 private:
  bool derives_cells() const {
    return plan_->has_context && (plan_->batches.size() > 1 || has_block_lengths(*plan_));
  }
  bool has_context_ranges() const { return !context_.ranges.get_contigs().empty(); }

  /// A scan of several batches reads these columns and rows without being asked.
  void request_block_records() {
    constexpr SiteColumnMask kColumns = kSiteAlleles | kSiteStructuralInfo;
    if (plan_->batches.size() > 1) return;
    has_changed_request_ |=
        (request_.site_columns & kColumns) != kColumns || request_.needs_only_carrier_rows;
    request_.site_columns |= kColumns;
    request_.needs_only_carrier_rows = false;
    if (!plan_->batches[0].schema.has_allele_keys()) return;
    request_.add_info_keys(kAlleleKeyNames);
    has_changed_request_ = true;
  }

  ScanRequest make_extended_request() const {
    ScanRequest request = request_;
    if (has_context_ranges()) request.regions = unite_regions(*request.regions, context_.ranges);
    return request;
  }

  /// Finds the context of the regions. Returns false when that needed a new snapshot, which may
  /// have new batches with a context of their own.
  Result<bool> cover_context() {
    if (!derives_cells() || !request_.regions) return true;
    context_ =
        FIDELIS_TRY(find_region_context(client_, request_, scan_->get_snapshot(), plan_->row_form));
    if (!has_context_ranges() || covers_regions(scan_->get_snapshot(), context_.ranges))
      return true;
    scan_ = FIDELIS_TRY(client_.open_scan(make_extended_request()));
    return false;
  }

  Status omit_unused_local_fields(bool reads_calls) {
    const ScanSnapshot& snapshot = scan_->get_snapshot();
    for (size_t index = 0; index < snapshot.batches.size(); ++index) {
      CallFields fields = plan_->batches[index].schema.fields;
      if (!omit_unavailable_local_fields(request_, *snapshot.batches[index].manifest, fields))
        continue;
      if (!reads_calls ||
          !FIDELIS_TRY(has_local_calls(client_, make_extended_request(), snapshot, index))) {
        plan_->batches[index].schema.fields = fields;
      }
    }
    return {};
  }

  /// GATK defines RGQ in every header, but writes it only with -all-sites. So the sites are read
  /// first where a mask's substitute field lacks the position-major copy that its main field has.
  Status omit_unused_substitute_fields(bool reads_records) {
    constexpr std::array kSubstitutes = {
        std::pair(&CallFields::quality, &CallFields::reference_quality),
        std::pair(&CallFields::quality, &CallFields::calibrated_quality),
        std::pair(&CallFields::depth, &CallFields::indel_depth)};
    if (request_.layout == Layout::kSampleMajor) return {};
    const ScanSnapshot& snapshot = scan_->get_snapshot();
    for (size_t index = 0; index < snapshot.batches.size(); ++index) {
      CallFields& fields = plan_->batches[index].schema.fields;
      const auto is_position_major = [&](std::optional<FieldId> field_id) {
        return field_id &&
               snapshot.batches[index].manifest->format_keys(*field_id).is_position_major();
      };
      for (const auto& [main_member, substitute_member] : kSubstitutes) {
        const std::optional<FieldId> field_id = fields.*substitute_member;
        if (!field_id || is_position_major(field_id) || !is_position_major(fields.*main_member))
          continue;
        const auto has_field = [&](const Record& record) {
          return find_field_shape(record.sites.get_format(record.site_index), *field_id)
                     .value_count > 0;
        };
        if (!reads_records ||
            !FIDELIS_TRY(has_matching_record(client_, make_extended_request(), snapshot, index,
                                             kSiteCore, has_field))) {
          (fields.*substitute_member).reset();
        }
      }
    }
    return {};
  }

  /// Most batches that define END have no monomorphic locus. So the sites are read first where one
  /// would add a field without a position-major copy.
  Status omit_unused_locus_fields() {
    if (!derives_cells() || request_.layout == Layout::kSampleMajor) return {};
    const ScanSnapshot& snapshot = scan_->get_snapshot();
    for (size_t index = 0; index < snapshot.batches.size(); ++index) {
      const ScanBatch& batch = snapshot.batches[index];
      BatchRules& rules = plan_->batches[index];
      if (rules.has_reference_blocks || rules.schema.fields.block_length ||
          !has_batch_profile(*batch.manifest)) {
        continue;
      }
      const auto count_sample_major_fields = [&](bool includes_evidence) {
        return std::ranges::count_if(
            list_needed_fields(batch, rules, request_, includes_evidence, {}),
            [&](FieldId field_id) {
              return !batch.manifest->format_keys(field_id).is_position_major();
            });
      };
      if (count_sample_major_fields(true) == count_sample_major_fields(false)) continue;
      rules.may_have_reference_blocks = FIDELIS_TRY(
          has_matching_record(client_, make_extended_request(), snapshot, index,
                              kSiteAlleles | kSiteStructuralInfo, &Record::is_reference_block));
    }
    return {};
  }

  /// By batch.
  std::vector<std::vector<FieldId>> list_scanned_fields() const {
    const std::vector<ScanBatch>& batches = scan_->get_snapshot().batches;
    std::vector<std::vector<FieldId>> field_ids;
    for (size_t index = 0; index < batches.size(); ++index) {
      field_ids.push_back(
          list_needed_fields(batches[index], plan_->batches[index], request_, derives_cells(),
                             plan_->row_form == RowForm::kSplit
                                 ? list_local_allele_fields(batches[index], scan_->get_snapshot())
                                 : std::vector<FieldId>()));
    }
    return field_ids;
  }

  /// A forced layout does not apply to the coverage depth, which is selected afterwards.
  Status check_layouts() const {
    auto batch = scan_->get_snapshot().batches.begin();
    for (const std::vector<FieldId>& field_ids : list_scanned_fields())
      FIDELIS_TRY(check_field_layout(request_, *(batch++)->manifest, field_ids));
    return {};
  }

  Status extend_scan() {
    const std::vector<ScanBatch>& batches = scan_->get_snapshot().batches;
    std::vector<std::vector<FieldId>> field_ids = list_scanned_fields();
    if (!has_changed_request_ && !has_context_ranges() &&
        std::ranges::equal(batches, field_ids, {}, &ScanBatch::field_ids)) {
      return {};
    }
    ScanSnapshot snapshot = scan_->get_snapshot();
    for (size_t index = 0; index < field_ids.size(); ++index) {
      snapshot.batches[index].field_ids = std::move(field_ids[index]);
    }
    scan_ = FIDELIS_TRY(client_.open_pinned_scan(make_extended_request(), std::move(snapshot)));
    return {};
  }

  Status correct_profiles() {
    const std::vector<ScanBatch>& batches = scan_->get_snapshot().batches;
    if (has_block_lengths(*plan_)) {
      const ScanRequest request = make_extended_request();
      for (const ScanBatch& batch : batches)
        FIDELIS_TRY(check_length_spans(client_, request, batch));
    }
    for (size_t index = 0; batches.size() > 1 && index < batches.size(); ++index)
      FIDELIS_TRY(correct_batch_profile(client_, request_, batches[index], plan_->batches[index]));
    return find_structural_starts(client_, request_, context_.long_spans, scan_->get_snapshot(),
                                  *plan_);
  }

  const TimePoint start_time_ = Clock::now();
  ScanClient& client_;
  ScanRequest request_;
  /// Whether `request_` has changed since the first scan was opened.
  bool has_changed_request_ = false;
  std::unique_ptr<Scan> scan_;
  std::shared_ptr<MatrixPlan> plan_;
  RegionContext context_;
};

}  // namespace

Result<MatrixScan> open_matrix_scan(ScanClient& client, ScanRequest request,
                                    const MatrixOptions& options, RowForm row_form, MatrixUse use,
                                    const GenotypeConversionPredicate& converts_genotypes) {
  if (options.filter_names && options.filter_names->empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the filter list is empty");
  }
  if (const double frequency = options.max_frequency.value_or(0);
      std::isnan(frequency) || frequency < 0 || frequency > 1) {
    return make_error(ErrorCode::kInvalidArgument, "--max-af={} is not from 0 to 1", frequency);
  }
  add_shard_options(options, request);
  if (options.filter_names) request.site_columns |= kSiteFilters;
  if (row_form == RowForm::kSplit || options.max_frequency) {
    request.site_columns |= kSiteAlleles | kSiteStructuralInfo;
    if (request.info_key_names) request.add_info_keys(kAlleleKeyNames);
  }
  return MatrixScanOpener(client, std::move(request))
      .open_scan(options, row_form, use, converts_genotypes);
}

}  // namespace fidelis
