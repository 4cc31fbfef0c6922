#include <gtest/gtest.h>

#include <array>
#include <random>
#include <string>

#include "matrix/genotype_code.h"
#include "matrix/ploidy_tracker.h"

namespace fidelis {
namespace {

std::string serialize_zone(const PloidyTracker& tracker) {
  return tracker.describe_zone().value_or(proto::PloidyZone()).SerializeAsString();
}

TEST(Ploidy, CountsOfPartsGiveTheZoneOfAllRecords) {
  constexpr uint32_t kSampleCount = 6;
  const auto reference = static_cast<uint8_t>(encode_allele(0));
  const std::array<std::array<uint8_t, 2>, 3> calls = {
      {{reference, reference}, {reference, kEndOfVectorInt8}, {0, 0}}};
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 generator(seed);
    const PloidyZones zones(std::array{"chrX", "chrY", "chr1"}[seed % 3], 0);
    const PloidyTracker empty(zones, zones.find_zone(0), kSampleCount);
    PloidyTracker whole = empty;
    PloidyTracker merged = empty;
    PloidyTracker part = empty;
    std::array<size_t, kSampleCount> call_indexes{};
    for (int64_t position = 0; position < 40; ++position) {
      Bytes codes;
      for (size_t& index : call_indexes) {
        if (position == 0 || generator() % 8 == 0) index = generator() % calls.size();
        codes.insert(codes.end(), calls[index].begin(), calls[index].end());
      }
      whole.add_genotypes(position, {{ValueType::kInt8, 2}, codes});
      part.add_genotypes(position, {{ValueType::kInt8, 2}, codes});
      if (generator() % 10 != 0) continue;
      merged.add_counts(part.export_counts());
      part = empty;
    }
    merged.add_counts(part.export_counts());
    ASSERT_EQ(serialize_zone(merged), serialize_zone(whole)) << "seed=" << seed;
  }
}

TEST(PloidyMerge, UncompressedRunsOfEarlierPartsAreRead) {
  const PloidyZones zones("chrX", 0);
  PloidyTracker tracker(zones, zones.find_zone(0), 1);
  proto::PloidyCounts counts;
  counts.set_record_count(2);
  counts.set_first_position(10);
  counts.set_last_position(20);
  counts.add_run_counts(2);
  for (const int value : {10, 11, 2, 20, 21, 1, 0, 0, 0}) counts.add_runs(value);
  tracker.add_counts(counts);
  const proto::PloidyZone zone = tracker.describe_zone().value_or(proto::PloidyZone());
  ASSERT_EQ(zone.exceptions_size(), 2);
  EXPECT_EQ(zone.exceptions(0).end(), 11);
  EXPECT_EQ(zone.exceptions(1).start(), 20);
  EXPECT_EQ(zone.exceptions(1).ploidy(), 1);
}

}  // namespace
}  // namespace fidelis
