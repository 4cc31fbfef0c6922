#include "coordinator/planning/manifest_part_encoder.h"

#include <algorithm>

#include "catalog/withdrawal.h"
#include "model/manifest_encoding.h"
#include "model/manifest_parts.h"

namespace fidelis {
namespace {

Result<proto::Manifest> make_part(const IndexedBatch& batch, uint32_t part_index) {
  proto::Manifest part;
  if (part_index == kDescriptionPartIndex) {
    if (batch.compressed_ploidies)
      part = FIDELIS_TRY(decompress_manifest(*batch.compressed_ploidies));
    part.MergeFrom(batch.manifest_addition);
    part.MergeFrom(*batch.manifest);
    part = redact_manifest(part, batch.record, batch.naming_line_indexes);
    part.clear_sample_names();
    return part;
  }
  const auto& names = batch.manifest->sample_names();
  if (std::cmp_greater_equal(get_first_sample_index(part_index), names.size())) {
    return make_error(ErrorCode::kInvalidArgument, "part_index={} is beyond sample_count={}",
                      part_index, names.size());
  }
  const auto first_index = static_cast<uint32_t>(get_first_sample_index(part_index));
  const auto end_index = std::min<uint32_t>(first_index + kSampleNamesPerPart, names.size());
  part.mutable_sample_names()->Assign(names.begin() + first_index, names.begin() + end_index);
  for (const uint32_t index : batch.record.withdrawn_sample_indexes()) {
    if (index < first_index || index >= end_index) continue;
    part.mutable_sample_names(static_cast<int>(index - first_index))->clear();
  }
  return part;
}

}  // namespace

Result<proto::GetManifestPartsResponse> ManifestPartEncoder::encode_parts(
    const MatrixIndex& index, const proto::GetManifestPartsRequest& request,
    size_t target_size_bytes) {
  proto::GetManifestPartsResponse response;
  size_t size_bytes = 0;
  for (const proto::ManifestPartId& id : request.part_ids()) {
    const IndexedBatch* batch = index.find_batch(id.attempt_id());
    const bool is_outdated = batch != nullptr && batch->manifest_digest != id.manifest_digest();
    if (is_outdated) response.set_has_outdated_digest(true);
    if (batch == nullptr || (is_outdated && id.part_index() == kDescriptionPartIndex)) {
      return make_error(ErrorCode::kConflict,
                        "a withdrawal has replaced the manifest of attempt_id={:016x}",
                        id.attempt_id());
    }
    const Frame frame = FIDELIS_TRY(encode_part(*batch, id.part_index()));
    response.add_frames(*frame);
    size_bytes += frame->size();
    if (size_bytes >= target_size_bytes) break;
  }
  return response;
}

Result<ManifestPartEncoder::Frame> ManifestPartEncoder::encode_part(const IndexedBatch& batch,
                                                                    uint32_t part_index) {
  const std::pair key(batch.manifest_digest, part_index);
  if (std::optional<Frame> cached = frames_.find_value(key)) return std::move(*cached);
  Frame frame =
      std::make_shared<std::string>(compress_manifest(FIDELIS_TRY(make_part(batch, part_index))));
  frames_.insert_value(key, frame, frame->size());
  return frame;
}

}  // namespace fidelis
