#pragma once

#include <cstdint>
#include <ranges>
#include <span>
#include <string_view>

#include "model/contig_name.h"
#include "model/region_set.h"

namespace fidelis {

inline constexpr uint8_t kUnknownPloidy = 0;

/// Cuts a contig into the zones in which a sample has one ploidy: chrX at the borders of its
/// pseudoautosomal regions (PARs), and any other contig nowhere.
class PloidyZones {
 public:
  /// `naming` decides whether a name such as "24" is PLINK's code.
  PloidyZones(std::string_view contig_name, uint64_t contig_length,
              const ContigNaming& naming = {});
  /// `contigs` are all of the batch or the store. They are read only for such a name.
  PloidyZones(std::string_view contig_name, uint64_t contig_length,
              const std::ranges::range auto& contigs)
      : PloidyZones(contig_name, contig_length,
                    ContigNaming::may_be_code(normalize_contig_name(contig_name))
                        ? ContigNaming(contigs)
                        : ContigNaming()) {}

  PositionRange find_zone(int64_t position) const;

  /// The ploidy of a sample without a call in the zone: unknown on chrY, chrM and chrX outside
  /// the PARs, and otherwise 2.
  uint8_t get_default_ploidy(PositionRange zone) const;

  /// Whether `position` is in a PAR of chrX; with unknown borders, in one of any known assembly.
  bool may_be_pseudoautosomal(int64_t position) const;

  bool is_autosome() const { return kind_ == ContigKind::kAutosome; }
  bool is_chromosome_x() const { return kind_ == ContigKind::kX; }
  /// Whether a sample may lack the contig.
  bool is_chromosome_y() const { return kind_ == ContigKind::kY; }
  /// True for a chrX whose length is that of no known assembly, so that a zone may span a border.
  bool has_unknown_borders() const { return has_unknown_borders_; }

 private:
  enum class ContigKind : uint8_t { kAutosome, kX, kY, kMitochondrial };

  ContigKind kind_ = ContigKind::kAutosome;
  /// Ascending.
  std::span<const int64_t> borders_;
  bool has_unknown_borders_ = false;
};

}  // namespace fidelis
