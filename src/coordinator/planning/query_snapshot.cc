#include "coordinator/planning/query_snapshot.h"

#include <algorithm>
#include <unordered_set>

#include "coordinator/planning/freeze_density.h"

namespace fidelis {
namespace {

Error make_snapshot_error(std::string_view cause) {
  return make_error(ErrorCode::kConflict, "{} while the query started; run the query again", cause);
}

/// Never empty, which stands for a query without genes.
std::string identify_annotation(const MatrixIndex& index) {
  return index.get_annotation_digest().empty() ? "none" : index.get_annotation_digest();
}

}  // namespace

proto::QuerySnapshot make_query_snapshot(const MatrixIndex& index, const BatchSet& set) {
  proto::QuerySnapshot query_snapshot;
  for (const IndexedBatch* batch : set.batches)
    query_snapshot.add_attempt_ids(batch->record.attempt_id());
  std::ranges::sort(*query_snapshot.mutable_attempt_ids());
  query_snapshot.set_content_digest(compute_content_digest(set).serialize_bytes());
  query_snapshot.set_annotation_digest(identify_annotation(index));
  return query_snapshot;
}

Result<std::shared_ptr<const BatchSet>> get_query_batches(
    const MatrixIndex& index, const std::string& freeze_name,
    const proto::QuerySnapshot& query_snapshot) {
  // The index owns it.
  const std::shared_ptr<const BatchSet> current(std::shared_ptr<void>(),
                                                FIDELIS_TRY(index.get_batch_set(freeze_name)));
  if (query_snapshot.content_digest().empty()) return current;
  if (!query_snapshot.annotation_digest().empty() &&
      query_snapshot.annotation_digest() != identify_annotation(index))
    return make_snapshot_error("the gene annotation was replaced");
  const std::unordered_set<uint64_t> attempt_ids(query_snapshot.attempt_ids().begin(),
                                                 query_snapshot.attempt_ids().end());
  std::vector<const IndexedBatch*> batches = current->batches;
  std::erase_if(batches, [&](const IndexedBatch* batch) {
    return !attempt_ids.contains(batch->record.attempt_id());
  });
  if (batches.size() != attempt_ids.size()) return make_snapshot_error("a batch was withdrawn");
  if (batches.size() == current->batches.size()) return current;
  std::shared_ptr<const BatchSet> subset = index.make_batch_subset(freeze_name, std::move(batches));
  if (compute_content_digest(*subset).serialize_bytes() != query_snapshot.content_digest())
    return make_snapshot_error("a batch was committed and a sample was withdrawn");
  return subset;
}

}  // namespace fidelis
