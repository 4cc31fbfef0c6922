#include "model/site_density.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <string_view>
#include <unordered_map>
#include <utility>
#include <vector>

namespace fidelis {
namespace {

constexpr double kQuantileCount = 4096;
/// Positions are rounded to a window, or to equal units of it that average this many records.
constexpr int64_t kWindowBases = 1 << 16;
constexpr double kMinUnitSiteCount = 64;
constexpr double kMaxUnitCount = 64;

struct Span {
  int64_t first = 0;
  int64_t last = 0;
  double site_count = 0;
};

/// The start or the end of a span.
struct SpanEdge {
  int64_t position = 0;
  int span_count_change = 0;
  double density_change = 0;

  auto operator<=>(const SpanEdge&) const = default;
};

/// Returns the smallest unit of which those that `span` touches average `kMinUnitSiteCount`
/// records.
int64_t find_span_unit(const Span& span) {
  int64_t unit = kWindowBases / static_cast<int64_t>(kMaxUnitCount);
  for (; unit < kWindowBases; unit *= 2) {
    const int64_t unit_count = (span.last / unit) - (span.first / unit) + 1;
    if (span.site_count >= kMinUnitSiteCount * static_cast<double>(unit_count)) break;
  }
  return unit;
}

/// The result outlives a withdrawn batch, so it gets rounded positions in place of its records'.
/// `spans` are one batch's on one contig. `contig_length` is zero if it is unknown.
void add_span_edges(std::span<const Span> spans, uint64_t contig_length,
                    std::vector<SpanEdge>& edges) {
  std::unordered_map<int64_t, double> window_site_counts;
  for (const Span& span : spans) window_site_counts[span.first / kWindowBases] += span.site_count;
  for (const Span& span : spans) {
    const auto& [first, last, site_count] = span;
    const double unit_count = window_site_counts[first / kWindowBases] / kMinUnitSiteCount;
    const auto min_unit = kWindowBases / static_cast<int64_t>(std::bit_floor(static_cast<uint64_t>(
                                             std::clamp(unit_count, 1.0, kMaxUnitCount))));
    const auto unit =
        std::max(std::min(min_unit, find_span_unit(span)),
                 static_cast<int64_t>(std::bit_floor<uint64_t>(((last - first) / 64) + 1)));
    const int64_t start = first / unit * unit;
    int64_t end = ((last / unit) + 1) * unit;
    if (std::cmp_less(last, contig_length) && std::cmp_less(contig_length, end))
      end = static_cast<int64_t>(contig_length);
    const double density = site_count / static_cast<double>(end - start);
    edges.push_back({start, 1, density});
    edges.push_back({end, -1, -density});
  }
}

/// Ends an interval once it has `min_site_count` sites, and after a gap at its start.
void add_intervals(std::vector<SpanEdge>& edges, double min_site_count,
                   proto::ContigDensity& contig) {
  std::ranges::sort(edges);
  contig.add_bounds(edges[0].position);
  int span_count = 0;
  double density = 0;
  double site_count = 0;
  for (size_t index = 0; index + 1 < edges.size(); ++index) {
    span_count += edges[index].span_count_change;
    density = span_count == 0 ? 0 : density + edges[index].density_change;
    const int64_t end = edges[index + 1].position;
    if (end == edges[index].position) continue;
    site_count += std::max(density, 0.0) * static_cast<double>(end - edges[index].position);
    if (site_count > 0 && site_count < min_site_count && end < edges.back().position) continue;
    contig.add_bounds(end);
    contig.add_site_counts(static_cast<float>(site_count));
    site_count = 0;
  }
}

/// Keeps 4 significant bits.
float round_site_count(float site_count) {
  int exponent = 0;
  const float fraction = std::frexp(site_count, &exponent);
  return std::ldexp(std::round(fraction * 16), exponent - 4);
}

}  // namespace

proto::SiteDensity measure_site_density(std::span<const proto::Manifest* const> manifests,
                                        std::span<const proto::Contig> contigs) {
  std::unordered_map<std::string_view, std::vector<SpanEdge>> edges;
  double site_count = 0;
  for (const proto::Manifest* manifest : manifests) {
    std::map<uint32_t, std::vector<Span>> spans_by_contig;
    for (const proto::SiteGroup& group : manifest->site_groups()) {
      site_count += group.site_count();
      for (const proto::SiteSpan& span : group.spans()) {
        const int64_t first = std::max<int64_t>(span.first_position(), 0);
        spans_by_contig[span.contig_index()].push_back(
            {first, std::max(span.last_position(), first), static_cast<double>(span.site_count())});
      }
    }
    for (const auto& [contig_index, spans] : spans_by_contig) {
      const proto::Contig& contig = manifest->contigs(static_cast<int>(contig_index));
      add_span_edges(spans, contig.length(), edges[contig.name()]);
    }
  }
  proto::SiteDensity result;
  result.set_has_coarse_bounds(true);
  for (const proto::Contig& contig : contigs) {
    const auto found = edges.find(contig.name());
    if (found == edges.end()) continue;
    proto::ContigDensity& density = *result.add_contigs();
    density.set_contig(contig.name());
    add_intervals(found->second, site_count / kQuantileCount, density);
  }
  return result;
}

proto::SiteDensity coarsen_site_density(const proto::SiteDensity& density) {
  if (density.has_coarse_bounds()) return density;
  proto::SiteDensity result;
  result.set_has_coarse_bounds(true);
  for (const proto::ContigDensity& contig : density.contigs()) {
    std::vector<Span> spans;
    for (int index = 0; index < std::min(contig.site_counts_size(), contig.bounds_size() - 1);
         ++index) {
      if (contig.site_counts(index) == 0) continue;
      spans.push_back(
          {contig.bounds(index), contig.bounds(index + 1) - 1, contig.site_counts(index)});
    }
    std::vector<SpanEdge> edges;
    add_span_edges(spans, 0, edges);
    proto::ContigDensity& coarse = *result.add_contigs();
    coarse.set_contig(contig.contig());
    if (!edges.empty()) add_intervals(edges, 0, coarse);
    // The share of another batch's span in an interval is proportional to the former bounds.
    for (float& site_count : *coarse.mutable_site_counts())
      site_count = round_site_count(site_count);
  }
  return result;
}

}  // namespace fidelis
