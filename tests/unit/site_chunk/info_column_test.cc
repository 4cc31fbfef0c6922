#include "codec/info_column.h"

#include <gtest/gtest.h>

#include "codec/site_projection.h"
#include "codec/site_values.h"

namespace fidelis {
namespace {

using KeyLists = std::vector<std::vector<int32_t>>;

/// The value of key k is a string of 2k characters.
InfoColumn make_info(const KeyLists& sites) {
  InfoColumn info;
  for (const std::vector<int32_t>& keys : sites) {
    for (const int32_t key : keys) {
      append_bytes(info.pairs.bytes,
                   Bytes{0x11, static_cast<uint8_t>(key), static_cast<uint8_t>((key << 5) | 7)});
      append_bytes(info.pairs.bytes, Bytes(size_t{2} * key, 'a' + key));
    }
    info.pairs.finish_value();
    info.pair_counts.push_back(keys.size());
  }
  return info;
}

InfoColumn make_decoded_info(const KeyLists& sites) {
  Bytes bytes;
  EXPECT_TRUE(append_info_column(bytes, make_info(sites)).is_ok());
  const codec::ScratchScope scope;
  ByteReader reader(bytes);
  return read_info_column(reader, sites.size(), {}).take_value();
}

const std::vector<std::pair<KeyLists, bool>> kCases = {{{{1, 7}, {1, 2}, {}, {1, 7, 2}}, true},
                                                       {{{3, 2}, {1, 3}}, true},
                                                       {{{2, 1}}, true},
                                                       {{{1, 2}, {2, 1}}, false},
                                                       {{{1, 1}}, false},
                                                       {{{}, {}}, false}};

TEST(InfoColumn, IsDecodedByKeyWhereTheSitesAgreeOnAnOrder) {
  for (const auto& [sites, is_by_key] : kCases) {
    InfoColumn info = make_decoded_info(sites);
    EXPECT_EQ(info.is_by_key(), is_by_key);
    interleave_info(info);
    EXPECT_EQ(info.pairs, make_info(sites).pairs);
    EXPECT_EQ(info.pair_counts, make_info(sites).pair_counts);
  }
}

TEST(InfoColumn, AppendsGathersAndRemovesKeysInEitherForm) {
  for (const auto& [first, is_first_by_key] : kCases) {
    for (const auto& [second, is_second_by_key] : kCases) {
      InfoColumn joined;
      joined.append_values(make_decoded_info(first), 0, first.size());
      joined.append_values(make_decoded_info(second), second.size() - 1, 1);
      KeyLists expected = first;
      expected.push_back(second.back());
      EXPECT_EQ(joined, make_info(expected));
      EXPECT_EQ(joined.gather_values(std::vector<uint32_t>{0, static_cast<uint32_t>(first.size())}),
                make_info({first.front(), second.back()}));
      InfoKeyFilter{{1, 2}}.filter_info(joined);
      for (auto& keys : expected) std::erase_if(keys, [](int32_t key) { return key <= 2; });
      EXPECT_EQ(joined, make_info(expected));
    }
  }
}

}  // namespace
}  // namespace fidelis
