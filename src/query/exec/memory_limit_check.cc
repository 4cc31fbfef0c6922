#include "query/exec/memory_limit_check.h"

#include <algorithm>
#include <charconv>
#include <set>

#include "codec/field/field_role.h"
#include "executor/scan_request.h"
#include "matrix/record_schema.h"

namespace fidelis {
namespace {

/// The parts of kProcessBytes for site columns and for the plan.
constexpr uint64_t kIncludedSiteColumnBytes = 4 << 20;
constexpr uint64_t kIncludedPlanBytes = 4 << 20;
/// The peaks that SampleMemory describes include the context of ordinary records. Even without
/// that, this part of the samples' term is less than the quarter by which a peak may exceed a
/// limit.
constexpr uint64_t kIncludedContextDivisor = 5;
/// SampleMemory::field_bytes is for the usual fields. measure_field_bytes() covers all others.
constexpr uint64_t kUsualFieldCount = 5;
/// A row is in its slab, in its block and, at twice the size, in the output. Two are in progress.
constexpr double kRowCopyCount = 4;
/// Reads from other sources take more per sample, and a machine may fail at any time.
constexpr double kDegradedFactor = 1.2;
/// What those reads add to the scratch memory of the 2 threads that run at any limit.
constexpr uint64_t kDegradedScratchBytes = 2 * (16 << 20);

/// The sites from which a scan takes all of SampleMemory::long_scan_bytes and field_bytes.
constexpr double kLongScanSiteCount = 2560;
constexpr double kFullUnitSiteCount = 160;

/// A scan also reads the fields that predict the selected ones, such as PL, AD and GT for GQ.
std::set<size_t> list_decoded_fields(const ScanBatch& batch) {
  std::vector<codec::FieldRole> roles;
  for (const proto::KeyDefinition& key : batch.manifest->format_keys())
    roles.push_back(codec::get_field_role(key.name()));
  const size_t genotype_id = std::ranges::find(roles, codec::FieldRole::kGenotype) - roles.begin();
  std::set<size_t> field_ids;
  for (const FieldId selected_id : batch.field_ids) {
    if (genotype_id < roles.size()) field_ids.insert(genotype_id);
    for (std::optional<size_t> id = selected_id; id; id = find_source_field(roles[*id], roles))
      field_ids.insert(*id);
  }
  return field_ids;
}

uint64_t estimate_long_name_bytes(const ScanBatch& batch, const SampleMemory& memory) {
  constexpr size_t kShortNameBytes = 8;
  uint64_t size_bytes = 0;
  for (const std::string_view name : batch.sample_names)
    size_bytes += name.size() - std::min(name.size(), kShortNameBytes);
  return static_cast<uint64_t>(size_bytes * memory.name_copy_count);
}

/// Returns the size of a cell of `key`, or nothing if that depends on the record.
std::optional<uint64_t> find_cell_size(const proto::KeyDefinition& key) {
  uint64_t value_count = 1;
  const std::string& number = key.number();
  if (key.name() != kGenotypeFieldName &&
      (key.type() == "String" ||
       std::from_chars(number.data(), number.data() + number.size(), value_count).ec !=
           std::errc()))
    return std::nullopt;
  return value_count * sizeof(int32_t);
}

/// Returns the compressed units, the models and the decoded rows of `field_ids` in the selected
/// tiles of a batch. `unit_bytes` is Scan::estimate_stored_unit_size().
uint64_t measure_field_bytes(const ScanBatch& batch, const std::set<size_t>& field_ids,
                             double unit_bytes, double site_count) {
  // The unit being decoded, the next one, and the sources of a read that replaces it.
  constexpr double kUnitCopyCount = 4;
  // The decoding tables of one field of one tile.
  constexpr uint64_t kModelBytes = 8 << 10;
  double cell_bytes = 0;
  bool has_fixed_size = true;
  for (const size_t field_id : field_ids) {
    const auto size_bytes = find_cell_size(batch.manifest->format_keys(static_cast<int>(field_id)));
    cell_bytes += size_bytes.value_or(sizeof(int32_t));
    has_fixed_size &= size_bytes.has_value();
  }
  // The plan has no size per field. No field is stored in more than its decoded size.
  if (has_fixed_size) unit_bytes = std::min(unit_bytes, cell_bytes * kUnitSiteCount);
  cell_bytes = std::max(cell_bytes, unit_bytes / kUnitSiteCount);
  // The nodes decode a small part of a unit.
  const double unit_fraction = std::min(1.0, site_count / kUnitSiteCount);
  const double sample_bytes = (unit_bytes * kUnitCopyCount * unit_fraction) +
                              (cell_bytes * kRowCopyCount * std::min(site_count, 2.0));
  uint64_t size_bytes = 0;
  const auto& starts = batch.manifest->sample_group_starts();
  for (int index = 1; index < starts.size(); ++index) {
    const auto sample_count = std::ranges::lower_bound(batch.sample_indexes, starts[index]) -
                              std::ranges::lower_bound(batch.sample_indexes, starts[index - 1]);
    if (sample_count == 0) continue;
    size_bytes += static_cast<uint64_t>((field_ids.size() * kModelBytes * unit_fraction) +
                                        (sample_count * sample_bytes));
  }
  return size_bytes;
}

/// Returns what the selected samples of a batch take at any limit, also with failed machines.
uint64_t estimate_sample_bytes(const ScanBatch& batch, const SampleMemory& memory,
                               double unit_bytes, double site_count) {
  const std::set<size_t> field_ids = list_decoded_fields(batch);
  const uint64_t further_count = std::clamp<uint64_t>(field_ids.size(), 1, kUsualFieldCount) - 1;
  const double usual_bytes =
      std::max(memory.long_scan_bytes * std::min(1.0, site_count / kLongScanSiteCount),
               further_count * (memory.field_bytes + memory.degraded_field_bytes) *
                   std::min(1.0, site_count / kFullUnitSiteCount));
  const auto sample_count = static_cast<double>(batch.sample_indexes.size());
  const double size_bytes =
      (sample_count * memory.base_bytes) + estimate_long_name_bytes(batch, memory) +
      std::max<double>(sample_count * usual_bytes,
                       measure_field_bytes(batch, field_ids, unit_bytes, site_count));
  return static_cast<uint64_t>(size_bytes * kDegradedFactor);
}

/// Returns what a batch's sites take at any limit: a compressed page, and the decoded rows with
/// their overhead. `stored_site_bytes` is Scan::estimate_stored_site_size(). The constants are
/// fitted to the peaks in journal/bugs/M24-many-batches-exceed-limit.md.
uint64_t estimate_site_column_size(double site_count, double stored_site_bytes) {
  constexpr double kBatchBytes = 128 << 10;
  constexpr double kPageSiteCount = 4096;
  constexpr double kMaxStoredPageBytes = 2 << 20;
  constexpr double kDecodedSiteBytes = 280;
  constexpr double kCompressionRatio = 8;
  constexpr double kMaxDecodedBytes = 1152 << 10;
  return static_cast<uint64_t>(
      std::min(std::min(site_count, kPageSiteCount) * stored_site_bytes, kMaxStoredPageBytes) +
      std::min(kBatchBytes +
                   (site_count * (kDecodedSiteBytes + (stored_site_bytes * kCompressionRatio))),
               kMaxDecodedBytes));
}

/// The terms that depend on the selected sites.
struct SiteTerms {
  MemoryTerm samples{.count_name = "sample_count", .plural_name = "samples"};
  MemoryTerm site_columns{.count_name = "batch_count", .plural_name = "batches"};

  uint64_t get_size_bytes() const { return samples.size_bytes + site_columns.size_bytes; }
};

/// `sizes` is by batch. It only raises the estimates of `scan`.
SiteTerms estimate_site_terms(const Scan& scan, const SampleMemory& memory,
                              std::span<const double> max_site_sizes,
                              std::span<const SelectedSiteSizes> sizes) {
  SiteTerms terms;
  for (size_t index = 0; index < sizes.size(); ++index) {
    const ScanBatch& batch = scan.get_snapshot().batches[index];
    const SelectedSiteSizes& size = sizes[index];
    const uint64_t site_count = std::max(scan.estimate_site_count(index), size.site_count);
    if (site_count == 0) continue;
    double stored_site_bytes = scan.estimate_stored_site_size(index);
    if (index < max_site_sizes.size())
      stored_site_bytes = std::min(stored_site_bytes, max_site_sizes[index]);
    ++terms.site_columns.count;
    terms.site_columns.size_bytes += std::max(
        estimate_site_column_size(site_count, stored_site_bytes),
        estimate_site_column_size(size.page_site_count,
                                  1.0 * size.page_size_bytes / std::max(size.page_site_count, 1U)));
    if (batch.field_ids.empty() && !memory.runs_tasks) continue;
    terms.samples.count += batch.sample_indexes.size();
    terms.samples.size_bytes +=
        estimate_sample_bytes(batch, memory, scan.estimate_stored_unit_size(index), site_count);
  }
  terms.site_columns.size_bytes -=
      std::min(terms.site_columns.size_bytes, kIncludedSiteColumnBytes);
  return terms;
}

/// Reads the site indexes only if all sites of the selected spans, or the largest possible pages,
/// would make the terms exceed `max_size_bytes`.
Result<SiteTerms> measure_site_terms(const Scan& scan, const SampleMemory& memory,
                                     std::span<const double> max_site_sizes,
                                     uint64_t max_size_bytes) {
  std::vector<SelectedSiteSizes> sizes(scan.get_snapshot().batches.size());
  const SiteTerms estimated = estimate_site_terms(scan, memory, max_site_sizes, sizes);
  // The sites of a whole dataset have been measured.
  if (!max_site_sizes.empty()) return estimated;
  for (size_t index = 0; index < sizes.size(); ++index)
    sizes[index] = {scan.count_span_sites(index), 1, UINT32_MAX};
  const uint64_t bound_bytes = estimate_site_terms(scan, memory, {}, sizes).get_size_bytes();
  if (bound_bytes <= std::max(max_size_bytes, estimated.get_size_bytes())) return estimated;
  return estimate_site_terms(scan, memory, {}, FIDELIS_TRY(scan.measure_selected_sites()));
}

}  // namespace

uint64_t estimate_call_row_size(const ScanSnapshot& snapshot,
                                const std::optional<std::vector<std::string>>& field_names) {
  uint64_t size_bytes = 0;
  for (const ScanBatch& batch : snapshot.batches) {
    for (const proto::KeyDefinition& key : batch.manifest->format_keys()) {
      if (field_names && std::ranges::count(*field_names, key.name()) == 0) continue;
      size_bytes += batch.sample_indexes.size() * find_cell_size(key).value_or(sizeof(int32_t));
    }
  }
  return static_cast<uint64_t>(2 * kRowCopyCount * size_bytes);
}

Result<uint64_t> apply_memory_limit(Scan& scan, const ConsumerMemory& consumer,
                                    std::span<const double> max_site_sizes) {
  const uint64_t limit_bytes = scan.get_request().memory_limit_bytes;
  if (limit_bytes == ScanRequest().memory_limit_bytes) return limit_bytes;
  std::vector<MemoryTerm> terms = measure_plan(scan);
  terms.push_back(consumer.plan);
  MemoryTerm context = FIDELIS_TRY(scan.measure_context());
  uint64_t plan_bytes = 0;
  for (const MemoryTerm& term : terms) plan_bytes += term.size_bytes;
  plan_bytes -= std::min(plan_bytes, kIncludedPlanBytes);
  const uint64_t fixed_bytes = kProcessBytes + plan_bytes + consumer.buffer_bytes;
  const uint64_t max_size_bytes = std::max(limit_bytes, kMinProcessLimitBytes);
  const SiteTerms site_terms = FIDELIS_TRY(measure_site_terms(
      scan, consumer.sample, max_site_sizes,
      max_size_bytes - std::min(max_size_bytes, fixed_bytes + context.size_bytes)));
  context.size_bytes -=
      std::min(context.size_bytes, site_terms.samples.size_bytes / kIncludedContextDivisor);
  const uint64_t size_bytes = fixed_bytes + site_terms.get_size_bytes() + context.size_bytes;
  if (size_bytes <= max_size_bytes) {
    const uint64_t reserved_bytes = plan_bytes + context.size_bytes +
                                    std::min(site_terms.samples.size_bytes, kDegradedScratchBytes);
    const uint64_t buffer_limit_bytes = std::max(
        limit_bytes - std::min(limit_bytes, reserved_bytes), std::min(limit_bytes, kProcessBytes));
    scan.set_memory_limit(buffer_limit_bytes);
    return buffer_limit_bytes;
  }
  terms.insert(terms.begin(), {site_terms.samples, site_terms.site_columns, context});
  const uint64_t min_limit_mebibytes = (size_bytes >> 20) + 1;
  const MemoryTerm largest = std::ranges::max(terms, {}, &MemoryTerm::size_bytes);
  return make_error(ErrorCode::kInvalidArgument,
                    "the memory limit of {} bytes is too low for {}={}; use at least "
                    "--memory-limit {}M (memory_limit_bytes={}), or select fewer {}",
                    limit_bytes, largest.count_name, largest.count, min_limit_mebibytes,
                    min_limit_mebibytes << 20, largest.plural_name);
}

}  // namespace fidelis
