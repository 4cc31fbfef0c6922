#include "query/rows/allele_dependence.h"

#include <algorithm>
#include <span>
#include <utility>

namespace fidelis {
namespace {

using enum AlleleDependence;
using Entry = std::pair<std::string_view, AlleleDependence>;

constexpr Entry kNumbers[] = {
    {"A", kPerAlternate}, {"R", kPerAllele}, {"G", kPerGenotype}, {"M", kPerBase}};
constexpr Entry kLocalNumbers[] = {
    {"LA", kPerLocalAlternate}, {"LR", kPerLocalAllele}, {"LG", kPerLocalGenotype}};
/// Those of VCF 4.5, DRAGEN and Hail. Before VCF 4.5, no Number could describe them.
constexpr Entry kLocalFields[] = {
    {"LGT", kLocalGenotype},     {"LPGT", kLocalGenotype},   {"LAF", kPerLocalAlternate},
    {"LEC", kPerLocalAlternate}, {"LAD", kPerLocalAllele},   {"LADF", kPerLocalAllele},
    {"LADR", kPerLocalAllele},   {"LGL", kPerLocalGenotype}, {"LGP", kPerLocalGenotype},
    {"LPL", kPerLocalGenotype},  {"LPP", kPerLocalGenotype}};
constexpr Entry kReservedFields[] = {
    {"DS", kPerAlternate}, {"EC", kPerAlternate}, {"AD", kPerAllele},
    {"ADF", kPerAllele},   {"ADR", kPerAllele},   {"GL", kPerGenotype},
    {"GP", kPerGenotype},  {"PL", kPerGenotype},  {"PP", kPerGenotype}};
constexpr Entry kReservedInfoKeys[] = {{"SVLEN", kPerAlternate},
                                       {"AD", kPerAllele},
                                       {"ADF", kPerAllele},
                                       {"ADR", kPerAllele},
                                       {"CIPOS", kPairPerAlternate},
                                       {"CIEND", kPairPerAlternate},
                                       {"CILEN", kPairPerAlternate},
                                       {"CICN", kPairPerAlternate},
                                       {"MEINFO", kQuadruplePerAlternate},
                                       {"METRANS", kQuadruplePerAlternate},
                                       {"RUS", kPerRepeat},
                                       {"RUL", kPerRepeat},
                                       {"RUC", kPerRepeat},
                                       {"RB", kPerRepeat},
                                       {"CIRUC", kPerRepeat},
                                       {"CIRB", kPerRepeat},
                                       {"RUB", kPerRepeat}};

AlleleDependence find_dependence(std::span<const Entry> entries, std::string_view name) {
  const auto entry = std::ranges::find(entries, name, &Entry::first);
  return entry == entries.end() ? kNone : entry->second;
}

AlleleDependence get_local_dependence(const proto::KeyDefinition& key) {
  const AlleleDependence declared = find_dependence(kLocalNumbers, key.number());
  return declared != kNone ? declared : find_dependence(kLocalFields, key.name());
}

}  // namespace

AlleleDependence get_format_dependence(const proto::KeyDefinition& key,
                                       const proto::Manifest& manifest,
                                       const ScanSnapshot& snapshot) {
  if (key.name() == "GT") return kGenotype;
  if (key.name() == "LAA") return kLocalAlternates;
  // Without a field that refers to it, LA is something else, such as the local ancestry.
  if (key.name() == "LA" &&
      std::ranges::any_of(manifest.format_keys(), refers_to_local_alleles, get_local_dependence)) {
    return kLocalAlleles;
  }
  if (const AlleleDependence local = get_local_dependence(key); local != kNone) return local;
  AlleleDependence dependence = find_dependence(kNumbers, key.number());
  if (dependence != kNone) return dependence;
  dependence = find_dependence(kReservedFields, key.name());
  if (key.number() != ".") return dependence == kNone ? kNone : kFixedLength;
  for (const ScanBatch& batch : snapshot.batches) {
    for (const proto::KeyDefinition& other : batch.manifest->format_keys()) {
      if (dependence != kNone) return dependence;
      if (other.name() != key.name()) continue;
      dependence = find_dependence(kNumbers, other.number());
      if (dependence == kNone) dependence = get_local_dependence(other);
    }
  }
  return dependence;
}

AlleleDependence get_info_dependence(const proto::KeyDefinition& key) {
  return key.number() == "." ? find_dependence(kReservedInfoKeys, key.name())
                             : find_dependence(kNumbers, key.number());
}

}  // namespace fidelis
