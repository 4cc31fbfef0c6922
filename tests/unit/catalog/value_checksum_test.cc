#include "etcd/value_checksum.h"

#include <gtest/gtest.h>

namespace fidelis {
namespace {

TEST(ValueChecksum, NoFlippedBitChangesTheValue) {
  for (const std::string value : {"", "value"}) {
    const std::string stored = append_value_checksum("key", value);
    EXPECT_EQ(*remove_value_checksum("key", stored), value);
    for (size_t bit_index = 0; bit_index < 8 * stored.size(); ++bit_index) {
      std::string damaged = stored;
      damaged[bit_index / 8] = static_cast<char>(damaged[bit_index / 8] ^ (1 << bit_index % 8));
      const Result<std::string> result = remove_value_checksum("key", damaged);
      EXPECT_TRUE(result ? *result == value : result.has_code(ErrorCode::kCorruption)) << bit_index;
    }
  }
}

TEST(ValueChecksum, DamagedKeyIsRefused) {
  EXPECT_TRUE(remove_value_checksum("kez", append_value_checksum("key", "value"))
                  .has_code(ErrorCode::kCorruption));
}

TEST(ValueChecksum, ValueOfAnotherWriterIsUnchanged) {
  for (const std::string value : {"", "a value that is longer than a trailer"}) {
    EXPECT_EQ(*remove_value_checksum("key", value), value);
  }
}

}  // namespace
}  // namespace fidelis
