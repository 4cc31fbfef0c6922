#pragma once

#include <cstdint>
#include <string_view>

#include "executor/scan_snapshot.h"

namespace fidelis {

/// How the values of a FORMAT or INFO key depend on the allele list.
enum class AlleleDependence : uint8_t {
  kNone,
  kGenotype,
  /// Number=A, R and G.
  kPerAlternate,
  kPerAllele,
  kPerGenotype,
  /// INFO keys such as CIPOS and MEINFO, with consecutive values for each ALT allele.
  kPairPerAlternate,
  kQuadruplePerAlternate,
  /// INFO keys such as RUS, of which RN gives the number of values for each ALT allele.
  kPerRepeat,
  /// Number=M, whose values belong to the bases of the called alleles.
  kPerBase,
  /// A key such as DS or GP with a fixed Number, which fits one allele list only.
  kFixedLength,
  /// LAA and LA, whose values are allele indexes.
  kLocalAlternates,
  kLocalAlleles,
  /// These refer to the sample's local alleles: LGT, and Number=LA, LR and LG.
  kLocalGenotype,
  kPerLocalAlternate,
  kPerLocalAllele,
  kPerLocalGenotype,
};

inline bool lists_local_alleles(AlleleDependence dependence) {
  return dependence == AlleleDependence::kLocalAlternates ||
         dependence == AlleleDependence::kLocalAlleles;
}

inline bool refers_to_local_alleles(AlleleDependence dependence) {
  return dependence >= AlleleDependence::kLocalGenotype;
}

/// `key` is a FORMAT key of `manifest`. With Number=., its name decides, or else the Number that
/// another batch of `snapshot` gives it.
AlleleDependence get_format_dependence(const proto::KeyDefinition& key,
                                       const proto::Manifest& manifest,
                                       const ScanSnapshot& snapshot);

/// With Number=., the name of the INFO `key` decides.
AlleleDependence get_info_dependence(const proto::KeyDefinition& key);

}  // namespace fidelis
