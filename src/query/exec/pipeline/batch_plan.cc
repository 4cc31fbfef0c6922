#include "query/exec/pipeline/batch_plan.h"

#include <algorithm>
#include <utility>

#include "model/record_span.h"

namespace fidelis {
namespace {

constexpr PositionRange kWholeContig[] = {{.start = -1}};

void index_slots(BatchPlan& plan) {
  for (const proto::LocatedSlot& located : plan.batch->slots) {
    std::vector<const proto::LocatedSlot*>& slots = plan.slots[located.slot().site_group_index()];
    slots.resize(plan.tiles.size() + 1);
    if (located.slot().kind() == proto::SLOT_KIND_SITE) {
      slots.front() = &located;
      continue;
    }
    const auto tile = std::ranges::equal_range(plan.tiles, located.slot().sample_group_index(), {},
                                               &TileSamples::sample_group_index);
    if (!tile.empty()) slots[1 + (tile.begin() - plan.tiles.begin())] = &located;
  }
}

uint32_t estimate_site_count(const proto::SiteSpan& span, std::span<const PositionRange> regions) {
  const int64_t span_end = span.last_position() + 1;
  double length = 0;
  for (const PositionRange& region : regions) {
    length += std::max<int64_t>(
        0, std::min(region.end, span_end) - std::max(region.start, span.first_position()));
  }
  const double fraction = length / std::max<int64_t>(1, span_end - span.first_position());
  return std::max(1U, static_cast<uint32_t>(span.site_count() * std::min(fraction, 1.0)));
}

Status add_span(BatchPlan& plan, uint32_t site_group_index, const proto::SiteSpan& span,
                const ContigIndexes& contig_indexes, const std::optional<RegionSet>& regions) {
  const auto& contigs = plan.batch->manifest->contigs();
  if (span.contig_index() >= static_cast<uint32_t>(contigs.size())) {
    return make_error(ErrorCode::kCorruption, "invalid contig_index={}", span.contig_index());
  }
  const std::string& contig = contigs[static_cast<int>(span.contig_index())].name();
  const auto overlapping =
      find_overlapping_ranges(regions ? regions->get_ranges(contig) : kWholeContig,
                              {span.first_position(), plan.bound_end(span.max_end())});
  if (overlapping.empty()) return {};

  const auto contig_index = contig_indexes.find(contig);
  if (contig_index == contig_indexes.end()) {
    return make_error(ErrorCode::kCorruption, "the catalog lacks contig=\"{}\"", contig);
  }
  plan.spans.push_back({site_group_index, &span, contig_index->second, overlapping});
  return {};
}

bool continues_group(const GroupPlan& group, const SelectedSpan& next) {
  const SelectedSpan& last = group.spans.back();
  return next.site_group_index == last.site_group_index &&
         next.span->first_site_index() > last.span->first_site_index();
}

Status join_spans(BatchPlan& plan) {
  for (const SelectedSpan& span : plan.spans) {
    if (plan.groups.empty() || !continues_group(plan.groups.back(), span)) {
      const auto slots = plan.slots.find(span.site_group_index);
      if (slots == plan.slots.end() || std::ranges::count(slots->second, nullptr) > 0) {
        return make_error(ErrorCode::kCorruption, "the catalog lacks a slot of site_group_index={}",
                          span.site_group_index);
      }
      plan.groups.push_back({.spans = {&span, 1},
                             .site_slot = slots->second.front(),
                             .tile_slots = std::span(slots->second).subspan(1)});
    }
    GroupPlan& group = plan.groups.back();
    group.spans = {group.spans.data(), &span + 1};
    group.estimated_site_count += estimate_site_count(*span.span, span.regions);
    group.region_count += span.regions.size();
  }
  return {};
}

std::string describe_span(const proto::Manifest& manifest, const SelectedSpan& span) {
  const int64_t start = std::max(span.regions.front().start, span.span->first_position());
  const int64_t end = std::min(span.regions.back().end, span.span->max_end());
  return fmt::format("{}:{}-{}",
                     manifest.contigs(static_cast<int>(span.span->contig_index())).name(),
                     start + 1, end);
}

}  // namespace

std::shared_ptr<const std::string> describe_group(const proto::Manifest& manifest,
                                                  const GroupPlan& group) {
  std::string text = fmt::format("batch \"{}\" region {}", manifest.batch_name(),
                                 describe_span(manifest, group.spans.front()));
  if (group.spans.size() > 1) text += " to " + describe_span(manifest, group.spans.back());
  return std::make_shared<const std::string>(std::move(text));
}

Result<BatchPlan> plan_batch(const ScanBatch& batch, const ContigIndexes& contig_indexes,
                             const std::optional<RegionSet>& regions) {
  const proto::Manifest& manifest = *batch.manifest;
  BatchPlan plan;
  plan.batch = &batch;
  plan.has_unknown_ends = needs_span_correction(manifest);
  if (!batch.field_ids.empty()) plan.tiles = FIDELIS_TRY(list_tile_samples(batch));
  for (const FieldId field_id : batch.field_ids) {
    (manifest.format_keys(field_id).is_position_major() ? plan.position_major_field_ids
                                                        : plan.sample_major_field_ids)
        .push_back(field_id);
  }
  index_slots(plan);
  for (int group = 0; group < manifest.site_groups_size(); ++group) {
    for (const proto::SiteSpan& span : manifest.site_groups(group).spans()) {
      FIDELIS_TRY(add_span(plan, group, span, contig_indexes, regions));
    }
  }
  std::ranges::sort(plan.spans, {}, [](const SelectedSpan& span) {
    return std::tuple(span.contig_index, span.span->first_position(), span.site_group_index,
                      span.span->first_site_index());
  });
  FIDELIS_TRY(join_spans(plan));
  return plan;
}

}  // namespace fidelis
