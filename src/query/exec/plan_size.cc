#include "query/exec/plan_size.h"

#include <algorithm>
#include <set>

#include "executor/batch_description.h"
#include "matrix/variant_matches.h"
#include "model/declaration_lines.h"
#include "query/exec/scan.h"
#include "query/selection/selection.h"

namespace fidelis {
namespace {

/// The link, the hash and the bucket of an element of a hash table.
constexpr uint64_t kHashNodeBytes = 32;

MemoryTerm measure_regions(const Scan& scan) {
  // A region, its two edges, and its copy with context.
  constexpr uint64_t kRegionBytes = 80;
  // A listed region in a vector that doubles; and with a shard, also its weight in another.
  constexpr uint64_t kListedRegionBytes = 36;
  constexpr uint64_t kShardedRegionBytes = 100;
  const ScanRequest& request = scan.get_request();
  const MemoryTerm regions{std::max(scan.count_regions() * kRegionBytes,
                                    request.listed_region_count *
                                        (request.shard ? kShardedRegionBytes : kListedRegionBytes)),
                           std::max(scan.count_regions(), request.listed_region_count),
                           "region_count", "regions"};
  if (!request.variants || request.variants->peak_bytes < regions.size_bytes) return regions;
  return {request.variants->peak_bytes, request.variants->entry_count, "variant_count", "variants"};
}

MemoryTerm measure_sample_list(const ScanRequest& request) {
  // The table and its reading as a PLINK file; or the requests of the resolver, the consumer and
  // the scan, the output order, and the message to the coordinator.
  constexpr uint64_t kCopyCount = 5;
  uint64_t size_bytes = (kCopyCount * measure_strings(request.sample_names)) +
                        (request.sample_names.size() * (kHashNodeBytes + sizeof(std::string_view)));
  if (request.pedigrees) {
    for (const auto& [name, pedigree] : request.pedigrees->rows) {
      size_bytes += kHashNodeBytes + measure_string(name) + measure_string(pedigree.family_id) +
                    measure_string(pedigree.sex);
    }
  }
  return {size_bytes, request.sample_names.size(), "listed_sample_count", "samples"};
}

/// A name is loaded with all others of its part.
MemoryTerm measure_unselected_names(const ScanSnapshot& snapshot) {
  MemoryTerm term{.count_name = "stored_sample_count", .plural_name = "batches"};
  for (const ScanBatch& batch : snapshot.batches) {
    if (batch.sample_names.empty() || batch.selects_all_samples()) continue;
    uint64_t size_bytes = 0;
    uint64_t name_count = 0;
    for (const auto& part : batch.sample_names.get_parts()) {
      name_count += part->sample_names_size();
      for (const std::string& name : part->sample_names())
        size_bytes += sizeof(void*) + measure_string(name);
    }
    term.count += name_count;
    term.size_bytes += size_bytes / name_count * (name_count - batch.sample_names.size());
  }
  return term;
}

MemoryTerm measure_store_contigs(const ScanSnapshot& snapshot) {
  // In the client's cache, the snapshot, the matrix plan, and the snapshot of a probe.
  constexpr uint64_t kCopyCount = 4;
  uint64_t size_bytes = 0;
  for (const proto::Contig& contig : snapshot.contigs)
    size_bytes += sizeof(contig) + measure_string(contig.name());
  return {kCopyCount * size_bytes, snapshot.contigs.size(), "contig_count", "batches"};
}

MemoryTerm measure_descriptions(const ScanSnapshot& snapshot) {
  // For the allocations of the names, and the compressed lists in the plan.
  constexpr double kContigOverheadFactor = 1.5;
  // A proto::LocatedSlot with its nested messages.
  constexpr uint64_t kSlotBytes = 512;
  std::set<const SharedContigs*> lists;
  uint64_t size_bytes = 0;
  uint64_t max_parsing_bytes = 0;
  for (const ScanBatch& batch : snapshot.batches) {
    const SharedContigs& contigs = batch.description->get_contigs();
    if (lists.insert(&contigs).second)
      size_bytes += static_cast<uint64_t>(contigs.size_bytes * kContigOverheadFactor);
    // A ReferenceAssumption has a copy of the ranges, and two further ones while it is built.
    const uint64_t range_bytes = count_callable_ranges(*batch.manifest) * sizeof(PositionRange);
    size_bytes +=
        batch.description->get_size_bytes() + range_bytes + (batch.slots.size() * kSlotBytes);
    max_parsing_bytes = std::max(
        max_parsing_bytes, contigs.size_bytes + batch.description->get_size_bytes() + range_bytes);
  }
  return {size_bytes + max_parsing_bytes, snapshot.batches.size(), "batch_count", "batches"};
}

MemoryTerm measure_private_sites(const ScanSnapshot& snapshot) {
  MemoryTerm term{.count_name = "private_record_count", .plural_name = "regions"};
  for (const ScanBatch& batch : snapshot.batches)
    term.count += batch.private_site_keys ? batch.private_site_keys->size() : 0;
  // A list has up to twice its size while it grows.
  term.size_bytes = 2 * term.count * sizeof(uint64_t);
  return term;
}

}  // namespace

uint64_t measure_string(std::string_view text) {
  constexpr size_t kMaxInlineSize = 15;
  // The allocators round up by at most a quarter, or to 16 bytes after a header of 8.
  return sizeof(std::string) +
         (text.size() > kMaxInlineSize ? text.size() + std::max<size_t>(24, text.size() / 4) : 0);
}

uint64_t measure_strings(std::span<const std::string> texts) {
  uint64_t size_bytes = 0;
  for (const std::string& text : texts) size_bytes += measure_string(text);
  return size_bytes;
}

std::vector<MemoryTerm> measure_plan(const Scan& scan) {
  const ScanSnapshot& snapshot = scan.get_snapshot();
  return {measure_regions(scan),
          measure_sample_list(scan.get_request()),
          measure_unselected_names(snapshot),
          measure_store_contigs(snapshot),
          measure_descriptions(snapshot),
          measure_private_sites(snapshot)};
}

}  // namespace fidelis
