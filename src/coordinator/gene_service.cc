#include "coordinator/gene_service.h"

#include <unordered_set>

#include "base/compression.h"
#include "base/text.h"
#include "catalog/catalog_keys.h"
#include "coordinator/add_method.h"
#include "coordinator/planning/query_snapshot.h"
#include "model/contig_name.h"
#include "model/gene_limits.h"
#include "model/refseq_chromosomes.h"

namespace fidelis {
namespace {

/// The annotation's record travels as one attachment.
constexpr size_t kMaxAnnotationBytes = kMaxAttachmentBytes - (1 << 20);

std::string remove_ensembl_version(const std::string& name) {
  const size_t offset = name.find_last_not_of("0123456789");
  return name.starts_with("ENS") && name[offset] == '.' ? name.substr(0, offset) : name;
}

/// An earlier release did not store the assembly that a file states. A whole annotation of another
/// one has genes beyond the end of some contig.
Status check_gene_starts(const std::map<std::string, uint64_t>& last_gene_starts,
                         const BatchSet& batches, const ContigFinder& finder) {
  std::map<std::string, uint64_t> starts;
  for (const auto& [name, start] : last_gene_starts) starts[finder.find_name(name)] = start;
  for (const proto::Contig& contig : batches.contigs) {
    const auto start = starts.find(contig.name());
    if (start == starts.end() || contig.length() == 0 || start->second < contig.length()) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "the gene annotation is of another assembly: a gene starts at {}:{}, but the "
                      "contig has length={}; run `fidelis genes import FILE` again",
                      contig.name(), start->second + 1, contig.length());
  }
  return {};
}

Status check_single_copy(const std::string& name, const proto::Interval& interval) {
  if (interval.end() - interval.start() <= kMaxTranscriptGapBases) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "gene \"{}\" at {}:{}-{} may span distant copies, which an earlier release "
                    "joined in this annotation; run `fidelis genes import FILE` again",
                    name, interval.contig(), interval.start() + 1, interval.end());
}

/// An import compares only the names of human assemblies. Their chromosomes differ in length by far
/// less than a factor of 2.
bool is_human_chromosome(const BatchSet& batches, const std::string& name) {
  const auto contig = std::ranges::find(batches.contigs, name, &proto::Contig::name);
  if (contig == batches.contigs.end()) return false;
  const std::string form = ContigNaming(batches.contigs).normalize_name(name);
  return std::ranges::any_of(list_chromosomes("GRCh38"), [&](const Chromosome& chromosome) {
    return normalize_contig_name(chromosome.name) == form &&
           (contig->length() == 0 || contig->length() > chromosome.length / 2);
  });
}

Error make_unverified_error(std::string_view reason) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "an earlier release imported the gene annotation, and {}; run `fidelis genes "
                    "import FILE` again, or `fidelis genes confirm` if that does not apply",
                    reason);
}

Result<proto::PagedValue> find_annotation(const CatalogSnapshot& snapshot) {
  if (snapshot.find_value(kAnnotationKey) == nullptr) {
    return make_error(ErrorCode::kNotFound,
                      "the store has no gene annotation; run `fidelis genes import FILE`");
  }
  return snapshot.parse_value<proto::PagedValue>(kAnnotationKey);
}

Result<proto::ImportGenesRequest> read_annotation(const CatalogSnapshot& snapshot) {
  const std::string frame =
      FIDELIS_TRY(snapshot.read_paged_value(FIDELIS_TRY(find_annotation(snapshot))));
  const Buffer bytes = FIDELIS_TRY(decompress_zstd(view_as_bytes(frame), kMaxMessageBytes));
  proto::ImportGenesRequest annotation;
  if (!annotation.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::kCorruption, "invalid gene annotation: key={}", kAnnotationKey);
  }
  return annotation;
}

}  // namespace

GeneService::GeneService(const CoordinatorContext& context, MatrixIndexCache& indexes)
    : context_(context), indexes_(indexes) {
  add_method(context, Access::kIngesterOrAbove, Audit::kRecorded, *this,
             &GeneService::import_genes);
  add_method(context, Access::kIngesterOrAbove, Audit::kRecorded, *this,
             &GeneService::confirm_genes);
  add_method(context, Access::kAnyRole, Audit::kOmitted, *this, &GeneService::find_genes);
}

Result<proto::Empty> GeneService::import_genes(const proto::ImportGenesRequest& request) {
  const Bytes frame = compress_zstd(view_as_bytes(request.SerializeAsString()));
  if (frame.size() > kMaxAnnotationBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the compressed annotation has size_bytes={}, more than {}", frame.size(),
                      kMaxAnnotationBytes);
  }
  FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) {
    return attempt_import(snapshot, view_as_text(frame));
  }));
  FIDELIS_TRY(context_.event_log.replicate_events());
  return proto::Empty();
}

Result<proto::Empty> GeneService::confirm_genes(const proto::ConfirmGenesRequest&) {
  FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) -> Status {
    proto::ImportGenesRequest annotation = FIDELIS_TRY(read_annotation(snapshot));
    annotation.set_is_confirmed(true);
    const Bytes frame = compress_zstd(view_as_bytes(annotation.SerializeAsString()));
    return attempt_import(snapshot, view_as_text(frame));
  }));
  FIDELIS_TRY(context_.event_log.replicate_events());
  return proto::Empty();
}

Status GeneService::attempt_import(const CatalogSnapshot& snapshot, std::string_view frame) {
  // The publication of an earlier import may delete the pages of `frame`.
  FIDELIS_TRY(context_.event_log.complete_pending_events(snapshot));
  // The guard also keeps a concurrent import from deleting pages that this one publishes.
  Transaction transaction;
  transaction.require_revision(kAnnotationKey, snapshot.get_mod_revision(kAnnotationKey));
  const proto::PagedValue added =
      FIDELIS_TRY(context_.catalog.write_paged_value(kAnnotationPagePrefix, frame, transaction));
  const auto replaced = snapshot.parse_value<proto::PagedValue>(kAnnotationKey);
  Transaction deferred;
  if (!replaced.key_prefix().empty() && replaced.key_prefix() != added.key_prefix()) {
    deferred.delete_prefix(replaced.key_prefix());
  }
  transaction.set_response().put_value(kAnnotationKey, added.SerializeAsString());
  FIDELIS_TRY(
      context_.event_log.append_event(snapshot, std::move(transaction), deferred.deletions));
  return {};
}

Result<proto::FindGenesResponse> GeneService::find_genes(const proto::FindGenesRequest& request) {
  const SnapshotPointer snapshot = FIDELIS_TRY(context_.quorum.read_snapshot());
  const auto table = FIDELIS_TRY(get_table(*snapshot));
  const auto index = FIDELIS_TRY(indexes_.get_index(*snapshot));
  const std::shared_ptr<const BatchSet> query_batches =
      FIDELIS_TRY(get_query_batches(*index, request.freeze_name(), request.query_snapshot()));
  const BatchSet& batches = *query_batches;
  if (const Status status =
          check_assembly(table->assembly, batches.contigs, list_assembly_names(batches));
      !status)
    return status.get_error().add_context("the gene annotation");
  const ContigFinder finder(batches.contigs);
  FIDELIS_TRY(check_gene_starts(table->last_gene_starts, batches, finder));
  proto::FindGenesResponse response;
  const bool is_assembly_accepted = !table->is_of_earlier_release || !table->assembly.is_empty() ||
                                    FIDELIS_TRY(table->landmarks.verify_assembly(
                                        batches.contigs, list_assembly_names(batches))) ||
                                    table->is_confirmed;
  std::unordered_set<std::string_view> listed_names;
  for (const std::string& name : request.names()) {
    auto found = table->intervals.find(name);
    if (found == table->intervals.end())
      found = table->intervals.find(remove_ensembl_version(name));
    if (found == table->intervals.end()) {
      std::vector<std::string> names;
      for (const auto& entry : table->intervals) names.push_back(entry.first);
      return make_error(ErrorCode::kNotFound, "unknown gene \"{}\"{}", name,
                        suggest_near_match(name, names));
    }
    // Without repetitions, the annotation bounds the response.
    if (!listed_names.insert(found->first).second) continue;
    const int previous_count = response.intervals_size();
    for (const proto::Interval& interval : found->second) {
      if (table->has_joined_copies) FIDELIS_TRY(check_single_copy(name, interval));
      for (const proto::Contig* contig : finder.list_contigs(interval.contig())) {
        if (!is_assembly_accepted && is_human_chromosome(batches, contig->name()))
          return make_unverified_error("it may be of another assembly than the store");
        (*response.add_intervals() = interval).set_contig(contig->name());
      }
    }
    if (!table->is_confirmed && table->possibly_joined_names.contains(found->first)) {
      return make_unverified_error("gene \"" + name +
                                   "\" may join several copies, if the file was a GTF file");
    }
    if (response.intervals_size() == previous_count) {
      return make_error(ErrorCode::kNotFound, "gene \"{}\" is on contig \"{}\", which no batch has",
                        name, found->second[0].contig());
    }
  }
  return response;
}

Result<std::shared_ptr<const GeneService::GeneTable>> GeneService::get_table(
    const CatalogSnapshot& snapshot) {
  const proto::PagedValue reference = FIDELIS_TRY(find_annotation(snapshot));
  const MutexLock lock(mutex_);
  if (reference.digest() == table_digest_) return table_;
  const proto::ImportGenesRequest annotation = FIDELIS_TRY(read_annotation(snapshot));
  auto table = std::make_shared<GeneTable>();
  for (const proto::ContigLength& contig : annotation.contig_lengths()) {
    table->assembly.contig_lengths[contig.name()] = contig.length();
  }
  table->assembly.names = {annotation.assembly_names().begin(), annotation.assembly_names().end()};
  table->is_of_earlier_release = !annotation.has_separate_copies();
  table->is_confirmed = annotation.is_confirmed();
  for (const proto::Gene& gene : annotation.genes()) {
    if (table->is_of_earlier_release) {
      table->landmarks.add_gene(gene);
      // Only GFF3 and RefSeq files gave contig lengths, and both list each copy separately.
      if (annotation.contig_lengths().empty() && !has_ensembl_identifier(gene) &&
          !is_landmark_gene(gene) &&
          gene.interval().end() - gene.interval().start() > kMaxTranscriptGapBases) {
        table->possibly_joined_names.insert(gene.names().begin(), gene.names().end());
      }
      table->has_joined_copies |= spans_several_copies(gene);
      uint64_t& last_start = table->last_gene_starts[gene.interval().contig()];
      last_start = std::max(last_start, gene.interval().start());
    }
    for (const std::string& name : gene.names()) {
      table->intervals[name].push_back(gene.interval());
      const std::string stable_name = remove_ensembl_version(name);
      if (std::ranges::count(gene.names(), stable_name) == 0)
        table->intervals[stable_name].push_back(gene.interval());
    }
  }
  table_digest_ = reference.digest();
  return table_ = std::move(table);
}

}  // namespace fidelis
