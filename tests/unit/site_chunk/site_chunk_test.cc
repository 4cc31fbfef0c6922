#include "codec/site_chunk.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>

#include "base/files.h"
#include "base/random.h"
#include "codec/typed_value.h"
#include "operators/sites_operator.h"

namespace fidelis {
namespace {

/// Draws from mix_bits(), so that the golden file does not depend on the standard library.
class SiteGenerator {
 public:
  explicit SiteGenerator(uint64_t seed) : state_(seed << 32) {}

  SiteBlock generate_page(uint32_t contig_index, uint32_t site_count) {
    SiteBlock sites{.contig_index = contig_index};
    int64_t position = static_cast<int64_t>(draw_below(3)) - 1;
    for (uint32_t site = 0; site < site_count; ++site) {
      sites.positions.push_back(position);
      position += static_cast<int64_t>(draw_below(draw_below(50) == 0 ? 1000000 : 40));
      append_variant(sites);
      append_info(sites);
    }
    return sites;
  }

 private:
  uint32_t draw_below(uint32_t limit) { return mix_bits(++state_) % limit; }

  void append_variant(SiteBlock& sites) {
    const uint32_t allele_count = 1 + draw_below(3);
    sites.allele_counts.push_back(allele_count);
    sites.reference_lengths.push_back(draw_below(20) == 0 ? draw_below(3000000) : 1);
    for (uint32_t index = 0; index < allele_count; ++index) {
      const std::string allele(draw_below(10) == 0 ? 1 + draw_below(40) : 1, "ACGT"[draw_below(4)]);
      append_typed_string(sites.alleles.bytes, view_as_bytes(allele));
    }
    sites.alleles.finish_value();
    const std::string id = draw_below(2) == 0 ? "" : fmt::format("rs{}", draw_below(100000000));
    append_typed_string(sites.ids.bytes, view_as_bytes(id));
    sites.ids.finish_value();
    sites.quality_bits.push_back(draw_below(UINT32_MAX));
    sites.filters.append_value(draw_below(5) == 0 ? Bytes{0x21, 3, 4} : Bytes{0x11, 0});
    RecordFormat format = {{0, {ValueType::kInt8, 2}},
                           {300, {ValueType::kInt16, allele_count * 9}}};
    format.resize(draw_below(3));
    sites.format_indexes.push_back(sites.add_format(format));
  }

  void append_info(SiteBlock& sites) {
    const uint32_t pair_count = draw_below(4);
    for (uint32_t index = 0; index < pair_count; ++index) {
      const uint32_t key = draw_below(4) * 100;
      Bytes& bytes = sites.info.pairs.bytes;
      append_typed_integer(bytes, static_cast<int32_t>(key));
      if (key == 0) append_type_descriptor(bytes, {});
      if (key == 100) append_typed_integer(bytes, static_cast<int32_t>(draw_below(300)));
      if (key == 200) append_typed_string(bytes, view_as_bytes(std::string(draw_below(60), 'x')));
      if (key != 300) continue;
      append_type_descriptor(bytes, {ValueType::kFloat, 1});
      append_fixed(bytes, draw_below(UINT32_MAX));
    }
    sites.info.pair_counts.push_back(pair_count);
    sites.info.pairs.finish_value();
    const bool is_structural = draw_below(30) == 0;
    sites.sv_lengths.append_value(is_structural ? Bytes{9, 0, 0, 0} : Bytes());
    sites.structural_info.pair_counts.push_back(is_structural ? 1 : 0);
    sites.structural_info.pairs.append_value(is_structural ? Bytes{0x11, 7, 0x11, 9} : Bytes());
  }

  uint64_t state_;
};

std::vector<SiteBlock> generate_pages(uint64_t seed, const std::vector<uint32_t>& site_counts) {
  SiteGenerator generator(seed);
  std::vector<SiteBlock> pages;
  pages.reserve(site_counts.size());
  for (const uint32_t count : site_counts) {
    pages.push_back(generator.generate_page(static_cast<uint32_t>(pages.size()), count));
  }
  return pages;
}

TEST(SiteChunk, RoundTripsEveryColumn) {
  for (uint32_t seed = 0; seed < 50; ++seed) {
    const std::vector<SiteBlock> pages = generate_pages(seed, {1, 2 + seed, seed * 40 + 1});
    const EncodedSiteChunk encoded = encode_site_chunk(pages).take_value();
    EXPECT_EQ(encoded.summary.digest, compute_digest(encoded.chunk));
    EXPECT_EQ(decode_site_chunk(encoded.chunk).take_value(), pages) << "seed=" << seed;
  }
}

TEST(SiteChunk, NearlyConstantColumnsCostUnderABitPerSite) {
  SiteBlock sites = generate_pages(1, {4096})[0];
  for (size_t site = 0; site < 4096; ++site) {
    // Exceptions at both ends, and with a gap that needs two bytes.
    const bool is_exception =
        site == 0 || site == 4095 || (site > 1000 && mix_bits(site) % 50 == 0);
    sites.quality_bits[site] = is_exception ? mix_bits(site) % 3 : 0x7f800001;
  }
  const EncodedSitePage page = encode_site_page(sites).take_value();
  EXPECT_LT(page.columns[std::countr_zero<unsigned>(kSiteQualities)].size(), 256);
}

TEST(SiteChunk, IndexDescribesThePages) {
  const std::vector<SiteBlock> pages = generate_pages(1, {300, 200});
  const EncodedSiteChunk encoded = encode_site_chunk(pages).take_value();
  const auto reader =
      SiteChunkReader::open_index(encoded.chunk.get_slice(0, encoded.summary.index_size_bytes))
          .take_value();
  ASSERT_EQ(reader->get_pages().size(), 2);
  const SitePage& page = reader->get_pages()[1];
  int64_t max_end = 0;
  for (size_t site = 0; site < 200; ++site) max_end = std::max(max_end, pages[1].get_end(site));
  EXPECT_EQ(reader->get_site_count(), 500);
  EXPECT_EQ(page.contig_index, 1);
  EXPECT_EQ(page.first_site_index, 300);
  EXPECT_EQ(page.first_position, pages[1].positions.front());
  EXPECT_EQ(page.last_position, pages[1].positions.back());
  EXPECT_EQ(page.max_end, max_end);
}

TEST(SiteChunk, DecodesColumnsFromTheirPlannedRangesAlone) {
  const std::vector<SiteBlock> pages = generate_pages(2, {300, 200, 100});
  const Buffer chunk = encode_site_chunk(pages)->chunk;
  const auto reader = SiteChunkReader::open_index(chunk).take_value();
  const std::vector<ByteRange> ranges =
      reader->plan_ranges(std::vector<uint32_t>{1, 2}, kSiteStructuralInfo);
  EXPECT_EQ(ranges.size(), 2);
  ChunkFragments fragments;
  for (const ByteRange range : ranges) {
    fragments.add_fragment(range.offset, chunk.get_slice(range.offset, range.size));
  }
  const SiteBlock sites = reader->decode_page(1, kSiteStructuralInfo, fragments).take_value();
  EXPECT_EQ(sites.positions, pages[1].positions);
  EXPECT_EQ(sites.structural_info, pages[1].structural_info);
  EXPECT_TRUE(sites.info.pair_counts.empty());
  EXPECT_TRUE(reader->decode_page(1, kSiteInfo, fragments).has_code(ErrorCode::kCorruption));
}

TEST(SitesOperator, ReturnsTheSitesThatTheClientWouldSelect) {
  const std::vector<SiteBlock> pages = generate_pages(5, {50, 500});
  const Buffer chunk = encode_site_chunk(pages).take_value().chunk;
  const auto reader = SiteChunkReader::open_index(chunk).take_value();
  const ChunkFragments fragments(chunk);
  const std::vector<int64_t>& positions = pages[1].positions;
  const PositionRange regions[] = {{positions[70], positions[70] + 1},
                                   {positions[300], positions[340]}};
  proto::SitesOperator request;
  request.set_page_index(1);
  const auto run_operator = [&](const SitePage& page) {
    const TaskResult result = run_sites_operator(request, *reader, fragments).take_value();
    return parse_sites_result(result.bytes.get_span(), page, request.columns());
  };
  EXPECT_TRUE(run_operator(reader->get_pages()[1])->ranges.empty());
  for (const auto [start, end] : regions) {
    request.add_region_starts(start);
    request.add_region_ends(end);
  }
  for (const SiteColumnMask columns : {kAllSiteColumns, SiteColumnMask{kSiteAlleles}}) {
    request.set_columns(columns);
    const SiteBlock page = reader->decode_page(1, columns, fragments).take_value();
    const SitesResult result = run_operator(reader->get_pages()[1]).take_value();
    EXPECT_EQ(result.ranges, find_overlapping_sites(page, regions));
    EXPECT_EQ(result.sites, copy_site_ranges(page, result.ranges));
  }
  EXPECT_TRUE(run_operator(reader->get_pages()[0]).has_code(ErrorCode::kCorruption));
  request.set_page_index(2);
  EXPECT_TRUE(plan_sites_operator(request, *reader).has_code(ErrorCode::kInvalidArgument));
}

TEST(SiteChunk, AppendedRangesEqualTheWhole) {
  const SiteBlock whole = generate_pages(3, {500})[0];
  SiteBlock joined;
  joined.append_sites(whole, 0, 123);
  joined.append_sites(whole, 123, 377);
  EXPECT_EQ(joined, whole);
}

TEST(SiteChunk, RefusesMalformedPages) {
  SiteBlock wrong_pair_count = generate_pages(4, {50})[0];
  ++wrong_pair_count.info.pair_counts[7];
  SiteBlock unsorted = generate_pages(4, {50})[0];
  unsorted.positions[9] = unsorted.positions.back() + 1;
  for (const SiteBlock& sites : {wrong_pair_count, unsorted, SiteBlock()}) {
    EXPECT_TRUE(encode_site_page(sites).has_code(ErrorCode::kInvalidArgument));
  }
}

TEST(SiteChunk, RefusesTruncationAndLaterVersions) {
  const Buffer chunk = encode_site_chunk(generate_pages(5, {40, 3}))->chunk;
  for (size_t size = 0; size < chunk.size(); ++size) {
    EXPECT_TRUE(decode_site_chunk(chunk.get_slice(0, size)).has_code(ErrorCode::kCorruption));
  }
  chunk.data()[4] = 2;
  EXPECT_TRUE(decode_site_chunk(chunk).has_code(ErrorCode::kUnsupported));
}

TEST(SiteChunk, DetectsDamageToAnyByte) {
  const Buffer chunk = encode_site_chunk(generate_pages(6, {50, 9}))->chunk;
  for (uint8_t& byte : chunk) {
    byte ^= 4;
    ASSERT_FALSE(decode_site_chunk(chunk).is_ok()) << "offset=" << &byte - chunk.data();
    byte ^= 4;
  }
}

TEST(SiteChunk, InvalidColumnsUnderAValidChecksumGiveAnErrorOrConsistentSites) {
  std::vector pages = {encode_site_page(generate_pages(6, {120})[0]).take_value()};
  for (Bytes& column : pages[0].columns) {
    for (size_t bit = 0; bit < column.size() * 8; bit += 3) {
      column[bit / 8] ^= 1U << (bit % 8);
      const auto decoded = decode_site_chunk(build_site_chunk(pages).chunk);
      column[bit / 8] ^= 1U << (bit % 8);
      if (!decoded) continue;
      const SiteBlock& sites = decoded->at(0);
      ASSERT_TRUE(std::ranges::is_sorted(sites.positions));
      ASSERT_EQ(sites.info.pairs.offsets.back(), sites.info.pairs.bytes.size());
      for (const InfoKeyColumn& key : sites.info.keys)
        ASSERT_EQ(key.pairs.offsets.back(), key.pairs.bytes.size());
      ASSERT_LT(std::ranges::max(sites.format_indexes), sites.formats.size());
    }
  }
}

// The file holds generate_pages(7, {400, 1, 60}). It must never change.
TEST(SiteChunk, DecodesTheGoldenFileOfFormat1) {
  const std::string path = FIDELIS_SOURCE_DIRECTORY "/tests/unit/site_chunk/format-1.sites";
  const Buffer chunk = Buffer::copy_from(view_as_bytes(read_file(path).take_value()));
  EXPECT_EQ(decode_site_chunk(chunk).take_value(), generate_pages(7, {400, 1, 60}));
}

}  // namespace
}  // namespace fidelis
