#include "query/plan/private_site_search.h"

#include <algorithm>
#include <map>

#include "executor/coordinator_call.h"
#include "executor/scan_resources.h"
#include "executor/snapshot_token.h"
#include "query/exec/batch_query.h"
#include "query/exec/memory_limit_check.h"
#include "query/plan/site_probe.h"
#include "query/rows/private_site_finder.h"

namespace fidelis {
namespace {

using SiteKeys = std::vector<uint64_t>;

/// A few carriers of each record that may be private. They decide that for any later snapshot,
/// unless there are more and these are all withdrawn from it. So a search ends even if it never
/// sees a batch without a withdrawal.
struct CarrierTable {
  static constexpr uint64_t kRowBytes = sizeof(uint64_t) + sizeof(SiteCarriers);

  SiteKeys keys;
  std::vector<SiteCarriers> carriers;
  /// Those that `keys` covers.
  std::optional<RegionSet> regions = {};
};

bool are_regions_equal(const std::optional<RegionSet>& left,
                       const std::optional<RegionSet>& right) {
  return left && right ? left->get_contigs() == right->get_contigs() : !left && !right;
}

/// The search for a list of variants has found that each of them has a row. So its later scans,
/// which have context, do not need the tiles of an unselected batch.
bool is_search_optional(const ScanPlan& plan, const ScanBatch& batch, const Error& error) {
  return (plan.request.variants || (plan.request.variant_query && plan.includes_context)) &&
         batch.sample_indexes.empty() && error.code != ErrorCode::kConflict &&
         error.code != ErrorCode::kCancelled;
}

/// The searches in one batch of a plan.
class BatchCarrierSearch {
 public:
  /// `request` has the plan's regions.
  BatchCarrierSearch(ScanClient& client, const ScanRequest& request, const ScanSnapshot& snapshot,
                     size_t batch_index, UsageReader& reader)
      : client_(client),
        request_(request),
        snapshot_(snapshot),
        batch_index_(batch_index),
        batch_(snapshot.batches[batch_index]),
        candidates_(*batch_.manifest),
        reader_(reader) {}

  /// Holds about `max_record_count` records at a time.
  /// Errors: also kConflict if the result depends on a sample that has been withdrawn since.
  Result<SiteKeys> list_private_keys(uint64_t max_record_count) {
    SiteKeys private_keys;
    bool has_dropped_records = false;
    const std::unique_ptr<Scan> scan = FIDELIS_TRY(open_site_probe(
        client_, request_, snapshot_, snapshot_.batches[batch_index_], kSiteAlleles));
    FIDELIS_TRY(scan->consume_blocks([&](const RowBlock& block) -> Status {
      add_records(block.batches[0]);
      if (records_.size() <= std::max<uint64_t>(max_record_count, kMaxSearchedRecordCount))
        return {};
      has_dropped_records = true;
      FIDELIS_TRY(search_records(private_keys));
      records_.clear();
      return {};
    }));
    has_all_records_ = !has_dropped_records;
    FIDELIS_TRY(search_records(private_keys));
    return private_keys;
  }

  /// Call it after list_private_keys(). Returns nothing unless that has held all records.
  Result<std::optional<CarrierTable>> read_table() {
    if (!has_all_records_) return std::optional<CarrierTable>();
    CarrierTable table{.keys = SiteKeys(records_.size()), .regions = request_.regions};
    std::ranges::transform(std::exchange(records_, {}), table.keys.begin(),
                           &PrivateCandidate::site_key);
    FIDELIS_TRY(read_carriers(table));
    return std::optional(std::move(table));
  }

  /// `table` was read before the plan's snapshot. Returns nothing if only a later one can be
  /// decided.
  Result<std::optional<SiteKeys>> decide_private_keys(CarrierTable& table) {
    const auto remains = [&](uint32_t number) {
      return number != 0 && std::ranges::binary_search(batch_.remaining_sample_indexes, number - 1);
    };
    SiteKeys private_keys;
    std::vector<size_t> undecided_indexes;
    CarrierTable undecided;
    for (size_t index = 0; index < table.keys.size(); ++index) {
      if (std::ranges::any_of(table.carriers[index], remains)) continue;
      if (table.carriers[index].back() == 0) {
        private_keys.push_back(table.keys[index]);
      } else {
        undecided_indexes.push_back(index);
        undecided.keys.push_back(table.keys[index]);
      }
    }
    FIDELIS_TRY(read_carriers(undecided));
    // A carrier that remains now did so in the snapshot.
    bool has_all_carriers = true;
    for (size_t index = 0; const SiteCarriers& carriers : undecided.carriers) {
      table.carriers[undecided_indexes[index++]] = carriers;
      has_all_carriers &= carriers.front() != 0;
    }
    return has_all_carriers ? std::optional(std::move(private_keys)) : std::nullopt;
  }

 private:
  /// Bounds the tasks' input.
  static constexpr size_t kMaxSearchedRecordCount = 65536;

  void add_records(const BatchRows& rows) {
    for (uint32_t site = 0; const SiteRun& run : rows.site_runs) {
      for (uint32_t offset = 0; offset < run.site_count; ++offset, ++site) {
        const uint64_t key = make_site_key(run.site_group_index, run.first_site_index + offset);
        if (candidates_.has_record(*rows.sites, site, key))
          records_.push_back({key, has_private_mark(batch_, *rows.sites, site)});
      }
    }
  }

  Status search_records(SiteKeys& private_keys) const {
    for (size_t start = 0; start < records_.size(); start += kMaxSearchedRecordCount) {
      const size_t count = std::min(records_.size() - start, kMaxSearchedRecordCount);
      // During a series of withdrawals, read_table() is much faster than a tolerant search.
      FIDELIS_TRY(search_private_records(reader_, batch_, candidates_.get_fields(),
                                         std::span(records_).subspan(start, count), private_keys,
                                         /*tolerates_withdrawals=*/!has_all_records_));
    }
    return {};
  }

  Status read_carriers(CarrierTable& table) {
    table.carriers.assign(table.keys.size(), {});
    for (size_t start = 0; start < table.keys.size(); start += kMaxSearchedRecordCount) {
      const size_t count = std::min(table.keys.size() - start, kMaxSearchedRecordCount);
      std::vector<UsageQuery> queries;
      for (uint32_t index = 0; const uint64_t key : std::span(table.keys).subspan(start, count)) {
        add_usage_site(
            /*field_id=*/0, key >> 32,
            {.site_index = static_cast<uint32_t>(key),
             .output_index = index++,
             .max_value = kListedCarrierCount},
            queries);
      }
      for (UsageQuery& query : queries) {
        query.carrier_fields = &candidates_.get_fields();
        query.is_decided = true;
        query.carriers = std::span(table.carriers).subspan(start, count);
      }
      FIDELIS_TRY(reader_.read_usage(batch_, UsageKind::kCarriers, queries));
    }
    return {};
  }

  ScanClient& client_;
  const ScanRequest& request_;
  const ScanSnapshot& snapshot_;
  const size_t batch_index_;
  const ScanBatch& batch_;
  const PrivateCandidates candidates_;
  UsageReader& reader_;
  std::vector<PrivateCandidate> records_;
  bool has_all_records_ = false;
};

/// Keeps what the attempts of one query have read.
class PrivateSiteSearch {
 public:
  explicit PrivateSiteSearch(ScanClient& client) : client_(client) {}

  /// Returns false if the query needs a later snapshot.
  Result<bool> settle_plan(ScanPlan& plan) {
    std::vector<ScanBatch>& batches = plan.snapshot.batches;
    if (std::ranges::none_of(batches, &ScanBatch::needs_carrier_search)) return true;
    // Such a scan reads few of the records, and searches only those.
    if (plan.request.needs_only_carrier_rows && batches.size() == 1 && !plan.includes_context &&
        !plan.request.lists_private_sites) {
      batches[0].drops_carrierless_rows = true;
      return true;
    }
    // The scan has no buffers yet.
    const ScanRequest request{
        .regions = plan.request.regions,
        .memory_limit_bytes =
            std::max<uint64_t>(plan.request.memory_limit_bytes, kMinProcessLimitBytes) / 4};
    UsageReader reader(client_.get_resources(), request, plan.snapshot.usage_snapshot);
    const std::stop_callback cancellation(CoordinatorCallScope::get_stop_token(),
                                          [&] { reader.cancel_reads(); });
    bool is_settled = true;
    for (size_t index = 0; index < batches.size(); ++index) {
      ScanBatch& batch = batches[index];
      if (!batch.needs_carrier_search || batch.row_withdrawal_count != batch.withdrawn_sample_count)
        continue;
      BatchCarrierSearch search(client_, request, plan.snapshot, index, reader);
      Result<std::optional<SiteKeys>> result = find_keys(search, request, batch);
      if (!result && is_search_optional(plan, batch, result.get_error())) {
        batch.needs_carrier_search = false;
        continue;
      }
      std::optional<SiteKeys> keys = FIDELIS_TRY(std::move(result));
      is_settled &= keys.has_value();
      if (!keys) continue;
      std::ranges::sort(*keys);
      batch.private_site_keys = std::make_shared<const SiteKeys>(std::move(*keys));
      batch.needs_carrier_search = false;
    }
    return is_settled;
  }

 private:
  Result<std::optional<SiteKeys>> find_keys(BatchCarrierSearch& search, const ScanRequest& request,
                                            const ScanBatch& batch) {
    const uint64_t attempt_id = batch.manifest->attempt_id();
    if (const auto entry = tables_.find(attempt_id); entry != tables_.end()) {
      if (are_regions_equal(entry->second.regions, request.regions))
        return search.decide_private_keys(entry->second);
      tables_.erase(entry);
    }
    Result<SiteKeys> keys = search.list_private_keys(count_free_rows(request));
    if (keys) return std::optional(keys.take_value());
    if (!keys.has_code(ErrorCode::kConflict)) return keys.get_error();
    if (auto table = FIDELIS_TRY(search.read_table())) {
      tables_[attempt_id] = std::move(*table);
      return std::optional<SiteKeys>();
    }
    // So each repetition follows a withdrawal from this batch that the scan would have outlasted.
    const uint32_t count = batch.withdrawn_sample_count;
    if (std::exchange(conflict_counts_[attempt_id], count) == count) return keys.get_error();
    FIDELIS_TRY(client_.get_resources().transport->check_snapshot(batch.token->get_dependencies()));
    return std::optional<SiteKeys>();
  }

  /// The rows take half of the limit of `request`, and twice that while they grow.
  uint64_t count_free_rows(const ScanRequest& request) const {
    uint64_t row_count = request.memory_limit_bytes / 2 / CarrierTable::kRowBytes;
    for (const auto& [attempt_id, table] : tables_)
      row_count -= std::min<uint64_t>(row_count, table.keys.size());
    return row_count;
  }

  ScanClient& client_;
  /// These two are by attempt ID.
  std::map<uint64_t, CarrierTable> tables_;
  /// The batch's `withdrawn_sample_count` in the last plan with a conflict and without a table.
  std::map<uint64_t, uint32_t> conflict_counts_;
};

}  // namespace

Status plan_with_private_sites(ScanClient& client, ScanPlan& plan,
                               const std::function<Status(ScanPlan&)>& complete_plan) {
  // The copy lacks the sample names, which may be large, and which no plan changes.
  std::vector<std::string> sample_names = std::exchange(plan.request.sample_names, {});
  const ScanPlan original = plan;
  for (PrivateSiteSearch search(client);; plan = original) {
    plan.request.sample_names = std::move(sample_names);
    if (complete_plan) {
      FIDELIS_TRY(complete_plan(plan));
    } else {
      plan.snapshot = FIDELIS_TRY(client.fetch_snapshot(plan.request));
    }
    if (FIDELIS_TRY(search.settle_plan(plan))) return {};
    sample_names = std::move(plan.request.sample_names);
  }
}

}  // namespace fidelis
