#include <bit>
#include <utility>

#include "codec/packed_sites/bit_packing.h"
#include "codec/packed_sites/integer_format.h"
#include "codec/packed_sites/packed_integers.h"

namespace fidelis::packed_sites {
namespace {

/// Reading values one by one is faster than unpacking all if at most 1 in this many is selected.
constexpr size_t kMinSparseFactor = 16;

Status read_level(ByteReader& reader, uint32_t level_index, uint32_t addend,
                  std::span<uint32_t> values);

size_t count_bits(ByteSpan bitmap) {
  size_t count = 0;
  size_t offset = 0;
  for (; offset + sizeof(uint64_t) <= bitmap.size(); offset += sizeof(uint64_t))
    count += std::popcount(load_unaligned<uint64_t>(&bitmap[offset]));
  for (const uint8_t byte : bitmap.subspan(offset)) count += std::popcount(byte);
  return count;
}

/// One level of `count` > 0 values.
struct Level {
  static Result<Level> read_header(ByteReader& reader, uint32_t level_index, size_t count) {
    const auto header = reader.read_fixed<uint8_t>();
    Level level{.width_bits = header % (1U << kOutlierFormShift),
                .form = static_cast<OutlierForm>(header >> kOutlierFormShift)};
    level.packed = reader.read_bytes(get_packed_size(count, level.width_bits));
    const bool allows_outliers =
        level_index + 1 < kMaxLevelCount && level.width_bits < kMaxWidthBits;
    if (reader.has_failed() || level.width_bits > kMaxWidthBits ||
        level.form > (allows_outliers ? OutlierForm::kGaps : OutlierForm::kNone)) {
      return make_site_corruption_error("integer level");
    }
    if (level.form == OutlierForm::kBitmap) FIDELIS_TRY(level.read_bitmap(reader, count));
    if (level.form == OutlierForm::kGaps) FIDELIS_TRY(level.read_gaps(reader, level_index, count));
    if (level.form != OutlierForm::kNone) level.min_high_bits = reader.read_varint();
    return level;
  }

  Status read_bitmap(ByteReader& reader, size_t count) {
    bitmap = reader.read_bytes(get_packed_size(count, 1));
    outlier_count = count_bits(bitmap);
    if (outlier_count == 0 || bitmap.back() >> ((count - 1) % 8) > 1) {
      return make_site_corruption_error("outlier bitmap");
    }
    return {};
  }

  Status read_gaps(ByteReader& reader, uint32_t level_index, size_t count) {
    outlier_count = reader.read_varint();
    if (outlier_count == 0 || outlier_count > count) {
      return make_site_corruption_error("outlier count");
    }
    outlier_indexes = Integers(outlier_count);
    FIDELIS_TRY(read_level(reader, level_index + 1, 0, outlier_indexes.get_span()));
    uint64_t end = 0;
    for (uint32_t& index : outlier_indexes) index = (end += uint64_t{index} + 1) - 1;
    return end <= count ? Status() : make_site_corruption_error("outlier index");
  }

  uint32_t width_bits = 0;
  OutlierForm form = OutlierForm::kNone;
  ByteSpan packed;
  size_t outlier_count = 0;
  uint32_t min_high_bits = 0;
  /// One of these two, by `form`.
  ByteSpan bitmap;
  Integers outlier_indexes;
};

Status read_level(ByteReader& reader, uint32_t level_index, uint32_t addend,
                  std::span<uint32_t> values) {
  const Level level = FIDELIS_TRY(Level::read_header(reader, level_index, values.size()));
  unpack_bits(level.packed, level.width_bits, addend, values);
  if (level.form == OutlierForm::kNone) return {};
  const Integers high_bits(level.outlier_count);
  FIDELIS_TRY(read_level(reader, level_index + 1, level.min_high_bits, high_bits.get_span()));
  if (level.form == OutlierForm::kBitmap) {
    add_high_bits(level.bitmap, high_bits.data(), level.width_bits, values.data());
  }
  const uint32_t* high = high_bits.data();
  for (const uint32_t shift = level.width_bits; const uint32_t index : level.outlier_indexes)
    values[index] += *high++ << shift;
  return {};
}

/// For each of `indexes` that is an outlier, stores its offset in `indexes` and its rank among the
/// level's outliers. Returns their number.
size_t find_outliers(const Level& level, IndexSpan indexes, uint32_t* offsets, uint32_t* ranks) {
  size_t count = 0;
  if (level.form == OutlierForm::kGaps) {
    const uint32_t* outlier = level.outlier_indexes.begin();
    for (uint32_t offset = 0; offset < indexes.size(); ++offset) {
      while (outlier != level.outlier_indexes.end() && *outlier < indexes[offset]) ++outlier;
      if (outlier == level.outlier_indexes.end()) break;
      offsets[count] = offset;
      ranks[count] = outlier - level.outlier_indexes.begin();
      count += *outlier == indexes[offset] ? 1 : 0;
    }
    return count;
  }
  const ScratchArray<uint64_t> words((level.bitmap.size() + 7) / 8);
  words[words.size() - 1] = 0;
  std::memcpy(words.data(), level.bitmap.data(), level.bitmap.size());
  const Integers word_ranks(words.size());
  for (uint32_t index = 0, rank = 0; index < words.size(); ++index)
    word_ranks[index] = std::exchange(rank, rank + std::popcount(words[index]));
  for (uint32_t offset = 0; offset < indexes.size(); ++offset) {
    const uint32_t index = indexes[offset];
    const uint64_t bits = words[index / 64] << (63 - (index % 64));
    offsets[count] = offset;
    ranks[count] = word_ranks[index / 64] + std::popcount(bits) - 1;
    count += bits >> 63;
  }
  return count;
}

/// Sets `values` to those at `indexes` of a level of `count` values.
Status read_level_values(ByteReader& reader, uint32_t level_index, uint32_t addend, size_t count,
                         IndexSpan indexes, uint32_t* values) {
  const Level level = FIDELIS_TRY(Level::read_header(reader, level_index, count));
  gather_bits(level.packed, level.width_bits, addend, indexes, values);
  if (level.form == OutlierForm::kNone) return {};
  const Integers offsets(indexes.size());
  Integers ranks(indexes.size());
  ranks.truncate_elements(find_outliers(level, indexes, offsets.data(), ranks.data()));
  const Integers high_bits(ranks.size());
  FIDELIS_TRY(read_level_values(reader, level_index + 1, level.min_high_bits, level.outlier_count,
                                ranks, high_bits.data()));
  for (size_t index = 0; index < ranks.size(); ++index)
    values[offsets[index]] += high_bits[index] << level.width_bits;
  return {};
}

}  // namespace

uint32_t find_maximum(std::span<const uint32_t> values) {
  return codec::run_vectorized([=] {
    uint32_t maximum = 0;
    for (const uint32_t value : values) maximum = value > maximum ? value : maximum;
    return maximum;
  });
}

Result<Integers> read_packed_integers(ByteReader& reader, size_t count, IndexSpan indexes) {
  if (count == 0) return Integers();
  const uint64_t header = reader.read_varint();
  const auto transform = static_cast<Transform>(header % (1U << kTransformBits));
  if (transform > Transform::kDelta || header >> kTransformBits > UINT32_MAX) {
    return make_site_corruption_error("integer base");
  }
  uint32_t base = unfold_sign(header >> kTransformBits);
  const uint32_t addend = transform == Transform::kOffset ? base : 0;
  const bool is_sparse = !indexes.empty() && indexes.size() * kMinSparseFactor <= count &&
                         transform != Transform::kDelta;
  Integers integers(is_sparse ? indexes.size() : count);
  const std::span<uint32_t> values = integers.get_span();
  FIDELIS_TRY(is_sparse ? read_level_values(reader, 0, addend, count, indexes, values.data())
                        : read_level(reader, 0, addend, values));
  if (transform == Transform::kCentered) {
    codec::run_vectorized([=] {
      for (uint32_t& value : values) value = unfold_sign(value) + base;
    });
  } else if (transform == Transform::kDelta) {
    for (uint32_t& value : values) value = base += unfold_sign(value);
  }
  if (is_sparse || indexes.empty()) return integers;
  return gather_elements(integers, indexes);
}

}  // namespace fidelis::packed_sites
