#include "formats/tables/variant_table.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace fidelis {
namespace {

using testing::HasSubstr;

struct Row {
  std::string_view id;
  int64_t position;
  std::string_view reference;
  std::string_view alternate;
};

/// On contig 1.
constexpr Row kRows[] = {{"rs1", 100, "A", "G"},     {"rs1", 100, "A", "T"},
                         {"rs2", 200, "CAT", "C"},   {"rs3", 200, "C", "CAT"},
                         {"rs4", 300, "AC", "GT"},   {"rs5", 300, "A", "G"},
                         {"sv1", 400, "N", "<DEL>"}, {"rs6", 200, "CAT", "G"}};

class VariantFile : public testing::Test {
 protected:
  VariantFile() { std::filesystem::create_directory(directory_); }
  ~VariantFile() override { std::filesystem::remove_all(directory_); }

  /// Returns the indexes of the matching kRows, with "s" if swapped and "f" for a fallback.
  std::string match_rows(const std::string& name, std::string_view text) {
    std::ofstream(directory_ / name) << text;
    VariantList list;
    const Result<StatedAssembly> assembly = read_variant_file(directory_ / name, nullptr, list);
    if (!assembly) return "error: " + assembly.get_error().message;
    assembly_ = *assembly;
    entry_count_ = list.get_entry_count();
    list.index_patterns([](const std::string& contig) {
      return std::vector<std::string>(contig == "1" ? 1 : 0, "1");
    });
    std::string result;
    for (const Row& row : kRows) {
      const PositionRange span{row.position - 1, row.position - 1 + std::ssize(row.reference)};
      const RecordAlleles record{
          span,
          {row.id},
          {row.reference, row.alternate},
          {normalize_allele(span.start, span.end, row.reference, row.alternate)}};
      std::vector<PatternMatch> matches;
      list.match_ids(record, matches);
      if (const auto index = list.find_contig_index("1"))
        list.match_position(*index, record, matches);
      for (const PatternMatch& match : matches) {
        result +=
            fmt::format("{}{}{}{}", result.empty() ? "" : " ", &row - kRows,
                        match.flags.is_swapped ? "s" : "", match.flags.is_fallback ? "f" : "");
      }
    }
    return result;
  }

  const std::filesystem::path directory_ =
      std::filesystem::temp_directory_path() / fmt::format("fidelis-variants-{}", getpid());
  StatedAssembly assembly_;
  uint32_t entry_count_ = 0;
};

TEST(VariantIdentifier, ContigMayHaveSeparators) {
  EXPECT_EQ(parse_variant_identifier("HLA-A*01:01:7:A:G").contig, "HLA-A*01:01");
  EXPECT_EQ(parse_variant_identifier("chr1_KI270706v1_random_7_A_G").position, 6);
  EXPECT_EQ(parse_variant_identifier("1:7:N:<DEL:ME>").alternate, "<DEL:ME>");
  for (const std::string_view id : {"rs1", "1:100", "1:100:A", "exm-1-100-I-D", "1_100_A_G_b38"})
    EXPECT_EQ(parse_variant_identifier(id).id, id);
}

TEST_F(VariantFile, ListsHaveIdentifiersAndIds) {
  for (const std::string_view text :
       {"1:100:A:G\n", "1-100-a-g\n", "1_100_A/G", "1:100:A>G\n", "1:99:TAC:TGC\n",
        "variant\n1:100:A:G\n", "# My variants\n1:100:A:G GENE lof\n", "1\t100\tA\tG\n",
        "1 100 . A G\n", "Title\nGene,Alt,Ref,Pos,Chr\nX,G,A,100,1\n"}) {
    EXPECT_EQ(match_rows("list.txt", text), "0") << text;
  }
  EXPECT_EQ(match_rows("list.txt", "rs1\nsv1\n1:100:G:A\n"), "0 1 6");
  EXPECT_EQ(match_rows("list.csv", "P,SNP\n0.5,rs2\n"), "2");
  EXPECT_EQ(match_rows("list.txt", "1:400:T:<del>\n"), "6");
}

TEST_F(VariantFile, VcfHasAnEntryPerAllele) {
  EXPECT_EQ(match_rows("sites.vcf",
                       "##fileformat=VCFv4.2\n##contig=<ID=1,length=1000>\n"
                       "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tREF\n"
                       "1\t200\trs1\tCAT\tC,CATAT,<NON_REF>\t.\t.\t.\tGT\t0/1\n"
                       "1\t300\t.\tA\t.\t.\t.\t.\tGT\t0/0\n"),
            "2 3");
  EXPECT_EQ(entry_count_, 2);
  EXPECT_EQ(assembly_.contig_lengths.at("1"), 1000);
}

TEST_F(VariantFile, BimAllelesMayBeSwapped) {
  EXPECT_EQ(match_rows("a.bim", "1\tx\t0\t100\tA\tG\n1\ty\t0.5\t200\tC\tCAT\n"), "0sf 2 3sf");
  EXPECT_EQ(match_rows("pipe", "1 x 0 100 T A\n"), "1");
}

TEST_F(VariantFile, VepAllelesLackThePaddingBase) {
  const auto match_row = [&](std::string_view row) {
    return match_rows("vep.txt", fmt::format("## assembly version GRCh38.p14\n#Uploaded_variation"
                                             "\tLocation\tAllele\tGene\n{0}\tG1\n{0}\tG2\n",
                                             row));
  };
  EXPECT_EQ(match_row("x\t1:100\tT"), "1");
  EXPECT_EQ(entry_count_, 1);
  EXPECT_EQ(assembly_.names, std::set<std::string>{"GRCh38"});
  EXPECT_EQ(match_row("x\t1:201-202\t-"), "2");
  EXPECT_EQ(match_row("x\t1:200-201\tAT"), "3");
  EXPECT_EQ(match_row("x\t1:300-301\tGT"), "4");
  EXPECT_EQ(match_row("x\t1:200-202\tG"), "7");
  EXPECT_EQ(match_row("1_201_-/AT\t1:200-201\tAT"), "3");
  EXPECT_EQ(match_row("1_201_AT/-/ATAT\t1:201-202\tATAT"), "3");
  EXPECT_EQ(match_row("1_300_AC/GT/GC\t1:300-301\tGC"), "5");
  EXPECT_EQ(match_row("1_100_C/T\t1:100\tT"), "");
  EXPECT_THAT(match_row("x\t1:401-500\tdeletion"), HasSubstr("--vcf"));
}

TEST_F(VariantFile, EffectAlleleMayBeEitherAllele) {
  EXPECT_EQ(match_rows("pgs.txt",
                       "#genome_build=GRCh37\n#HmPOS_build=GRCh38\n"
                       "rsID\tchr_name\tchr_position\teffect_allele\tother_allele\thm_chr\thm_pos\n"
                       "rs9\t1\t5\tA\tG\t1\t100\nrs5\t1\t300\tG\tA\t\t\nrs9\t1\t7\tT\t\t1\t100\n"),
            "0s 1");
  EXPECT_EQ(entry_count_, 3);
  EXPECT_EQ(assembly_.names, std::set<std::string>{"GRCh38"});
  EXPECT_EQ(match_rows("pgs.txt", "#genome_build=GRCh37\nrsID\teffect_allele\nrs1\tA\n"), "0s 1s");
  EXPECT_TRUE(assembly_.is_empty());
  EXPECT_EQ(match_rows("glm", "#CHROM\tPOS\tID\tREF\tALT\tA1\n1\t100\t.\tA\tT\tA\n"), "1s");
  EXPECT_EQ(match_rows("weights", "1:100:A:G A 0.5\nrs1 T 0.1\n"), "0s 1");
  EXPECT_EQ(match_rows("weights", "1:100:A:G C 0.5\n"), "");
  EXPECT_THAT(match_rows("glm", "CHROM POS REF ALT A1\n1 100 A G C\n"), HasSubstr("neither REF"));
}

TEST_F(VariantFile, ErrorsNameTheLineAndTheCause) {
  EXPECT_THAT(match_rows("a.txt", "chrom pos\n1 100\n"), HasSubstr("-R selects"));
  EXPECT_THAT(match_rows("a.txt", "1\t100\n"), HasSubstr("a.txt:1: without a header"));
  EXPECT_THAT(match_rows("a.txt", "chr,pos,ref,alt\n1,201,AT,-\n"), HasSubstr("preceding base"));
  EXPECT_THAT(match_rows("a.txt", "rs1\n.\n"), HasSubstr("a.txt:2: the ID \".\""));
  EXPECT_THAT(match_rows("a.txt", "ID\n"), HasSubstr("has no variant"));
}

// Regression test for H169. Each start of a query maps the list to that state's contigs.
TEST(VariantListContigs, DoNotDependOnEarlierStates) {
  const auto make_list = [] {
    VariantList list;
    for (const char* name : {"X:100:A:G", "23:200:A:G", "1:300:A:G", "rs1"})
      list.add_entry(list_identifier_patterns(name));
    return list;
  };
  using StoreNames = std::map<std::string, std::vector<std::string>>;
  const StoreNames human_names = {{"X", {"X", "XY"}}, {"23", {"X", "XY"}}, {"1", {"1"}}};
  const StoreNames other_names = {{"X", {"X"}}, {"23", {"23"}}, {"1", {}}};
  VariantList list = make_list();
  for (const StoreNames& names : {human_names, human_names, other_names, human_names}) {
    const auto list_store_names = [&](const std::string& contig) { return names.at(contig); };
    VariantList expected = make_list();
    expected.index_patterns(list_store_names);
    list.index_patterns(list_store_names);
    ASSERT_EQ(list.compute_digest(), expected.compute_digest());
    EXPECT_EQ(list.describe_entry(2), "1:300:A:G");
  }
}

}  // namespace
}  // namespace fidelis
