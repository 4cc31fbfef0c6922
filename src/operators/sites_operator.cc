#include "operators/sites_operator.h"

#include "base/byte_io.h"
#include "codec/site_page.h"
#include "model/info_keys.h"
#include "model/range_sizes.h"
#include "model/record_span.h"

namespace fidelis {

Result<TaskPlan> plan_sites_operator(const proto::SitesOperator& request,
                                     const SiteChunkReader& reader) {
  constexpr Duration kTimePerStoredByte = 10ns;
  const uint32_t page_index = request.page_index();
  if (page_index >= reader.get_pages().size() ||
      request.region_starts_size() != request.region_ends_size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid site selection: page_index={} page_count={} region_starts_size={} "
                      "region_ends_size={}",
                      page_index, reader.get_pages().size(), request.region_starts_size(),
                      request.region_ends_size());
  }
  TaskPlan plan{reader.plan_ranges({&page_index, 1}, request.columns())};
  plan.cpu_time = sum_range_sizes(plan.ranges) * kTimePerStoredByte;
  return plan;
}

Result<SiteBlock> decode_requested_page(const proto::SitesOperator& request,
                                        const SiteChunkReader& reader,
                                        const ChunkFragments& fragments) {
  SiteBlock sites =
      FIDELIS_TRY(reader.decode_page(request.page_index(), request.columns(), fragments));
  if (request.extends_spans()) {
    constexpr SiteColumnMask kSpanColumns = kSiteAlleles | kSiteStructuralInfo;
    if ((request.columns() & kSpanColumns) != kSpanColumns) {
      return make_error(ErrorCode::kInvalidArgument,
                        "extends_spans needs the alleles and SVLEN: columns={}", request.columns());
    }
    extend_symbolic_spans(sites);
  }
  const auto& hidden_keys = request.hidden_key_indexes();
  remove_info_keys(std::span(hidden_keys.data(), hidden_keys.size()), sites.info);
  return sites;
}

Result<TaskResult> run_sites_operator(const proto::SitesOperator& request,
                                      const SiteChunkReader& reader,
                                      const ChunkFragments& fragments) {
  const TaskPlan plan = FIDELIS_TRY(plan_sites_operator(request, reader));
  const SiteBlock page = FIDELIS_TRY(decode_requested_page(request, reader, fragments));
  std::vector<PositionRange> regions(request.region_starts_size());
  for (int index = 0; index < request.region_starts_size(); ++index) {
    regions[index] = {request.region_starts(index), request.region_ends(index)};
  }
  const std::vector<SiteRange> ranges = find_overlapping_sites(page, regions);
  Bytes result;
  const SiteBlock sites = copy_site_ranges(page, ranges);
  append_varint(result, ranges.size());
  for (const auto [first, count] : ranges) {
    append_varint(result, first);
    append_varint(result, count);
  }
  if (!ranges.empty()) {
    append_bytes(result, FIDELIS_TRY(encode_site_columns(sites, request.columns())));
  }
  return TaskResult{Buffer::copy_from(result),
                    sum_range_sizes(plan.ranges) * sites.get_site_count() / page.get_site_count()};
}

Result<SitesResult> parse_sites_result(ByteSpan result, const SitePage& page,
                                       SiteColumnMask columns) {
  const auto make_mismatch_error = [&] {
    return make_error(ErrorCode::kCorruption,
                      "the selected sites do not fit a page of site_count={}", page.site_count);
  };
  ByteReader reader(result);
  SitesResult parsed;
  uint64_t site_count = 0;
  for (uint64_t remaining = reader.read_varint(); remaining > 0; --remaining) {
    const uint64_t first = reader.read_varint();
    const uint64_t count = reader.read_varint();
    if (count == 0 || first >= page.site_count || count > page.site_count - first ||
        (!parsed.ranges.empty() && first < parsed.ranges.back().get_end())) {
      return make_mismatch_error();
    }
    parsed.ranges.push_back({static_cast<uint32_t>(first), static_cast<uint32_t>(count)});
    site_count += count;
  }
  if (site_count > 0) {
    parsed.sites = FIDELIS_TRY(decode_site_columns(reader.get_remaining(), columns));
  }
  if (reader.has_failed() || parsed.sites.get_site_count() != site_count)
    return make_mismatch_error();
  return parsed;
}

}  // namespace fidelis
