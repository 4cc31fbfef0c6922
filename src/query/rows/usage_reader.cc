#include "query/rows/usage_reader.h"

#include <algorithm>

#include "base/byte_io.h"
#include "executor/scan_resources.h"
#include "executor/snapshot_token.h"
#include "executor/task_executor.h"
#include "operators/count_request.h"
#include "operators/task_selection.h"
#include "query/exec/tile_task_stream.h"

namespace fidelis {
namespace {

constexpr size_t kThreadCount = 2;
/// These bound the input of a task, and the results that one call holds.
constexpr size_t kMaxQuerySiteCount = 8192;
constexpr size_t kMaxConcurrentTileCount = 8;
constexpr uint64_t kMaxPendingResultBytes = 4 << 20;
/// A node refuses a task that selects a sample withdrawn since its grant. So this bounds how often
/// a series of withdrawals can make it do so.
constexpr size_t kMaxTolerantSampleCount = 32;

Error make_withdrawal_error(const ScanBatch& batch) {
  return make_error(
      ErrorCode::kConflict,
      "a sample of batch \"{}\" was withdrawn during the scan, which may change the "
      "FORMAT keys or the span of a record, or whether it forms a row; run the query again",
      batch.manifest->batch_name());
}

proto::TileTask make_task(const UsageQuery& query, UsageKind kind) {
  std::vector<uint32_t> site_indexes(query.sites.size());
  std::ranges::transform(query.sites, site_indexes.begin(), &SiteUsage::site_index);
  proto::TileTask task;
  set_task_sites(site_indexes, task);
  if (const CarrierFields* fields = query.carrier_fields) {
    for (const FieldId field_id : fields->list_field_ids()) task.add_field_ids(field_id);
    *task.mutable_usage()->mutable_call_fields() = encode_call_fields(fields->calls);
    task.mutable_usage()->set_finds_carriers(true);
    task.mutable_usage()->set_lists_carriers(!query.carriers.empty());
    if (fields->dosage) task.mutable_usage()->set_dosage_field_id(*fields->dosage);
  } else if (query.call_fields != nullptr) {
    for (const FieldId field_id : query.call_fields->list_field_ids()) task.add_field_ids(field_id);
    *task.mutable_usage()->mutable_call_fields() = encode_call_fields(*query.call_fields);
  } else {
    task.add_field_ids(query.field_id);
  }
  task.mutable_usage()->set_reads_block_lengths(kind == UsageKind::kBlockLengths);
  return task;
}

/// Returns false if the next carrier of `reader` is not among `sample_indexes`.
bool add_carrier(ByteReader& reader, std::span<const uint32_t> sample_indexes, SiteUsage& site,
                 SiteCarriers& carriers) {
  const uint64_t number = reader.read_varint();
  if (number > sample_indexes.size()) return false;
  if (number != 0 && site.value < carriers.size())
    carriers[site.value++] = sample_indexes[number - 1] + 1;
  return true;
}

/// `sample_indexes` are those of the task, among the batch's stored samples.
Status add_result(ByteSpan result, std::span<const uint32_t> sample_indexes, UsageQuery& query) {
  ByteReader reader(result);
  bool has_valid_carriers = true;
  for (SiteUsage& site : query.sites) {
    if (query.carriers.empty()) {
      site.value = std::clamp<uint64_t>(reader.read_varint(), site.value, site.max_value);
      continue;
    }
    for (uint32_t index = 0; index < kListedCarrierCount; ++index)
      has_valid_carriers &=
          add_carrier(reader, sample_indexes, site, query.carriers[site.output_index]);
  }
  if (has_valid_carriers && !reader.has_failed() && reader.get_remaining().empty()) return {};
  return make_error(ErrorCode::kCorruption,
                    "a Usage result of size_bytes={} does not fit site_count={}", result.size(),
                    query.sites.size());
}

uint32_t get_withdrawal_count(const ScanBatch& batch, UsageKind kind) {
  if (kind == UsageKind::kValues) return batch.key_withdrawal_count;
  return kind == UsageKind::kCarriers ? batch.row_withdrawal_count : batch.withdrawn_sample_count;
}

auto find_batch(const ScanSnapshot& snapshot, const ScanBatch& batch) {
  return std::ranges::find(snapshot.batches, batch.manifest->attempt_id(),
                           [](const ScanBatch& other) { return other.manifest->attempt_id(); });
}

}  // namespace

struct UsageReader::TaskSource {
  TaskSource(ScanResources& resources, const ScanRequest& request,
             std::shared_ptr<const ScanSnapshot> usage_snapshot, bool tolerates_withdrawals)
      : is_tolerant(tolerates_withdrawals),
        snapshot(std::move(usage_snapshot)),
        thread_pool(*resources.options.thread_pool),
        executor(resources, request, *snapshot) {}

  /// The first tile usually decides most sites, so the number of concurrent tiles starts at 1.
  Status read_tiles(size_t batch_index, UsageKind kind, std::vector<UsageQuery>& queries) {
    auto all_tiles = FIDELIS_TRY(list_tile_samples(snapshot->batches[batch_index]));
    // A node refuses no task that lists carriers for a withdrawn sample.
    const bool splits_tiles = is_tolerant && !queries.empty() && queries[0].carriers.empty();
    if (splits_tiles) all_tiles = split_tile_samples(all_tiles, kMaxTolerantSampleCount);
    // Each round may wait for the records of erased stripes.
    size_t tile_count = is_tolerant ? kMaxConcurrentTileCount : 1;
    for (std::span remaining = all_tiles; !remaining.empty() && !queries.empty();) {
      const auto tiles = remaining.first(std::min(tile_count, remaining.size()));
      remaining = remaining.subspan(tiles.size());
      tile_count = std::min(2 * tile_count, kMaxConcurrentTileCount);
      TileTaskStream stream(thread_pool, kMaxPendingResultBytes);
      for (UsageQuery& query : queries) {
        const proto::TileTask task = make_task(query, kind);
        const uint64_t result_bytes =
            2 * query.sites.size() * (query.carriers.empty() ? 1 : kListedCarrierCount);
        for (const TileSamples& tile : tiles) {
          const std::span samples =
              std::span(snapshot->batches[batch_index].sample_indexes)
                  .subspan(tile.first_output_sample, tile.sample_indexes.size());
          FIDELIS_TRY(stream.add_task(
              executor.submit_task(batch_index, query.site_group_index, tile, task, result_bytes),
              /*partition_index=*/0, result_bytes, [&query, samples](const Buffer& result) {
                return add_result(result.get_span(), samples, query);
              }));
        }
      }
      FIDELIS_TRY(stream.merge_results());
      for (UsageQuery& query : queries)
        std::erase_if(query.sites, [](SiteUsage site) { return site.value == site.max_value; });
      std::erase_if(queries, [](const UsageQuery& query) { return query.sites.empty(); });
    }
    return {};
  }

  /// Whether a sample that is withdrawn after `snapshot` reads as missing, instead of failing all
  /// tasks.
  const bool is_tolerant;
  const std::shared_ptr<const ScanSnapshot> snapshot;
  ThreadPool& thread_pool;
  TaskExecutor executor;
};

void add_usage_site(FieldId field_id, uint32_t site_group_index, SiteUsage site,
                    std::vector<UsageQuery>& queries) {
  if (queries.empty() || queries.back().field_id != field_id ||
      queries.back().site_group_index != site_group_index ||
      queries.back().sites.back().site_index >= site.site_index ||
      queries.back().sites.size() == kMaxQuerySiteCount) {
    queries.push_back({field_id, site_group_index});
  }
  queries.back().sites.push_back(site);
}

UsageReader::UsageReader(const ScanResources& resources, const ScanRequest& request,
                         std::shared_ptr<const ScanSnapshot> snapshot)
    : client_(resources.session, {.thread_pool = std::make_shared<ThreadPool>(kThreadCount),
                                  .index_cache_bytes = 0,
                                  .site_cache_bytes = 0,
                                  .retry_timeout = resources.options.retry_timeout}),
      request_(request.make_tile_request()),
      source_(std::make_shared<TaskSource>(client_.get_resources(), request_, std::move(snapshot),
                                           /*tolerates_withdrawals=*/false)) {}

Status UsageReader::read_usage(const ScanBatch& batch, UsageKind kind,
                               std::vector<UsageQuery>& queries, bool tolerates_withdrawals) {
  if (queries.empty()) return {};
  std::shared_ptr<TaskSource> source =
      queries[0].carriers.empty() ? get_source() : FIDELIS_TRY(switch_source());
  const size_t batch_index =
      find_batch(*source->snapshot, batch) - source->snapshot->batches.begin();
  if (batch_index == source->snapshot->batches.size()) return make_withdrawal_error(batch);
  const bool has_withdrawal = source->snapshot->batches[batch_index].withdrawn_sample_count !=
                              get_withdrawal_count(batch, kind);
  if (!tolerates_withdrawals && (has_withdrawal || source->is_tolerant))
    return make_withdrawal_error(batch);
  Status status = source->read_tiles(batch_index, kind, queries);
  if (status.has_code(ErrorCode::kConflict) && !source->is_tolerant && tolerates_withdrawals) {
    source = FIDELIS_TRY(switch_source());
    status = source->read_tiles(batch_index, kind, queries);
  }
  if (!status || std::ranges::all_of(queries, &UsageQuery::is_decided)) return status;
  // The remaining values are exact only if every sample of the scan's snapshot was read.
  if (has_withdrawal) return make_withdrawal_error(batch);
  if (!source->is_tolerant) return {};
  const ScanBatch& planned = source->snapshot->batches[batch_index];
  const auto reply = client_.get_resources().transport->check_snapshot(
      make_sample_token(planned, /*needs_all_samples=*/true)->get_dependencies());
  if (reply) return {};
  return reply.has_code(ErrorCode::kConflict) ? make_withdrawal_error(batch) : reply.get_error();
}

void UsageReader::cancel_reads() {
  const MutexLock lock(mutex_);
  is_cancelled_ = true;
  source_->executor.finish_tasks();
}

std::shared_ptr<UsageReader::TaskSource> UsageReader::get_source() {
  const MutexLock lock(mutex_);
  return source_;
}

Result<std::shared_ptr<UsageReader::TaskSource>> UsageReader::switch_source() {
  const MutexLock lock(mutex_);
  if (is_cancelled_) return Error{ErrorCode::kCancelled, "the query has ended"};
  if (source_->is_tolerant) return source_;
  const auto snapshot = std::make_shared<ScanSnapshot>(*source_->snapshot);
  for (ScanBatch& batch : snapshot->batches)
    batch.token = make_sample_token(batch, /*needs_all_samples=*/false);
  source_ = std::make_shared<TaskSource>(client_.get_resources(), request_, snapshot,
                                         /*tolerates_withdrawals=*/true);
  return source_;
}

}  // namespace fidelis
