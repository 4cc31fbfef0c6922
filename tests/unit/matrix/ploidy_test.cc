#include <gmock/gmock.h>

#include "base/text.h"
#include "matrix/genotype_code.h"
#include "matrix/ploidy_tracker.h"
#include "matrix/reference_assumption.h"

namespace fidelis {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Records = std::vector<std::pair<int64_t, std::string>>;

constexpr uint64_t kGrch38ChromosomeXLength = 156'040'895;

/// Passes the GT of one contig through a manifest, as ingest and a query do.
class InferredPloidies {
 public:
  /// Each record is a position and the space-separated calls of two samples.
  InferredPloidies(const std::string& contig, uint64_t length, const Records& records) {
    manifest_->add_contigs()->set_name(contig);
    manifest_->mutable_contigs(0)->set_length(length);
    manifest_->add_site_groups()->add_spans();
    const PloidyZones zones(contig, length);
    std::map<int64_t, PloidyTracker> trackers;
    for (const auto& [position, text] : records) {
      Bytes codes;
      for (const std::string_view call : split_text(text, ' ')) {
        std::vector<int32_t> cell = parse_genotype_text(call).value_or(std::vector<int32_t>());
        cell.resize(2, kEndOfVectorInt8);
        codes.insert(codes.end(), cell.begin(), cell.end());
      }
      const PositionRange zone = zones.find_zone(position);
      trackers.try_emplace(zone.start, zones, zone, 2)
          .first->second.add_genotypes(position, {{ValueType::kInt8, 2}, codes});
    }
    for (const auto& [start, tracker] : trackers) {
      if (const auto zone = tracker.describe_zone()) {
        (*manifest_->add_ploidy_zones() = *zone).set_contig(contig);
      }
    }
  }

  /// Returns nothing where no ploidy is known.
  std::vector<int> find_ploidies(int64_t position) const {
    const ReferenceAssumption assumption(manifest_, {0, 1});
    const auto [range, calls] =
        assumption.find_calls(*assumption.find_contig(manifest_->contigs(0).name()), position);
    if (!calls) return {};
    return {calls->calls[0].ploidy, calls->calls[1].ploidy};
  }

 private:
  std::shared_ptr<proto::Manifest> manifest_ = std::make_shared<proto::Manifest>();
};

TEST(Ploidy, HaploidCallsDoNotExtendIntoThePseudoautosomalRegions) {
  const InferredPloidies ploidies("chrX", kGrch38ChromosomeXLength, {{50'000'000, "1 0/1"}});
  EXPECT_THAT(ploidies.find_ploidies(2'781'478), ElementsAre(2, 2));
  EXPECT_THAT(ploidies.find_ploidies(2'781'479), ElementsAre(1, 2));
  EXPECT_THAT(ploidies.find_ploidies(155'701'381), ElementsAre(1, 2));
  EXPECT_THAT(ploidies.find_ploidies(155'701'382), ElementsAre(2, 2));
}

TEST(Ploidy, PseudoautosomalCallsSayNothingOfTheRest) {
  for (const uint64_t length : {kGrch38ChromosomeXLength, uint64_t{0}}) {
    const InferredPloidies ploidies("X", length, {{20'000, "0/1 0/0"}, {155'800'000, "0/0 0/1"}});
    EXPECT_THAT(ploidies.find_ploidies(50'000'000), IsEmpty());
  }
}

TEST(Ploidy, UnknownBorderLiesBetweenTheCallsThatDiffer) {
  const InferredPloidies ploidies(
      "chrX", 9000, {{100, "0/1 0/0"}, {300, "0 0/1"}, {500, "1 0/0"}, {700, "0/0 0/1"}});
  EXPECT_THAT(ploidies.find_ploidies(50), ElementsAre(2, 2));
  EXPECT_THAT(ploidies.find_ploidies(200), ElementsAre(0, 2));
  EXPECT_THAT(ploidies.find_ploidies(400), ElementsAre(1, 2));
  EXPECT_THAT(ploidies.find_ploidies(600), ElementsAre(0, 2));
  EXPECT_THAT(ploidies.find_ploidies(800), ElementsAre(2, 2));
}

TEST(Ploidy, FewCallsDoNotGiveASampleAChromosomeY) {
  const InferredPloidies ploidies("chrY", 0, {{1, "1 ./."}, {2, "0 0/1"}, {3, "1 ."}});
  EXPECT_THAT(ploidies.find_ploidies(9), ElementsAre(1, 0));
}

TEST(Ploidy, AutosomeToleratesRareHaploidCalls) {
  Records records(18, {1, "0/1 0/0"});
  records.insert(records.end(), {{2, "1 1"}, {3, ". 1"}, {4, "0/0 1"}});
  EXPECT_THAT(InferredPloidies("chr1", 0, records).find_ploidies(9), ElementsAre(2, 0));
}

}  // namespace
}  // namespace fidelis
