#include "query/plan/region_context.h"

#include <algorithm>

#include "matrix/allele_relation.h"
#include "matrix/record.h"
#include "query/exec/located_sites.h"

namespace fidelis {
namespace {

RegionSet::RangesByContig list_edges(const RegionSet& regions) {
  RegionSet::RangesByContig edges;
  for (const auto& [contig, ranges] : regions.get_contigs()) {
    if (ranges.size() > 1) edges[contig].reserve(2 * ranges.size());
    for (const auto [start, end] : ranges) {
      if (start > 0)
        edges[contig].push_back({start, start + std::min(end - start, kPrecedingContextLength)});
      if (end != PositionRange().end)
        edges[contig].push_back({std::max(start, end - kPrecedingContextLength), end});
    }
  }
  return edges;
}

ScanSnapshot make_site_snapshot(const ScanSnapshot& snapshot) {
  ScanSnapshot result = snapshot;
  for (ScanBatch& batch : result.batches) batch.field_ids.clear();
  return result;
}

bool contains_range(std::span<const PositionRange> regions, PositionRange range) {
  const auto overlapping = regions.size() == 1 ? regions : find_overlapping_ranges(regions, range);
  return !overlapping.empty() && overlapping[0].start <= range.start &&
         range.end <= overlapping[0].end;
}

/// Collects the context of the records near the edges of the regions.
class ContextCollector {
 public:
  ContextCollector(const ScanPlan& plan, RowForm row_form)
      : regions_(*plan.request.regions), row_form_(row_form) {
    for (const ScanBatch& batch : plan.snapshot.batches)
      schemas_.push_back(make_record_schema(*batch.manifest));
  }

  void add_sites(size_t batch_index, const std::string& contig, const SiteBlock& sites,
                 SiteRange site_range) {
    const std::span<const PositionRange> regions = regions_.get_ranges(contig);
    for (uint32_t index = site_range.first; index < site_range.get_end(); ++index) {
      const PositionRange span{sites.positions[index], sites.get_end(index)};
      if (is_inner_span(regions, span) ||
          Record{sites, index, schemas_[batch_index]}.is_reference_block())
        continue;
      if (span.end - span.start > kMaxContextLength) long_spans_[contig].push_back(span);
      PositionRange range{get_context_start(sites, index), get_context_end(sites, index)};
      if (schemas_.size() > 1) range.end = get_shift_context_end(sites, index);
      // An indel or complex allele that ends before the regions may join this record's row.
      if (row_form_ == RowForm::kMerged && !contains_range(regions, {span.start, span.start + 1})) {
        range = {
            span.start - kPrecedingContextLength,
            std::max(range.end, get_context_end(span.start, span.end) + kPrecedingContextLength)};
      }
      range.start = std::max(range.start, std::min<int64_t>(span.start, 0));
      if (!has_indel(sites, index) || sites.allele_counts[index] > 2) {
        snp_spans_[contig].push_back(span);
      } else if (range.start < span.start &&
                 needs_snp_for_context(regions, {sites, index, schemas_[batch_index]})) {
        indel_spans_[contig].push_back(span);
        range.start = span.start;
      }
      if (!contains_range(regions, range)) ranges_[contig].push_back(range);
    }
  }

  /// Returns false if the page may have a record near an edge, and its sites have not been read.
  bool add_page(size_t batch_index, const std::string& contig, const SitePageLoad& load) {
    const SitePage& page = load.page;
    // A node's search does not return `max_end`.
    if (page.max_end > page.last_position &&
        is_inner_span(regions_.get_ranges(contig), {page.first_position, page.max_end})) {
      return true;
    }
    if (!load.sites) return false;
    const SiteRange all_sites{0, load.sites->get_site_count()};
    const bool has_only_selected_sites = all_sites.count == load.count_selected_sites();
    for (const SiteRange range :
         has_only_selected_sites ? std::span(&all_sites, 1) : std::span(load.ranges))
      add_sites(batch_index, contig, *load.sites, range);
    return true;
  }

  RegionContext take_context() {
    const RegionSet snp_spans(std::move(snp_spans_));
    for (const auto& [contig, spans] : indel_spans_) {
      for (const PositionRange span : spans) {
        const PositionRange range{std::max<int64_t>(0, span.start - kPrecedingContextLength),
                                  span.end};
        if (!contains_range(regions_.get_ranges(contig), range) &&
            !find_overlapping_ranges(snp_spans.get_ranges(contig), span).empty())
          ranges_[contig].push_back(range);
      }
    }
    return {RegionSet(std::move(ranges_)), RegionSet(std::move(long_spans_))};
  }

 private:
  static bool is_inner_span(std::span<const PositionRange> regions, PositionRange span) {
    return contains_range(
        regions, {span.start - kPrecedingContextLength, span.end + kPrecedingContextLength});
  }

  /// Whether the earlier records matter for this indel only if a SNP overlaps it, and add_sites()
  /// gets every such SNP.
  bool needs_snp_for_context(std::span<const PositionRange> regions, const Record& record) {
    const PositionRange span{record.get_position(), record.get_end()};
    record.normalize_alleles(alleles_);
    return contains_range(regions, span) &&
           !contains_range(regions, {span.end - 1 - kPrecedingContextLength, span.end}) &&
           !is_complex_allele(alleles_[0]) && alleles_[0].may_be_left_aligned();
  }

  const RegionSet& regions_;
  const RowForm row_form_;
  std::vector<RecordSchema> schemas_;
  RegionSet::RangesByContig ranges_;
  RegionSet::RangesByContig long_spans_;
  /// Of the records for which needs_snp_for_context() holds, and of those that may have a SNP.
  RegionSet::RangesByContig indel_spans_;
  RegionSet::RangesByContig snp_spans_;
  std::vector<NormalizedAllele> alleles_;
};

/// Returns false if they may lack a record near an edge.
bool add_located_sites(const ScanPlan& plan, ContextCollector& collector) {
  for (size_t index = 0; index < plan.snapshot.batches.size(); ++index) {
    const auto& contigs = plan.snapshot.batches[index].manifest->contigs();
    for (const FoundPages& group : plan.located_sites->batches[index].groups) {
      for (const SitePageLoad& load : group.pages) {
        if (std::cmp_greater_equal(load.page.contig_index, contigs.size()) ||
            !collector.add_page(index, contigs[static_cast<int>(load.page.contig_index)].name(),
                                load))
          return false;
      }
    }
  }
  return true;
}

Status scan_edges(ScanClient& client, RegionSet edges, ScanPlan& plan,
                  ContextCollector& collector) {
  ScanPlan edge_plan{.request = plan.request,
                     .snapshot = make_site_snapshot(plan.snapshot),
                     .probe_stats = plan.probe_stats};
  edge_plan.request.regions = std::move(edges);
  edge_plan.request.site_columns = kSiteAlleles | kSiteStructuralInfo;
  edge_plan.request.is_ordered = false;
  const std::unique_ptr<Scan> scan = FIDELIS_TRY(client.open_planned_scan(std::move(edge_plan)));
  FIDELIS_TRY(scan->consume_blocks([&](const RowBlock& block) {
    const std::string& contig = plan.snapshot.contigs[block.contig_index].name();
    for (size_t index = 0; index < block.batches.size(); ++index) {
      const SiteBlock& sites = *block.batches[index].sites;
      collector.add_sites(index, contig, sites, {0, sites.get_site_count()});
    }
    return Status();
  }));
  ScanStats stats = scan->get_stats();
  stats.useful_bytes = plan.probe_stats.useful_bytes;
  stats.row_count = stats.cell_count = 0;
  stats.first_block_seconds = 0;
  plan.probe_stats = stats;
  return {};
}

}  // namespace

bool covers_regions(const ScanBatch& batch, const RegionSet& regions) {
  const proto::Manifest& manifest = *batch.manifest;
  std::vector<bool> is_listed(manifest.site_groups_size());
  for (const proto::LocatedSlot& located : batch.slots) {
    if (const uint32_t index = located.slot().site_group_index(); index < is_listed.size()) {
      is_listed[index] = true;
    }
  }
  const auto overlaps_regions = [&](const proto::SiteSpan& span) {
    const std::string& contig = manifest.contigs(static_cast<int>(span.contig_index())).name();
    return !find_overlapping_ranges(regions.get_ranges(contig),
                                    {span.first_position(), span.max_end()})
                .empty();
  };
  for (int index = 0; index < manifest.site_groups_size(); ++index) {
    if (!is_listed[index] &&
        std::ranges::any_of(manifest.site_groups(index).spans(), overlaps_regions)) {
      return false;
    }
  }
  return true;
}

Result<RegionContext> find_region_context(ScanClient& client, RowForm row_form, ScanPlan& plan) {
  RegionSet::RangesByContig edges = list_edges(*plan.request.regions);
  if (edges.empty()) return RegionContext();
  // Only a scan redacts spans.
  if (std::ranges::none_of(plan.snapshot.batches, &ScanBatch::needs_span_redaction))
    FIDELIS_TRY(locate_sites(client.get_resources(), plan));
  ContextCollector collector(plan, row_form);
  if (!plan.located_sites || !add_located_sites(plan, collector))
    FIDELIS_TRY(scan_edges(client, RegionSet(std::move(edges)), plan, collector));
  return collector.take_context();
}

bool covers_regions(const ScanSnapshot& snapshot, const RegionSet& regions) {
  return std::ranges::all_of(
      snapshot.batches, [&](const ScanBatch& batch) { return covers_regions(batch, regions); });
}

RegionSet unite_regions(const RegionSet& left, const RegionSet& right) {
  RegionSet::RangesByContig united = left.get_contigs();
  for (const auto& [contig, ranges] : right.get_contigs()) {
    std::ranges::copy(ranges, std::back_inserter(united[contig]));
  }
  return RegionSet(std::move(united));
}

}  // namespace fidelis
