#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <htslib/bgzf.h>
#include <htslib/vcf.h>

#include <array>
#include <filesystem>
#include <fstream>

#include "base/files.h"
#include "base/random.h"
#include "formats/vcf/input/batch_reader.h"

namespace fidelis {

inline constexpr std::string_view kMetaLines =
    "##fileformat=VCFv4.2\n"
    "##contig=<ID=chr1,length=1000000>\n"
    "##contig=<ID=chr2,length=1000000>\n"
    "##INFO=<ID=AC,Number=A,Type=Integer,Description=\"Count\">\n"
    "##FORMAT=<ID=GT,Number=1,Type=String,Description=\"Genotype\">\n"
    "##FORMAT=<ID=DP,Number=1,Type=Integer,Description=\"Depth\">\n";

inline std::string make_header(std::string_view samples = "A\tB",
                               std::string_view meta_lines = kMetaLines) {
  return fmt::format("{}#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t{}\n", meta_lines,
                     samples);
}

inline std::string make_line(std::string_view contig, int position,
                             std::string_view calls = "0/1:7\t1/1:9") {
  return fmt::format("{}\t{}\t.\tA\tG\t30\tPASS\tAC=3\tGT:DP\t{}\n", contig, position, calls);
}

/// Several BGZF blocks long.
inline std::string make_long_vcf() {
  std::string text = make_header();
  for (int index = 1; index <= 6000; ++index) {
    text += make_line(index <= 4000 ? "chr1" : "chr2", index,
                      fmt::format("0/1:{}\t1|0:.", mix_bits(index) % 500));
  }
  return text;
}

inline std::string replace_all(std::string text, std::string_view from, std::string_view to) {
  for (size_t offset = 0; (offset = text.find(from, offset)) != std::string::npos;
       offset += to.size()) {
    text.replace(offset, from.size(), to);
  }
  return text;
}

inline Bytes copy_row(const CellBlock& cells, size_t column_index, size_t site) {
  const FieldColumn& column = cells.columns[column_index];
  return {column.rows[site],
          column.rows[site] + (column.shapes[site].get_cell_size() * cells.sample_count)};
}

struct ReadBatch {
  std::unique_ptr<BatchReader> reader;
  RecordBlocks blocks;
};

class InputTest : public testing::Test {
 protected:
  InputTest() { std::filesystem::create_directories(directory_); }
  ~InputTest() override { std::filesystem::remove_all(directory_); }

  std::string make_path() { return directory_ / fmt::format("input-{}", ++file_count_); }

  std::string write_file(std::string_view content) {
    std::string path = make_path();
    std::ofstream(path, std::ios::binary) << content;
    return path;
  }

  /// `mode` is "w" for BGZF and "wg" for gzip.
  std::string compress_text(std::string_view text, const char* mode) {
    const std::string path = make_path();
    BGZF* file = bgzf_open(path.c_str(), mode);
    EXPECT_EQ(bgzf_write(file, text.data(), text.size()), text.size());
    EXPECT_EQ(bgzf_close(file), 0);
    return read_file(path).take_value();
  }

  /// Converts with htslib. `mode` is "wb" for BGZF and "wbu" for no compression.
  std::string convert_to_bcf(std::string_view text, const char* mode = "wb") {
    const std::string path = make_path();
    htsFile* input = hts_open(write_file(text).c_str(), "r");
    htsFile* output = hts_open(path.c_str(), mode);
    bcf_hdr_t* header = bcf_hdr_read(input);
    bcf1_t* record = bcf_init();
    EXPECT_EQ(bcf_hdr_write(output, header), 0);
    while (bcf_read(input, header, record) == 0) EXPECT_EQ(bcf_write(output, header, record), 0);
    bcf_destroy(record);
    bcf_hdr_destroy(header);
    EXPECT_EQ(hts_close(input) | hts_close(output), 0);
    // htslib 1.21 writes BGZF blocks in both modes.
    return std::string_view(mode) == "wbu" ? read_decompressed(path) : read_file(path).take_value();
  }

  static std::string read_decompressed(const std::string& path) {
    BGZF* input = bgzf_open(path.c_str(), "r");
    std::string content;
    std::array<char, 1 << 16> buffer{};
    for (ssize_t size = 0; (size = bgzf_read(input, buffer.data(), buffer.size())) > 0;) {
      content.append(buffer.data(), size);
    }
    EXPECT_EQ(bgzf_close(input), 0);
    return content;
  }

  Result<ReadBatch> read_batch(const std::vector<std::string>& contents,
                               size_t read_size_bytes = 1 << 20,
                               const std::vector<HeaderKey>& store_format_keys = {}) {
    std::vector<std::string> paths;
    paths.reserve(contents.size());
    for (const std::string& content : contents) paths.push_back(write_file(content));
    ReadBatch batch{.reader = FIDELIS_TRY(BatchReader::open_files(paths, thread_pool_))};
    batch.reader->get_header().set_default_keys(NameKind::kFormat, store_format_keys);
    while (true) {
      const RecordBlocks blocks = FIDELIS_TRY(batch.reader->read_blocks(read_size_bytes));
      if (blocks.empty()) return batch;
      batch.blocks.insert(batch.blocks.end(), blocks.begin(), blocks.end());
    }
  }

  /// Returns the content digest in hexadecimal, or the error's message.
  std::string get_outcome(const std::vector<std::string>& contents,
                          size_t read_size_bytes = 1 << 20) {
    const Result<ReadBatch> batch = read_batch(contents, read_size_bytes);
    return batch ? batch->reader->compute_content_digest().format_hex() : batch.get_error().message;
  }

 private:
  const std::filesystem::path directory_ =
      std::filesystem::path(testing::TempDir()) / fmt::format("input-{}", generate_random_id());
  int file_count_ = 0;
  ThreadPool thread_pool_{4};
};

}  // namespace fidelis
