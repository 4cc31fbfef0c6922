#include "query/plan/carrierless_search.h"

#include <algorithm>
#include <map>

#include "base/log.h"
#include "executor/snapshot_token.h"
#include "matrix/private_records.h"
#include "query/exec/node_counter.h"

namespace fidelis {
namespace {

/// Returns the ascending keys of the variants of `rows` without a carrier.
Result<std::vector<uint64_t>> list_carrierless_keys(const BatchRows& rows, const CallFields& fields,
                                                    NodeCounter& counter) {
  BatchQuery query;
  for (uint32_t site = 0; const SiteRun& run : rows.site_runs) {
    for (uint32_t offset = 0; offset < run.site_count; ++offset, ++site) {
      if (!is_genotyped_variant(*rows.sites, site, fields)) continue;
      query.sites.push_back({make_site_key(run.site_group_index, run.first_site_index + offset),
                             rows.sites->allele_counts[site]});
    }
  }
  std::ranges::sort(query.sites, {}, &CountedSite::key);
  const GenotypeCounts counts = std::move(FIDELIS_TRY(counter.count_batches({&query, 1}))[0].sites);
  std::vector<uint64_t> keys;
  for (size_t index = 0; index < query.sites.size(); ++index) {
    if (std::ranges::none_of(counts.alleles.begin() + counts.allele_offsets[index],
                             counts.alleles.begin() + counts.allele_offsets[index + 1],
                             &AlleleTally::copy_count))
      keys.push_back(query.sites[index].key);
  }
  return keys;
}

/// Disjoint runs of keys: by start, the exclusive end.
class KeyRuns {
 public:
  explicit KeyRuns(size_t max_run_count) : max_run_count_(max_run_count) {}

  bool is_truncated() const { return is_truncated_; }

  void add_key(uint64_t key) {
    const auto next = ends_.upper_bound(key);
    if (next != ends_.begin() && std::prev(next)->second >= key) {
      std::prev(next)->second = std::max(std::prev(next)->second, key + 1);
      return;
    }
    ends_.emplace_hint(next, key, key + 1);
    if (ends_.size() <= max_run_count_) return;
    ends_.erase(std::prev(ends_.end()));
    is_truncated_ = true;
  }

  /// With `includes_later_keys`, the last run of a truncated list has no end.
  proto::SiteRuns encode_runs(bool includes_later_keys) {
    if (is_truncated_ && includes_later_keys) ends_.rbegin()->second = UINT64_MAX;
    proto::SiteRuns runs;
    for (uint64_t bound = 0; const auto& [start, end] : ends_) {
      runs.add_bound_gaps(start - std::exchange(bound, end));
      runs.add_bound_gaps(end - start);
    }
    return runs;
  }

 private:
  const size_t max_run_count_;
  std::map<uint64_t, uint64_t> ends_;
  bool is_truncated_ = false;
};

}  // namespace

Result<proto::SiteRuns> find_carrierless_sites(ScanClient& client, uint64_t attempt_id,
                                               const std::string& batch_name,
                                               size_t max_run_count) {
  const ScanRequest request{.batch_names = {batch_name},
                            .snapshot_token = make_batch_token(attempt_id, batch_name),
                            .field_names = std::vector<std::string>(),
                            .site_columns = kSiteAlleles,
                            .lists_tile_slots = true,
                            .loads_sample_names = false};
  const std::unique_ptr<Scan> scan = FIDELIS_TRY(client.open_scan(request));
  const ScanSnapshot& snapshot = scan->get_snapshot();
  if (snapshot.batches.empty() || snapshot.batches[0].withdrawn_sample_count > 0)
    return Error{ErrorCode::kConflict, "another withdrawal has come first"};
  const CallFields fields = make_record_schema(*snapshot.batches[0].manifest).fields;
  if (!fields.has_genotypes()) return proto::SiteRuns();
  KeyRuns runs(max_run_count);
  NodeCounter counter(client, request, snapshot, /*lists_carriers=*/false);
  counter.skip_unreadable_calls();
  FIDELIS_TRY(scan->run_scan<std::vector<uint64_t>>(
      [&](RowBlock& block) { return list_carrierless_keys(block.batches[0], fields, counter); },
      [&](const std::vector<uint64_t>& keys) {
        for (const uint64_t key : keys) runs.add_key(key);
        return Status();
      }));
  const bool is_reference =
      snapshot.batches[0].manifest->unlisted_policy() == proto::UNLISTED_POLICY_REFERENCE;
  if (runs.is_truncated()) {
    log_warning("batch \"{}\" has more than {} runs of records without a carrier; after them, {}",
                batch_name, max_run_count,
                is_reference ? "no record without a remaining carrier forms a row"
                             : "every record keeps its row, the withdrawn samples' private "
                               "variants included");
  }
  return runs.encode_runs(/*includes_later_keys=*/!is_reference);
}

}  // namespace fidelis
