#include "model/site_density.h"

#include <algorithm>
#include <bit>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace fidelis {
namespace {

constexpr double kQuantileCount = 4096;

/// The start or the end of a span.
struct SpanEdge {
  int64_t position = 0;
  int span_count_change = 0;
  double density_change = 0;

  auto operator<=>(const SpanEdge&) const = default;
};

void add_span_edges(const proto::SiteSpan& span, std::vector<SpanEdge>& edges) {
  const int64_t first = std::max<int64_t>(span.first_position(), 0);
  const int64_t last = std::max(span.last_position(), first);
  // The result outlives a withdrawn batch, so it gets rounded positions in place of its records'.
  const auto unit = static_cast<int64_t>(std::bit_floor<uint64_t>(((last - first) / 64) + 1));
  const int64_t start = first / unit * unit;
  const int64_t end = ((last / unit) + 1) * unit;
  const double density = span.site_count() / static_cast<double>(end - start);
  edges.push_back({start, 1, density});
  edges.push_back({end, -1, -density});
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

}  // namespace

proto::SiteDensity measure_site_density(std::span<const proto::Manifest* const> manifests,
                                        std::span<const proto::Contig> contigs) {
  std::unordered_map<std::string_view, std::vector<SpanEdge>> edges;
  double site_count = 0;
  for (const proto::Manifest* manifest : manifests) {
    for (const proto::SiteGroup& group : manifest->site_groups()) {
      site_count += group.site_count();
      for (const proto::SiteSpan& span : group.spans())
        add_span_edges(span,
                       edges[manifest->contigs(static_cast<int>(span.contig_index())).name()]);
    }
  }
  proto::SiteDensity result;
  for (const proto::Contig& contig : contigs) {
    const auto found = edges.find(contig.name());
    if (found == edges.end()) continue;
    proto::ContigDensity& density = *result.add_contigs();
    density.set_contig(contig.name());
    add_intervals(found->second, site_count / kQuantileCount, density);
  }
  return result;
}

}  // namespace fidelis
