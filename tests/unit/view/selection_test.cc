#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/random.h"
#include "formats/vcf/bgzf_compressor.h"
#include "query/selection/gene_import.h"
#include "query/selection/regions.h"

namespace fidelis {
namespace {

using testing::HasSubstr;

std::string format_interval(const proto::Interval& interval) {
  return fmt::format("{}[{},{})", interval.contig(), interval.start(),
                     interval.end() == kUnboundedEnd ? "end" : std::to_string(interval.end()));
}

std::string format_result(const Result<std::vector<proto::Interval>>& intervals) {
  if (!intervals) return "error: " + intervals.get_error().message;
  std::string text;
  for (const proto::Interval& interval : *intervals) text += format_interval(interval);
  return text;
}

std::string compress_text(std::string_view text) {
  OutputBuffer input;
  input.append_text(text);
  const OutputBuffer output = compress_bgzf(input, 1);
  return std::string(view_as_text(output.list_segments()[0]));
}

class SelectionFile : public testing::Test {
 protected:
  SelectionFile() { std::filesystem::create_directory(directory_); }
  ~SelectionFile() override { std::filesystem::remove_all(directory_); }

  std::filesystem::path write_text(const std::string& name, std::string_view text) const {
    std::ofstream(directory_ / name) << text;
    return directory_ / name;
  }

  std::string read_regions(const std::string& name, std::string_view text) const {
    return format_result(read_regions_file(write_text(name, text)));
  }

  std::string read_genes(std::string_view text) const {
    const auto request = read_gene_file(write_text("genes", text));
    if (!request) return "error: " + request.get_error().message;
    std::string result;
    for (const proto::Gene& gene : request->genes()) {
      for (const std::string& name : gene.names()) result += name + " ";
      result += format_interval(gene.interval());
    }
    return result;
  }

 private:
  const std::filesystem::path directory_ =
      testing::TempDir() + "selection-" + std::to_string(generate_random_id());
};

TEST(Regions, PositionsAsTyped) {
  for (const char* text : {"43200000", "43,200,000", "43.2M", "43.2 Mb", "43,200kb", "4.32e7",
                           "4.32E+07", "0.0432G", " 43200000 ", "43200000.0"}) {
    EXPECT_EQ(*parse_position(text), 43200000) << text;
  }
  for (const char* text : {"", "M", "43.200", "43.200.000", "43,20,000", "4320,000", "1.2345k",
                           "43200.5", "-5", "12x", "1e99", "99999999999999999999"}) {
    EXPECT_FALSE(parse_position(text)) << text;
  }
}

TEST(Regions, ListsAsTyped) {
  const std::pair<const char*, const char*> kCases[] = {
      {"chr17", "chr17[0,end)"},
      {"chr17:100", "chr17[99,100)"},
      {"chr17:100-,X:-7", "chr17[99,end)X[0,7)"},
      {"17:43,000,001-43,200,000,1,2:5", "17[43000000,43200000)1[0,end)2[4,5)"},
      {"1:100,123:5", "1[99,100)123[4,5)"},
      {"1:100, 123", "1[99,100)123[0,end)"},
      {"1,234", "1[0,end)234[0,end)"},
      {" 1 : 1k – 2k ,", "1[999,2000)"},
      {"1:0..9", "1[0,9)"},
      {"{A:1},{A:1}:5,A:1:5", "A:1[0,end)A:1[4,5)A:1[4,5)"}};
  for (const auto& [text, expected] : kCases)
    EXPECT_EQ(format_result(parse_regions(text)), expected);
  for (const char* text : {"", " , ", ":5", "1:", "1:-", "1:9-3", "1:43.0-43.2M", "1:1-2-3"}) {
    EXPECT_FALSE(parse_regions(text)) << text;
  }
}

TEST_F(SelectionFile, SuffixSelectsTheCoordinates) {
  EXPECT_EQ(read_regions("a.bed", "1\t10\t20\n1\t30\t30\n"), "1[10,20)");
  EXPECT_EQ(read_regions("a.BED.gz", compress_text("1 10 20 name")), "1[10,20)");
  EXPECT_EQ(read_regions("a.tsv", "1\t10\t20\n2\t5\n3\t7\trs1\n4:8-9\n"),
            "1[9,20)2[4,5)3[6,7)4[7,9)");
  EXPECT_EQ(read_regions("a.txt", "\"chr\" \"pos\"\n\"X\"  5\n"), "X[4,5)");
  EXPECT_EQ(read_regions("a.vcf", "#CHROM\tPOS\tID\n1\t10\t999\n"), "1[9,10)");
}

TEST_F(SelectionFile, CsvHasCommasOrSemicolons) {
  EXPECT_EQ(read_regions("a.csv", "chr,start,end\n1,10,20\n,,\n2,\"1,000\",2000,\"a;b\"\n3:5-6\n"),
            "1[9,20)2[999,2000)3[4,6)");
  EXPECT_EQ(read_regions("a.csv", "1;1,000;2,000\n2;5\n"), "1[999,2000)2[4,5)");
}

TEST_F(SelectionFile, HeadersAndLineEndsAreSkipped) {
  EXPECT_EQ(read_regions("a.bed",
                         "\xef\xbb\xbftrack name=x\r\nchrom\tStart\tEnd\r\n\r\n1\t1\t2 \r2\t3\t4"),
            "1[1,2)2[3,4)");
}

TEST_F(SelectionFile, InvalidContentIsRefusedWithItsLine) {
  EXPECT_THAT(read_regions("a.bed", "1\t1\t2\r\n\r\n1\tx\t2\r\n"),
              HasSubstr("a.bed:3: position \"x\""));
  EXPECT_THAT(read_regions("a.tsv", "1\t\t300\n"), HasSubstr("position \"\""));
  EXPECT_THAT(read_regions("a.bed", "# nothing\n"), HasSubstr("no non-empty region"));
  EXPECT_THAT(read_regions("a.bed", std::string("\xff\xfe\x31\0\n\0", 6)), HasSubstr("UTF-16"));
  const std::string compressed = compress_text("1\t1\t2\n");
  EXPECT_THAT(read_regions("a.bed.gz", compressed.substr(0, compressed.size() - 6)),
              HasSubstr("unexpected end of file"));
}

TEST_F(SelectionFile, Gff3GenesHaveTheirSymbolsAndIdentifiers) {
  EXPECT_EQ(read_genes("##gff-version 3\n"
                       "17\te\tgene\t11\t90\t.\t-\t.\tID=gene:ENSG1;Name=A;gene_id=ENSG1.5\n"
                       "17\te\tmRNA\t11\t50\t.\t-\t.\tID=transcript:T;Name=A-201\n"
                       "NC_02.1\tr\tregion\t1\t99\t.\t+\t.\tName=2;genome=chromosome\n"
                       "NC_02.1\tr\tpseudogene\t5\t6\t.\t+\t.\tgene_synonym=C;gene=B\n"
                       "##FASTA\n>17\nACGT\n"),
            "A ENSG1.5 ENSG1 17[10,90)B 2[4,6)");
}

TEST_F(SelectionFile, GtfGenesSpanTheirFeaturesOnEachContig) {
  EXPECT_EQ(read_genes("X\tu\texon\t50\t60\t.\t+\t.\tgene_id \"G\"; gene_name \"A\";\n"
                       "X\tu\texon\t11\t20\t.\t+\t.\tgene_id \"G\"; gene_name \"A\";\n"
                       "Y\tu\texon\t1\t2\t.\t+\t.\tgene_id \"G\"; gene_name \"A\";\n"),
            "A G X[10,60)A G Y[0,2)");
}

TEST_F(SelectionFile, BedGenesNeedNames) {
  EXPECT_EQ(read_genes("1\t5\t9\t7\t0\t+\t5\t9\t0\t1\t4,\t0,\n"), "7 1[5,9)");
  EXPECT_THAT(read_genes("1\t5\t9\n"), HasSubstr("NAME"));
  EXPECT_THAT(read_genes("##gff-version 3\n"), HasSubstr("has no gene"));
}

}  // namespace
}  // namespace fidelis
