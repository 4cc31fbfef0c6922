#include "ingest/reference_index.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/failpoint.h"
#include "base/log.h"
#include "codec/site_page.h"
#include "ingest/damage_query.h"
#include "matrix/reference_conflict.h"

namespace fidelis {
namespace {

ScanRequest make_site_request() {
  return {.field_names = std::vector<std::string>(),
          .site_columns = kSiteAlleles,
          .loads_sample_names = false,
          .is_ordered = false,
          .memory_limit_bytes = size_t{64} << 20,
          .traffic_class = proto::TRAFFIC_CLASS_INGEST};
}

RegionSet::RangesByContig subtract_regions(const RegionSet::RangesByContig& ranges,
                                           const RegionSet& excluded) {
  RegionSet::RangesByContig remainder;
  for (const auto& [contig, contig_ranges] : ranges) {
    for (PositionRange range : contig_ranges) {
      for (const PositionRange gap : find_overlapping_ranges(excluded.get_ranges(contig), range)) {
        if (range.start < gap.start) remainder[contig].push_back({range.start, gap.start});
        range.start = gap.end;
      }
      if (range.start < range.end) remainder[contig].push_back(range);
    }
  }
  return remainder;
}

}  // namespace

Status ReferenceIndex::add_page(const std::string& contig_name, const StoredPage& page) {
  const auto store_column = [&](SiteColumn column) {
    return store_.store_bytes(Buffer::copy_from(page.columns[std::countr_zero<uint8_t>(column)]));
  };
  pages_[contig_name].emplace(
      page.page.last_position,
      Page{page.page, page.format_version, FIDELIS_TRY(store_column(kSiteCore)),
           FIDELIS_TRY(store_column(kSiteAlleles))});
  return {};
}

Result<std::shared_ptr<const SiteBlock>> ReferenceIndex::load_page(const Page& page) const {
  if (auto cached = decoded_pages_.find_value(&page)) return std::move(*cached);
  const Buffer core = FIDELIS_TRY(page.core_column.load_bytes());
  const Buffer alleles = FIDELIS_TRY(page.allele_column.load_bytes());
  const StoredPage stored{.page = page.page,
                          .format_version = page.format_version,
                          .columns = {core.get_span(), alleles.get_span()}};
  auto sites = std::make_shared<const SiteBlock>(FIDELIS_TRY(stored.decode_rows({kSiteAlleles})));
  decoded_pages_.insert_value(&page, sites, sites->get_memory_size());
  return sites;
}

Status ReferenceIndex::compare_sites(const std::string& contig_name, const SiteBlock& sites,
                                     const std::string& batch_name) const {
  const auto contig = pages_.find(contig_name);
  if (contig == pages_.end() || sites.get_site_count() == 0) return {};
  for (auto entry = contig->second.lower_bound(sites.positions.front());
       entry != contig->second.end() && entry->second.page.first_position <= sites.positions.back();
       ++entry) {
    const std::shared_ptr<const SiteBlock> page = FIDELIS_TRY(load_page(entry->second));
    const SiteBlock& own = *page;
    if (const auto conflict = find_reference_conflict(own, sites)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "REF conflict at {}:{}: the input has REF={:.60}, but batch \"{}\" has "
                        "REF={:.60}; check the reference assembly and the allele order",
                        contig_name, conflict->position + 1, conflict->own_reference, batch_name,
                        conflict->other_reference);
    }
  }
  return {};
}

Status ReferenceIndex::add_site_chunk(const proto::Manifest& manifest, const Buffer& chunk) {
  const auto reader = FIDELIS_TRY(SiteChunkReader::open_index(chunk));
  const ChunkFragments fragments(chunk);
  for (uint32_t page_index = 0; page_index < reader->get_pages().size(); ++page_index) {
    const StoredPage page =
        FIDELIS_TRY(reader->open_page(page_index, {.columns = kSiteAlleles}, fragments));
    const auto contig_index = static_cast<int>(page.page.contig_index);
    FIDELIS_TRY(add_page(manifest.contigs().at(contig_index).name(), page));
  }
  return {};
}

RegionSet::RangesByContig ReferenceIndex::list_ranges(
    const std::vector<proto::Contig>& known_contigs) const {
  RegionSet::RangesByContig ranges;
  for (const proto::Contig& contig : known_contigs) {
    const auto found = pages_.find(contig.name());
    if (found == pages_.end()) continue;
    const int64_t first_position = found->second.begin()->second.page.first_position;
    ranges[contig.name()] = {
        {std::max<int64_t>(first_position, 0), found->second.rbegin()->first + 2}};
  }
  return ranges;
}

Status ReferenceIndex::compare_batches(ScanClient& scan_client,
                                       std::vector<uint64_t>& checked_attempt_ids) {
  auto batches = FIDELIS_TRY(list_batches(scan_client.get_session()));
  for (bool has_failed = false;;) {
    Status status = scan_batches(scan_client, batches, checked_attempt_ids);
    if (status) return status;
    // Each withdrawal of a listed batch may fail the comparison. Another failure is retried once.
    const auto listed_batches =
        std::exchange(batches, FIDELIS_TRY(list_batches(scan_client.get_session())));
    const auto is_withdrawn = [&](const proto::BatchSummary& batch) {
      return std::ranges::count(batches, batch.attempt_id(), &proto::BatchSummary::attempt_id) == 0;
    };
    if (std::ranges::none_of(listed_batches, is_withdrawn) && std::exchange(has_failed, true)) {
      if (status.has_code(ErrorCode::kFailedPrecondition)) return status;
      FIDELIS_TRY(skip_accepted_damage(scan_client.get_session(), status.get_error()));
    }
  }
}

Status ReferenceIndex::skip_accepted_damage(Session& session, const Error& error) {
  if (!skipped_ranges_.empty()) return error;
  const Result<std::vector<proto::LostSlot>> slots = list_lost_slots(session);
  if (!slots) return error;
  for (const proto::LostSlot& lost : *slots) {
    if (lost.slot().kind() != proto::SLOT_KIND_SITE) continue;
    if (!lost.is_accepted()) {
      return error.add_context(
          fmt::format("cannot compare REF with an unreadable site chunk of batch \"{}\"; if its "
                      "machines are lost, run `fidelis backup restore --damaged-only` or `fidelis "
                      "admin accept-damage`",
                      lost.batch_name()));
    }
    if (!skipped_ranges_.contains(lost.attempt_id()))
      log_warning("REF is not compared with the lost sites of batch \"{}\"", lost.batch_name());
    for (const proto::Interval& region : lost.regions()) {
      skipped_ranges_[lost.attempt_id()][region.contig()].push_back(
          {static_cast<int64_t>(region.start()), static_cast<int64_t>(region.end())});
    }
  }
  return skipped_ranges_.empty() ? error : Status();
}

Status ReferenceIndex::scan_batches(ScanClient& scan_client,
                                    std::vector<proto::BatchSummary> batches,
                                    std::vector<uint64_t>& checked_attempt_ids) const {
  const std::set<uint64_t> checked_ids(checked_attempt_ids.begin(), checked_attempt_ids.end());
  std::erase_if(batches, [&](const proto::BatchSummary& batch) {
    return checked_ids.contains(batch.attempt_id());
  });
  if (batches.empty()) return {};
  // An unknown contig would fail the request.
  const RegionSet::RangesByContig ranges =
      list_ranges(FIDELIS_TRY(list_contigs(scan_client.get_session())));
  // A scan of several batches would merge their rows, in more than linear time.
  for (const proto::BatchSummary& batch : batches) {
    hit_failpoint("ingest.before_comparison");
    const auto skipped = skipped_ranges_.find(batch.attempt_id());
    const RegionSet::RangesByContig compared_ranges =
        skipped == skipped_ranges_.end() ? ranges
                                         : subtract_regions(ranges, RegionSet(skipped->second));
    if (!compared_ranges.empty())
      FIDELIS_TRY(scan_batch(scan_client, batch.name(), compared_ranges));
    checked_attempt_ids.push_back(batch.attempt_id());
  }
  return {};
}

Status ReferenceIndex::scan_batch(ScanClient& scan_client, const std::string& batch_name,
                                  const RegionSet::RangesByContig& ranges) const {
  ScanRequest request = make_site_request();
  request.regions = RegionSet(ranges);
  request.batch_names = {batch_name};
  const auto scan = FIDELIS_TRY(scan_client.open_scan(std::move(request)));
  const auto compare_block = [&](RowBlock& block) -> Result<std::monostate> {
    FIDELIS_TRY(compare_sites(scan->get_snapshot().contigs[block.contig_index].name(),
                              *block.batches.front().sites, batch_name));
    return std::monostate();
  };
  return scan->run_scan<std::monostate>(compare_block, [](std::monostate) { return Status(); });
}

}  // namespace fidelis
