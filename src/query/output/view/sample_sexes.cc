#include "query/output/view/sample_sexes.h"

#include <algorithm>

#include "matrix/ploidy_zones.h"

namespace fidelis {
namespace {

/// Between the PARs of every assembly.
constexpr int64_t kHemizygousPosition = 50'000'000;
constexpr PositionRange kEmptyHull{INT64_MAX, INT64_MIN};

void extend_hull(PositionRange& hull, PositionRange range) {
  hull = {std::min(hull.start, range.start), std::max(hull.end, range.end)};
}

/// What a manifest records of one sample.
struct StoredPloidies {
  /// They span the parts of chrX in which the sample has that ploidy.
  PositionRange haploid_hull = kEmptyHull;
  PositionRange diploid_hull = kEmptyHull;
  /// Many callers write males as diploid, so only this indicates a female.
  bool is_diploid_in_haploid_zone = false;
  uint8_t y_ploidy = kUnknownPloidy;

  void add_x_range(PositionRange range, uint32_t ploidy) {
    if (ploidy == 1) extend_hull(haploid_hull, range);
    if (ploidy == 2) extend_hull(diploid_hull, range);
  }
  Sex infer_sex() const {
    if (haploid_hull != kEmptyHull || (y_ploidy != kUnknownPloidy && diploid_hull == kEmptyHull))
      return Sex::kMale;
    return is_diploid_in_haploid_zone && y_ploidy == kUnknownPloidy ? Sex::kFemale : Sex::kUnknown;
  }
};

/// Returns one element per selected sample.
std::vector<StoredPloidies> read_stored_ploidies(const ScanBatch& batch) {
  std::vector<StoredPloidies> samples(batch.sample_indexes.size());
  for (const proto::PloidyZone& zone : batch.manifest->ploidy_zones()) {
    const auto& contigs = batch.manifest->contigs();
    const auto contig = std::ranges::find(contigs, zone.contig(), &proto::Contig::name);
    const PloidyZones zones(zone.contig(), contig == contigs.end() ? 0 : contig->length(), contigs);
    if (!zones.is_chromosome_x() && !zones.is_chromosome_y()) continue;
    const PositionRange range = zones.find_zone(zone.start());
    const bool has_haploid_sample =
        zone.ploidies().find('\1') != std::string::npos ||
        std::ranges::count(zone.exceptions(), 1U, &proto::PloidyException::ploidy) > 0;
    for (size_t index = 0; index < samples.size(); ++index) {
      const uint8_t ploidy = get_zone_ploidy(zone, batch.sample_indexes[index]);
      if (zones.is_chromosome_y()) {
        samples[index].y_ploidy = ploidy;
        continue;
      }
      samples[index].add_x_range(range, ploidy);
      samples[index].is_diploid_in_haploid_zone |= ploidy == 2 && has_haploid_sample;
    }
    for (const proto::PloidyException& run : zone.exceptions()) {
      const auto found = std::ranges::equal_range(batch.sample_indexes, run.sample_index());
      if (found.empty()) continue;
      samples[found.begin() - batch.sample_indexes.begin()].add_x_range({run.start(), run.end()},
                                                                        run.ploidy());
    }
  }
  return samples;
}

/// Returns the part of chrX in which males are haploid. Without `zones`, which are those of a known
/// assembly, only a male's diploid calls beyond the haploid ones show a PAR.
PositionRange find_hemizygous_range(std::span<const StoredPloidies> samples,
                                    const std::optional<PloidyZones>& zones) {
  PositionRange hull = zones ? zones->find_zone(kHemizygousPosition) : kEmptyHull;
  bool has_first_par = zones.has_value();
  bool has_second_par = zones.has_value();
  for (const StoredPloidies& sample : samples) {
    if (sample.haploid_hull == kEmptyHull) continue;
    extend_hull(hull, sample.haploid_hull);
    has_first_par |= sample.diploid_hull.start < sample.haploid_hull.start;
    has_second_par |= sample.diploid_hull.end > sample.haploid_hull.end;
  }
  return {has_first_par ? hull.start : -1, has_second_par ? hull.end : INT64_MAX};
}

struct SampleCalls {
  bool has_haploid_x = false;
  bool has_diploid_x = false;
  bool has_y = false;
};

SampleCalls get_sample_calls(const SexChromosomeCalls& calls, size_t sample_index) {
  const auto& x_calls = calls[static_cast<size_t>(PloidyRegion::kX)];
  const auto& y_calls = calls[static_cast<size_t>(PloidyRegion::kY)];
  return {x_calls && x_calls->has_haploid_call(sample_index),
          x_calls && x_calls->has_diploid_call(sample_index),
          y_calls &&
              (y_calls->has_haploid_call(sample_index) || y_calls->has_diploid_call(sample_index))};
}

}  // namespace

SampleSexes::SampleSexes(const ViewPlan& plan, const ScanSnapshot& snapshot,
                         std::span<const StatedPedigree> pedigrees, bool infers_from_calls)
    : infers_from_calls_(infers_from_calls) {
  std::optional<PloidyZones> known_zones;
  for (const proto::Contig& contig : snapshot.contigs) {
    const PloidyZones zones(contig.name(), contig.length(), snapshot.contigs);
    PloidyRegion& region = contig_regions_.emplace_back(PloidyRegion::kOther);
    if (!zones.is_autosome()) region = PloidyRegion::kMitochondrial;
    if (zones.is_chromosome_y()) region = PloidyRegion::kY;
    if (zones.is_chromosome_x()) region = PloidyRegion::kX;
    if (zones.is_chromosome_x() && !zones.has_unknown_borders()) known_zones = zones;
  }
  std::vector<StoredPloidies> samples;
  bool may_have_males = plan.options.half_call_mode == pgen::HalfCallMode::kHaploid;
  for (const ScanBatch& batch : snapshot.batches) {
    std::ranges::copy(read_stored_ploidies(batch), std::back_inserter(samples));
    may_have_males |= !has_batch_profile(*batch.manifest);
  }
  for (size_t index = 0; index < samples.size(); ++index) {
    stored_sexes_.push_back(
        samples[plan.sample_order.empty() ? index : plan.sample_order[index]].infer_sex());
    if (!pedigrees.empty() && pedigrees[index].sex != Sex::kUnknown)
      stored_sexes_.back() = pedigrees[index].sex;
    may_have_males |= stored_sexes_.back() == Sex::kMale;
  }
  if (may_have_males) hemizygous_range_ = find_hemizygous_range(samples, known_zones);
}

PloidyRegion SampleSexes::find_region(uint32_t contig_index, int64_t position) const {
  if (contig_regions_[contig_index] != PloidyRegion::kX) return contig_regions_[contig_index];
  if (position < hemizygous_range_.start) return PloidyRegion::kPar1;
  return position < hemizygous_range_.end ? PloidyRegion::kX : PloidyRegion::kPar2;
}

std::vector<Sex> SampleSexes::choose_sexes(const SexChromosomeCalls& calls) const {
  std::vector<Sex> sexes = stored_sexes_;
  if (!infers_from_calls_) return sexes;
  for (size_t index = 0; index < sexes.size(); ++index) {
    const auto [has_haploid_x, has_diploid_x, has_y] = get_sample_calls(calls, index);
    if (sexes[index] == Sex::kUnknown && (has_haploid_x || has_y) && !has_diploid_x)
      sexes[index] = Sex::kMale;
  }
  return sexes;
}

bool has_miscounted_call(const SexChromosomeCalls& calls, size_t sample_index, Sex sex) {
  const auto [has_haploid_x, has_diploid_x, has_y] = get_sample_calls(calls, sample_index);
  return sex == Sex::kMale ? has_diploid_x : has_haploid_x || has_y;
}

}  // namespace fidelis
