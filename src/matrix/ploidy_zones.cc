#include "matrix/ploidy_zones.h"

#include <algorithm>
#include <array>

namespace fidelis {
namespace {

struct Assembly {
  uint64_t chromosome_x_length;
  /// The exclusive end of PAR1 and the start of PAR2, zero-based.
  std::array<int64_t, 2> borders;
};

/// GRCh37, GRCh38 and T2T-CHM13v2.0.
constexpr Assembly kAssemblies[] = {{155'270'560, {2'699'520, 154'931'043}},
                                    {156'040'895, {2'781'479, 155'701'382}},
                                    {154'259'566, {2'394'410, 153'925'834}}};

constexpr auto kBordersOfAllAssemblies = [] {
  std::array<int64_t, 2 * std::size(kAssemblies)> borders{};
  auto* end = borders.begin();
  for (const Assembly& assembly : kAssemblies) end = std::ranges::copy(assembly.borders, end).out;
  std::ranges::sort(borders);
  return borders;
}();

}  // namespace

PloidyZones::PloidyZones(std::string_view contig_name, uint64_t contig_length,
                         const ContigNaming& naming) {
  const std::string name = naming.normalize_name(contig_name);
  if (name == "x") kind_ = ContigKind::kX;
  if (name == "y") kind_ = ContigKind::kY;
  if (name == "m") kind_ = ContigKind::kMitochondrial;
  if (kind_ != ContigKind::kX) return;
  const Assembly* const assembly =
      std::ranges::find(kAssemblies, contig_length, &Assembly::chromosome_x_length);
  has_unknown_borders_ = assembly == std::end(kAssemblies);
  borders_ = kBordersOfAllAssemblies;
  if (!has_unknown_borders_) borders_ = assembly->borders;
}

PositionRange PloidyZones::find_zone(int64_t position) const {
  PositionRange zone{.start = -1};
  const auto next = std::ranges::upper_bound(borders_, position);
  if (next != borders_.begin()) zone.start = *(next - 1);
  if (next != borders_.end()) zone.end = *next;
  return zone;
}

bool PloidyZones::may_be_pseudoautosomal(int64_t position) const {
  const size_t middle = borders_.size() / 2;
  return !borders_.empty() && (position < borders_[middle - 1] || position >= borders_[middle]);
}

uint8_t PloidyZones::get_default_ploidy(PositionRange zone) const {
  const bool is_pseudoautosomal =
      kind_ == ContigKind::kX && !has_unknown_borders_ && zone.start != borders_.front();
  return is_autosome() || is_pseudoautosomal ? 2 : kUnknownPloidy;
}

}  // namespace fidelis
