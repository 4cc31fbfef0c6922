#include "query/exec/memory_limit_check.h"

#include <algorithm>
#include <set>

#include "codec/field/field_role.h"
#include "executor/batch_description.h"
#include "executor/scan_request.h"
#include "matrix/variant_matches.h"

namespace fidelis {
namespace {

constexpr uint64_t kProcessBytes = 32 << 20;
/// The part of kProcessBytes for site columns, which the peaks of its fit included.
constexpr uint64_t kIncludedSiteColumnBytes = 4 << 20;
/// A header may define many more fields than a record has.
constexpr uint64_t kMaxFieldCount = 5;
/// A region, its two edges, and its copy with context.
constexpr uint64_t kRegionBytes = 80;
/// A listed region in a vector that doubles; and with a shard, also its weight in another.
constexpr uint64_t kListedRegionBytes = 36;
constexpr uint64_t kShardedRegionBytes = 100;
/// Reads from other sources take more per sample, and a machine may fail at any time.
constexpr double kDegradedFactor = 1.2;
/// For the allocations of the names, and the compressed lists in the plan.
constexpr double kContigOverheadFactor = 1.5;

/// The sites from which a scan takes all of SampleMemory::long_scan_bytes and field_bytes.
constexpr double kLongScanSiteCount = 2560;
constexpr double kFullUnitSiteCount = 160;

/// One term of the estimate, as a refusal names it.
struct SelectionSize {
  uint64_t size_bytes;
  uint64_t count;
  std::string_view count_name;
  std::string_view plural_name;
};

/// A scan also reads the fields that predict the selected ones, such as PL, AD and GT for GQ.
uint64_t count_decoded_fields(const ScanBatch& batch) {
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
  return field_ids.size();
}

double estimate_sample_size(const SampleMemory& memory, uint64_t field_count, double site_count) {
  const uint64_t further_count = std::clamp<uint64_t>(field_count, 1, kMaxFieldCount) - 1;
  return memory.base_bytes +
         std::max(
             memory.long_scan_bytes * std::min(1.0, site_count / kLongScanSiteCount),
             further_count * memory.field_bytes * std::min(1.0, site_count / kFullUnitSiteCount));
}

uint64_t estimate_long_name_bytes(const ScanBatch& batch, const SampleMemory& memory) {
  constexpr size_t kShortNameBytes = 8;
  uint64_t size_bytes = 0;
  for (const std::string_view name : batch.sample_names)
    size_bytes += name.size() - std::min(name.size(), kShortNameBytes);
  return static_cast<uint64_t>(size_bytes * memory.name_copy_count);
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

/// Returns how much more the largest selected pages take than the mean sizes predict.
Result<uint64_t> measure_site_page_excess(const Scan& scan) {
  const std::vector<SitePageSize> pages = FIDELIS_TRY(scan.find_largest_site_pages());
  uint64_t excess_bytes = 0;
  for (size_t index = 0; index < pages.size(); ++index) {
    const auto [site_count, size_bytes] = pages[index];
    if (site_count == 0) continue;
    const uint64_t page_bytes =
        estimate_site_column_size(site_count, 1.0 * size_bytes / site_count);
    const uint64_t mean_bytes = estimate_site_column_size(scan.estimate_site_count(index),
                                                          scan.estimate_stored_site_size(index));
    excess_bytes += page_bytes - std::min(page_bytes, mean_bytes);
  }
  return excess_bytes;
}

/// kProcessBytes includes the first contig list.
uint64_t estimate_contig_list_bytes(const ScanSnapshot& snapshot) {
  std::set<const SharedContigs*> lists;
  uint64_t size_bytes = 0;
  for (const ScanBatch& batch : snapshot.batches) {
    const SharedContigs& contigs = batch.description->get_contigs();
    if (lists.insert(&contigs).second && lists.size() > 1) size_bytes += contigs.size_bytes;
  }
  return static_cast<uint64_t>(size_bytes * kContigOverheadFactor);
}

}  // namespace

Status check_memory_limit(const Scan& scan, uint64_t limit_bytes, const SampleMemory& memory,
                          std::span<const double> max_site_sizes, uint64_t consumer_bytes) {
  if (limit_bytes == ScanRequest().memory_limit_bytes) return {};
  uint64_t sample_count = 0;
  uint64_t sample_bytes = 0;
  uint64_t degraded_bytes = 0;
  uint64_t batch_count = 0;
  uint64_t site_column_bytes = 0;
  SampleMemory degraded_memory = memory;
  degraded_memory.field_bytes += memory.degraded_field_bytes;
  for (size_t index = 0; const ScanBatch& batch : scan.get_snapshot().batches) {
    double stored_site_bytes = scan.estimate_stored_site_size(index);
    if (index < max_site_sizes.size())
      stored_site_bytes = std::min(stored_site_bytes, max_site_sizes[index]);
    const uint64_t site_count = scan.estimate_site_count(index++);
    if (site_count == 0) continue;
    ++batch_count;
    site_column_bytes += estimate_site_column_size(site_count, stored_site_bytes);
    if (batch.field_ids.empty() && !memory.runs_tasks) continue;
    sample_count += batch.sample_indexes.size();
    const uint64_t name_bytes = estimate_long_name_bytes(batch, memory);
    const uint64_t field_count = count_decoded_fields(batch);
    const auto estimate_batch_size = [&](const SampleMemory& model) {
      return name_bytes +
             static_cast<uint64_t>(batch.sample_indexes.size() *
                                   estimate_sample_size(model, field_count, site_count));
    };
    sample_bytes += estimate_batch_size(memory);
    degraded_bytes += estimate_batch_size(degraded_memory);
  }
  const ScanRequest& request = scan.get_request();
  const uint64_t region_bytes = std::max(
      scan.count_regions() * kRegionBytes,
      request.listed_region_count * (request.shard ? kShardedRegionBytes : kListedRegionBytes));
  const uint64_t region_count = std::max(scan.count_regions(), request.listed_region_count);
  const uint64_t variant_count = request.variants ? request.variants->entry_count : 0;
  const uint64_t variant_bytes = request.variants ? request.variants->peak_bytes : 0;
  const uint64_t contig_bytes = estimate_contig_list_bytes(scan.get_snapshot());
  const uint64_t fixed_bytes =
      kProcessBytes + std::max(region_bytes, variant_bytes) + contig_bytes + consumer_bytes;
  degraded_bytes = static_cast<uint64_t>(degraded_bytes * kDegradedFactor);
  // The pages are measured only if the largest possible ones would exceed the limit.
  const uint64_t max_site_column_bytes = batch_count * estimate_site_column_size(1, UINT32_MAX);
  if (max_site_sizes.empty() && max_site_column_bytes > kIncludedSiteColumnBytes &&
      fixed_bytes + degraded_bytes + max_site_column_bytes >
          std::max(limit_bytes, kMinProcessLimitBytes)) {
    site_column_bytes += FIDELIS_TRY(measure_site_page_excess(scan));
  }
  site_column_bytes -= std::min(site_column_bytes, kIncludedSiteColumnBytes);
  const uint64_t size_bytes = fixed_bytes + site_column_bytes + degraded_bytes;
  if (size_bytes <= limit_bytes ||
      fixed_bytes + site_column_bytes + sample_bytes <= kMinProcessLimitBytes)
    return {};
  const uint64_t min_limit_mebibytes = (size_bytes >> 20) + 1;
  const SelectionSize largest = std::ranges::max(
      {SelectionSize{sample_bytes, sample_count, "sample_count", "samples"},
       SelectionSize{region_bytes, region_count, "region_count", "regions"},
       SelectionSize{variant_bytes, variant_count, "variant_count", "variants"},
       SelectionSize{site_column_bytes, batch_count, "batch_count", "batches"},
       SelectionSize{contig_bytes, scan.get_snapshot().batches.size(), "batch_count", "batches"}},
      {}, &SelectionSize::size_bytes);
  return make_error(ErrorCode::kInvalidArgument,
                    "the memory limit of {} bytes is too low for {}={}; use at least "
                    "--memory-limit {}M (memory_limit_bytes={}), or select fewer {}",
                    limit_bytes, largest.count_name, largest.count, min_limit_mebibytes,
                    min_limit_mebibytes << 20, largest.plural_name);
}

}  // namespace fidelis
