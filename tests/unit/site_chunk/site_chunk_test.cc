#include "codec/site_chunk.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>

#include "base/files.h"
#include "tests/unit/site_chunk/site_generator.h"

namespace fidelis {
namespace {

class SiteFormat : public testing::TestWithParam<uint32_t> {
 protected:
  static Buffer encode_chunk(const std::vector<SiteBlock>& pages) {
    return encode_site_chunk(pages, GetParam()).take_value().chunk;
  }
};
INSTANTIATE_TEST_SUITE_P(Versions, SiteFormat, testing::Range(1U, kLatestSiteFormat + 1));

ChunkFragments read_ranges(const Buffer& chunk, std::span<const ByteRange> ranges) {
  ChunkFragments fragments;
  for (const ByteRange range : ranges)
    fragments.add_fragment(range.offset, chunk.get_slice(range.offset, range.size));
  return fragments;
}

/// Returns `sites` with each site's own FORMAT, because a selection may drop or reorder the table.
SiteBlock normalize_formats(const SiteBlock& sites) {
  SiteBlock normalized = sites;
  normalized.formats.clear();
  for (uint32_t& index : normalized.format_indexes)
    index = normalized.add_format(sites.formats[index]);
  return normalized;
}

/// Returns the pairs of `sites` whose keys are among `kept_keys`, without the values of `stub_key`.
InfoColumn select_pairs(const SiteBlock& sites, const std::vector<int32_t>& kept_keys,
                        int32_t stub_key) {
  InfoColumn info;
  for (uint32_t site = 0; site < sites.get_site_count(); ++site) {
    info.pair_counts.push_back(0);
    ByteReader reader(sites.info.pairs.get_value(site));
    while (const std::optional<InfoPair> pair = read_info_pair(reader)) {
      if (std::ranges::count(kept_keys, pair->key_index) == 0) continue;
      ++info.pair_counts.back();
      const Bytes stub = {0x11, static_cast<uint8_t>(stub_key), 0};
      append_bytes(info.pairs.bytes, pair->key_index == stub_key ? ByteSpan(stub) : pair->bytes);
    }
    info.pairs.finish_value();
  }
  return info;
}

TEST_P(SiteFormat, SelectsRowsAndKeysInTheClientAndForTheWire) {
  const std::vector<SiteBlock> pages = generate_mixed_pages(8, {1, 37, 1500});
  const Buffer chunk = encode_chunk(pages);
  const auto reader = SiteChunkReader::open_index(chunk).take_value();
  const std::vector<int32_t> all_keys = {0, 2, 3, 4, 5, 9, 10, 12, 35, 100, 200, 300};
  const std::vector<std::tuple<InfoKeyFilter, std::vector<int32_t>, int32_t>> cases = {
      {{}, all_keys, -1},
      {{{9, 35, 200}, true, {9}}, {9, 35, 200}, 9},
      {{{0, 2, 4, 5, 9, 10, 12, 200}, false, {3}}, {3, 35, 100, 300}, 3},
      {{{100}, true, {100}}, {100}, 100},
      {{{}, true}, {}, -1}};
  for (uint32_t index = 0; index < pages.size(); ++index) {
    for (const uint32_t period : {1, 2, 20, 400}) {
      std::vector<uint32_t> rows;
      for (uint32_t row = 0; row < pages[index].get_site_count(); ++row) {
        if (mix_bits(row + index) % period == 0) rows.push_back(row);
      }
      if (rows.empty()) continue;
      for (const auto& [filter, kept_keys, stub_key] : cases) {
        SCOPED_TRACE(fmt::format("page={} period={} stub_key={}", index, period, stub_key));
        SiteBlock expected = normalize_formats(pages[index].gather_sites(rows));
        expected.info = select_pairs(expected, kept_keys, stub_key);
        const SiteProjection projection{kAllSiteColumns, filter};
        const ChunkFragments fragments =
            read_ranges(chunk, reader->plan_ranges({&index, 1}, projection));
        const StoredPage stored = reader->open_page(index, projection, fragments).take_value();
        ASSERT_EQ(normalize_formats(stored.decode_rows(projection, rows).take_value()), expected);
        Bytes wire;
        ASSERT_TRUE(stored.append_rows(wire, projection, rows).is_ok());
        ASSERT_EQ(normalize_formats(
                      decode_site_rows(wire, stored.page, rows.size(), projection).take_value()),
                  expected);
      }
    }
  }
}

TEST(SiteChunk, ReadsOnlyTheValuesOfTheSelectedKeys) {
  const SiteBlock page = SiteGenerator(1).generate_caller_page(0, 4096);
  const auto reader =
      SiteChunkReader::open_index(encode_site_chunk({&page, 1})->chunk).take_value();
  const auto measure_keys = [&](InfoKeyFilter filter) {
    return reader->measure_page(0, {kSiteInfo, std::move(filter)});
  };
  const uint64_t layout_bytes = measure_keys({{}, true});
  EXPECT_EQ(measure_keys({{2}, true, {2}}), layout_bytes);
  EXPECT_EQ(measure_keys({{2}, true}),
            layout_bytes + reader->get_column_range(0, get_key_column_index(2)).size);
  // Its 4-byte values ascend in steps of about 1,000.
  EXPECT_LT(measure_keys({{4}, true}) - layout_bytes, 4096 * 2);
}

TEST(SiteChunk, StoresByKeyWhenAFewSitesReorderOrRepeatKeys) {
  SiteBlock sites = SiteGenerator(2).generate_caller_page(0, 300);
  InfoColumn info;
  info.append_values(sites.info, 0, 298);
  for (const Bytes& pairs : {Bytes{0x11, 5, 0x11, 1, 0x11, 2, 0}, {0x11, 10, 0, 0x11, 10, 0}}) {
    info.pair_counts.push_back(2);
    info.pairs.append_value(pairs);
  }
  sites.info = info;
  EXPECT_EQ(std::ranges::count(encode_site_page(sites).take_value().info_key_indexes, 10), 2);
}

TEST(SiteChunk, KeepsPositionsThatAreMoreThan32BitsApart) {
  SiteBlock sites = generate_pages(2, {3})[0];
  sites.positions = {-1, int64_t{1} << 33, (int64_t{1} << 45) + 7};
  EXPECT_EQ(decode_site_chunk(encode_site_chunk({&sites, 1})->chunk).take_value()[0], sites);
}

TEST_P(SiteFormat, RoundTripsEveryColumn) {
  for (uint32_t seed = 0; seed < 50; ++seed) {
    const std::vector<SiteBlock> pages = generate_mixed_pages(seed, {1, 2 + seed, seed * 40 + 1});
    const EncodedSiteChunk encoded = encode_site_chunk(pages, GetParam()).take_value();
    EXPECT_EQ(encoded.summary.digest, compute_digest(encoded.chunk));
    EXPECT_EQ(decode_site_chunk(encoded.chunk).take_value(), pages) << "seed=" << seed;
  }
}

TEST_P(SiteFormat, NearlyConstantColumnsCostUnderABitPerSite) {
  SiteBlock sites = generate_pages(1, {4096})[0];
  for (size_t site = 0; site < 4096; ++site) {
    // Exceptions at both ends, and with a gap that needs two bytes.
    const bool is_exception =
        site == 0 || site == 4095 || (site > 1000 && mix_bits(site) % 50 == 0);
    sites.quality_bits[site] = is_exception ? mix_bits(site) % 3 : 0x7f800001;
  }
  const EncodedSitePage page = encode_site_page(sites, GetParam()).take_value();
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

TEST_P(SiteFormat, DecodesColumnsFromTheirPlannedRangesAlone) {
  const std::vector<SiteBlock> pages = generate_pages(2, {300, 200, 100});
  const Buffer chunk = encode_chunk(pages);
  const auto reader = SiteChunkReader::open_index(chunk).take_value();
  const std::vector<ByteRange> ranges =
      reader->plan_ranges(std::vector<uint32_t>{1, 2}, {kSiteStructuralInfo});
  EXPECT_EQ(ranges.size(), 2);
  const ChunkFragments fragments = read_ranges(chunk, ranges);
  const SiteBlock sites = reader->decode_page(1, {kSiteStructuralInfo}, fragments).take_value();
  EXPECT_EQ(sites.positions, pages[1].positions);
  EXPECT_EQ(sites.structural_info, pages[1].structural_info);
  EXPECT_TRUE(sites.info.pair_counts.empty());
  EXPECT_TRUE(reader->decode_page(1, {kSiteInfo}, fragments).has_code(ErrorCode::kCorruption));
}

TEST(SiteChunk, AppendedRangesEqualTheWhole) {
  const SiteBlock whole = generate_pages(3, {500})[0];
  SiteBlock joined;
  joined.append_sites(whole, 0, 123);
  joined.append_sites(whole, 123, 377);
  EXPECT_EQ(joined, whole);
}

TEST_P(SiteFormat, RefusesMalformedPages) {
  SiteBlock wrong_pair_count = generate_pages(4, {50})[0];
  ++wrong_pair_count.info.pair_counts[7];
  SiteBlock unsorted = generate_pages(4, {50})[0];
  unsorted.positions[9] = unsorted.positions.back() + 1;
  for (const SiteBlock& sites : {wrong_pair_count, unsorted, SiteBlock()}) {
    EXPECT_TRUE(encode_site_page(sites, GetParam()).has_code(ErrorCode::kInvalidArgument));
  }
}

TEST_P(SiteFormat, RefusesTruncationAndLaterVersions) {
  const Buffer chunk = encode_chunk(generate_mixed_pages(5, {40, 3}));
  for (size_t size = 0; size < chunk.size(); ++size) {
    EXPECT_TRUE(decode_site_chunk(chunk.get_slice(0, size)).has_code(ErrorCode::kCorruption));
  }
  chunk.data()[4] = kLatestSiteFormat + 1;
  EXPECT_TRUE(decode_site_chunk(chunk).has_code(ErrorCode::kUnsupported));
}

TEST_P(SiteFormat, DetectsDamageToAnyByte) {
  const Buffer chunk = encode_chunk(generate_mixed_pages(6, {50, 9}));
  for (uint8_t& byte : chunk) {
    byte ^= 4;
    ASSERT_FALSE(decode_site_chunk(chunk).is_ok()) << "offset=" << &byte - chunk.data();
    byte ^= 4;
  }
}

TEST_P(SiteFormat, InvalidColumnsUnderAValidChecksumGiveAnErrorOrConsistentSites) {
  const std::vector<uint32_t> rows = {0, 3, 4, 50, 119};
  for (const SiteBlock& page : generate_mixed_pages(6, {120})) {
    EncodedSitePage encoded = encode_site_page(page, GetParam()).take_value();
    const StoredPage stored = StoredPage::view_page(encoded);
    for (Bytes& column : encoded.columns) {
      for (size_t bit = 0; bit < column.size() * 8; bit += 3) {
        column[bit / 8] ^= 1U << (bit % 8);
        const auto decoded = stored.decode_rows({});
        Bytes wire;
        if (bit % 5 == 0 && stored.append_rows(wire, {}, rows) && decoded) {
          const auto selected = decode_site_rows(wire, stored.page, rows.size(), {});
          ASSERT_TRUE(selected ? selected->ids == decoded->ids.gather_values(rows)
                               : selected.has_code(ErrorCode::kCorruption));
        }
        column[bit / 8] ^= 1U << (bit % 8);
        if (!decoded) continue;
        InfoColumn info = decoded->info;
        interleave_info(info);
        ASSERT_TRUE(std::ranges::is_sorted(decoded->positions));
        ASSERT_EQ(info.pairs.offsets.back(), info.pairs.bytes.size());
        ASSERT_LT(std::ranges::max(decoded->format_indexes), decoded->formats.size());
      }
    }
  }
}

// The file holds generate_pages(7, {400, 1, 60}). It must never change.
TEST(SiteChunk, DecodesTheGoldenFileOfFormat1) {
  const std::string path = FIDELIS_SOURCE_DIRECTORY "/tests/unit/site_chunk/format-1.sites";
  const Buffer chunk = Buffer::copy_from(view_as_bytes(read_file(path).take_value()));
  EXPECT_EQ(decode_site_chunk(chunk).take_value(), generate_pages(7, {400, 1, 60}));
}

// The file holds generate_mixed_pages(7, {600, 1, 60}). It must never change.
TEST(SiteChunk, DecodesTheGoldenFileOfFormat2) {
  const std::string path = FIDELIS_SOURCE_DIRECTORY "/tests/unit/site_chunk/format-2.sites";
  const Buffer chunk = Buffer::copy_from(view_as_bytes(read_file(path).take_value()));
  EXPECT_EQ(SiteChunkReader::open_index(chunk).take_value()->get_format_version(), 2);
  EXPECT_EQ(decode_site_chunk(chunk).take_value(), generate_mixed_pages(7, {600, 1, 60}));
}

}  // namespace
}  // namespace fidelis
