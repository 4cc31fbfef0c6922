#include "query/exec/node_counter.h"

#include <algorithm>
#include <map>

#include "executor/scan_resources.h"
#include "operators/count_request.h"
#include "operators/counts_operator.h"
#include "operators/derivation_counter.h"
#include "operators/tile_counts.h"
#include "query/exec/spanning_evidence.h"
#include "query/plan/local_genotype_layout.h"

namespace fidelis {
namespace {

/// A count runs up to 8 count_batches() at once, whose tasks so take an eighth of the memory limit.
constexpr uint64_t kPendingLimitDivisor = 64;
constexpr uint64_t kMinPendingBytes = 1 << 20;
/// The state of a task in flight, and a site's share of its request and of its tallies.
constexpr uint64_t kTaskBytes = 4 << 10;
constexpr uint64_t kTaskSiteBytes = 8;
/// A proto::SampleSubset with its array, and an element of CountedTile::groups.
constexpr uint64_t kTaskGroupBytes = 128;
/// A site's tallies in a Counts result.
constexpr uint64_t kResultSiteBytes = 2;

Status add_task_counts(const CountTask& task, const proto::TileCounts& encoded,
                       CountedRectangle rectangle, BatchCounts& counts) {
  FIDELIS_TRY(add_tile_counts(encoded, rectangle, counts.sites));
  task.add_tallies(FIDELIS_TRY(read_derived_counts(encoded, rectangle, task.derivations.size())),
                   counts);
  return {};
}

/// What one Counts result covers.
struct CountedTile {
  CountedRectangle rectangle;
  /// The index and the rectangle of each group of the task.
  std::vector<std::pair<uint32_t, CountedRectangle>> groups;
};

CountedTile make_counted_tile(CountedRectangle rectangle, const TileGroups& groups) {
  CountedTile tile{rectangle};
  for (size_t index = 0; index < groups.samples.size(); ++index) {
    rectangle.first_sample_index = groups.preceding_sample_counts[index];
    rectangle.sample_count = groups.samples[index].size();
    tile.groups.emplace_back(groups.group_indexes[index], rectangle);
  }
  return tile;
}

Status merge_counts(const CountTask& task, const CountedTile& tile, ByteSpan result,
                    BatchCounts& counts) {
  const proto::TileCounts encoded = FIDELIS_TRY(parse_counts_result(result));
  FIDELIS_TRY(add_task_counts(task, encoded, tile.rectangle, counts));
  if (encoded.groups_size() != std::ssize(tile.groups)) {
    return make_error(ErrorCode::kCorruption, "a tile's counts have groups_size={}, expected {}",
                      encoded.groups_size(), tile.groups.size());
  }
  for (int index = 0; index < encoded.groups_size(); ++index) {
    const auto [group_index, rectangle] = tile.groups[index];
    FIDELIS_TRY(
        add_task_counts(task, encoded.groups(index), rectangle, counts.groups[group_index]));
  }
  return {};
}

/// `counter` has all evidence of `task` for `samples`.
void add_derived_tallies(const CountTask& task, const TileSamples& samples,
                         const SampleSubsets& batch_groups, DerivationCounter& counter,
                         BatchCounts& counts) {
  const auto sample_count = static_cast<uint32_t>(samples.sample_indexes.size());
  const TileGroups groups = slice_groups(batch_groups, samples.first_output_sample, sample_count);
  const auto tallies =
      counter.compute_tallies(samples.first_output_sample, sample_count, groups.samples);
  task.add_tallies(tallies.total, counts);
  for (size_t index = 0; index < tallies.groups.size(); ++index) {
    task.add_tallies(tallies.groups[index], counts.groups[groups.group_indexes[index]]);
  }
}

}  // namespace

NodeCounter::NodeCounter(ScanClient& scan_client, const ScanRequest& request,
                         const ScanSnapshot& snapshot, bool lists_carriers)
    : snapshot_(snapshot),
      lists_carriers_(lists_carriers),
      max_pending_bytes_(
          std::max(kMinPendingBytes, request.memory_limit_bytes / kPendingLimitDivisor)),
      thread_pool_(*scan_client.get_resources().options.thread_pool),
      executor_(scan_client.get_resources(), request, snapshot) {
  for (const ScanBatch& batch : snapshot.batches) {
    CallFields fields = make_record_schema(*batch.manifest).fields;
    // A query that needs them was refused when its scan was opened.
    omit_unavailable_local_fields(request, *batch.manifest, fields);
    batches_.push_back({fields, fields.list_field_ids(), list_tile_samples(batch)});
  }
  if (request.traffic_class == proto::TRAFFIC_CLASS_MAINTENANCE) skip_unreadable_calls();
}

GroupTallyLimit NodeCounter::find_tally_limit(const CountedGroups& groups) const {
  GroupTallyLimit limit;
  for (size_t index = 0; index < batches_.size() && !groups.names.empty(); ++index) {
    if (!batches_[index].samples) continue;
    for (const TileSamples& tile : *batches_[index].samples) {
      limit.merge_limit(
          {slice_groups(groups.batches[index], tile.first_output_sample, tile.sample_indexes.size())
               .samples,
           lists_carriers_});
    }
  }
  return limit;
}

void NodeCounter::set_call_fields(size_t batch_index, const CallFields& fields) {
  batches_[batch_index].fields = fields;
  batches_[batch_index].field_ids = fields.list_field_ids();
}

void NodeCounter::skip_unreadable_calls() {
  for (BatchTiles& tiles : batches_) tiles.fields.skips_unreadable_calls = true;
}

BatchCounts NodeCounter::make_zero_counts(const BatchQuery& query, size_t group_count) const {
  std::vector<uint16_t> allele_counts(query.sites.size());
  std::ranges::transform(query.sites, allele_counts.begin(), &CountedSite::allele_count);
  BatchCounts counts{GenotypeCounts(allele_counts, lists_carriers_),
                     std::vector<SiteTally>(query.derivations.size())};
  counts.groups = std::vector(group_count, counts);
  return counts;
}

Result<std::vector<ChunkCounts>> NodeCounter::count_chunks(std::span<const BatchQuery> queries,
                                                           std::span<BatchCounts> counts) {
  std::vector<ChunkCounts> chunks(queries.begin(), queries.end());
  std::vector<size_t> batch_indexes;
  for (size_t index = 0; index < queries.size() && !lists_carriers_; ++index) {
    const ScanBatch& batch = snapshot_.batches[index];
    if (!counts[index].groups.empty() || !can_read_counts_chunks(batch, batches_[index].fields))
      continue;
    chunks[index].start_reads(executor_, batch, index);
    batch_indexes.push_back(index);
  }
  // Only this thread waits, so that the pool's threads stay free.
  for (const size_t index : batch_indexes) chunks[index].wait_for_reads();
  FIDELIS_TRY(thread_pool_.run_parallel(batch_indexes.size(), [&](size_t job_index) {
    const size_t index = batch_indexes[job_index];
    chunk_site_count_ += chunks[index].add_counts(
        batches_[index].fields, snapshot_.batches[index].sample_indexes.size(), counts[index]);
    return Status();
  }));
  return chunks;
}

Result<std::vector<BatchCounts>> NodeCounter::count_batches(std::span<const BatchQuery> queries,
                                                            const CountedGroups& groups) {
  const GroupTallyLimit tally_limit = find_tally_limit(groups);
  const SampleSubsets no_groups;
  const auto get_groups = [&](size_t batch_index) -> const SampleSubsets& {
    return groups.names.empty() ? no_groups : groups.batches[batch_index];
  };
  std::vector<BatchCounts> counts;
  for (const BatchQuery& query : queries)
    counts.push_back(make_zero_counts(query, get_groups(counts.size()).size()));
  const std::vector<ChunkCounts> chunks = FIDELIS_TRY(count_chunks(queries, counts));
  // By batch, the tiles' part of the counts that chunks have contributed to.
  std::map<size_t, BatchCounts> remainders;
  const auto get_tile_counts = [&](size_t batch_index) -> BatchCounts& {
    return chunks[batch_index].has_counts() ? remainders.at(batch_index) : counts[batch_index];
  };
  std::vector<CountTasks> tasks(queries.size());
  TileTaskStream stream(thread_pool_, max_pending_bytes_);
  for (size_t batch_index = 0; batch_index < queries.size(); ++batch_index) {
    const BatchQuery& query = chunks[batch_index].get_remainder();
    if (chunks[batch_index].has_counts())
      remainders.emplace(batch_index, make_zero_counts(query, get_groups(batch_index).size()));
    const BatchTiles& tiles = batches_[batch_index];
    if (!tiles.samples) return tiles.samples.get_error();
    if (!tiles.fields.has_genotypes()) continue;
    tasks[batch_index] = divide_query(query, tally_limit);
    for (const CountTask& task : tasks[batch_index].tile_tasks) {
      FIDELIS_TRY(submit_count_tasks(batch_index, task, get_groups(batch_index),
                                     get_tile_counts(batch_index), stream));
    }
  }
  for (size_t batch_index = 0; batch_index < queries.size(); ++batch_index) {
    FIDELIS_TRY(count_spanning_task(batch_index, tasks[batch_index].spanning_task,
                                    get_groups(batch_index), get_tile_counts(batch_index)));
  }
  FIDELIS_TRY(stream.merge_results());
  for (const auto& [batch_index, remainder] : remainders)
    chunks[batch_index].add_remainder(remainder, counts[batch_index]);
  return counts;
}

CountStats NodeCounter::finish_counting() {
  const auto& [reads, fallback_task_count] = executor_.finish_tasks();
  const uint64_t boundary_bytes = std::min(boundary_bytes_.load(), reads.task_result_bytes);
  return {.tile_request_count = reads.node_task_count,
          .count_bytes = reads.task_result_bytes - boundary_bytes + reads.bytes_read.sparse,
          .chunk_site_count = chunk_site_count_,
          .fallback_tile_count = fallback_task_count,
          .fallback_bytes =
              reads.bytes_read.get_total() - reads.task_result_bytes - reads.bytes_read.sparse,
          .boundary_bytes = boundary_bytes,
          .has_corrupt_reads = reads.corrupt_read_count > 0};
}

Status NodeCounter::submit_count_tasks(size_t batch_index, const CountTask& task,
                                       const SampleSubsets& batch_groups, BatchCounts& counts,
                                       TileTaskStream& stream) {
  const BatchTiles& tiles = batches_[batch_index];
  const GroupSites& group_sites = task.site_groups[0];
  const auto site_count = static_cast<uint32_t>(group_sites.site_indexes.size());
  proto::TileTask common_task;
  set_task_sites(group_sites.site_indexes, common_task);
  common_task.mutable_field_ids()->Assign(tiles.field_ids.begin(), tiles.field_ids.end());
  proto::CountsOperator& request = *common_task.mutable_counts();
  *request.mutable_call_fields() = encode_call_fields(tiles.fields);
  const auto reference_calls = encode_derivations(task.derivations, task.length_records, request);
  request.set_lists_carriers(lists_carriers_);
  const auto submit_task = [&](const TileSamples& samples) {
    const auto sample_count = static_cast<uint32_t>(samples.sample_indexes.size());
    proto::TileTask tile_task = common_task;
    encode_ploidies(reference_calls, samples.first_output_sample, sample_count,
                    *tile_task.mutable_counts());
    const TileGroups groups = slice_groups(batch_groups, samples.first_output_sample, sample_count);
    encode_groups(groups.samples, *tile_task.mutable_counts());
    CountedTile tile = make_counted_tile(
        {group_sites.first_output_index, site_count, samples.first_output_sample, sample_count},
        groups);
    // A group's samples are in the task and in its request, and its tallies in the result.
    uint64_t size_bytes = kTaskBytes + (site_count * kTaskSiteBytes);
    for (const std::vector<uint32_t>& subset : groups.samples) {
      size_bytes += kTaskGroupBytes + (2 * subset.size() * sizeof(uint32_t)) +
                    (site_count * kResultSiteBytes);
    }
    return stream.add_task(
        executor_.submit_task(batch_index, group_sites.site_group_index, samples,
                              std::move(tile_task), site_count * kResultSiteBytes),
        batch_index, size_bytes, [&task, &counts, tile = std::move(tile)](const Buffer& result) {
          return merge_counts(task, tile, result.get_span(), counts);
        });
  };
  const uint64_t evidence_site_count = task.count_evidence_sites();
  // One tile at a time, because a split copies the sample indexes.
  for (const TileSamples& tile : *tiles.samples) {
    for (const TileSamples& samples : split_for_evidence({&tile, 1}, evidence_site_count)) {
      FIDELIS_TRY(submit_task(samples));
    }
  }
  return {};
}

Status NodeCounter::count_spanning_task(size_t batch_index, const CountTask& task,
                                        const SampleSubsets& batch_groups, BatchCounts& counts) {
  const BatchTiles& tiles = batches_[batch_index];
  boundary_bytes_ += FIDELIS_TRY(visit_spanning_evidence(
      executor_, TileTaskStream(thread_pool_, max_pending_bytes_), batch_index, *tiles.samples,
      tiles.fields, task, [&](const TileSamples& samples, DerivationCounter& counter) {
        add_derived_tallies(task, samples, batch_groups, counter, counts);
      }));
  return {};
}

}  // namespace fidelis
