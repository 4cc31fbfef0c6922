#include "query/exec/pipeline/carrier_search.h"

#include <bit>

#include "executor/task_read.h"
#include "matrix/record_schema.h"
#include "operators/carriers_operator.h"
#include "operators/count_request.h"
#include "query/exec/pipeline/tuning.h"

namespace fidelis {
namespace {

/// Returns the runs of the set bits of `ranges`, all relative to `first_site_index`.
std::vector<SiteRange> find_set_ranges(std::span<const uint64_t> site_bits,
                                       uint32_t first_site_index,
                                       std::span<const SiteRange> ranges) {
  std::vector<SiteRange> found;
  for (const SiteRange range : ranges) {
    for (uint32_t site = range.first; site < range.get_end();) {
      const uint32_t index = first_site_index + site;
      const uint64_t bits = site_bits[index / 64] >> (index % 64);
      site += bits == 0 ? 64 - (index % 64) : std::countr_zero(bits);
      if (bits == 0 || site >= range.get_end()) continue;
      if (found.empty() || found.back().get_end() != site) found.push_back({site, 0});
      ++found.back().count;
      ++site;
    }
  }
  return found;
}

}  // namespace

bool CarrierSearch::is_useful(const BatchContext& context, const GroupPlan& group) {
  const ScanBatch& batch = *context.plan.batch;
  return context.request.needs_only_carrier_rows && !group.tile_slots.empty() &&
         batch.sample_indexes.size() <= tuning::kMaxCarrierSampleCount &&
         group.estimated_site_count >= tuning::kMinCarrierSearchSiteCount &&
         find_field_id(*batch.manifest, kGenotypeFieldName) &&
         !find_field_id(*batch.manifest, "LGT");
}

CarrierSearch::CarrierSearch(BatchContext& context, const GroupPlan& group,
                             std::span<const SitePageLoad> pages,
                             std::shared_ptr<const std::string> description)
    : context_(context), group_(group), description_(std::move(description)) {
  proto::TileTask sites;
  uint32_t site_count = 0;
  uint32_t end_index = 0;
  for (const SitePageLoad& load : pages) {
    if (load.sites) continue;
    for (const SiteRange range : load.ranges) {
      const uint32_t first_index = load.page.first_site_index + range.first;
      if (site_count == 0 || first_index != end_index) {
        sites.add_first_site_indexes(first_index);
        sites.add_site_counts(0);
      }
      *sites.mutable_site_counts()->rbegin() += range.count;
      site_count += range.count;
      end_index = first_index + range.count;
    }
    if (site_count < tuning::kCarrierTaskSiteCount) continue;
    start_tasks(std::exchange(sites, {}), std::exchange(site_count, 0));
  }
  if (site_count > 0) start_tasks(std::move(sites), site_count);
  site_bits_.resize((end_index + 63) / 64);
}

void CarrierSearch::start_tasks(proto::TileTask task, uint32_t site_count) {
  const proto::Manifest& manifest = *context_.plan.batch->manifest;
  const CallFields fields{.genotype = find_field_id(manifest, kGenotypeFieldName)};
  for (const FieldId field_id : fields.list_field_ids()) task.add_field_ids(field_id);
  *task.mutable_carriers()->mutable_call_fields() = encode_call_fields(fields);
  for (size_t index = 0; index < group_.tile_slots.size(); ++index) {
    const proto::LocatedSlot& located = *group_.tile_slots[index];
    const PreparedTask prepared =
        prepare_task(manifest, located.slot().site_group_index(), context_.plan.tiles[index], task,
                     site_count / tuning::kEstimatedSitesPerCarrier);
    reads_.push_back(start_task_read(
        context_.fetch, prepared,
        {context_.get_slot_state(located),
         context_.fetch.rank_sources(located, prepared.shape, context_.request.layout),
         description_}));
  }
}

bool CarrierSearch::advance_search(bool is_blocking_output) {
  std::erase_if(reads_, [&](const std::shared_ptr<SlotRead>& read) {
    if (is_blocking_output) read->mark_blocking_output();
    if (!read->get_data()) return false;
    const Status status =
        mark_carrier_sites(read->get_data()->task_result->bytes.get_span(), site_bits_);
    if (!status) context_.fetch.fail_scan(status.get_error().add_context(*description_));
    return true;
  });
  return reads_.empty();
}

void CarrierSearch::narrow_pages(std::vector<SitePageLoad>& pages) const {
  for (SitePageLoad& load : pages) {
    if (!load.sites)
      load.ranges = find_set_ranges(site_bits_, load.page.first_site_index, load.ranges);
  }
  std::erase_if(pages, [](const SitePageLoad& load) { return load.ranges.empty(); });
}

}  // namespace fidelis
