#include "query/plan/field_selection.h"

#include <algorithm>

#include "query/plan/local_genotype_layout.h"
#include "query/plan/site_probe.h"
#include "query/rows/allele_dependence.h"

namespace fidelis {
namespace {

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
  if (batch.sample_indexes.empty()) return {};
  const auto is_requested = [&](std::string_view name) {
    return !request.field_names || std::ranges::count(*request.field_names, name) > 0;
  };
  std::ranges::copy(batch.field_ids, std::back_inserter(field_ids));
  const CallFields& fields = rules.schema.fields;
  const bool reads_blocks = derives_cells && rules.may_have_reference_blocks;
  const bool reads_depths = fields.coverage_min_depth || fields.coverage_depth;
  if ((reads_blocks && (is_requested("GT") || is_requested("GQ") || is_requested("DP"))) ||
      ((fields.computes_genotypes() || reads_depths) && is_requested("GT")) ||
      (fields.mask.has_minimum() && is_requested(kDosageFieldName))) {
    std::ranges::copy(fields.list_field_ids(), std::back_inserter(field_ids));
  }
  if (const auto min_depth = find_field_id(*batch.manifest, kMinDepthFieldName);
      min_depth && reads_blocks && is_requested("DP")) {
    field_ids.push_back(*min_depth);
  }
  std::ranges::sort(field_ids);
  field_ids.erase(std::ranges::unique(field_ids).begin(), field_ids.end());
  return field_ids;
}

Status omit_unused_local_fields(ScanClient& client, const ScanPlan& plan, bool reads_calls,
                                MatrixPlan& matrix) {
  const ScanSnapshot& snapshot = plan.snapshot;
  for (size_t index = 0; index < snapshot.batches.size(); ++index) {
    CallFields fields = matrix.batches[index].schema.fields;
    if (!omit_unavailable_local_fields(plan.request, *snapshot.batches[index].manifest, fields))
      continue;
    if (!reads_calls || !FIDELIS_TRY(has_local_calls(client, plan.request, snapshot, index))) {
      matrix.batches[index].schema.fields = fields;
    }
  }
  return {};
}

/// GATK defines RGQ in every header, but writes it only with -all-sites. So the sites are read
/// first where a mask's substitute field lacks the position-major copy that its main field has.
Status omit_unused_substitute_fields(ScanClient& client, const ScanPlan& plan, bool reads_records,
                                     MatrixPlan& matrix) {
  constexpr std::array kSubstitutes = {
      std::pair(&CallFields::quality, &CallFields::reference_quality),
      std::pair(&CallFields::quality, &CallFields::calibrated_quality),
      std::pair(&CallFields::depth, &CallFields::indel_depth)};
  if (plan.request.layout == Layout::kSampleMajor) return {};
  const ScanSnapshot& snapshot = plan.snapshot;
  for (size_t index = 0; index < snapshot.batches.size(); ++index) {
    CallFields& fields = matrix.batches[index].schema.fields;
    const auto is_position_major = [&](std::optional<FieldId> field_id) {
      return field_id &&
             snapshot.batches[index].manifest->format_keys(*field_id).is_position_major();
    };
    for (const auto& [main_member, substitute_member] : kSubstitutes) {
      const std::optional<FieldId> field_id = fields.*substitute_member;
      if (!field_id || is_position_major(field_id) || !is_position_major(fields.*main_member))
        continue;
      const auto has_field = [&](const Record& record) {
        return find_field_shape(record.sites.get_format(record.site_index), *field_id).value_count >
               0;
      };
      if (!reads_records || !FIDELIS_TRY(has_matching_record(client, plan.request, snapshot, index,
                                                             kSiteCore, has_field))) {
        (fields.*substitute_member).reset();
      }
    }
  }
  return {};
}

/// Most batches that define END have no monomorphic locus. So the sites are read first where one
/// would add a field without a position-major copy.
Status omit_unused_locus_fields(ScanClient& client, const ScanPlan& plan, MatrixPlan& matrix) {
  if (!matrix.derives_cells() || plan.request.layout == Layout::kSampleMajor) return {};
  const ScanSnapshot& snapshot = plan.snapshot;
  for (size_t index = 0; index < snapshot.batches.size(); ++index) {
    const ScanBatch& batch = snapshot.batches[index];
    BatchRules& rules = matrix.batches[index];
    if (rules.has_reference_blocks || rules.schema.fields.block_length ||
        !has_batch_profile(*batch.manifest)) {
      continue;
    }
    const auto count_sample_major_fields = [&](bool includes_evidence) {
      return std::ranges::count_if(
          list_needed_fields(batch, rules, plan.request, includes_evidence, {}),
          [&](FieldId field_id) {
            return !batch.manifest->format_keys(field_id).is_position_major();
          });
    };
    if (count_sample_major_fields(true) == count_sample_major_fields(false)) continue;
    rules.may_have_reference_blocks = FIDELIS_TRY(
        has_matching_record(client, plan.request, snapshot, index,
                            kSiteAlleles | kSiteStructuralInfo, &Record::is_reference_block));
  }
  return {};
}

/// By batch.
std::vector<std::vector<FieldId>> list_scanned_fields(const ScanPlan& plan,
                                                      const MatrixPlan& matrix) {
  const std::vector<ScanBatch>& batches = plan.snapshot.batches;
  std::vector<std::vector<FieldId>> field_ids;
  for (size_t index = 0; index < batches.size(); ++index) {
    const bool drops_alleles =
        matrix.row_form == RowForm::kSplit ||
        (matrix.row_form == RowForm::kMerged && batches[index].row_withdrawal_count > 0);
    field_ids.push_back(list_needed_fields(
        batches[index], matrix.batches[index], plan.request, matrix.derives_cells(),
        drops_alleles ? list_local_allele_fields(batches[index], plan.snapshot)
                      : std::vector<FieldId>()));
  }
  return field_ids;
}

/// A forced layout does not apply to the coverage depth, which is selected afterwards.
Status check_layouts(const ScanPlan& plan, const MatrixPlan& matrix) {
  auto batch = plan.snapshot.batches.begin();
  for (const std::vector<FieldId>& field_ids : list_scanned_fields(plan, matrix))
    FIDELIS_TRY(check_field_layout(plan.request, *(batch++)->manifest, field_ids));
  return {};
}

}  // namespace

Status omit_unused_fields(ScanClient& client, const ScanPlan& plan, MatrixUse use,
                          MatrixPlan& matrix) {
  const bool reads_calls = use == MatrixUse::kCalls || plan.request.lists_tile_slots;
  FIDELIS_TRY(omit_unused_local_fields(client, plan, reads_calls, matrix));
  FIDELIS_TRY(omit_unused_substitute_fields(client, plan, use != MatrixUse::kHeader, matrix));
  FIDELIS_TRY(omit_unused_locus_fields(client, plan, matrix));
  return plan.request.layout ? check_layouts(plan, matrix) : Status();
}

void add_needed_fields(const MatrixPlan& matrix, ScanPlan& plan) {
  auto batch = plan.snapshot.batches.begin();
  for (std::vector<FieldId>& field_ids : list_scanned_fields(plan, matrix))
    (batch++)->field_ids = std::move(field_ids);
}

}  // namespace fidelis
