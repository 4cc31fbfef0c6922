#include "coordinator/planning/freeze_density.h"

#include <algorithm>
#include <vector>

#include "base/byte_io.h"
#include "base/digest.h"
#include "model/site_density.h"

namespace fidelis {
namespace {

/// A freeze is in its etcd transaction twice, as a value and in the event.
constexpr size_t kMaxStoredDensityBytes = 256 << 10;

proto::SiteDensity measure_batches(const BatchSet& set) {
  std::vector<const proto::Manifest*> manifests;
  manifests.reserve(set.batches.size());
  for (const IndexedBatch* batch : set.batches) manifests.push_back(batch->manifest.get());
  return measure_site_density(manifests, set.contigs);
}

}  // namespace

Digest compute_content_digest(const BatchSet& set) {
  DigestBuilder builder;
  for (const IndexedBatch* batch : set.batches) {
    proto::BatchRecord content;
    content.set_attempt_id(batch->record.attempt_id());
    *content.mutable_withdrawn_sample_indexes() = batch->record.withdrawn_sample_indexes();
    *content.mutable_erased_info_keys() = batch->record.erased_info_keys();
    content.set_decided_withdrawal_count(batch->record.decided_withdrawal_count());
    Bytes identity;
    append_bytes(identity, view_as_bytes(content.SerializeAsString()));
    for (const uint32_t line_index : batch->naming_line_indexes) append_fixed(identity, line_index);
    builder.add_bytes(identity);
  }
  return builder.get_digest();
}

void record_site_density(const BatchSet& set, proto::FreezeRecord& freeze) {
  *freeze.mutable_site_density() = measure_batches(set);
  if (freeze.site_density().ByteSizeLong() > kMaxStoredDensityBytes) freeze.clear_site_density();
}

Result<proto::GetSiteDensityResponse> find_site_density(
    const MatrixIndex& index, const proto::GetSiteDensityRequest& request) {
  const BatchSet& set = *FIDELIS_TRY(index.get_batch_set(request.freeze_name()));
  proto::GetSiteDensityResponse response;
  response.set_content_digest(compute_content_digest(set).serialize_bytes());
  const proto::FreezeRecord freeze = index.parse_freeze(request.freeze_name());
  *response.mutable_density() = freeze.has_site_density()
                                    ? coarsen_site_density(freeze.site_density())
                                    : measure_batches(set);
  for (const proto::ContigDensity& contig : response.density().contigs()) {
    if (!set.contig_names.contains(contig.contig()))
      response.add_withdrawn_contigs(contig.contig());
  }
  return response;
}

}  // namespace fidelis
