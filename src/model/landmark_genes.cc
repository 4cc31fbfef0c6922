#include "model/landmark_genes.h"

#include <algorithm>

#include "model/contig_name.h"
#include "model/gene_limits.h"

namespace fidelis {
namespace {

struct Landmark {
  std::string_view name;
  std::string_view chromosome;
  uint64_t grch37_start;
  uint64_t grch38_start;
};

/// The two starts of each are more than twice kStartToleranceBases apart.
constexpr Landmark kLandmarks[] = {
    {"PCSK9", "1", 55'505'221, 55'039'548},  {"ANGPTL3", "1", 63'063'158, 62'597'464},
    {"APOB", "2", 21'224'301, 21'001'429},   {"PIK3CA", "3", 178'866'311, 179'148'114},
    {"HMGCR", "5", 74'632'154, 75'336'329},  {"MET", "7", 116'312'457, 116'672'196},
    {"PTEN", "10", 89'623'195, 87'863'113},  {"APOC3", "11", 116'700'422, 116'827'019},
    {"BRCA2", "13", 32'889'617, 32'315'474}, {"TP53", "17", 7'571'720, 7'668'402},
    {"ERBB2", "17", 37'844'393, 39'687'914}, {"BRCA1", "17", 41'196'312, 43'044'295},
    {"LDLR", "19", 11'200'139, 11'089'362},
};
/// Annotations of one assembly differ in a gene's first exon.
constexpr uint64_t kStartToleranceBases = 30'000;
/// Between two human assemblies.
constexpr uint64_t kMaxShiftBases = 5'000'000;
/// One shifted gene may be an error of the annotation.
constexpr size_t kMinShiftedGeneCount = 3;
/// SMN1 and SMN2 have about 28 kb each, and UCSC's GTF files list each at both loci.
constexpr uint64_t kMaxSmnLengthBases = 500'000;

uint64_t compute_distance(uint64_t first, uint64_t second) {
  return std::max(first, second) - std::min(first, second);
}

bool has_name(const proto::Gene& gene, std::string_view name) {
  return std::ranges::find(gene.names(), name) != gene.names().end();
}

}  // namespace

void LandmarkGenes::add_gene(const proto::Gene& gene) {
  for (size_t index = 0; index < std::size(kLandmarks); ++index) {
    const Landmark& landmark = kLandmarks[index];
    const proto::Interval& interval = gene.interval();
    if (!has_name(gene, landmark.name) ||
        compute_distance(interval.start(), landmark.grch38_start) > kMaxShiftBases ||
        normalize_contig_name(interval.contig()) !=
            normalize_contig_name(std::string(landmark.chromosome))) {
      continue;
    }
    Span& span = spans_[index];
    span = {std::min(span.start, interval.start()), std::max(span.end, interval.end())};
  }
}

std::map<std::string, std::vector<std::string_view>> LandmarkGenes::group_by_assembly() const {
  std::map<std::string, std::vector<std::string_view>> gene_names;
  for (const auto& [index, span] : spans_) {
    const Landmark& landmark = kLandmarks[index];
    const auto contains_start = [&](uint64_t start) {
      return span.start <= start + kStartToleranceBases && start < span.end;
    };
    const bool is_grch37 = contains_start(landmark.grch37_start);
    const bool is_grch38 = contains_start(landmark.grch38_start);
    // A gene with wide flanks can contain both.
    if (is_grch37 && is_grch38) continue;
    gene_names[is_grch37 ? "GRCh37" : is_grch38 ? "GRCh38" : ""].push_back(landmark.name);
  }
  if (gene_names.size() > 1 ||
      (gene_names.contains("") && gene_names[""].size() < kMinShiftedGeneCount))
    gene_names.erase("");
  return gene_names;
}

Result<bool> LandmarkGenes::verify_assembly(std::span<const proto::Contig> store_contigs,
                                            const std::set<std::string>& store_names) const {
  const auto fits_store = [&](const std::string& name) {
    return static_cast<bool>(
        check_assembly({.contig_lengths = {}, .names = {name}}, store_contigs, store_names));
  };
  bool is_verified = fits_store("GRCh37") && fits_store("GRCh38");
  for (const auto& [assembly, gene_names] : group_by_assembly()) {
    // Both fit a store that states nothing, and neither fits one of a third assembly.
    if (assembly.empty() ? fits_store("GRCh37") != fits_store("GRCh38") : !fits_store(assembly)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the gene annotation is of another assembly than the store: {} has its "
                        "position of {}; run `fidelis genes import FILE` with a matching file",
                        gene_names[0], assembly.empty() ? "neither GRCh37 nor GRCh38" : assembly);
    }
    is_verified |= !assembly.empty();
  }
  return is_verified;
}

bool spans_several_copies(const proto::Gene& gene) {
  const bool is_smn = has_name(gene, "SMN1") || has_name(gene, "SMN2");
  return gene.interval().end() - gene.interval().start() >
             (is_smn ? kMaxSmnLengthBases : kMaxGeneLengthBases) &&
         !has_ensembl_identifier(gene);
}

bool is_landmark_gene(const proto::Gene& gene) {
  return std::ranges::any_of(
      kLandmarks, [&](const Landmark& landmark) { return has_name(gene, landmark.name); });
}

bool has_ensembl_identifier(const proto::Gene& gene) {
  return std::ranges::any_of(gene.names(),
                             [](const std::string& name) { return name.starts_with("ENS"); });
}

}  // namespace fidelis
