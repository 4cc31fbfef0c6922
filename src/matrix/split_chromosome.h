#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "proto/manifest.pb.h"

namespace fidelis {

/// Two batches that have records of the same bases under different contig names, so that a variant
/// of both would have two rows.
struct SplitChromosome {
  struct Part {
    const proto::Manifest* manifest = nullptr;
    std::string_view contig;
  };

  /// Names both batches and contigs.
  std::string describe_parts() const;
  /// For two stored batches: whether one part is a number that an ingest has accepted beside the
  /// other's letter, because a third batch showed it to be an autosome.
  bool has_accepted_autosome(std::span<const proto::Contig> contigs) const;

  Part first;
  Part second;
};

/// Whether a batch has records both on a sex chromosome's letter and on an autosome from 23 on with
/// a length. The same number is then no code in the store's other batches.
bool has_autosome_beside_letter(std::span<const proto::Manifest* const> manifests);

/// Returns the first split that `is_selected` accepts. The names are two spellings of a chromosome,
/// or those of a pseudoautosomal region: X, XY, PAR1 or PAR2. `contigs` are those of all
/// `manifests`, or of all but the last.
std::optional<SplitChromosome> find_split_chromosome(
    std::span<const proto::Manifest* const> manifests, std::span<const proto::Contig> contigs,
    const std::function<bool(const SplitChromosome&)>& is_selected);

}  // namespace fidelis
