#include "formats/vcf/input/block_assembler.h"
#include "tests/unit/vcf_input/input_fixture.h"

namespace fidelis {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

/// `columns` are ALT, QUAL, FILTER, INFO, FORMAT and two samples, separated by spaces.
std::string make_vcf(const std::string& columns, std::string_view version = "4.2") {
  const std::string meta_lines = replace_all(std::string(kMetaLines), "4.2", version) +
                                 "##INFO=<ID=F,Number=.,Type=Float,Description=\"\">\n"
                                 "##INFO=<ID=S,Number=1,Type=String,Description=\"\">\n"
                                 "##FORMAT=<ID=F,Number=.,Type=Float,Description=\"\">\n"
                                 "##FORMAT=<ID=S,Number=1,Type=String,Description=\"\">\n";
  return make_header("A\tB", meta_lines) + "chr1\t100\t.\tA\t" + replace_all(columns, " ", "\t") +
         "\n";
}

TEST_F(InputTest, RefusesValuesThatWouldChange) {
  const std::pair<const char*, const char*> kCases[] = {
      {"G . . AC=1e3 GT 0 0", "INFO/AC \"1e3\" is not a 32-bit Integer"},
      {"G,T . . AC=1,2.5 GT 0 0", "INFO/AC \"1,2.5\""},
      {"G . . AC=2147483648 GT 0 0", "INFO/AC"},
      {"G . . AC=-2147483647 GT 0 0", "INFO/AC"},
      {"G . . END=1e3 GT 0 0", "INFO/END"},
      {"G . . F=12% GT 0 0", "INFO/F \"12%\" is not a 32-bit Float"},
      {"G . . F=-1e39 GT 0 0", "INFO/F"},
      {"G 1e39 . . GT 0 0", "QUAL"},
      {"G . . . GT:DP 0:1 0:3000000000", "FORMAT/DP \"3000000000\""},
      {"G . . . GT:DP 0:- 0:1", "FORMAT/DP \"-\""},
      {"G . . . GT:DP 0:1 0:1.5", "FORMAT/DP \"1.5\""},
      {"G . . . GT:F 0:1 0:1,2E40", "FORMAT/F \"1,2E40\""},
      {"\"G,T\" . . . GT 0 0", "ALT allele '\"G' contains a quote"},
      {"G,T . . \"AC=1,2\" GT 0 0", "invalid INFO name"},
      {"G . . . GT 0/1 0/2", "sample 2 calls allele 2, but ALT lists only 1"},
      {"G . . . GT 300 0/1", "sample 1 calls allele 300"},
      {"G . . . GT 0/4294967297 0/1", "GT \"0/4294967297\" has an index beyond ALT"},
      {"G . . . DP:GT 1:0 1:18446744073709551616|1", "has an index beyond ALT"},
      {"G . . . . . 0/1", "FORMAT names no key, but a sample has the value \"0/1\""},
      {"G . . . GT:F 0:1 0:0x10", "FORMAT/F \"0x10\""},
      {"G . . . GT:S 0:a\7b 0:c", "the byte 0x07"},
      {"G . . . GT 0/1 |0/1", "needs ##fileformat=VCFv4.4"}};
  for (const auto& [columns, message] : kCases) {
    EXPECT_THAT(get_outcome({make_vcf(columns)}), AllOf(HasSubstr("line 12: "), HasSubstr(message)))
        << columns;
  }
}

TEST_F(InputTest, AcceptsOtherSpellingsOfANumber) {
  EXPECT_EQ(get_outcome({make_vcf("G,T +1e1 . AC=+1,2.0;F=.5,.,1e-60 GT:F 0:1E2 0:inf")}),
            read_batch({make_vcf("G,T 10 . AC=1,2;F=0.5,.,0 GT:F 0:100 0:Inf")})
                ->reader->compute_content_digest()
                .format_hex());
}

TEST_F(InputTest, RefusesBcfThatVcfCannotRepresent) {
  const std::string bcf = convert_to_bcf(make_vcf("GGG . . S=iii;AC=1 GT:S 0:a 0:fff"), "wbu");
  for (const auto& [from, to, message] : std::vector<std::array<std::string, 3>>{
           {"iii", "i\ni", "INFO/S contains the delimiter '\\n'"},
           {"iii", "i;i", "%3B"},
           {"fff", "f\tf", "FORMAT/S"},
           {"fff", "f:f", "%3A"},
           {"GGG", "G,G", "ALT contains"},
           {"A,Type=Integer,Description=\"", "A,Type=Float,Description=\"  ",
            "INFO/AC holds Integer"},
           {"length=1000000,IDX=1", "x=00,IDX=02000000001", "IDX=2000000001"}}) {
    EXPECT_THAT(get_outcome({replace_all(bcf, from, to)}), HasSubstr(message));
  }
}

TEST_F(InputTest, TextThatEndsAnywhereInsideALineIsRefused) {
  for (const char* columns : {"G . . . GT 0/1 0/1/1", "G . . . GT:F 0/1:7 0/1:.,.5,35"}) {
    const std::string text = make_vcf(columns);
    for (size_t size = text.find("FORMAT\tA") + 8; size < text.size(); ++size) {
      const std::string start = text.substr(0, size);
      if (start.ends_with('\n')) continue;
      for (const std::string& content :
           {start, compress_text(start, "w"), compress_text(start, "wg")}) {
        ASSERT_THAT(get_outcome({content}), HasSubstr("has no newline")) << start;
      }
    }
  }
}

TEST_F(InputTest, EmptyNumbersAreMissing) {
  const std::pair<const char*, const char*> kCases[] = {
      {"G . . . GT:F:DP 0::1 1:2:", "G . . . GT:F:DP 0:.:1 1:2:."},
      {"G . . . GT:F 0:1,,2 1:1", "G . . . GT:F 0:1,.,2 1:1"},
      {"G . . . GT:F 0:,1 1:1", "G . . . GT:F 0:.,1 1:1"},
      {"G . . . GT:F 0:1, 1:1", "G . . . GT:F 0:1,. 1:1"},
      {"G . . . GT:F 0:1 1:", "G . . . GT:F 0:1 1:."},
      {"G . . . GT:S:F |0/1:a,,b: 1", "G . . . GT:S:F |0/1:a,,b:. 1"},
      {"G . . . F  1", "G . . . F . 1"},
      {"G . . F=1,,2;AC=,1 GT:DP 0:1,, 1", "G . . F=1,.,2;AC=.,1 GT:DP 0:1,.,. 1"}};
  for (const auto& [columns, expected] : kCases) {
    EXPECT_EQ(
        get_outcome({make_vcf(columns, "4.5")}),
        read_batch({make_vcf(expected, "4.5")})->reader->compute_content_digest().format_hex())
        << columns;
  }
}

TEST_F(InputTest, SpanFollowsEndSvlenAndLen) {
  const std::pair<const char*, int64_t> kCases[] = {
      {"<DEL> . . SVLEN=50 GT 0 0", 150},
      {"<DEL:ME> . . SVLEN=-50 GT 0 0", 150},
      {"<INS>,<CNV:TR>,<INV>,<DUP> . . SVLEN=900,70,.,60 GT 0 0", 170},
      {"<DUP> . . END=120;SVLEN=50 GT 0 0", 120},
      {"<DELTA>,ATT . . SVLEN=50,2 GT 0 0", 100},
      {"<*> . . . GT:LEN 0:300 0:.", 399},
      {"G,<NON_REF> . . END=105 GT:LEN 0:3 0:30", 129},
      {"<DEL>,<*> . . SVLEN=50,. GT:LEN 1:. 0:5", 150},
      {"<DEL>,<*> . . SVLEN=50,. GT:LEN 1:. 0:80", 179},
      {"G . . . GT:LEN 0:30 1:80", 129},
      {"G . . . GT:LEN 0/1:30 1:30", 100}};
  for (const auto& [columns, end] : kCases) {
    EXPECT_EQ(read_batch({make_vcf(columns, "4.5")})->blocks[0]->sites.get_end(0), end) << columns;
  }
}

TEST_F(InputTest, StoresOnlyPrefixesThatDifferFromTheImplicitPhase) {
  const auto plain = read_batch({make_vcf("G . . . GT |0|1 /0/1", "4.4")});
  EXPECT_THAT(copy_row(plain->blocks[0]->cells, 0, 0), ElementsAre(2, 5, 2, 4));
  EXPECT_FALSE(plain->reader->has_phase_prefixes());
  const auto prefixed = read_batch({make_vcf("G . . . GT /0|1 /1", "4.4")});
  EXPECT_THAT(copy_row(prefixed->blocks[0]->cells, 0, 0), ElementsAre(3, 5, 5, 0x81));
  EXPECT_TRUE(prefixed->reader->has_phase_prefixes());
}

TEST_F(InputTest, BcfPhaseBitsCountOnlyWhereTheirWriterDefinedThem) {
  const auto make_bcf = [&](std::string_view version, std::string_view codes) {
    std::string bcf = convert_to_bcf(make_vcf("G . . . GT 0|1 0|1", version), "wbu");
    return bcf.replace(bcf.size() - codes.size(), codes.size(), codes);
  };
  EXPECT_EQ(get_outcome({make_bcf("4.4", "\3\5\2\5")}),
            get_outcome({make_vcf("G . . . GT 0|1 /0|1", "4.4")}));
  EXPECT_TRUE(read_batch({make_bcf("4.4", "\3\5\2\5")})->reader->has_phase_prefixes());
  EXPECT_FALSE(read_batch({make_bcf("4.4", "\3\5\3\5")})->reader->has_phase_prefixes());
  EXPECT_FALSE(read_batch({make_bcf("4.4", "\2\5\2\5")})->reader->has_phase_prefixes());
  EXPECT_FALSE(read_batch({make_bcf("4.2", "\3\5\2\5")})->reader->has_phase_prefixes());
  EXPECT_THAT(get_outcome({make_bcf("4.2", "\3\5\3\5"),
                           replace_all(make_vcf("G . . . GT /1 0", "4.4"), "chr1\t", "chr2\t")}),
              HasSubstr("does not encode phases"));
}

TEST_F(InputTest, UndeclaredReservedKeysHaveTheirTypesIfTheValuesFit) {
  const auto batch = read_batch({make_vcf("G . . AF=0.5;DB;NS=many GT:AD:GL 0:1,2 0:.:-0.00,1")});
  EXPECT_THAT(
      batch->reader->get_header().format_text(),
      AllOf(HasSubstr("ID=AF,Number=A,Type=Float"), HasSubstr("ID=DB,Number=0,Type=Flag"),
            HasSubstr("ID=GL,Number=.,Type=String"), HasSubstr("ID=AD,Number=R,Type=Integer"),
            HasSubstr("ID=NS,Number=.,Type=String")));
}

TEST_F(InputTest, ReadsAndBlocksAreBoundedByTheirDecodedSize) {
  constexpr size_t kRecordBytes = size_t{200} * 1000;
  std::string names = "S0";
  std::string cells = std::string(999, 'x');
  for (int index = 1; index < 200; ++index) {
    names += fmt::format("\tS{}", index);
    cells += "\t.";
  }
  std::string text = make_header(names);
  for (int index = 1; index <= 40; ++index)
    text += fmt::format("chr1\t{}\t.\tA\tG\t.\t.\t.\tS\t{}\n", index, cells);
  ThreadPool thread_pool(2);
  auto reader = BatchReader::open_files({write_file(text)}, thread_pool).take_value();
  BlockAssembler assembler(32, 4 * kRecordBytes);
  size_t site_count = 0;
  for (bool has_more = true; has_more;) {
    const RecordBlocks records = reader->read_blocks(kRecordBytes).take_value();
    has_more = !records.empty();
    size_t read_bytes = 0;
    for (const auto& block : records) read_bytes += block->record_size_bytes;
    EXPECT_LE(read_bytes, 5 * kRecordBytes);
    for (const AssembledBlock& block : assembler.add_records(records)) {
      EXPECT_LE(block.get_memory_size(), 5 * kRecordBytes);
      site_count += block.site_count;
    }
  }
  EXPECT_EQ(site_count, 40);

  reader = BatchReader::open_files({write_file(text)}, thread_pool).take_value();
  reader->limit_line_expansion(kRecordBytes - 1);
  EXPECT_TRUE(reader->read_blocks(kRecordBytes).has_code(ErrorCode::kResourceExhausted));
}

}  // namespace
}  // namespace fidelis
