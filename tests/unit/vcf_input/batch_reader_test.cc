#include "codec/site_chunk.h"
#include "codec/typed_value.h"
#include "formats/vcf/input/block_assembler.h"
#include "tests/unit/vcf_input/input_fixture.h"

namespace fidelis {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

TEST_F(InputTest, DecodesSitesAndCells) {
  const std::string meta_lines =
      std::string(kMetaLines) + "##INFO=<ID=SVLEN,Number=.,Type=Integer,Description=\"Length\">\n";
  const ReadBatch batch =
      read_batch({make_header("A\tB", meta_lines) +
                  "chr2\t100\tv1\tAC\t<DEL>\t.\t.\tAC=1;END=600;SVLEN=-500\tDP:GT\t300:1\t.:0|1\n"})
          .take_value();
  ASSERT_EQ(batch.blocks.size(), 1);
  const auto& [sites, cells] = std::tie(batch.blocks[0]->sites, batch.blocks[0]->cells);
  EXPECT_EQ(sites.contig_index, 1);
  EXPECT_THAT(sites.positions, ElementsAre(99));
  EXPECT_EQ(sites.get_end(0), 600);
  EXPECT_EQ(view_as_text(sites.alleles.get_value(0)),
            "\x27"
            "AC\x57<DEL>");
  EXPECT_EQ(load_unaligned<int32_t>(sites.sv_lengths.get_value(0).data()), -500);
  EXPECT_THAT(sites.info.pair_counts, ElementsAre(3));
  EXPECT_THAT(sites.structural_info.pair_counts, ElementsAre(2));
  EXPECT_THAT(sites.get_format(0), ElementsAre(RecordField{1, {ValueType::kInt16, 1}},
                                               RecordField{0, {ValueType::kInt8, 2}}));
  EXPECT_THAT(copy_row(cells, 0, 0), ElementsAre(4, 0x81, 2, 5));
  EXPECT_THAT(copy_row(cells, 1, 0), ElementsAre(44, 1, 0, 0x80));
}

TEST_F(InputTest, EveryEncodingOfAFileHasTheSameContent) {
  const std::string text = make_long_vcf();
  const std::string expected = read_batch({text})->reader->compute_content_digest().format_hex();
  const std::string_view first_half = std::string_view(text).substr(0, 70001);
  const std::string_view second_half = std::string_view(text).substr(70001);
  for (const std::string& content :
       {text, compress_text(text, "w"), compress_text(text, "wg"), convert_to_bcf(text),
        convert_to_bcf(text, "wbu"), "\xef\xbb\xbf" + replace_all(text, "\n", "\r\n"),
        replace_all(text, "\n", " \t\n\n"),
        compress_text(first_half, "w") + compress_text(second_half, "w"),
        compress_text(first_half, "wg") + compress_text(second_half, "wg")}) {
    EXPECT_EQ(get_outcome({content}), expected);
    EXPECT_EQ(get_outcome({content}, 1000), expected);
  }
}

TEST_F(InputTest, EveryValueChangesTheContentDigest) {
  const std::string text = make_header() + make_line("chr1", 5);
  for (const auto& [from, to] :
       std::vector<std::pair<std::string, std::string>>{{"\tB\n", "\tC\n"},
                                                        {"chr1\t", "chr2\t"},
                                                        {"\t5\t", "\t6\t"},
                                                        {"\t.\t", "\tv\t"},
                                                        {"\tG\t", "\tT\t"},
                                                        {"\t30\t", "\t31\t"},
                                                        {"PASS", "."},
                                                        {"AC=3", "AC=2"},
                                                        {"0/1", "0|1"},
                                                        {":9", ":8"}}) {
    EXPECT_NE(read_batch({replace_all(text, from, to)})->reader->compute_content_digest(),
              read_batch({text})->reader->compute_content_digest())
        << from;
  }
}

TEST_F(InputTest, RefusesCompressedInputThatEndsAnywhereEarly) {
  const std::string text = make_header() + make_line("chr1", 1) + make_line("chr1", 2);
  for (const std::string& content :
       {compress_text(text, "w"), compress_text(text, "wg"), convert_to_bcf(text)}) {
    for (size_t size = 2; size < content.size(); ++size) {
      ASSERT_THAT(get_outcome({content.substr(0, size)}),
                  AllOf(HasSubstr("input-"), HasSubstr("truncated")))
          << "size=" << size;
    }
  }
}

TEST_F(InputTest, RefusesUncompressedInputThatEndsInsideARecord) {
  const std::string text = make_header() + make_line("chr1", 1);
  const std::string bcf = convert_to_bcf(text, "wbu");
  for (size_t missing = 2; missing < 30; ++missing) {
    EXPECT_THAT(get_outcome({text.substr(0, text.size() - missing)}), HasSubstr("truncated"));
    EXPECT_THAT(get_outcome({bcf.substr(0, bcf.size() - missing)}), HasSubstr("truncated"));
  }
}

TEST_F(InputTest, RefusesDamagedCompression) {
  for (const char* mode : {"w", "wg"}) {
    std::string content = compress_text(make_long_vcf(), mode);
    EXPECT_THAT(get_outcome({content + "bytes after the end of the stream"}), HasSubstr("damaged"));
    content[content.size() / 2] ^= 4;
    EXPECT_FALSE(read_batch({content}).is_ok());
  }
}

TEST_F(InputTest, ReadingAheadChangesNoRecordAndHidesNoError) {
  // The records grow, so that the rest of one read outgrows the room before the next.
  std::string text = make_header();
  for (int index = 1; index <= 20; ++index) {
    text += replace_all(make_line("chr1", index), "\t.\t",
                        "\t" + std::string(size_t{2000} * index * index, 'a' + index) + "\t");
  }
  const std::string expected = get_outcome({text});
  ASSERT_EQ(expected.size(), 2 * sizeof(Digest));
  for (std::string content : {compress_text(text, "w"), convert_to_bcf(text)}) {
    EXPECT_EQ(get_outcome({content}), expected);
    EXPECT_THAT(get_outcome({content.substr(0, content.size() - 100)}), HasSubstr("truncated"));
    // The CRC of the block before the EOF block.
    content[content.size() - 28 - 8] ^= 1;
    EXPECT_THAT(get_outcome({content}), HasSubstr("damaged"));
  }
}

TEST_F(InputTest, BlocksMaySpanThePiecesOfAFileAndTheFirstErrorIsReported) {
  std::string text = make_header();
  for (int index = 1; index <= 40; ++index) {
    text += replace_all(make_line("chr1", index), "\t.\t",
                        "\t" + std::string(100'000, static_cast<char>('a' + index % 26)) + "\t");
  }
  // Stored blocks make the file as long as its content, which is several pieces.
  const std::string content = compress_text(text, "w0");
  ASSERT_GT(content.size(), text.size());
  EXPECT_EQ(get_outcome({content}), get_outcome({text}));
  EXPECT_THAT(get_outcome({content.substr(0, 3 << 20)}), HasSubstr("truncated"));

  // The line is still being decoded when the reader finds the truncation.
  const std::string invalid = compress_text(replace_all(text, "chr1\t15\t", "chr1\t1\t"), "w0");
  EXPECT_THAT(get_outcome({invalid.substr(0, 3 << 20)}), HasSubstr("line 22: the record at"));
}

TEST_F(InputTest, DamagedBcfRecordsGiveAnErrorOrEncodablePages) {
  const std::string bcf =
      convert_to_bcf(make_header() + make_line("chr1", 1) + make_line("chr1", 2), "wbu");
  for (size_t bit = bcf.find("\tB\n") * 8; bit < bcf.size() * 8; ++bit) {
    std::string damaged = bcf;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
    const Result<ReadBatch> batch = read_batch({damaged}, 1000);
    if (!batch) continue;
    for (const auto& block : batch->blocks) {
      ASSERT_TRUE(encode_site_page(block->sites).is_ok()) << "bit=" << bit;
    }
  }
}

TEST_F(InputTest, NamesTheLineOfAnInvalidRecord) {
  const std::string line = make_line("chr1", 5);
  for (const auto& [invalid_line, message] : std::vector<std::pair<std::string, std::string>>{
           {replace_all(line, "\t5\t", "\t5,000\t"), "POS \"5,000\""},
           {replace_all(line, "\t5\t", "\t2147483648\t"), "POS \"2147483648\""},
           {replace_all(line, "\t30\t", "\t30,5\t"), "QUAL \"30,5\""},
           {replace_all(line, "\t", " "), "found 1 tab-separated columns"},
           {replace_all(make_line("chr1", 5, "1:1\t2:2"), "GT", "DP"), "a key twice"},
           {replace_all(line, "chr1", "1"), "\"1\" conflicts with \"chr1\""},
           {make_line("a,IDX=70", 5), "invalid contig name"},
           {make_line("chr1", 5, "0/1:7"), "found 1 sample columns"},
           {make_line("chr1", 5, "0/1:7\t0/1:7\t0/1:7"), "found 3 sample columns"},
           {make_line("chr1", 5, "0/1:x\t0/1:7"), "chr1:5"},
           {make_line("chr1", 3), "chr1:3 follows chr1:4"},
           {make_header(), "header line"}}) {
    EXPECT_THAT(get_outcome({make_header() + make_line("chr1", 4) + invalid_line}),
                AllOf(HasSubstr("line 9: "), HasSubstr(message)));
  }
}

TEST_F(InputTest, RefusesInterleavedContigs) {
  const std::string text =
      make_header() + make_line("chr1", 1) + make_line("chr2", 2) + make_line("chr1", 3);
  EXPECT_THAT(get_outcome({convert_to_bcf(text)}),
              HasSubstr("record 3: the record at chr1:3 follows chr2:2"));
}

TEST_F(InputTest, RefusesInvalidHeaders) {
  EXPECT_THAT(get_outcome({replace_all(make_header(), "ID=AC,", "ID=AC,ID=AN,")}),
              HasSubstr("the attribute ID twice"));
  EXPECT_THAT(get_outcome({""}), HasSubstr("empty"));
  EXPECT_THAT(get_outcome({"sample,genotype\n"}), HasSubstr("neither VCF"));
  EXPECT_THAT(get_outcome({std::string(kMetaLines)}), HasSubstr("before the #CHROM line"));
  EXPECT_THAT(get_outcome({make_header("")}), HasSubstr("no samples"));
  EXPECT_THAT(get_outcome({make_header("A\tB\tA")}), HasSubstr("duplicate sample name \"A\""));
  EXPECT_THAT(get_outcome({make_header("A\t\tB")}), HasSubstr("sample 2 has an empty name"));
}

TEST_F(InputTest, RefusesARecordOverTheLimitBeforeReadingIt) {
  const std::string lengths("\x18\0\0\0\0\0\0\x70", 8);
  EXPECT_THAT(get_outcome({convert_to_bcf(make_header(), "wbu") + lengths}),
              HasSubstr("record 1 exceeds the limit"));
}

TEST_F(InputTest, CompletesTheHeaderWithTheStoresDefinitions) {
  const ReadBatch batch =
      read_batch({make_header() + "chrU\t1\t.\tA\tG\t.\tLow\tRUN=a;DP\tXQ:YQ\t1:a\t2:b\n"}, 1000,
                 {{"XQ", "Integer", "1"}})
          .take_value();
  const BatchHeader& header = batch.reader->get_header();
  EXPECT_THAT(header.get_added_names(), ElementsAre("contig/chrU", "FILTER/Low", "INFO/RUN",
                                                    "INFO/DP", "FORMAT/XQ", "FORMAT/YQ"));
  EXPECT_THAT(header.format_text(), AllOf(HasSubstr("ID=XQ,Number=1,Type=Integer"),
                                          HasSubstr("ID=YQ,Number=.,Type=String")));
  EXPECT_THAT(copy_row(batch.blocks[0]->cells, 0, 0), ElementsAre(1, 2));
}

TEST_F(InputTest, MatchesSamplesAndKeysOfLaterFilesByName) {
  const std::string reordered_meta_lines =
      "##fileformat=VCFv4.2\n##contig=<ID=chr2>\n"
      "##FORMAT=<ID=DP,Number=1,Type=Integer,Description=\"Depth\">\n"
      "##FORMAT=<ID=GT,Number=1,Type=String,Description=\"Genotype\">\n"
      "##INFO=<ID=AC,Number=1,Type=Integer,Description=\"Count\">\n";
  const std::string first = make_header() + make_line("chr1", 1);
  const std::string reordered =
      make_header("B\tA", reordered_meta_lines) + make_line("chr2", 1, "1/1:9\t0/1:7");
  const std::string expected = get_outcome({first, make_header() + make_line("chr2", 1)});
  EXPECT_EQ(get_outcome({first, reordered}), expected);
  EXPECT_EQ(get_outcome({first, convert_to_bcf(reordered)}), expected);
  EXPECT_EQ(get_outcome({make_header() + make_line("chr2", 1), first}), expected);
  EXPECT_EQ(read_batch({first, reordered})->reader->get_header().get_info_keys()[0].number, ".");
}

TEST_F(InputTest, RefusesFilesThatDisagree) {
  const std::string first = make_header() + make_line("chr1", 10) + make_line("chr1", 20);
  for (const auto& [second, message] : std::vector<std::pair<std::string, std::string>>{
           {make_header("A\tC"), "sample \"B\" is missing"},
           {make_header("A\tB\tC"), "sample \"C\" is not in"},
           {make_header() + make_line("chr1", 20), "chr1:20-20 overlap chr1:10-20"},
           {make_header() + make_line("chr1", 5) + make_line("chr1", 25), "overlap chr1:10-20"},
           {replace_all(make_header(), "Integer", "Float"), "INFO/AC has Type=Float"},
           {replace_all(make_header(), "1000000", "7"), "chr1 has length=7"},
           {replace_all(make_header(), "ID=chr", "ID="), "\"1\" conflicts with \"chr1\""}}) {
    EXPECT_THAT(get_outcome({first, second}), HasSubstr(message));
  }
}

TEST_F(InputTest, RefusesEverySecondSpellingOfAContig) {
  const std::string first = replace_all(make_header(), "chr2", "chrM");
  for (const char* name : {"MT", "chrMT", "Chr1", "CHRm"}) {
    EXPECT_THAT(get_outcome({first + make_line(name, 1)}), HasSubstr("conflicts with")) << name;
  }
  EXPECT_THAT(get_outcome({first, replace_all(first, "chrM", "MT")}),
              HasSubstr("\"MT\" conflicts with \"chrM\""));
}

TEST_F(InputTest, DeclaredChromosomesTakeTheSpellingOfTheRecords) {
  const std::string records = make_line("chr1", 5) + make_line("chr2", 5);
  const std::string header = replace_all(make_header(), "ID=chr", "ID=");
  EXPECT_EQ(get_outcome({header + records}), get_outcome({make_header() + records}));
  const ReadBatch batch = read_batch({make_header() + make_line("2", 5)}).take_value();
  EXPECT_EQ(batch.reader->get_header().get_contigs()[0].name, "1");
  EXPECT_EQ(batch.reader->get_header().get_contigs()[0].length, 1000000);
  EXPECT_THAT(get_outcome({header + records + make_line("1", 9)}), HasSubstr("conflicts with"));
}

TEST_F(InputTest, ContigTakesItsLengthFromAnyFile) {
  const std::string first = replace_all(make_header(), ",length=1000000", "");
  const ReadBatch batch = read_batch({first, make_header(), first}).take_value();
  EXPECT_EQ(batch.reader->get_header().get_contigs()[1].length, 1000000);
  EXPECT_EQ(batch.reader->get_header().format_text(),
            read_batch({make_header()})->reader->get_header().format_text());
  EXPECT_THAT(get_outcome({first, make_header(), replace_all(make_header(), "1000000", "7")}),
              HasSubstr("chr1 has length=7"));
}

TEST_F(InputTest, RefusesAFileThatChangesAfterItsHeaderWasRead) {
  // The blank lines make the file longer than the read of its header.
  const std::string texts[] = {make_header() + std::string(1 << 20, '\n') + make_line("chr1", 1),
                               make_header() + make_line("chr2", 1)};
  const auto read_changed = [&](size_t file_index, const std::string& text, Duration delay) {
    const std::vector<std::string> paths = {write_file(texts[0]), write_file(texts[1])};
    ThreadPool thread_pool(1);
    const auto reader = BatchReader::open_files(paths, thread_pool).take_value();
    const auto write_time = std::filesystem::last_write_time(paths[file_index]);
    std::ofstream(paths[file_index]) << text;
    std::filesystem::last_write_time(paths[file_index], write_time + delay);
    while (true) {
      const Result<RecordBlocks> blocks = reader->read_blocks(1000);
      if (!blocks || blocks->empty()) return blocks ? std::string() : blocks.get_error().message;
    }
  };
  // The first file stays open, and the second is opened again.
  for (const size_t index : {0, 1}) {
    EXPECT_EQ(read_changed(index, texts[index], 0s), "");
    EXPECT_THAT(read_changed(index, make_header(), 0s), HasSubstr("the file changed"));
    EXPECT_THAT(read_changed(index, replace_all(texts[index], "0/1", "1/1"), 2s),
                HasSubstr("the file changed"));
  }
  EXPECT_THAT(read_changed(1, replace_all(texts[1], "Number=A", "Number=1"), 0s),
              HasSubstr("the file changed"));
}

TEST_F(InputTest, ContigOrderFollowsTheRecords) {
  const std::string text = make_header() + make_line("chr2", 1) + make_line("chr1", 1);
  EXPECT_THAT(read_batch({text})->reader->get_contig_order(), ElementsAre(1, 0));
}

TEST_F(InputTest, AssemblesFullBlocksAcrossReadsAndContigs) {
  BlockAssembler assembler(700);
  std::vector<AssembledBlock> blocks =
      assembler.add_records(read_batch({make_long_vcf()}, 9000)->blocks);
  ASSERT_EQ(blocks.size(), 8);
  blocks.push_back(assembler.add_records({}).at(0));
  uint64_t position = 0;
  for (const AssembledBlock& block : blocks) {
    const CellBlock cells = block.join_cells();
    EXPECT_EQ(cells.site_count, &block == &blocks.back() ? 400 : 700);
    for (uint32_t site = 0; site < cells.site_count; ++site) {
      const Bytes row = copy_row(cells, 1, site);
      const TypedValue depths{cells.columns[1].shapes[site], row};
      ASSERT_EQ(depths.get_integer(0), mix_bits(++position) % 500);
    }
  }
}

}  // namespace
}  // namespace fidelis
