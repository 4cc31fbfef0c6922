#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "formats/output_format.h"
#include "matrix/allele_list.h"
#include "query/rows/allele_remap.h"
#include "query/rows/header_merger.h"
#include "query/rows/local_allele_remap.h"

namespace fidelis {
namespace {

using testing::ElementsAre;

TEST(HeaderMerger, WidensNumberAndRemapsIndexes) {
  HeaderMerger merger;
  merger.add_header(
      "##fileformat=VCFv4.2\n##contig=<ID=2,IDX=0>\n"
      "##INFO=<ID=A,Description=\"x,Number=\\\",IDX=7\",Number=1,IDX=2>\n");
  EXPECT_THAT(merger.add_header("##fileformat=VCFv4.3\n##INFO=<ID=A,Number=2,IDX=1>\n"
                                "##FILTER=<ID=B,IDX=2>\n##contig=<ID=1,IDX=0>\n"),
              ElementsAre(0, 2, 3));
  OutputBuffer text;
  append_vcf_header(merger.build_header({"1", "unused", "2"}), text);
  EXPECT_EQ(view_as_text(text.list_spans()[0]),
            "##fileformat=VCFv4.3\n##contig=<ID=1>\n##contig=<ID=2>\n"
            "##INFO=<ID=A,Description=\"x,Number=\\\",IDX=7\",Number=.>\n##FILTER=<ID=B>\n"
            "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\n");
}

TEST(HeaderMerger, KeepsTheLinesAroundRepeatedContigs) {
  const std::string contigs =
      "##fileformat=VCFv4.2\n##contig=<ID=1,IDX=0>\n##contig=<ID=2,IDX=1>\n";
  HeaderMerger merger;
  merger.add_header(contigs);
  EXPECT_THAT(merger.add_header(contigs + "##FILTER=<ID=B,IDX=1>\n##contig=<ID=3,IDX=2>\n"),
              ElementsAre(0, 1));
  merger.add_header(contigs + "##contig=<ID=4,IDX=2>");
  EXPECT_THAT(merger.build_header({"1", "2", "3", "4"}).contig_names,
              ElementsAre("1", "2", "3", "4"));
}

TEST(AlleleList, ExtendsTheShorterReference) {
  AlleleList merged = {"AC", "A", "*"};
  EXPECT_THAT(merge_allele_lists({"ACC", "AC", "A"}, merged), ElementsAre(0, 1, 3));
  EXPECT_THAT(merged, ElementsAre("ACC", "AC", "*", "A"));
  EXPECT_TRUE(merge_allele_lists({"AG", "A"}, merged).empty());
}

class AlleleRemap : public testing::Test {
 protected:
  /// Remaps one cell from the alleles A,T to a list in which T is the last.
  Result<FieldCells> remap_cell(ValueType type, std::string_view cell, AlleleDependence dependence,
                                uint32_t allele_count = 3) {
    const uint32_t indexes[] = {0, allele_count - 1};
    return remap_cells({{type, static_cast<uint32_t>(cell.size())}, view_as_bytes(cell).data()}, 1,
                       dependence, {indexes, allele_count}, arena_);
  }

 private:
  ScratchArena arena_;
};

TEST_F(AlleleRemap, GenotypeWidensPast63Alleles) {
  const auto cells = remap_cell(ValueType::kInt8, "\x02\x05", AlleleDependence::kGenotype, 64);
  EXPECT_EQ(cells->get_cell(0).get_integer(0), 2);
  EXPECT_EQ(cells->get_cell(0).get_integer(1), 129);
}

TEST(LocalAlleleRemap, LocalAllelesFollowTheirAllele) {
  const uint32_t indexes[] = {0, 2};
  const FieldCells local_alternates{{ValueType::kInt8, 1}, view_as_bytes("\x01").data()};
  ScratchArena arena;
  const auto cells = remap_local_cells(local_alternates, 1, AlleleDependence::kLocalAlternates,
                                       {local_alternates}, {indexes, 3}, arena);
  EXPECT_EQ(cells->get_cell(0).get_integer(0), 2);
}

TEST_F(AlleleRemap, StringVectorsGetMissingValues) {
  const auto cells = remap_cell(ValueType::kChar, "x,yy", AlleleDependence::kPerAllele);
  const std::string_view text = view_as_text(cells->get_cell(0).data);
  EXPECT_EQ(text.substr(0, text.find('\0')), "x,.,yy");
}

TEST_F(AlleleRemap, WrongVectorLengthIsRefused) {
  EXPECT_TRUE(remap_cell(ValueType::kInt8, "\x01\x02\x03\x04", AlleleDependence::kPerGenotype)
                  .has_code(ErrorCode::kFailedPrecondition));
}

TEST(OutputFormat, SuffixTakesPrecedence) {
  EXPECT_EQ(*choose_output_format("", "-"), OutputFormat());
  EXPECT_EQ(*choose_output_format("b", "x.vcf"), OutputFormat());
  EXPECT_EQ(*choose_output_format("", "x.gz"), OutputFormat(false, 4));
  EXPECT_EQ(*choose_output_format("z1", "x.VCF.bgz"), OutputFormat(false, 1, true));
  EXPECT_EQ(*choose_output_format("v", "x.bcf"), OutputFormat(true, 4));
  EXPECT_EQ(*choose_output_format("b6", "-"), OutputFormat(true, 6, true));
  EXPECT_EQ(*choose_output_format("u", "x.bcf"), OutputFormat(true, std::nullopt));
  EXPECT_FALSE(choose_output_format("u1", "-"));
}

}  // namespace
}  // namespace fidelis
