#include "query/exec/node_summer.h"

#include <algorithm>

#include "executor/scan_resources.h"
#include "operators/count_request.h"
#include "query/exec/spanning_evidence.h"

namespace fidelis {
namespace {

/// A query runs up to 4 add_terms() at once, whose tasks so take an eighth of the memory limit.
constexpr uint64_t kPendingLimitDivisor = 32;
constexpr uint64_t kMinPendingBytes = 1 << 20;
/// The state of a task in flight.
constexpr uint64_t kTaskBytes = 4 << 10;
/// A sample's share of a result.
constexpr uint64_t kResultSampleBytes = 10;

std::span<const ListedTerm> select_terms(std::span<const ListedTerm> terms,
                                         const GroupSites& sites) {
  const uint64_t first_key = make_site_key(sites.site_group_index, sites.site_indexes.front());
  const uint64_t last_key = make_site_key(sites.site_group_index, sites.site_indexes.back());
  return {std::ranges::lower_bound(terms, first_key, {}, &ListedTerm::site_key),
          std::ranges::upper_bound(terms, last_key, {}, &ListedTerm::site_key)};
}

}  // namespace

std::optional<FieldId> find_summed_depth(const ScanBatch& batch) {
  return find_field_id(*batch.manifest, "DP");
}

NodeSummer::Batch::Batch(const ScanBatch& batch, const CallFields& call_fields)
    : fields(call_fields), tiles(list_tile_samples(batch)), sums(batch.sample_indexes.size()) {}

NodeSummer::NodeSummer(ScanClient& scan_client, const ScanRequest& request,
                       const ScanSnapshot& snapshot, const MatrixPlan& plan, bool computes_scores)
    : snapshot_(snapshot),
      computes_scores_(computes_scores),
      max_pending_bytes_(
          std::max(kMinPendingBytes, request.memory_limit_bytes / kPendingLimitDivisor)),
      thread_pool_(*scan_client.get_resources().options.thread_pool),
      executor_(scan_client.get_resources(), request, snapshot) {
  for (size_t index = 0; index < snapshot.batches.size(); ++index)
    batches_.emplace_back(snapshot.batches[index], plan.batches[index].schema.fields);
}

Status NodeSummer::add_terms(std::span<const BatchTerms> terms) {
  std::vector<CountTask> spanning_tasks(terms.size());
  TileTaskStream stream(thread_pool_, max_pending_bytes_);
  for (size_t index = 0; index < terms.size(); ++index) {
    const Batch& batch = batches_[index];
    if (!batch.tiles) return batch.tiles.get_error();
    const bool sums_depths = !computes_scores_ && find_summed_depth(snapshot_.batches[index]);
    if (!batch.fields.has_genotypes() && !sums_depths) continue;
    CountTasks tasks = divide_query(terms[index].query, {});
    for (const CountTask& task : tasks.tile_tasks)
      FIDELIS_TRY(submit_tasks(index, terms[index], task, stream));
    spanning_tasks[index] = std::move(tasks.spanning_task);
  }
  for (size_t index = 0; index < terms.size(); ++index) {
    FIDELIS_TRY(add_spanning_terms(index, terms[index], spanning_tasks[index]));
    FIDELIS_TRY(add_joint_terms(index, terms[index].joint_terms));
    Batch& batch = batches_[index];
    const MutexLock lock(batch.mutex);
    for (const auto& [calls, weight] : terms[index].reference_weights)
      batch.sums.add_derived_calls(calls->calls, weight);
  }
  return stream.merge_results();
}

Status NodeSummer::submit_tasks(size_t batch_index, const BatchTerms& terms, const CountTask& task,
                                TileTaskStream& stream) {
  Batch& batch = batches_[batch_index];
  const GroupSites& sites = task.site_groups[0];
  proto::TileTask common_task;
  set_task_sites(sites.site_indexes, common_task);
  proto::SampleSumsOperator& request = *common_task.mutable_sample_sums();
  *request.mutable_calls()->mutable_call_fields() = encode_call_fields(batch.fields);
  const auto reference_calls =
      encode_derivations(task.derivations, task.length_records, *request.mutable_calls());
  std::vector<RowWeight> derived_weights;
  derived_weights.reserve(task.derivation_indexes.size());
  for (const uint32_t index : task.derivation_indexes)
    derived_weights.push_back(terms.derived_weights[index]);
  request.set_terms(encode_sample_terms(select_terms(terms.listed_terms, sites), derived_weights));
  request.set_computes_scores(computes_scores_);
  const std::optional<FieldId> depth_id = find_summed_depth(snapshot_.batches[batch_index]);
  if (depth_id && !computes_scores_) request.set_depth_field_id(*depth_id);
  const std::vector<FieldId> field_ids = list_summed_fields(request);
  common_task.mutable_field_ids()->Assign(field_ids.begin(), field_ids.end());
  const uint64_t task_bytes = kTaskBytes + common_task.SpaceUsedLong();
  const uint64_t evidence_site_count = task.count_evidence_sites();
  for (const TileSamples& tile : *batch.tiles) {
    for (const TileSamples& samples : split_for_evidence({&tile, 1}, evidence_site_count)) {
      const uint32_t first_sample = samples.first_output_sample;
      const auto sample_count = static_cast<uint32_t>(samples.sample_indexes.size());
      proto::TileTask tile_task = common_task;
      encode_ploidies(reference_calls, first_sample, sample_count,
                      *tile_task.mutable_sample_sums()->mutable_calls());
      const uint64_t result_bytes = sample_count * kResultSampleBytes;
      FIDELIS_TRY(stream.add_task(
          executor_.submit_task(batch_index, sites.site_group_index, samples, std::move(tile_task),
                                result_bytes),
          batch_index, task_bytes + result_bytes,
          [&batch, first_sample, sample_count](const Buffer& result) {
            const MutexLock lock(batch.mutex);
            return batch.sums.add_result(result.get_span(), first_sample, sample_count);
          }));
    }
  }
  return {};
}

Status NodeSummer::add_spanning_terms(size_t batch_index, const BatchTerms& terms,
                                      const CountTask& task) {
  Batch& batch = batches_[batch_index];
  const auto add_part = [&](const TileSamples& samples, const DerivationCounter& counter) {
    counter.visit_calls(samples.first_output_sample, samples.sample_indexes.size(),
                        [&](size_t index, std::span<const DerivedCall> calls) {
                          const MutexLock lock(batch.mutex);
                          batch.sums.add_derived_calls(
                              calls, terms.derived_weights[task.derivation_indexes[index]],
                              samples.first_output_sample);
                        });
  };
  boundary_bytes_ += FIDELIS_TRY(
      visit_spanning_evidence(executor_, TileTaskStream(thread_pool_, max_pending_bytes_),
                              batch_index, *batch.tiles, batch.fields, task, add_part));
  return {};
}

Status NodeSummer::add_joint_terms(size_t batch_index, std::span<const JointTerm> terms) {
  Batch& batch = batches_[batch_index];
  if (!batch.fields.has_genotypes()) return {};
  std::vector<Derivation> derivations(terms.size());
  std::ranges::transform(terms, derivations.begin(), &JointTerm::make_derivation);
  const auto add_part = [&](const TileSamples& samples, const DerivationCounter& counter) {
    counter.visit_calls(samples.first_output_sample, samples.sample_indexes.size(),
                        [&](size_t index, std::span<const DerivedCall> calls) {
                          const MutexLock lock(batch.mutex);
                          terms[index].add_sums(counter, calls, samples.first_output_sample,
                                                batch.sums);
                        });
  };
  boundary_bytes_ += FIDELIS_TRY(visit_spanning_evidence(
      executor_, TileTaskStream(thread_pool_, max_pending_bytes_), batch_index, *batch.tiles,
      batch.fields, make_spanning_task(std::move(derivations)), add_part));
  return {};
}

void NodeSummer::add_task_stats(CountStats& stats) {
  const auto& [reads, fallback_task_count] = executor_.finish_tasks();
  const uint64_t boundary_bytes = std::min(boundary_bytes_.load(), reads.task_result_bytes);
  stats.tile_request_count += reads.node_task_count;
  stats.count_bytes += reads.task_result_bytes - boundary_bytes;
  stats.fallback_tile_count += fallback_task_count;
  stats.fallback_bytes += reads.bytes_read.get_total() - reads.task_result_bytes;
  stats.boundary_bytes += boundary_bytes;
  stats.has_corrupt_reads |= reads.corrupt_read_count > 0;
}

SampleSums NodeSummer::take_sums(size_t batch_index) {
  Batch& batch = batches_[batch_index];
  const MutexLock lock(batch.mutex);
  return std::exchange(batch.sums, SampleSums(0));
}

}  // namespace fidelis
