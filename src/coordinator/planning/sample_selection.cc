#include "coordinator/planning/sample_selection.h"

#include <algorithm>
#include <iterator>
#include <map>

#include "coordinator/planning/query_snapshot.h"
#include "model/sample_runs.h"

namespace fidelis {
namespace {

/// Ascending sample indexes. The addresses of an index's batches ascend in commit order.
using SamplesByBatch = std::map<const IndexedBatch*, std::vector<uint32_t>>;

Result<SamplesByBatch> locate_names(const MatrixIndex& index,
                                    const google::protobuf::RepeatedPtrField<std::string>& names,
                                    bool excludes_samples) {
  SamplesByBatch samples;
  for (const std::string& name : names) {
    if (const std::optional<SampleLocation> location = index.find_sample(name)) {
      samples[location->batch].push_back(location->sample_index);
    } else if (!excludes_samples || !index.is_withdrawn_name(name)) {
      // An exclusion list stays valid when one of its samples is withdrawn.
      return index.describe_missing_sample(name);
    }
  }
  for (auto& [batch, indexes] : samples) sort_sample_indexes(indexes);
  return samples;
}

Error make_outdated_location_error(uint64_t attempt_id) {
  return make_error(ErrorCode::kConflict,
                    "the batch with attempt_id={:016x} changed after the samples were located",
                    attempt_id);
}

Result<SamplesByBatch> decode_locations(const MatrixIndex& index,
                                        const proto::PlanScanRequest& request) {
  SamplesByBatch samples;
  for (const proto::BatchSamples& located : request.located_samples().batches()) {
    const IndexedBatch* batch = index.find_batch(located.attempt_id());
    if (batch == nullptr) return make_outdated_location_error(located.attempt_id());
    if (samples.contains(batch)) {
      return make_error(ErrorCode::kInvalidArgument, "located_samples repeats attempt_id={:016x}",
                        located.attempt_id());
    }
    const std::vector<uint32_t>& indexes = samples[batch] = FIDELIS_TRY(
        decode_sample_runs(located.sample_runs(), batch->manifest->sample_names_size()));
    if (!request.excludes_samples() && !std::ranges::includes(batch->sample_indexes, indexes)) {
      return make_outdated_location_error(located.attempt_id());
    }
  }
  return samples;
}

Result<std::vector<SelectedBatch>> include_samples(std::span<const IndexedBatch* const> batches,
                                                   SamplesByBatch samples,
                                                   const proto::PlanScanRequest& request) {
  std::vector<SelectedBatch> selected;
  for (auto& [batch, indexes] : samples) {
    if (indexes.empty()) continue;
    if (!std::ranges::binary_search(batches, batch)) {
      const std::string_view selection = !request.batch_names().empty()   ? "batches"
                                         : !request.freeze_name().empty() ? "freeze"
                                                                          : "snapshot";
      return make_error(ErrorCode::kNotFound,
                        "sample \"{}\" is in batch \"{}\", which is outside the selected {}",
                        batch->manifest->sample_names(static_cast<int>(indexes.front())),
                        batch->record.batch_name(), selection);
    }
    selected.push_back({batch, std::move(indexes)});
  }
  return selected;
}

Result<std::vector<SelectedBatch>> exclude_samples(std::span<const IndexedBatch* const> batches,
                                                   const SamplesByBatch& samples,
                                                   const proto::PlanScanRequest& request) {
  std::vector<SelectedBatch> selected;
  for (const IndexedBatch* batch : batches) {
    // A later batch may reuse an excluded name. A request with a QuerySnapshot has none.
    if (request.has_located_samples() &&
        batch->record.commit_sequence() > request.located_samples().sequence()) {
      return make_outdated_location_error(batch->record.attempt_id());
    }
    SelectedBatch selection{.batch = batch};
    if (const auto excluded = samples.find(batch); excluded != samples.end()) {
      std::ranges::set_difference(batch->sample_indexes, excluded->second,
                                  std::back_inserter(selection.subset.emplace()));
    }
    if (!selection.get_sample_indexes().empty()) selected.push_back(std::move(selection));
  }
  return selected;
}

}  // namespace

Result<proto::LocatedSamples> find_samples(const MatrixIndex& index,
                                           const proto::FindSamplesRequest& request) {
  const SamplesByBatch samples =
      FIDELIS_TRY(locate_names(index, request.sample_names(), request.excludes_samples()));
  proto::LocatedSamples response;
  response.set_sequence(index.get_last_commit_sequence());
  for (const auto& [batch, indexes] : samples) {
    proto::BatchSamples& located = *response.add_batches();
    located.set_attempt_id(batch->record.attempt_id());
    *located.mutable_sample_runs() = encode_sample_runs(indexes);
  }
  return response;
}

Result<proto::FindUnknownSamplesResponse> find_unknown_samples(
    const MatrixIndex& index, const proto::FindUnknownSamplesRequest& request) {
  const std::shared_ptr<const BatchSet> set =
      FIDELIS_TRY(get_query_batches(index, request.freeze_name(), request.query_snapshot()));
  const auto batches = FIDELIS_TRY(set->select_batches(request.batch_names()));
  proto::FindUnknownSamplesResponse response;
  for (int name_index = 0; name_index < request.sample_names_size(); ++name_index) {
    const auto location = index.find_sample(request.sample_names(name_index));
    if (!location || !std::ranges::binary_search(batches, location->batch)) {
      response.add_name_indexes(name_index);
    }
  }
  return response;
}

Result<std::vector<SelectedBatch>> select_samples(const MatrixIndex& index,
                                                  std::span<const IndexedBatch* const> batches,
                                                  const proto::PlanScanRequest& request) {
  if (request.has_located_samples() && !request.sample_names().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "sample_names and located_samples exclude each other");
  }
  SamplesByBatch samples =
      FIDELIS_TRY(request.has_located_samples()
                      ? decode_locations(index, request)
                      : locate_names(index, request.sample_names(), request.excludes_samples()));
  const bool lists_samples = request.has_located_samples() || !request.sample_names().empty();
  return lists_samples && !request.excludes_samples()
             ? include_samples(batches, std::move(samples), request)
             : exclude_samples(batches, samples, request);
}

void add_unselected_batches(std::span<const IndexedBatch* const> batches,
                            std::vector<SelectedBatch>& selection) {
  if (selection.empty()) return;
  std::vector<SelectedBatch> all_batches;
  auto selected = selection.begin();
  for (const IndexedBatch* batch : batches) {
    if (selected != selection.end() && selected->batch == batch) {
      all_batches.push_back(std::move(*selected++));
    } else if (!batch->sample_indexes.empty()) {
      all_batches.push_back({batch, std::vector<uint32_t>()});
    }
  }
  selection = std::move(all_batches);
}

}  // namespace fidelis
