#include "query/plan/span_probe.h"

#include <atomic>
#include <map>

#include "base/mutex.h"
#include "executor/scan_resources.h"
#include "query/plan/region_context.h"
#include "query/plan/site_probe.h"

namespace fidelis {
namespace {

/// The probes of all threads together take at most this part of the memory limit.
constexpr size_t kLimitDivisor = 8;
/// A probe that reuses the query's snapshot copies the batch's slots.
constexpr size_t kMaxReusedSlotCount = 4096;

class SpanProbe : public SpanReader {
 public:
  SpanProbe(ScanClient& client, const Scan& scan, const MatrixPlan& matrix)
      : client_(client),
        request_(scan.get_request()),
        snapshot_(scan.get_snapshot()),
        matrix_(matrix) {}

  bool read_span(uint32_t batch_index, uint32_t contig_index, std::vector<PositionRange> ranges,
                 SpanContent content, const BlockVisitor& visit_block) override {
    if (has_failed_) return false;
    const Status status =
        scan_span(batch_index, contig_index, std::move(ranges), content, visit_block);
    if (status) return true;
    const MutexLock lock(mutex_);
    if (!has_failed_.exchange(true)) status_ = status;
    return false;
  }

  Status get_status() const override {
    if (!has_failed_) return {};
    const MutexLock lock(mutex_);
    return status_;
  }

 private:
  /// Returns the batch with the grants that a probe has renewed last, so that not each of the later
  /// probes renews them again.
  ScanBatch copy_batch(uint32_t batch_index) {
    ScanBatch batch = snapshot_.batches[batch_index];
    batch.report_grants = [this, batch_index](std::shared_ptr<const BatchGrants> grants) {
      const MutexLock lock(mutex_);
      renewed_grants_[batch_index] = std::move(grants);
    };
    const MutexLock lock(mutex_);
    if (const auto renewed = renewed_grants_.find(batch_index); renewed != renewed_grants_.end())
      batch.grants = renewed->second;
    return batch;
  }

  Result<std::unique_ptr<Scan>> open_span_scan(uint32_t batch_index, uint32_t contig_index,
                                               std::vector<PositionRange> ranges,
                                               SpanContent content) {
    const ScanBatch& batch = snapshot_.batches[batch_index];
    const RecordSchema& schema = matrix_.batches[batch_index].schema;
    const size_t thread_count = client_.get_resources().options.thread_pool->get_max_thread_count();
    RegionSet::RangesByContig ranges_by_contig;
    ranges_by_contig[snapshot_.contigs[contig_index].name()] = std::move(ranges);
    ScanPlan plan{
        {.regions = RegionSet(std::move(ranges_by_contig)),
         .batch_names = {batch.manifest->batch_name()},
         .freeze_name = request_.freeze_name,
         .snapshot_token = batch.token,
         .field_names = std::vector<std::string>(),
         .mask_field_names = request_.mask_field_names,
         .site_columns = kSiteAlleles | kSiteStructuralInfo | kSiteFilters,
         .loads_sample_names = false,
         .memory_limit_bytes = request_.memory_limit_bytes / kLimitDivisor / thread_count}};
    if (request_.layout == Layout::kSampleMajor) plan.request.layout = request_.layout;
    if (schema.has_allele_keys()) plan.request.add_info_keys(kAlleleKeyNames);
    // That saves a request to a coordinator, and its line in the audit log.
    if (content == SpanContent::kSites && batch.withdrawn_sample_count == 0 &&
        batch.slots.size() <= kMaxReusedSlotCount && covers_regions(batch, *plan.request.regions))
      return open_site_probe(client_, plan.request, snapshot_, copy_batch(batch_index),
                             plan.request.site_columns);
    if (content == SpanContent::kCalls) {
      for (const FieldId field_id : schema.fields.list_field_ids())
        plan.request.field_names->push_back(batch.manifest->format_keys(field_id).name());
    }
    plan.snapshot = FIDELIS_TRY(client_.fetch_snapshot(plan.request));
    // The token has confirmed that none of them is withdrawn.
    plan.snapshot.batches.at(0).sample_indexes = batch.sample_indexes;
    return client_.open_planned_scan(std::move(plan));
  }

  Status scan_span(uint32_t batch_index, uint32_t contig_index, std::vector<PositionRange> ranges,
                   SpanContent content, const BlockVisitor& visit_block) {
    const std::unique_ptr<Scan> scan =
        FIDELIS_TRY(open_span_scan(batch_index, contig_index, std::move(ranges), content));
    return scan->consume_blocks([&](RowBlock block) {
      block.contig_index = contig_index;
      block.batches.resize(snapshot_.batches.size());
      if (batch_index > 0) std::swap(block.batches[0], block.batches[batch_index]);
      return visit_block(block);
    });
  }

  ScanClient& client_;
  const ScanRequest& request_;
  const ScanSnapshot& snapshot_;
  const MatrixPlan& matrix_;
  std::atomic<bool> has_failed_ = false;
  mutable Mutex mutex_;
  Status status_ FIDELIS_GUARDED_BY(mutex_);
  /// By batch index.
  std::map<uint32_t, std::shared_ptr<const BatchGrants>> renewed_grants_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace

std::shared_ptr<SpanReader> make_span_probe(ScanClient& client, const Scan& scan,
                                            const MatrixPlan& matrix) {
  return std::make_shared<SpanProbe>(client, scan, matrix);
}

}  // namespace fidelis
