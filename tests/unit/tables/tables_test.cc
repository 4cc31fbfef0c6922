#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/random.h"
#include "formats/tables/gene_table.h"
#include "formats/tables/region_table.h"
#include "formats/tables/sample_table.h"
#include "formats/vcf/bgzf_compressor.h"

namespace fidelis {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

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

Result<std::vector<proto::Interval>> read_regions_file(
    const std::filesystem::path& path, RegionsFormat format = RegionsFormat::kDetected) {
  std::vector<proto::Interval> intervals;
  FIDELIS_TRY(visit_regions_file(
      path, format, [&](const proto::Interval& interval) { intervals.push_back(interval); }));
  return intervals;
}

std::string compress_text(std::string_view text) {
  OutputBuffer input;
  input.append_text(text);
  const OutputBuffer output = compress_bgzf(input, 1);
  return std::string(view_as_text(output.list_spans()[0]))
      .append(view_as_text(get_bgzf_eof_block()));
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

  /// Returns "NAMES/GROUPS/IGNORED NAMES".
  std::string read_samples(const std::string& name, std::string_view text,
                           SampleColumns columns = SampleColumns::kName) const {
    const auto table = read_sample_table(write_text(name, text), columns);
    if (!table) return "error: " + table.get_error().message;
    return fmt::format("{}/{}/{}", fmt::join(table->names, "|"), fmt::join(table->groups, "|"),
                       fmt::join(table->ignored_names, "|"));
  }

  std::string read_genes(std::string_view text, const std::string& file_name = "genes") const {
    const auto table = read_gene_file(write_text(file_name, text));
    if (!table) return "error: " + table.get_error().message;
    std::string result;
    for (const proto::Gene& gene : table->request.genes()) {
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
  EXPECT_EQ(read_regions("a.tsv", "1\t10\t20\n2\t5\n4:8-9\n"), "1[9,20)2[4,5)4[7,9)");
  EXPECT_EQ(read_regions("a.tsv", "3\t7\trs1\n3\t9\t.\n"), "3[6,7)3[8,9)");
  EXPECT_EQ(read_regions("a.txt", "\"chr\" \"pos\"\n\"X\"  5\n"), "X[4,5)");
  EXPECT_EQ(read_regions("a.vcf", "#CHROM\tPOS\tID\n1\t10\t999\n"), "1[9,10)");
}

TEST_F(SelectionFile, CsvHasCommasOrSemicolons) {
  EXPECT_EQ(read_regions("a.csv", "1,10,20\n,,\n2,\"1,000\",2000,\"a;b\"\n3:5-6\n"),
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
}

TEST_F(SelectionFile, IncompleteCompressedTableIsRefused) {
  const std::string compressed = compress_text("A\nB\n");
  EXPECT_EQ(read_samples("a.gz", compressed + compress_text("C")), "A|B|C//");
  EXPECT_THAT(read_samples("a.gz", compressed + "C\n"), StartsWith("error: "));
  const std::string empty_gzip("\x1f\x8b\x08\0\0\0\0\0\0\x03\x03\0\0\0\0\0\0\0\0\0", 20);
  EXPECT_EQ(read_samples("a.gz", empty_gzip + compressed), "A|B//");
  EXPECT_THAT(read_samples("a.gz", empty_gzip + "C\n"), HasSubstr("damaged"));
  for (size_t size = 2; size < compressed.size(); ++size) {
    for (const std::string& start : {std::string(), empty_gzip}) {
      EXPECT_THAT(read_samples("a.gz", start + compressed.substr(0, size)),
                  HasSubstr("a.gz: input is truncated"))
          << size;
    }
  }
}

TEST_F(SelectionFile, TableTruncatedInItsFirstColumnIsRefused) {
  EXPECT_THAT(read_samples("a.csv", "sample,date\nS1"),
              HasSubstr("a.csv:2: the file may be trunc"));
  EXPECT_THAT(read_samples("a.tsv", "S23\tx\r\n\r\nS1"),
              HasSubstr("a.tsv:3: the file may be trunc"));
  EXPECT_THAT(read_regions("a.tsv", "chr2\t1\t5\nchr1"), HasSubstr("may be truncated"));
  EXPECT_EQ(read_samples("a.csv", "sample,date\nS1\r"), "S1//sample|date");
  EXPECT_EQ(read_samples("a.csv", "sample,date\nS1\nS2,x"), "S1|S2//sample|date");
  EXPECT_THAT(read_samples("a.txt", "S23\t\nS1"), HasSubstr("may be truncated"));
  EXPECT_THAT(read_samples("a.csv", "A,\nB"), HasSubstr("may be truncated"));
  EXPECT_THAT(read_samples("a.csv", "A,x,y\nB,x"), HasSubstr("may be truncated"));
  EXPECT_THAT(read_regions("a.tsv", "1\t10\t20\n1\t3"), HasSubstr("may be truncated"));
  EXPECT_EQ(read_regions("a.bed", "1 10 20 two words\n1 30 40 word"), "1[10,20)1[30,40)");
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

TEST(Regions, DigitGroupThatNamesAContigIsAmbiguous) {
  const std::string contig_names[] = {"1", "123"};
  EXPECT_TRUE(needs_contig_names("1:100,123"));
  EXPECT_FALSE(needs_contig_names("1:100,123-200,000"));
  EXPECT_THAT(format_result(parse_regions("1:100,123", contig_names)), HasSubstr("ambiguous"));
  EXPECT_EQ(format_result(parse_regions("1:100,124", contig_names)), "1[100123,100124)");
}

TEST_F(SelectionFile, EverySpellingOfARegionTableHasTheSameRegions) {
  for (const char* text :
       {"1,1000,2000\n", "1, 1000, 2000\n", "1 1,000 2,000\n", "1:1,000-2,000\t\n",
        "gene,End,chrom,start\n\"a \"\"b\"\", c\",2000,1,1000\n",
        "sep=;\nPanel 7, version 2;;\n;;\nchrom;start;end\n1;1000;2000\n",
        "Chromosome/scaffold name\tGene start (bp)\tGene end (bp)\n1\t1000\t2000\n",
        "region,gene\n1:1000-2000,A\n", ",chrom,start,end\n0,1,1000,2000\n",
        "\"chrom\" \"start\" \"end\"\n\"7\" \"1\" 1000 2000\n",
        "#end\tchrom\tstart\n2000\t1\t1000\n", "# end and start on chrom\n1 1000 2000\n",
        "chrom,start,end\n1,1000,2000,,\nchrom,start,end\n", "1\t1000\t2000\tregion\n",
        "track name=a\n1\t999\t2000\n", "#bin\tchrom\tchromStart\tchromEnd\n5\t1\t999\t2000\n"}) {
    EXPECT_EQ(read_regions("a.txt", text), "1[999,2000)") << text;
  }
  EXPECT_EQ(read_regions("a.tsv", "chrom\tpos\tcount\n1\t10\t50\n"), "1[9,10)");
  EXPECT_EQ(read_regions("a", "##fileformat=VCFv4.2\n#CHROM\tPOS\tEND\n1\t10\t50\n"), "1[9,10)");
  EXPECT_EQ(
      format_result(read_regions_file(write_text("a", "1 5 9\n"), RegionsFormat::kUsuallyBed)),
      "1[5,9)");
}

TEST_F(SelectionFile, AmbiguousRegionRowsAreRefusedWithLineAndCause) {
  const std::pair<const char*, const char*> kCases[] = {
      {"chrom\tpos\n1\t\n", ":2: position \"\""},
      {"1\t5\n2\t\n", ":2: position \"\""},
      {"1\t5\t9\n\t5\t9\n", ":2: the contig name is empty"},
      {"chrom\tstart\tend\n1\t5\n", ":2: position \"\""},
      {"1\t5\tNA\n", ":1: position \"NA\""},
      {"1\t5\t#REF!\n", ":1: position \"#REF!\""},
      {"1\t5\t9\n#N/A\t#N/A\t#N/A\n", ":2: position \"#N/A\""},
      {"1\t5\t9\n1\t20\t\n", ":2: column 3 is \"\" here, but END"},
      {"1\t5\t9\n1\t20\tTBD\n", ":2: column 3 is \"TBD\" here, but END"},
      {"1,5,9\n#DIV/0!,,\n", ":2: position \"\""},
      {"chrom,pos\n1,1,000\n", ":2: the row has 3 columns, but the header names 2"},
      {"chrom start end\n1 2 50 90\n", ":2: the row has 4 columns"},
      {"chrom,start,last\n1,5,9\n", ":2: the header has no column \"end\""},
      {"chrom,pos,bp\n1,5,9\n", ":2: the header is ambiguous: columns 2 and 3"},
      {"1,5,\"9\n", ":1: a quote is not closed"},
      {"1,5,9\nchrom,start,end\n", ":2: position \"start\""},
      {"My panel\n1\t5\t9\n", "a title needs a leading #"}};
  for (const auto& [text, message] : kCases)
    EXPECT_THAT(read_regions("a.txt", text), HasSubstr(message)) << text;
}

TEST_F(SelectionFile, EverySpellingOfASampleTableHasTheSameSamples) {
  for (const char* text :
       {"B\nA\n", "\"B\"\n\"A\"\n", "Sample ID\nB\nA\n", "B\tcase\nA\tcontrol\n",
        "Cohort of May\n\nage;sample_id\n3;B\n4;A\n", ",id,sample\n0,7,B\n1,8,A\n",
        "#FID IID\n0 B\n0 A\n", "\"sample\"\n\"1\" \"B\"\n\"2\" \"A\"\n"}) {
    EXPECT_THAT(read_samples("a.txt", text), StartsWith("B|A//")) << text;
  }
  EXPECT_THAT(read_samples("a.csv", "sample,age\nB,3\n,4\n"),
              HasSubstr(":3: column 1, the sample, is empty"));
}

TEST_F(SelectionFile, SampleNamesKeepTheirPunctuation) {
  EXPECT_EQ(read_samples("a.txt", "#7\nA,B\nC D\n007\n"), "#7|A,B|C D|007//");
  EXPECT_EQ(read_samples("a.csv", "\"A,B\"\nC D\n"), "A,B|C D//");
}

TEST_F(SelectionFile, TextThatIsNotTakenForASampleIsReported) {
  EXPECT_EQ(read_samples("a.txt", "A\nID\nB\n"), "B//A|ID");
  EXPECT_EQ(read_samples("a.csv", "A,A\nB,C\n"), "A|B//C");
}

TEST_F(SelectionFile, GroupsAreNamedOrTheOtherColumn) {
  for (const char* text : {"A x\nB y\n", "A,x\nB,y\n", "status\tsample\nx\tA\ny\tB\n",
                           "age,group,sample\n1,x,A\n2,y,B\n"}) {
    EXPECT_THAT(read_samples("a", text, SampleColumns::kNameAndGroup), StartsWith("A|B/x|y/"))
        << text;
  }
  EXPECT_THAT(read_samples("a", "A\tx\nB\n", SampleColumns::kNameAndGroup),
              HasSubstr(":2: column 2, the group, is empty"));
}

TEST_F(SelectionFile, GeneTablesHaveTheCoordinatesOfRegionTables) {
  EXPECT_EQ(read_genes("gene_id,chrom,start,end,gene\nG,1,5,9,A\n", "a.csv"), "A G 1[4,9)");
  EXPECT_EQ(read_genes("chrom start end name\n1 5 9 A\n", "a.bed"), "A 1[5,9)");
  EXPECT_THAT(read_genes("1\t5\t9\tA\n", "a.tsv"), HasSubstr(":1: the coordinates are ambiguous"));
  EXPECT_EQ(read_genes("1\ts\tgene\t5\t9\t.\t+\t.\t\"gene_id \"\"G\"\"; gene_name \"\"A\"\";\"\n"),
            "A G 1[4,9)");
}

TEST_F(SelectionFile, SampleRowsThatMayBeShiftedAreRefused) {
  for (const char* text :
       {"\"sample\" \"twin\" \"time\"\n\"A\" \"B\" 2026-03-02 09:15:00\n",
        "\"site\" \"sample\" \"twin\" \"time\"\n\"1\" \"A\" \"B\" 2026-03-02 09:15:00\n",
        "\"sample\" \"twin\"\n\"1\" \"A\" \"B\"\n\"C\" \"D\"\n", "FID IID PAT\nF A B\nC D\n",
        "site,sample,twin\nx,A,B\nC,D\n"}) {
    EXPECT_THAT(read_samples("a.txt", text), HasSubstr("the row has")) << text;
  }
  EXPECT_THAT(read_samples("a.csv", "sample,note\nA,x\nB\n"), StartsWith("A|B//"));
  EXPECT_THAT(read_samples("a.txt", "\"sample\" \"day\" \"x\"\n\"1\" \"A\" 2026-03-02 NA\n"),
              StartsWith("A//"));
}

TEST_F(SelectionFile, SamplesOfAnotherReadingAreReported) {
  EXPECT_EQ(read_samples("a.txt", "\"sample\"\t\"twin\"\n\"A\"\t\"B\"\t5\n"), "B//sample|twin|A");
  EXPECT_EQ(read_samples("a.txt", "\"x\" \"id\"\n\"1\" \"A\" \"B\"\n"), "B//x|id|A");
  EXPECT_EQ(read_samples("a.txt", "\"sample\"\n\"A\" \"A\"\n"), "A//sample");
  EXPECT_EQ(read_samples("a.csv", "Samples,\n1,A\n"), "1//Samples|A");
}

TEST_F(SelectionFile, NoPartOfAGroupIsDropped) {
  const auto read_groups = [&](const char* text) {
    return read_samples("a", text, SampleColumns::kNameAndGroup);
  };
  for (const char* text : {"A Type 1\n", "A\tEUR\tcase\n", "A A 1\n", "A,x\nB,x,,y\n",
                           "sample group age\nA x 5\nB 6\n"}) {
    EXPECT_THAT(read_groups(text), HasSubstr("the row has")) << text;
  }
  EXPECT_THAT(read_groups("sample,group\nA,#N/A\n"), HasSubstr("spreadsheet error"));
  for (const char* text : {"A \"Type 1\"\n", "A,Type 1,,\n", "A\tType 1\t\n"}) {
    EXPECT_EQ(read_groups(text), "A/Type 1/") << text;
  }
}

TEST_F(SelectionFile, RegionRowsWithTwoReadingsAreRefused) {
  const std::pair<const char*, const char*> kCases[] = {
      {"Regions,,\nchr1,100,200\n", "may be its position"},
      {"Locus, hg38\nchr1,100\n", "may be its position"},
      {"Regions\nchr1\t100\t200\n", "the row has 3 columns"},
      {"Chromosome\nchr1 100 200\n", "the row has 3 columns"},
      {"name chrom start end\nexon 2 1 100 200\n", "the row has 5 columns"},
      {"#name chrom start end\nexon 2 1 100 200\n", "the row has 5 columns"},
      {"name chrom start end depth\n1 2 100 200\n", "the row has 4 columns"},
      {"chrom pos\nchr1 100 200\n", "the row has 3 columns"},
      {"chrom start end\nchr1 43 100 000 43 200 000\n", "the row has 7 columns"},
      {"region\n1:100 - 200\n", "the row has 3 columns"},
      {"region\n1:100-120; 1:140-200\n", "the row has 2 columns"},
      {"1 100 - 200\n", "position \"-\""},
      {"1 100 to 200\n", "position \"to\""},
      {"17,43,100,000,43,200,000\n", "thousands"},
      {"1,1,500,2,500\n", "thousands"},
      {"# chrom pos depth\n1 100 1000\n", "is its header"},
      {"# chrom start length\n1 100 1000\n", "is its header"},
      {"# Columns: chrom pos depth\n1\t100\t1000\n", "is its header"}};
  for (const auto& [text, message] : kCases)
    EXPECT_THAT(read_regions("a.txt", text), HasSubstr(message)) << text;
}

TEST_F(SelectionFile, EachHeaderOfARegionTableApplies) {
  for (const char* text :
       {"# chrom,pos,depth\n1,100,1000\n", "# [1]CHROM\t[2]POS\t[3]AN\n1\t100\t5008\n",
        "#[1]CHROM [2]POS [3]AN\n1 100 5008\n", "Regions,,\nchrom,pos,depth\n1,100,1000\n",
        "# chrom pos\n1 100\n", "# chrom pos of my hits\n1 100\n", "#chrom\tpos\n1\t100\t-\tA\n",
        "chrom\tpos\tnote\n1\t100\n", "sep=|\nchrom|pos|depth\n1|100|1000\n", "sep=|\n1|100\n"}) {
    EXPECT_EQ(read_regions("a.txt", text), "1[99,100)") << text;
  }
  EXPECT_EQ(
      read_regions("a.tsv", "#chrom\tpos\n1\t5\n#chrom\tstart\tend\n1\t7\t9\n#pos\tchrom\n1\t2\n"),
      "1[4,5)1[6,9)2[0,1)");
}

TEST_F(SelectionFile, ArgumentThatExpectsBedNeverMisreadsATable) {
  const auto read_callable = [&](const char* name, const char* text) {
    return format_result(read_regions_file(write_text(name, text), RegionsFormat::kUsuallyBed));
  };
  EXPECT_EQ(read_callable("a.tab", "#chrom\tstart\tend\n1\t5\t9\n"), "1[4,9)");
  EXPECT_EQ(read_callable("a", "chrom,start,end\n1,5,9\n"), "1[4,9)");
  EXPECT_EQ(read_callable("a.list", "1:5-9\n"), "1[4,9)");
  EXPECT_THAT(read_callable("a.tab", "1\t5\t9\n"), HasSubstr("ambiguous"));
  for (const char* name : {"a", "a.bed3", "a.bed.sorted"}) {
    EXPECT_THAT(read_callable(name, "#chrom\tstart\tend\n1\t5\t9\n"), HasSubstr("ambiguous"));
  }
  EXPECT_EQ(read_genes("#chrom\tstart\tend\tgene\n1\t5\t9\tA\n", "a.tab"), "A 1[4,9)");
}

TEST_F(SelectionFile, SentenceWithColumnNamesChangesNoRegion) {
  for (const std::string comment :
       {"#chr position ranges of the second panel", "#chr position ranges"}) {
    EXPECT_THAT(read_regions("a.txt", "1\t5\t9\n" + comment + "\n2\t5\t9\n"),
                HasSubstr("is its header"));
  }
  for (const std::string comment :
       {"## start of chromosome 2", "# sorted by chromosome position"}) {
    EXPECT_EQ(read_regions("a.bed", "1\t5\t9\ta\n" + comment + "\n2\t5\t9\tb\n"), "1[5,9)2[5,9)");
  }
}

TEST_F(SelectionFile, EmptyLastColumnDoesNotHideRowNames) {
  EXPECT_THAT(read_samples("a.csv", "\"id\",\"x\"\n\"1\",\"7\",\"\"\n"),
              HasSubstr("the row has 3"));
  EXPECT_EQ(read_samples("a.csv", "\"id\",\"x\"\n\"1\",\"7\",\n"), "1//id|x|7");
}

TEST_F(SelectionFile, RefSeqLengthsHaveTheNamesOfTheirChromosomes) {
  const std::string features =
      "NC_02.1\tr\tgene\t5\t6\t.\t+\t.\tgene=B\n"
      "NC_02.1\tr\tregion\t1\t99\t.\t+\t.\tName=2;genome=chromosome\n";
  for (const char* comment : {"", "##sequence-region NC_02.1 1 99\n"}) {
    EXPECT_EQ(read_genes(comment + features), "B 2[4,6)");
    EXPECT_THAT(read_gene_file(write_text("a.gff", comment + features))->assembly.contig_lengths,
                testing::ElementsAre(testing::Pair("2", 99)));
  }
}

TEST_F(SelectionFile, RangesOfAFileWithoutAKnownSuffixNeedAFormat) {
  for (const char* name : {"a", "a.bed.txt", "a.bed.sorted", "a.narrowPeak"}) {
    for (const std::string header : {"", "#chrom\tstart\tend\n", "chrom\tstart\tend\n"}) {
      const std::filesystem::path path = write_text(name, header + "1\t5\t9\n");
      EXPECT_THAT(format_result(read_regions_file(path)), HasSubstr("--regions-format")) << name;
      EXPECT_EQ(format_result(read_regions_file(path, RegionsFormat::kBed)), "1[5,9)");
      EXPECT_EQ(format_result(read_regions_file(path, RegionsFormat::kTable)), "1[4,9)");
    }
  }
  for (const char* text : {"1\t5\n", "1\t5\trs1\n", "1:5\n", "chr\tpos\tn\n1\t5\t9\n"})
    EXPECT_EQ(read_regions("a", text), "1[4,5)") << text;
  const auto read_as_table = [&](const char* text) {
    return format_result(read_regions_file(write_text("a.bed", text), RegionsFormat::kTable));
  };
  EXPECT_EQ(read_as_table("1\t5\t9\n"), "1[4,9)");
  EXPECT_THAT(read_as_table("track name=a\n1\t5\t9\n"), HasSubstr("marks the file as BED"));
}

TEST_F(SelectionFile, RangesThatCannotBeBedNeedNoFormat) {
  EXPECT_EQ(read_regions("a", "chrom,start,end\n1,5,9\n"), "1[4,9)");
  EXPECT_EQ(read_regions("a", "1;5;9\n"), "1[4,9)");
  EXPECT_EQ(read_regions("a.list", "chrom\tstart\tend\n1\t5\t9\n"), "1[4,9)");
  EXPECT_THAT(read_regions("a.bed.csv", "1,5,9\n"), HasSubstr("--regions-format"));
}

TEST_F(SelectionFile, ContigBesideOtherColumnsIsNotSelectedWhole) {
  for (const char* text : {"Region,Gene,Start (hg38)\nchr1,A,200\n",
                           "Region,Gene,Offset\nchr1,A,200\n", "Locus\tRange\nchr1\t100-200\n"}) {
    EXPECT_THAT(read_regions("a.csv", text), StartsWith("error: ")) << text;
  }
  EXPECT_EQ(read_regions("a.csv", "Region,Gene\nchr1:1-,A\n"), "chr1[0,end)");
  EXPECT_EQ(read_regions("a.csv", "Chr,Pos,End (hg38)\n1,5,9\n"), "1[4,9)");
}

TEST_F(SelectionFile, StatedAssemblyIsReported) {
  const std::tuple<const char*, const char*, const char*> kCases[] = {
      {"a.bed", "track name=a db=hg19\n1\t5\t9\n", "GRCh37"},
      {"a.bed", "# hg19 lifted to hg38\n1\t5\t9\n", "GRCh38"},
      {"a.bed", "# lifted from hg19\n1\t5\t9\n", ""},
      {"a.bed", "# HG1901 and HG385\n1\t5\t9\thg19\n", ""},
      {"a.bed", "# converted from hg19\n1\t5\t9\n", ""},
      {"a.bed", "# hg19 -> hg38\n1\t5\t9\n", "GRCh38"},
      {"a.bed", "# liftOver a.hg19.bed hg19ToHg38.over.chain\n1\t5\t9\n", "GRCh38"},
      {"a.hg38ToHg19.bed", "1\t5\t9\n", "GRCh37"},
      {"a.csv", "chr,hg19Pos\n1,5\n", "GRCh37"},
      {"a.csv", "Chr,Pos (GRCh 37)\n1,5\n", "GRCh37"},
      {"a.csv", "chr,pos,SNHG19,TIMM10\n1,5,0,0\n", ""},
      {"a_b37.bed", "1\t5\t9\n", "GRCh37"},
      {"a_b37.bed", "# GRCh38.p14\n1\t5\t9\n", "GRCh38"},
      {"a.csv", "Chr,Position (hg19)\n1,5\n", "GRCh37"},
      {"a.csv", "Hits on T2T-CHM13v2.0\nchr,pos\n1,5\n", "T2T-CHM13"},
      {"a.csv", "chr,pos,build\n1,5,37\n1,6,GRCh38\n", "GRCh37 GRCh38"},
      {"a", "##fileformat=VCFv4.2\n##reference=/hs37d5.fa\n##note=hg38\n1\t5\n", "GRCh37"}};
  for (const auto& [name, text, expected] : kCases) {
    const auto assembly =
        visit_regions_file(write_text(name, text), RegionsFormat::kDetected, [](const auto&) {});
    EXPECT_EQ(fmt::to_string(fmt::join(assembly->names, " ")), expected) << text;
  }
}

TEST_F(SelectionFile, DistantCopiesOfAGtfGeneAreSeparate) {
  const auto make_line = [](const char* type, int start, int end, const char* transcript_id) {
    return fmt::format("1\tu\t{}\t{}\t{}\t.\t+\t.\tgene_id \"G\"; transcript_id \"{}\";\n", type,
                       start, end, transcript_id);
  };
  const std::string exon = make_line("exon", 1, 9, "A");
  EXPECT_EQ(read_genes(exon + make_line("exon", 90001, 90009, "B")), "G 1[0,9)G 1[90000,90009)");
  EXPECT_EQ(read_genes(exon + make_line("exon", 90001, 90009, "A")), "G 1[0,90009)");
  EXPECT_EQ(read_genes(exon + make_line("exon", 901, 909, "B")), "G 1[0,909)");
  EXPECT_EQ(read_genes(exon + make_line("exon", 9000001, 9000009, "A")),
            "G 1[0,9)G 1[9000000,9000009)");
  EXPECT_EQ(
      read_genes(make_line("transcript", 1, 9, "A") + exon +
                 make_line("transcript", 90001, 90009, "A") + make_line("exon", 90001, 90009, "A")),
      "G 1[0,9)G 1[90000,90009)");
  EXPECT_EQ(
      read_genes(make_line("gene", 1, 90009, "") + exon + make_line("exon", 90001, 90009, "B")),
      "G 1[0,90009)");
}

}  // namespace
}  // namespace fidelis
