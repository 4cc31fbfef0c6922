#include "coordinator/ingest/batch_conflicts.h"

#include <algorithm>
#include <cctype>

#include "catalog/batch_compatibility.h"
#include "catalog/withdrawal.h"
#include "matrix/split_chromosome.h"
#include "model/annotation_assembly.h"
#include "model/contig_name.h"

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

/// The last one is `manifest`.
std::vector<const proto::Manifest*> list_manifests(const proto::Manifest& manifest,
                                                   const BatchSet& stored) {
  std::vector<const proto::Manifest*> manifests;
  manifests.reserve(stored.batches.size() + 1);
  for (const IndexedBatch* batch : stored.batches) manifests.push_back(batch->manifest.get());
  manifests.push_back(&manifest);
  return manifests;
}

/// Records on a letter such as Y would turn the store's 23 into an autosome, and the reverse.
Status check_contig_codes(const proto::Manifest& manifest, const BatchSet& stored,
                          const ManifestPredicate& is_compared) {
  const CodeUsage usage(manifest);
  const auto has_one_naming = [](const CodeUsage& batch_usage) {
    return batch_usage.code.empty() != batch_usage.sex_chromosome.empty();
  };
  if (!has_one_naming(usage) || ContigNaming(manifest.contigs()).has_more_autosomes() ||
      ContigNaming(stored.contigs).has_more_autosomes() ||
      has_autosome_beside_letter(list_manifests(manifest, stored)))
    return {};
  for (const IndexedBatch* batch : stored.batches) {
    if (!is_compared(*batch->manifest)) continue;
    const CodeUsage other(*batch->manifest);
    if (!has_one_naming(other) || usage.code.empty() == other.code.empty()) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "contig \"{}{}\" and contig \"{}{}\" of batch \"{}\" mix PLINK's codes and "
                      "letters; rename the former with `bcftools annotate --rename-chrs`",
                      usage.code, usage.sex_chromosome, other.code, other.sex_chromosome,
                      batch->record.batch_name());
  }
  return {};
}

Status check_pseudoautosomal_contigs(const proto::Manifest& manifest, const BatchSet& stored,
                                     const ManifestPredicate& is_compared) {
  const std::vector<const proto::Manifest*> manifests = list_manifests(manifest, stored);
  const std::optional<SplitChromosome> split =
      find_split_chromosome(manifests, stored.contigs, [&](const SplitChromosome& found) {
        return found.second.manifest == &manifest && is_compared(*found.first.manifest);
      });
  if (!split) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{}, so a variant of both would have two rows; use the stored batch's contig, "
                    "as with `plink2 --merge-par` or `--split-par`. If X has no pseudoautosomal "
                    "records, declare its length in the header",
                    split->describe_parts());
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
  FIDELIS_TRY(check_contig_codes(manifest, stored, is_compared));
  return check_pseudoautosomal_contigs(manifest, stored, is_compared);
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
