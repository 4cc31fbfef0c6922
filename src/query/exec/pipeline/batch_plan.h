#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/result.h"
#include "executor/batch_tiles.h"
#include "matrix/record_schema.h"
#include "model/region_set.h"

/// What a scan reads from one batch, as far as the manifest tells. No I/O.
namespace fidelis {

struct LocatedBatch;
struct SelectedSites;

/// A span of the manifest that overlaps the regions.
struct SelectedSpan {
  uint32_t site_group_index = 0;
  const proto::SiteSpan* span = nullptr;
  /// Index into ScanSnapshot::contigs.
  uint32_t contig_index = 0;
  /// Those that overlap the span.
  std::span<const PositionRange> regions;
};

/// Spans that follow each other both in the output and in one site group. They are read together,
/// so that a site group of many small contigs costs no more reads than one of a single contig.
struct GroupPlan {
  std::span<const SelectedSpan> spans;
  /// Assumes evenly spaced sites. At least 1.
  uint32_t estimated_site_count = 0;
  uint32_t region_count = 0;
  const proto::LocatedSlot* site_slot = nullptr;
  /// One per element of BatchPlan::tiles.
  std::span<const proto::LocatedSlot* const> tile_slots;
};

/// It points into the batch and the regions that it was made from, and cannot be copied.
struct BatchPlan {
  /// Converts the stored `max_end` of a span or page to a bound of its records' ends.
  int64_t bound_end(int64_t max_end) const {
    return has_unknown_ends ? PositionRange().end : max_end;
  }

  /// Whether the fields of a site are kept together (SiteCells), so that a writer takes them in a
  /// few loads. Otherwise the sites of a field are.
  bool has_site_slots() const {
    return batch->sample_indexes.size() <= 4 && !batch->field_ids.empty() &&
           !batch->has_alternate_counts && !packs_genotypes;
  }
  /// Whether the shapes could reveal withdrawn samples. The coordinator removes the content digest
  /// from the manifest of such a batch.
  bool narrows_shapes() const {
    return batch->manifest->content_digest().empty() && !batch->selects_all_samples();
  }

  const ScanBatch* batch = nullptr;
  /// From ScanPlan::located_sites, or null.
  LocatedBatch* located = nullptr;
  /// As needs_span_correction().
  bool has_unknown_ends = false;
  /// As Scan::pack_genotypes().
  bool packs_genotypes = false;
  /// Set if the packed rows have `mask_failures`.
  std::optional<CallFields> mask_fields;
  /// As Scan::omit_cell_columns(), where that applies to this batch.
  bool omits_cell_columns = false;
  /// Set for scattered sites with few carriers, whose tasks return less than whole pages of GT.
  bool avoids_genotype_sections = false;
  /// Set with ScanBatch::needs_span_redaction, for each decoded page. It blocks, and may outlive
  /// the scan.
  std::function<Status(SelectedSites&)> shorten_spans;
  /// Empty when no field is read.
  std::vector<TileSamples> tiles;
  /// ScanBatch::field_ids, split by whether the position-major chunks hold them.
  std::vector<FieldId> position_major_field_ids;
  std::vector<FieldId> sample_major_field_ids;
  /// In output order.
  std::vector<SelectedSpan> spans;
  std::vector<GroupPlan> groups;
  /// By site group: the site slot, then the tile slots.
  std::map<uint32_t, std::vector<const proto::LocatedSlot*>> slots;

  BatchPlan() = default;
  BatchPlan(BatchPlan&&) = default;
};

/// Names the batch and the region, for errors.
std::shared_ptr<const std::string> describe_group(const proto::Manifest& manifest,
                                                  const GroupPlan& group);

using ContigIndexes = std::unordered_map<std::string_view, uint32_t>;

/// Errors: kCorruption when the manifest, the slots and `contig_indexes` do not agree.
Result<BatchPlan> plan_batch(const ScanBatch& batch, const ContigIndexes& contig_indexes,
                             const std::optional<RegionSet>& regions);

}  // namespace fidelis
