#include "node/field_usage.h"

#include <algorithm>

#include "matrix/block_cells.h"
#include "matrix/record.h"
#include "matrix/shape_narrowing.h"
#include "query/exec/batch_query.h"

namespace fidelis {
namespace {

/// A scan takes memory for each selected tile, whatever its limit.
constexpr size_t kMaxScanSampleCount = 2048;

}  // namespace

Status FieldUsage::scan_samples(ScanClient& client, ScanRequest request,
                                std::span<const std::string> sample_names) {
  request.field_names.reset();
  request.site_columns = kSiteCore;
  while (!sample_names.empty() && (!request.field_names || !request.field_names->empty())) {
    const auto names = sample_names.first(std::min(sample_names.size(), kMaxScanSampleCount));
    sample_names = sample_names.subspan(names.size());
    request.sample_names.assign(names.begin(), names.end());
    const std::unique_ptr<Scan> scan = FIDELIS_TRY(client.open_scan(request));
    const ScanBatch& batch = scan->get_snapshot().batches.at(0);
    schema_ = make_record_schema(*batch.manifest);
    candidates_.emplace(*batch.manifest);
    withdrawal_count_ = batch.withdrawn_sample_count;
    uint32_t site_count = 0;
    FIDELIS_TRY(scan->consume_blocks([&](const RowBlock& block) {
      site_count += add_rows(block.batches[0]);
      return Status();
    }));
    if (batch.manifest->attempt_id() != attempt_id_ || site_count != site_count_) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "a scan of attempt_id={:016x} has site_count={}; expected {:016x} and {}",
                        batch.manifest->attempt_id(), site_count, attempt_id_, site_count_);
    }
    request.field_names.emplace();
    const std::vector<FieldId> call_field_ids =
        schema_.fields.block_length || may_have_private_records(*batch.manifest)
            ? candidates_->get_fields().list_field_ids()
            : std::vector<FieldId>();
    for (const auto& [field_id, usages] : usages_) {
      if (std::ranges::binary_search(call_field_ids, field_id) ||
          std::ranges::count(usages, Usage::kUnused) > 0) {
        request.field_names->push_back(batch.manifest->format_keys(field_id).name());
      }
    }
  }
  return {};
}

void FieldUsage::mark_all_samples_withdrawn(const proto::Manifest& manifest,
                                            uint32_t sample_count) {
  schema_ = make_record_schema(manifest);
  candidates_.emplace(manifest);
  withdrawal_count_ = sample_count;
  has_samples_ = false;
}

uint32_t FieldUsage::add_rows(const BatchRows& rows) {
  uint32_t added_count = 0;
  uint32_t first_index = 0;
  for (const SiteRun& run : rows.site_runs) {
    const uint32_t site_count = run.site_group_index == site_group_index_ ? run.site_count : 0;
    for (const FieldColumn& column : rows.cells.columns) {
      for (uint32_t offset = 0; offset < site_count; ++offset) {
        add_cells(column.field_id, run.first_site_index + offset,
                  {column.shapes[first_index + offset], column.rows[first_index + offset]},
                  rows.cells.sample_count);
      }
    }
    for (uint32_t offset = 0; offset < site_count; ++offset) {
      uint32_t& max_length = max_reference_lengths_[run.first_site_index + offset];
      max_length = std::max(
          max_length, find_max_reference_length(rows.cells, first_index + offset, schema_.fields));
      auto needs_row = needs_row_[run.first_site_index + offset];
      needs_row =
          needs_row || candidates_->get_fields().needs_row(rows.cells, first_index + offset);
    }
    first_index += run.site_count;
    added_count += site_count;
  }
  return added_count;
}

void FieldUsage::add_cells(FieldId field_id, uint32_t site_index, const FieldCells& cells,
                           uint32_t sample_count) {
  if (cells.shape == FieldShape()) return;
  std::vector<Usage>& usages = usages_[field_id];
  usages.resize(site_count_);
  if (usages[site_index] != Usage::kUsed) {
    const bool is_used =
        !is_omissible_field(schema_.fields, field_id) || has_any_value(cells, sample_count);
    usages[site_index] = is_used ? Usage::kUsed : Usage::kUnused;
  }
  if (field_id != schema_.fields.block_length || cells.shape.value_count == 0) return;
  int64_t& max_length = max_block_lengths_[site_index];
  max_length = std::max<int64_t>(max_length, find_max_block_length(cells.get_cells(sample_count)));
}

void FieldUsage::redact_page(uint32_t first_site_index, SiteBlock& page) const {
  std::vector<bool> is_candidate;
  for (uint32_t index = 0; index < page.get_site_count(); ++index) {
    is_candidate.push_back(candidates_->has_record(
        page, index, make_site_key(site_group_index_, first_site_index + index)));
  }
  const std::vector<RecordFormat> stored_formats = std::exchange(page.formats, {});
  for (uint32_t index = 0; index < page.get_site_count(); ++index) {
    const uint32_t site_index = first_site_index + index;
    RecordFormat format = stored_formats[page.format_indexes[index]];
    int64_t max_block_length = max_block_lengths_[site_index];
    for (RecordField& field : format) {
      if (!has_samples_ && !is_omissible_field(schema_.fields, field.field_id)) {
        if (field.field_id == schema_.fields.block_length) max_block_length = 0;
        continue;
      }
      // kAbsent for a stored field means that the scan has omitted it.
      const auto usages = usages_.find(field.field_id);
      const bool is_used = field.shape.get_cell_size() == 0 ||
                           (usages != usages_.end() && usages->second[site_index] == Usage::kUsed);
      if (!is_used && field.omission_withdrawal_count == 0) {
        field.omission_withdrawal_count = withdrawal_count_;
      }
    }
    if (is_candidate[index]) {
      // A recovery may have undone the withdrawal of an earlier mark.
      uint32_t& mark = format[0].carrier_mark;
      mark =
          needs_row_[site_index] ? 0 : std::min(mark == 0 ? UINT32_MAX : mark, withdrawal_count_);
    }
    page.format_indexes[index] = page.add_format(format);
    if (max_block_length < 0) continue;
    if (!Record{page, index, schema_}.has_block_alleles())
      max_block_length = max_reference_lengths_[site_index];
    const int64_t span =
        std::max<int64_t>(measure_span(page, index, schema_.span_keys), max_block_length);
    page.reference_lengths[index] = std::min<int64_t>(page.reference_lengths[index], span);
  }
}

}  // namespace fidelis
