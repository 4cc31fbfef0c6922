#include "coordinator/planning/snapshot_check.h"

#include <algorithm>

#include "catalog/withdrawal.h"
#include "coordinator/planning/freeze_density.h"
#include "coordinator/planning/query_snapshot.h"
#include "matrix/known_ploidies.h"
#include "matrix/sample_phases.h"
#include "model/info_keys.h"
#include "model/name_index.h"
#include "model/record_span.h"
#include "model/sample_runs.h"

namespace fidelis {
namespace {

Error make_withdrawal_error(std::string_view cause) {
  return make_error(ErrorCode::kConflict, "{}; run the query again", cause);
}

Status check_selected_samples(const IndexedBatch& batch,
                              const proto::BatchDependencies& dependencies) {
  if (dependencies.sample_runs().empty()) return {};
  const std::vector<uint32_t> sample_indexes = FIDELIS_TRY(
      decode_sample_runs(dependencies.sample_runs(), batch.manifest->sample_names_size()));
  const auto is_remaining = [&](uint32_t sample_index) {
    return std::ranges::binary_search(batch.sample_indexes, sample_index);
  };
  if (dependencies.reads_cells() ? std::ranges::includes(batch.sample_indexes, sample_indexes)
                                 : std::ranges::any_of(sample_indexes, is_remaining)) {
    return {};
  }
  return make_withdrawal_error(
      fmt::format("a selected sample was withdrawn during the scan, from batch \"{}\"",
                  dependencies.batch_name()));
}

Status check_info_keys(const IndexedBatch& batch, const proto::BatchDependencies& dependencies) {
  const bool has_other_counts = std::cmp_not_equal(batch.record.withdrawn_sample_indexes_size(),
                                                   dependencies.withdrawn_sample_count());
  if (has_other_counts && !dependencies.ignores_spans() &&
      make_span_keys(*batch.manifest).block_length) {
    return make_withdrawal_error(
        fmt::format("a sample of batch \"{}\" was withdrawn during the scan, which may shorten the "
                    "spans of FORMAT/LEN",
                    dependencies.batch_name()));
  }
  const std::vector<std::string> hidden_keys = list_hidden_info_keys(*batch.manifest, batch.record);
  const NameSet hidden_names = make_name_set(hidden_keys);
  for (const std::string& key : dependencies.info_keys()) {
    if (is_recomputed_info_key(key) ? has_other_counts : hidden_names.contains(key)) {
      return make_withdrawal_error(fmt::format(
          "a sample of batch \"{}\" was withdrawn during the scan, which {} INFO/{}",
          dependencies.batch_name(), is_recomputed_info_key(key) ? "changes" : "hides", key));
    }
  }
  for (const std::string& key : dependencies.hidden_info_keys()) {
    if (hidden_names.contains(key)) continue;
    return make_withdrawal_error(fmt::format(
        "a withdrawal from batch \"{}\" no longer hides INFO/{}", dependencies.batch_name(), key));
  }
  return {};
}

Status check_ploidies(const IndexedBatch& batch, const proto::BatchDependencies& dependencies,
                      const google::protobuf::RepeatedPtrField<std::string>& contigs) {
  if (!dependencies.has_ploidies()) return {};
  auto zones = batch.manifest->ploidy_zones();
  redact_ploidies(batch.record, *batch.manifest, zones);
  std::map<std::string, std::string> actual = list_known_ploidies(*batch.manifest, zones);
  std::map<std::string, std::string> expected;
  for (const proto::KnownPloidies& known : dependencies.ploidies().contigs()) {
    expected[known.contig()] = known.ranges();
    actual.try_emplace(known.contig());
  }
  const NameSet contig_names = make_name_set(contigs);
  for (const auto& [contig, ranges] : actual) {
    if (expected[contig] == ranges || (!contigs.empty() && !contig_names.contains(contig)))
      continue;
    return make_withdrawal_error(
        fmt::format("the last sample of batch \"{}\" with a known ploidy on {} was withdrawn "
                    "during the scan, which changes AF",
                    dependencies.batch_name(), contig));
  }
  return {};
}

Status check_phase(const IndexedBatch& batch, const proto::BatchDependencies& dependencies) {
  if (!dependencies.has_is_fully_phased() ||
      dependencies.is_fully_phased() ==
          is_fully_phased(*batch.manifest, batch.record.withdrawn_sample_indexes())) {
    return {};
  }
  return make_withdrawal_error(
      fmt::format("a sample of batch \"{}\" was withdrawn during the scan, which changes the phase "
                  "of derived and assumed calls",
                  dependencies.batch_name()));
}

Status check_freeze(const MatrixIndex& index, const proto::CheckSnapshotRequest& request) {
  if (request.freeze_content_digest().empty()) return {};
  const BatchSet& set = *FIDELIS_TRY(index.get_batch_set(request.freeze_name()));
  if (compute_content_digest(set).serialize_bytes() == request.freeze_content_digest()) return {};
  return make_error(
      ErrorCode::kConflict,
      "a withdrawal changed freeze \"{}\" while the shard started; run all shards again",
      request.freeze_name());
}

}  // namespace

Status check_snapshot(const MatrixIndex& index, const proto::CheckSnapshotRequest& request) {
  FIDELIS_TRY(check_freeze(index, request));
  for (const proto::BatchDependencies& dependencies : request.batches()) {
    const IndexedBatch* const batch = index.find_batch(dependencies.attempt_id());
    if (batch == nullptr) {
      return make_withdrawal_error(fmt::format("batch \"{}\" has been withdrawn during the scan",
                                               dependencies.batch_name()));
    }
    if (batch->record.withdrawn_sample_indexes().empty()) continue;
    FIDELIS_TRY(check_selected_samples(*batch, dependencies));
    FIDELIS_TRY(check_info_keys(*batch, dependencies));
    FIDELIS_TRY(check_ploidies(*batch, dependencies, request.ploidy_contigs()));
    FIDELIS_TRY(check_phase(*batch, dependencies));
  }
  if (request.has_query_snapshot())
    FIDELIS_TRY(get_query_batches(index, request.freeze_name(), request.query_snapshot()));
  return {};
}

}  // namespace fidelis
