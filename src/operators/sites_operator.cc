#include "operators/sites_operator.h"

#include "codec/site_streams.h"
#include "model/range_sizes.h"
#include "operators/site_search.h"

namespace fidelis {
namespace {

Result<std::vector<uint32_t>> list_page_indexes(const proto::SitesOperator& message,
                                                const SiteChunkReader& reader) {
  std::vector<uint32_t> page_indexes;
  for (const proto::SitePageRows& rows : message.pages()) {
    if (rows.page_index() >= reader.get_pages().size() ||
        (!page_indexes.empty() && rows.page_index() <= page_indexes.back())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "page_index={} is out of order or not below page_count={}",
                        rows.page_index(), reader.get_pages().size());
    }
    page_indexes.push_back(rows.page_index());
  }
  return page_indexes;
}

}  // namespace

TaskPlan plan_site_pages(const SiteChunkReader& reader, std::span<const uint32_t> page_indexes,
                         const SiteProjection& projection) {
  const Duration time_per_stored_byte = reader.get_format_version() == 1 ? 10ns : 1ns;
  TaskPlan plan{reader.plan_ranges(page_indexes, projection)};
  plan.cpu_time = sum_range_sizes(plan.ranges) * time_per_stored_byte;
  return plan;
}

Result<uint64_t> append_page_rows(Bytes& output, const SiteRequest& request,
                                  const SiteChunkReader& reader, const proto::SitePageRows& rows,
                                  const ChunkFragments& fragments) {
  const uint32_t site_count = reader.get_pages()[rows.page_index()].site_count;
  const std::vector<uint32_t> indexes =
      list_range_sites(FIDELIS_TRY(parse_page_rows(rows, site_count)));
  FIDELIS_TRY(request.append_rows(output, reader, rows.page_index(), fragments, indexes));
  return reader.measure_page(rows.page_index(), request.projection) * indexes.size() / site_count;
}

Result<TaskPlan> plan_sites_operator(const proto::SitesOperator& message,
                                     const SiteChunkReader& reader) {
  if (!message.spans().empty()) return plan_site_search(message, reader);
  const SiteRequest request = FIDELIS_TRY(SiteRequest::parse_request(message));
  const std::vector<uint32_t> page_indexes = FIDELIS_TRY(list_page_indexes(message, reader));
  return plan_site_pages(reader, page_indexes, request.projection);
}

Result<TaskResult> run_sites_operator(const proto::SitesOperator& message,
                                      const SiteChunkReader& reader,
                                      const ChunkFragments& fragments) {
  if (!message.spans().empty()) return run_site_search(message, reader, fragments);
  const SiteRequest request = FIDELIS_TRY(SiteRequest::parse_request(message));
  FIDELIS_TRY(list_page_indexes(message, reader));
  Bytes result;
  Bytes sites;
  uint64_t useful_bytes = 0;
  for (const proto::SitePageRows& rows : message.pages()) {
    sites.clear();
    useful_bytes += FIDELIS_TRY(append_page_rows(sites, request, reader, rows, fragments));
    append_sized_bytes(result, sites);
  }
  return TaskResult{Buffer::copy_from(result), useful_bytes};
}

ByteSpan find_page_result(ByteSpan result, size_t index) {
  ByteReader reader(result);
  for (; index > 0; --index) read_sized_bytes(reader);
  return read_sized_bytes(reader);
}

}  // namespace fidelis
