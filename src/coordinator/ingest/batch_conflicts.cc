#include "coordinator/ingest/batch_conflicts.h"

#include <algorithm>
#include <cctype>

#include "catalog/batch_compatibility.h"
#include "catalog/withdrawal.h"
#include "model/annotation_assembly.h"

namespace fidelis {
namespace {

constexpr size_t kMaxNameBytes = 200;

Status check_samples(const proto::Manifest& manifest, const CatalogSnapshot& snapshot,
                     const MatrixIndex& index) {
  std::unordered_set<std::string_view> names(manifest.sample_names_size());
  for (const std::string& name : manifest.sample_names()) {
    if (!names.insert(name).second) {
      return make_error(ErrorCode::kInvalidArgument, "sample \"{}\" appears twice", name);
    }
    if (const std::optional<SampleLocation> location = index.find_sample(name)) {
      return make_error(ErrorCode::kAlreadyExists, "sample \"{}\" already exists in batch \"{}\"",
                        name, location->batch->record.batch_name());
    }
  }
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (!batch->is_ingesting() || batch->record.batch_name() == manifest.batch_name()) continue;
    for (const std::string& name : batch->manifest->sample_names()) {
      if (!names.contains(name)) continue;
      return make_error(ErrorCode::kAlreadyExists,
                        "sample \"{}\" is reserved by the unfinished ingest of batch \"{}\"; if "
                        "that ingest has died, reuse its batch name or wait until it expires",
                        name, batch->record.batch_name());
    }
  }
  return {};
}

}  // namespace

Status check_name(std::string_view kind, const std::string& name) {
  // Names appear in tab-separated output and in comma-separated options.
  const auto is_refused = [](uint8_t byte) { return std::iscntrl(byte) != 0 || byte == ','; };
  if (name.empty() || name.size() > kMaxNameBytes || std::ranges::any_of(name, is_refused)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid {} name \"{}\": expected 1 to {} bytes without commas or control "
                      "characters",
                      kind, name.substr(0, kMaxNameBytes), kMaxNameBytes);
  }
  return {};
}

Status check_reused_names(const proto::Manifest& manifest, const CatalogSnapshot& snapshot) {
  const WithdrawnNames withdrawn_names(snapshot);
  for (const std::string& name : manifest.sample_names()) {
    if (const Batch* batch = withdrawn_names.find_batch(name)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "sample \"{}\" was withdrawn from batch \"{}\"; remove it from the input, "
                        "or pass --allow-reused-names to store it again",
                        name, batch->record.batch_name());
    }
  }
  return {};
}

Status check_contig_conflicts(const proto::Manifest& manifest, const BatchSet& stored,
                              const ManifestPredicate& is_compared) {
  std::vector<const proto::Manifest*> manifests;
  for (const IndexedBatch* batch : stored.batches) manifests.push_back(batch->manifest.get());
  return compare_contig_names(manifest, std::move(manifests), stored.contigs, is_compared);
}

Status check_batch_conflicts(const proto::Manifest& manifest, const CatalogSnapshot& snapshot,
                             const MatrixIndex& index) {
  const BatchSet& stored = *FIDELIS_TRY(index.get_batch_set(""));
  FIDELIS_TRY(check_definitions(manifest, stored.contigs, stored.format_keys, stored.info_keys));
  FIDELIS_TRY(check_contig_spellings(manifest));
  FIDELIS_TRY(
      check_contig_conflicts(manifest, stored, [](const proto::Manifest&) { return true; }));
  FIDELIS_TRY(check_batch_assembly(manifest, stored.contigs, list_assembly_names(stored)));
  return check_samples(manifest, snapshot, index);
}

}  // namespace fidelis
