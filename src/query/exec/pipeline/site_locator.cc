#include "query/exec/pipeline/site_locator.h"

#include <algorithm>

#include "executor/task_read.h"
#include "operators/site_search.h"
#include "proto/tile_task.pb.h"
#include "query/exec/pipeline/tuning.h"

namespace fidelis {
namespace {

/// Leaves out the sites past `max_size_bytes`. SitePageQueue reads them again, in parts.
Result<FoundPages> parse_found_pages(ByteSpan bytes, std::span<const uint32_t> contig_indexes,
                                     const SiteProjection& projection, uint64_t max_size_bytes) {
  proto::SiteSearchResult result;
  if (!result.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::kCorruption, "invalid result of a site search");
  }
  FoundPages found;
  uint64_t end_index = 0;
  uint64_t size_bytes = 0;
  for (const proto::FoundSitePage& entry : result.pages()) {
    if (entry.span_index() >= contig_indexes.size() || entry.first_site_index() < end_index ||
        entry.site_count() > kMaxPageSiteCount) {
      return make_error(ErrorCode::kCorruption, "a site search has found an invalid page_index={}",
                        entry.rows().page_index());
    }
    end_index = uint64_t{entry.first_site_index()} + entry.site_count();
    SitePageLoad load{.page_index = entry.rows().page_index(),
                      .page = {contig_indexes[entry.span_index()], entry.first_site_index(),
                               entry.site_count(), entry.first_position(), entry.last_position()},
                      .size_bytes = entry.size_bytes(),
                      .ranges = FIDELIS_TRY(parse_page_rows(entry.rows(), entry.site_count()))};
    if (!entry.sites().empty()) {
      const StoredPage stored = FIDELIS_TRY(StoredPage::view_rows(
          view_as_bytes(entry.sites()), load.page, load.count_selected_sites()));
      size_bytes += FIDELIS_TRY(stored.measure_page(projection));
      if (size_bytes <= max_size_bytes) {
        load.sites =
            std::make_shared<const SiteBlock>(FIDELIS_TRY(stored.decode_rows(projection, {})));
      }
    }
    found.pages.push_back(std::move(load));
    found.span_indexes.push_back(entry.span_index());
  }
  return found;
}

}  // namespace

SiteLocator::SiteLocator(BatchContext& context, const GroupPlan& group,
                         std::shared_ptr<const std::string> description)
    : context_(context), group_(group) {
  const bool prefers_replica = context.prefers_site_replica(group.spans.front().site_group_index);
  sources_ = std::make_shared<const SlotSources>(
      SlotSources{context.get_slot_state(*group.site_slot),
                  rank_site_sources(group.site_slot->slot(), prefers_replica,
                                    group.site_slot->data_slot_count()),
                  std::move(description)});
  LocatedBatch* const located = context.plan.located;
  if (located != nullptr && !located->groups.empty()) {
    adopt_pages(std::move(located->groups.at(&group - context.plan.groups.data())));
  } else if (suits_id_search()) {
    // A hash takes about half the bytes of a site.
    const bool is_short = context.request.id_hashes.size() <= group.estimated_site_count;
    start_node_search(is_short ? IdList::kHashes : IdList::kKey);
  } else if (suits_node_search() &&
             ((located != nullptr && located->has_node_search) || !record_repetition())) {
    start_node_search(IdList::kNone);
  } else {
    read_ = context.start_index_read(sources_);
  }
}

bool SiteLocator::has_short_regions() const {
  return group_.estimated_site_count < group_.region_count * tuning::kMaxShortRegionSiteCount;
}

bool SiteLocator::suits_id_search() const {
  return !context_.request.id_hashes.empty() &&
         group_.region_count <= tuning::kMaxSearchedRegionCount;
}

bool SiteLocator::suits_node_search() const {
  const auto is_whole = [](const SelectedSpan& span) {
    return span.regions[0].start <= span.span->first_position() &&
           span.span->last_position() < span.regions[0].end;
  };
  return (has_short_regions() || group_.estimated_site_count <= kMaxReturnedSiteCount) &&
         group_.region_count <= tuning::kMaxSearchedRegionCount &&
         !std::ranges::all_of(group_.spans, is_whole);
}

bool SiteLocator::record_repetition() const {
  // The client would not keep so many pages.
  if (group_.region_count > tuning::kMaxKeptShortPageCount &&
      group_.estimated_site_count >
          tuning::kMaxKeptShortPageCount * tuning::kMaxShortRegionSiteCount) {
    return false;
  }
  const SelectedSpan& span = group_.spans.front();
  const uint64_t window = mix_bits(span.span->first_site_index()) +
                          (span.regions[0].start / tuning::kRepetitionWindowSize);
  const SitePageKey key{Digest::parse_bytes(group_.site_slot->slot().primary().digest()),
                        static_cast<uint32_t>(window), context_.site_request->projection,
                        context_.site_request->replaces_all_spans()};
  auto& searches = context_.fetch.resources.site_searches;
  if (searches.find_value(key).has_value()) return true;
  searches.insert_value(key, true, 1);
  return false;
}

void SiteLocator::start_node_search(IdList id_list) {
  id_list_ = id_list;
  const auto task = std::make_shared<proto::TileTask>();
  context_.site_request->set_request(*task->mutable_sites());
  // parse_found_pages() would discard more.
  task->mutable_sites()->set_max_returned_bytes(context_.limits.max_page_size_bytes);
  if (id_list == IdList::kHashes || id_list == IdList::kKeyAndHashes) {
    const std::vector<uint32_t>& hashes = context_.request.id_hashes;
    task->mutable_sites()->mutable_id_hashes()->Assign(hashes.begin(), hashes.end());
  }
  if (id_list == IdList::kKey || id_list == IdList::kKeyAndHashes) {
    uint64_t& key = context_.fetch.id_list_key;
    if (key == 0) key = generate_random_id();
    task->mutable_sites()->set_id_list_key(key);
  }
  for (const SelectedSpan& span : group_.spans) {
    proto::SiteSpanRegions& message = *task->mutable_sites()->add_spans();
    message.set_first_site_index(span.span->first_site_index());
    message.set_site_count(span.span->site_count());
    for (const auto [start, end] : span.regions) {
      message.add_region_starts(start);
      message.add_region_ends(end);
    }
  }
  const uint64_t site_count =
      std::min<uint64_t>(group_.estimated_site_count, kMaxReturnedSiteCount);
  read_ =
      SlotRead::start_read(context_.fetch, make_task_sources(*sources_),
                           {.make_task = [task] { return task; },
                            .estimated_result_bytes = site_count * tuning::kEstimatedSiteBytes});
}

bool SiteLocator::has_unknown_id_list() const {
  const auto data = read_->get_data();
  if (id_list_ != IdList::kKey || !data || !data->task_result) return false;
  // Any larger result has pages, which are parsed elsewhere.
  const Buffer& bytes = data->task_result->bytes;
  proto::SiteSearchResult result;
  return bytes.size() <= tuning::kMaxInlineResultBytes &&
         result.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) &&
         result.has_unknown_id_list();
}

void SiteLocator::repeat_id_search() {
  // The copies of the list never take more bytes than the sites that their absence has cost. So a
  // scan of few sites sends none, and the copies in flight are bounded by the groups in flight.
  uint64_t& site_count = context_.fetch.unsearched_site_count;
  site_count += group_.estimated_site_count;
  if (site_count >= context_.request.id_hashes.size()) {
    site_count = 0;
    return start_node_search(IdList::kKeyAndHashes);
  }
  id_list_ = IdList::kNone;
  read_ = context_.start_index_read(sources_);
}

bool SiteLocator::advance_search(bool is_blocking_output) {
  if (!read_) return true;
  if (!has_used_read_ && has_unknown_id_list()) repeat_id_search();
  // The read of an index is empty if the grant allows only tasks.
  if (const auto data = read_->get_data(); data && !data->task_result && !data->index.site) {
    start_node_search(IdList::kNone);
  }
  if (!read_->get_data()) {
    if (is_blocking_output) read_->mark_blocking_output();
    return false;
  }
  if (!std::exchange(has_used_read_, true)) {
    if (read_->get_data()->task_result) {
      parse_node_search();
    } else if (const Status status = list_pages(); !status) {
      fail_scan(status.get_error());
    }
  }
  while (started_filter_count_ < edge_pages_.size() &&
         started_filter_count_ - finished_filter_count_ < context_.limits.decoded_page_count) {
    const EdgePage& edge = edge_pages_[started_filter_count_];
    if (!edge.load->has_arrived()) {
      if (is_blocking_output) edge.load->read->mark_blocking_output();
      break;
    }
    ++started_filter_count_;
    start_filter(edge);
  }
  if (!has_listed_pages_ || finished_filter_count_ < edge_pages_.size()) return false;
  edge_pages_.clear();
  std::erase_if(pages_, [](const SitePageLoad& load) { return load.ranges.empty(); });
  return true;
}

void SiteLocator::parse_node_search() {
  const TaskResult& result = *read_->get_data()->task_result;
  context_.fetch.stats.useful_bytes += result.useful_bytes;
  std::vector<uint32_t> contig_indexes;
  for (const SelectedSpan& span : group_.spans) contig_indexes.push_back(span.span->contig_index());
  auto parse = [bytes = result.bytes, contig_indexes = std::move(contig_indexes),
                request = context_.site_request,
                max_size_bytes = context_.limits.max_page_size_bytes] {
    return parse_found_pages(bytes.get_span(), contig_indexes, request->projection, max_size_bytes);
  };
  const auto store = [](SiteLocator& locator, Result<FoundPages> found) {
    if (!found) return locator.fail_scan(found.get_error());
    locator.adopt_pages(found.take_value());
  };
  if (result.bytes.size() <= tuning::kMaxInlineResultBytes) return store(*this, parse());
  context_.fetch.loop->offload_task(*context_.fetch.resources.options.thread_pool, std::move(parse),
                                    bind_weakly(*this, store));
}

void SiteLocator::adopt_pages(FoundPages found) {
  pages_ = std::move(found.pages);
  for (size_t index = 0; index < pages_.size(); ++index)
    pages_[index].span = &group_.spans[found.span_indexes[index]];
  has_listed_pages_ = true;
}

FoundPages SiteLocator::release_pages() {
  FoundPages found{take_pages()};
  for (SitePageLoad& load : found.pages)
    found.span_indexes.push_back(std::exchange(load.span, nullptr) - group_.spans.data());
  return found;
}

Status SiteLocator::list_pages() {
  const SiteChunkReader& reader = *read_->get_data()->index.site;
  std::vector<std::span<const PositionRange>> edge_regions;
  for (const SelectedSpan& span : group_.spans) {
    const std::vector<OverlappingPage> pages = FIDELIS_TRY(
        find_overlapping_pages(reader, {span.span->first_site_index(), span.span->site_count()},
                               span.regions, context_.plan.has_unknown_ends));
    for (const auto& [page_index, regions] : pages) {
      const SitePage& page = reader.get_pages()[page_index];
      pages_.push_back({&span, page_index, page,
                        reader.measure_page(page_index, context_.site_request->projection)});
      if (regions.empty()) pages_.back().ranges = {{0, page.site_count}};
      edge_regions.push_back(regions);
    }
  }
  for (size_t index = 0; index < pages_.size(); ++index) {
    if (!edge_regions[index].empty()) edge_pages_.push_back({&pages_[index], edge_regions[index]});
  }
  has_listed_pages_ = true;
  load_edge_pages();
  return {};
}

void SiteLocator::load_edge_pages() {
  std::vector<SitePageLoad*> loads;
  uint64_t size_bytes = 0;
  for (const EdgePage& edge : edge_pages_) {
    loads.push_back(edge.load);
    size_bytes += edge.load->size_bytes;
  }
  const size_t max_page_count =
      has_short_regions() ? tuning::kMaxKeptShortPageCount : tuning::kMaxKeptPageCount;
  keeps_edge_pages_ =
      loads.size() <= max_page_count && size_bytes <= context_.limits.get_max_site_read_size();
  start_page_loads(context_.fetch, sources_,
                   keeps_edge_pages_ ? context_.site_request
                                     : std::make_shared<const SiteRequest>(
                                           context_.site_request->make_span_request()),
                   loads);
}

void SiteLocator::start_filter(const EdgePage& edge) {
  SitePageLoad& load = *edge.load;
  const SitePageTask task(load);
  auto filter =
      [task, max_size_bytes = context_.limits.max_page_size_bytes,
       regions = std::vector(edge.regions.begin(), edge.regions.end())]() -> Result<FilteredPage> {
    if (FIDELIS_TRY(task.measure_page()) > max_size_bytes) {
      // The page is not kept, and SitePageQueue reads it again.
      SitePageTask span_task = task;
      span_task.request = std::make_shared<const SiteRequest>(task.request->make_span_request());
      return FilteredPage{nullptr,
                          find_overlapping_sites(*FIDELIS_TRY(span_task.decode_page()), regions)};
    }
    auto sites = FIDELIS_TRY(task.decode_page());
    return FilteredPage{sites, find_overlapping_sites(*sites, regions)};
  };
  // Filtering a cached page takes less than the trip through a busy pool.
  if (load.sites && edge_pages_.size() <= tuning::kMaxKeptPageCount)
    return finish_filter(load, task, filter());
  context_.fetch.loop->offload_task(
      *context_.fetch.resources.options.thread_pool, std::move(filter),
      bind_weakly(*this, [&load, task](SiteLocator& locator, Result<FilteredPage> filtered) {
        locator.finish_filter(load, task, std::move(filtered));
      }));
}

void SiteLocator::finish_filter(SitePageLoad& load, const SitePageTask& task,
                                Result<FilteredPage> filtered) {
  if (!filtered) return fail_scan(filtered.get_error());
  ++finished_filter_count_;
  if (filtered->sites) task.cache_page(context_.fetch.resources, filtered->sites);
  load.ranges = std::move(filtered->ranges);
  load.read.reset();
  load.sites = keeps_edge_pages_ ? std::move(filtered->sites) : nullptr;
  if (!load.sites) return;
  context_.fetch.stats.useful_bytes += task.count_useful_bytes(load);
  if (load.count_selected_sites() < tuning::kMaxShortRegionSiteCount) {
    load.sites = std::make_shared<const SiteBlock>(copy_site_ranges(*load.sites, load.ranges));
  }
}

void SiteLocator::fail_scan(const Error& error) const {
  context_.fetch.fail_scan(error.add_context(*sources_->description));
}

}  // namespace fidelis
