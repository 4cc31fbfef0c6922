#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "formats/pgen/observed_ploidies.h"
#include "query/output/view/view_plan.h"

namespace fidelis {

/// With the codes of a .psam file.
enum class Sex : uint8_t { kUnknown = 0, kMale = 1, kFemale = 2 };

/// What the user's table says of a sample.
struct StatedPedigree {
  std::string_view family_id;
  Sex sex = Sex::kUnknown;
};

/// The parts of the genome whose ploidy PLINK 2 distinguishes. On the first two, it depends on sex.
enum class PloidyRegion : uint8_t { kX, kY, kMitochondrial, kPar1, kPar2, kOther };

/// The calls of some output rows in PloidyRegion::kX, kY and kMitochondrial; absent for a region
/// without a row.
using SexChromosomeCalls = std::array<std::optional<pgen::ObservedPloidies>, 3>;

/// Chooses the sexes and the pseudoautosomal regions (PARs) with which PLINK 2 gives each call of a
/// view its ploidy. docs/reference/output.md has the rules. Immutable.
class SampleSexes {
 public:
  /// `pedigrees` is empty or by output sample. A stated sex replaces the stored one.
  SampleSexes(const ViewPlan& plan, const ScanSnapshot& snapshot,
              std::span<const StatedPedigree> pedigrees, bool infers_from_calls);

  /// `contig_index` is into ScanSnapshot::contigs.
  PloidyRegion find_region(uint32_t contig_index, int64_t position) const;
  /// Returns the sex of each output sample. With `infers_from_calls`, `calls` decide where the
  /// stored ploidies do not.
  std::vector<Sex> choose_sexes(const SexChromosomeCalls& calls) const;

 private:
  /// By ScanSnapshot::contigs, without the PARs.
  std::vector<PloidyRegion> contig_regions_;
  /// By output sample.
  std::vector<Sex> stored_sexes_;
  /// The part of chrX between the PARs; all of it if the output needs none.
  PositionRange hemizygous_range_{.start = -1};
  bool infers_from_calls_;
};

/// Whether PLINK 2 counts one of the sample's `calls` with another ploidy, or not at all.
bool has_miscounted_call(const SexChromosomeCalls& calls, size_t sample_index, Sex sex);

}  // namespace fidelis
