#include "matrix/allele.h"

#include <gtest/gtest.h>

#include "matrix/record.h"
#include "tests/unit/scan/test_sites.h"

namespace fidelis {
namespace {

TEST(NormalizeAllele, TrimsTheSuffixThenThePrefix) {
  EXPECT_EQ(normalize_allele(10, 13, "CAT", "cgt"), (NormalizedAllele{11, 12, "A", "G"}));
  EXPECT_EQ(normalize_allele(10, 14, "CAAA", "CAA"), (NormalizedAllele{10, 12, "CA", "C"}));
  EXPECT_EQ(normalize_allele(10, 12, "CA", "CAAA"), (NormalizedAllele{10, 11, "C", "CAA"}));
}

TEST(NormalizeAllele, KeepsSymbolicAllelesWithTheirEnd) {
  EXPECT_EQ(normalize_allele(10, 500, "ca", "<DEL>"),
            (NormalizedAllele{10, 500, "CA", "<DEL>", "", AlleleKind::kSymbolic}));
  EXPECT_EQ(normalize_allele(10, 12, "CA", "*"),
            (NormalizedAllele{10, 12, "CA", "*", "", AlleleKind::kOverlappingDeletion}));
}

TEST(NormalizeAllele, StaysInsideARecordWhoseEndIsTooSmall) {
  EXPECT_EQ(normalize_allele(10, 11, "CAT", "CAG").position, 10);
}

TEST(NormalizeAllele, DetectsIndelsThatAreNotLeftAligned) {
  EXPECT_TRUE(normalize_allele(10, 13, "CAA", "CA").may_be_left_aligned());
  EXPECT_TRUE(normalize_allele(0, 2, "CA", "A").may_be_left_aligned());
  EXPECT_FALSE(normalize_allele(10, 12, "AA", "A").may_be_left_aligned());
  EXPECT_FALSE(normalize_allele(10, 11, "T", "tgt").may_be_left_aligned());
}

TEST(Record, EachSymbolicAlleleHasItsOwnLength) {
  SiteBlock sites = *make_site_block({{10, "A,<DEL>,<DEL>,<INS>", 101}});
  sites.sv_lengths = {};
  for (const int32_t length : {-40, 100, 7}) append_fixed(sites.sv_lengths.bytes, length);
  sites.sv_lengths.finish_value();
  std::vector<NormalizedAllele> alleles;
  Record{sites, 0, RecordSchema()}.normalize_alleles(alleles);
  ASSERT_EQ(alleles.size(), 3);
  EXPECT_EQ(alleles[0], normalize_allele(10, 51, "A", "<DEL>"));
  EXPECT_EQ(alleles[1], normalize_allele(10, 111, "A", "<DEL>"));
  EXPECT_EQ(alleles[2], (NormalizedAllele{10, 11, "A", "<INS>", "7", AlleleKind::kSymbolic}));
}

TEST(Record, ContextIsBoundedFromEachNormalizedAllele) {
  const std::string prefix(300, 'A');
  const auto sites = make_site_block(
      {{10, "A,<DEL>", 5000}, {10, "A,<*>", 5000}, {10, prefix + "C," + prefix + "G", 301}});
  EXPECT_EQ(get_context_end(*sites, 0), 10 + kMaxContextLength);
  EXPECT_EQ(get_context_end(*sites, 1), 11);
  EXPECT_EQ(get_context_end(*sites, 2), 311);
}

}  // namespace
}  // namespace fidelis
