#include "formats/deflate/cell_matcher.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/byte_io.h"

namespace fidelis::cell_deflate {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr uint32_t kMaxHashBits = 13;
constexpr uint64_t kHashMultiplier = 0x9e3779b97f4a7c15;

uint64_t load_word(const uint8_t* bytes) { return load_unaligned<uint64_t>(bytes); }

size_t count_equal_bytes(const uint8_t* first, const uint8_t* second, size_t max_count) {
  for (size_t count = 0; count < max_count; count += kWordBytes) {
    if (const uint64_t difference = load_word(first + count) ^ load_word(second + count))
      return std::min(max_count, count + (std::countr_zero(difference) / 8));
  }
  return max_count;
}

/// As count_equal_bytes() for kInputPaddingBytes, without a branch.
size_t count_equal_prefix_bytes(const uint8_t* first, const uint8_t* second) {
  using Prefix = uint8_t __attribute__((ext_vector_type(kInputPaddingBytes)));
  using PrefixMask = bool __attribute__((ext_vector_type(kInputPaddingBytes)));
  std::array<Prefix, 2> prefixes;
  std::memcpy(prefixes.data(), first, sizeof(Prefix));
  std::memcpy(&prefixes[1], second, sizeof(Prefix));
  return std::countr_zero(
      std::bit_cast<uint32_t>(__builtin_convertvector(prefixes[0] != prefixes[1], PrefixMask)));
}

/// The latest offset of each hash value.
class OffsetTable {
 public:
  explicit OffsetTable(size_t cell_count)
      : hash_bits_(std::min<uint32_t>(std::bit_width(cell_count) + 1, kMaxHashBits)) {
    std::fill_n(offsets_.begin(), size_t{1} << hash_bits_, 0);
  }

  size_t exchange_offset(uint64_t key, size_t offset) {
    return std::exchange(offsets_[(key * kHashMultiplier) >> (64 - hash_bits_)], offset);
  }

 private:
  const uint32_t hash_bits_;
  std::array<uint16_t, 1U << kMaxHashBits> offsets_;
};

Match make_match(size_t offset, size_t length, size_t distance) {
  return {static_cast<uint16_t>(offset), static_cast<uint16_t>(length),
          static_cast<uint16_t>(distance)};
}

/// Writes `match`, which may be longer than kMaxMatchBytes, as valid ones. Returns their end.
Match* split_match(Match match, Match* matches) {
  while (match.length > kMaxMatchBytes) {
    const size_t length = std::min(kMaxMatchBytes, match.length - kMinMatchBytes);
    *matches++ = make_match(match.offset, length, match.distance);
    match = make_match(match.offset + length, match.length - length, match.distance);
  }
  *matches = match;
  return matches + 1;
}

/// Only a run should exceed kMaxMatchBytes, since each part repeats the bits of the distance.
Match measure_match(ByteSpan cells, size_t source, size_t offset,
                    size_t max_length = kMaxMatchBytes) {
  max_length = std::min(max_length, cells.size() - offset);
  return make_match(offset, count_equal_bytes(&cells[source], &cells[offset], max_length),
                    offset - source);
}

/// Finds only long runs of one cell, such as those of a batch that lacks the row, in whole cells
/// from `start` on.
Match* match_long_runs(ByteSpan cells, size_t cell_size, size_t start, Match* matches) {
  constexpr size_t kStepCellCount = 32;
  constexpr size_t kMinRunBytes = 4 * kWordBytes;
  for (size_t offset = start; offset + cell_size <= cells.size();) {
    const size_t length = measure_match(cells, offset - cell_size, offset, cells.size()).length;
    if (length < kMinRunBytes) {
      offset += kStepCellCount * cell_size;
      continue;
    }
    const size_t end = offset + length - (length % cell_size);
    matches = split_match(make_match(offset, end - offset, cell_size), matches);
    offset = end;
  }
  return matches;
}

/// For cells of at most kWordBytes that are worth a match each, such as those of PL.
Match* match_single_cells(ByteSpan cells, size_t cell_size, Match* matches) {
  OffsetTable table(cells.size() / cell_size);
  const auto load_cell = [bytes = cells.data(),
                          mask = ~uint64_t{0} >> (8 * (kWordBytes - cell_size))](size_t offset) {
    return load_word(bytes + offset) & mask;
  };
  // Where few of the first cells match, matches save under 5% of the output for 30% of its time.
  constexpr size_t kProbedCellCount = 1024;
  const Match* const first_match = matches;
  size_t probe_end = kProbedCellCount * cell_size;
  for (size_t offset = cell_size; offset + cell_size <= cells.size();) {
    if (offset >= probe_end) [[unlikely]] {
      size_t matched_bytes = 0;
      for (const Match* match = first_match; match != matches; ++match)
        matched_bytes += match->length;
      if (4 * matched_bytes < offset) return match_long_runs(cells, cell_size, offset, matches);
      probe_end = SIZE_MAX;
    }
    const uint64_t cell = load_cell(offset);
    const size_t source = table.exchange_offset(cell, offset);
    // Whether one cell matches is unpredictable, so only a longer match takes a branch.
    const uint64_t difference = (load_cell(source) ^ cell) | ((offset - source - 1) / kMaxDistance);
    if ((difference | (load_word(cells.data() + source + cell_size) ^
                       load_word(cells.data() + offset + cell_size))) != 0) {
      *matches = make_match(offset, cell_size, offset - source);
      matches += difference == 0 ? 1 : 0;
      offset += cell_size;
      continue;
    }
    Match match = measure_match(cells, source, offset);
    const Match run = measure_match(cells, offset - cell_size, offset, cells.size());
    if (run.length >= match.length) match = run;
    match.length -= match.length % static_cast<uint16_t>(cell_size);
    matches = split_match(match, matches);
    offset += match.length;
  }
  return matches;
}

/// For other cells: finds runs, and repeated sequences of at least kWordBytes.
Match* match_sequences(ByteSpan cells, size_t cell_size, Match* matches) {
  // A run of this length is taken without a search.
  constexpr size_t kLongRunBytes = 24;
  // What a longer distance costs, in bytes of a match.
  constexpr size_t kMinGainBytes = 4;
  const uint8_t* const bytes = cells.data();
  const size_t step = cell_size % 2 == 0 ? 2 : 1;
  OffsetTable word_table(cells.size() / step);
  OffsetTable pair_table(cells.size() / step);
  size_t literals_start = 0;
  for (size_t offset = cell_size; offset + kWordBytes <= cells.size();) {
    const uint64_t word = load_word(bytes + offset);
    Match match{};
    const auto try_source = [&](size_t source, size_t max_length = kMaxMatchBytes) {
      if (load_word(bytes + source) != word || offset - source > kMaxDistance) return;
      const Match candidate = measure_match(cells, source, offset, max_length);
      if (candidate.length >= match.length + kMinGainBytes) match = candidate;
    };
    try_source(offset - cell_size, cells.size());
    const bool starts_run = match.length == 0 && cell_size < kMinMatchBytes &&
                            count_equal_bytes(bytes + offset, bytes + offset + cell_size,
                                              kLongRunBytes) == kLongRunBytes;
    if (match.length < kLongRunBytes && !starts_run) {
      const uint64_t pair = word + (load_word(bytes + offset + kWordBytes) * kHashMultiplier);
      try_source(word_table.exchange_offset(word, offset));
      try_source(pair_table.exchange_offset(pair, offset));
    }
    if (match.length == 0) {
      // Cells without repeats, such as those of DP, are searched ever more sparsely.
      offset += step * (1 + ((offset - literals_start) / 32));
      continue;
    }
    const size_t end = offset + match.length;
    while (offset > std::max<size_t>(literals_start, match.distance) &&
           bytes[offset - 1] == bytes[offset - 1 - match.distance]) {
      --offset;
    }
    matches = split_match(make_match(offset, end - offset, match.distance), matches);
    offset = literals_start = end;
  }
  return matches;
}

/// Writes the offsets of the tabs in the whole 64-byte groups of `text`, and returns their number.
/// It may overwrite 4 more.
size_t find_tabs(ByteSpan text, uint16_t* offsets) {
  constexpr size_t kGroupBytes = 64;
  using Group = uint8_t __attribute__((ext_vector_type(kGroupBytes)));
  using GroupMask = bool __attribute__((ext_vector_type(kGroupBytes)));
  size_t tab_count = 0;
  for (size_t start = 0; start + kGroupBytes <= text.size(); start += kGroupBytes) {
    Group group;
    std::memcpy(&group, &text[start], kGroupBytes);
    auto mask = std::bit_cast<uint64_t>(__builtin_convertvector(group == '\t', GroupMask));
    uint16_t* next = offsets + tab_count;
    tab_count += std::popcount(mask);
    // One round nearly always suffices, so its branch is predictable.
    while (mask != 0) {
      for (size_t index = 0; index < 4; ++index, mask &= mask - 1)
        *next++ = start + std::countr_zero(mask);
    }
  }
  return tab_count;
}

/// Fewer literals take fewer bits than a match.
constexpr size_t kMinTextMatchBytes = 5;

/// Finds repeated sequences of at least kWordBytes in `text`, from `start` on. A word may be read
/// at each offset.
Match* match_cell_remainder(ByteSpan text, size_t start, OffsetTable& table, Match* matches) {
  const uint8_t* const bytes = text.data();
  for (size_t offset = start; offset + kMinTextMatchBytes <= text.size();) {
    const uint64_t word = load_word(bytes + offset);
    const size_t source = table.exchange_offset(word, offset);
    const size_t distance = offset - source;
    if (load_word(bytes + source) != word || distance == 0 || distance > kMaxDistance) {
      ++offset;
      continue;
    }
    while (offset > std::max(start, distance) && bytes[offset - 1] == bytes[offset - 1 - distance])
      --offset;
    *matches = measure_match(text, offset - distance, offset);
    start = offset += matches++->length;
  }
  return matches;
}

/// For VCF text: one match per cell, with the latest cell that has the same first 16 bytes, or else
/// the same first 8. Only long cells, such as those of 3 alleles, get further ones.
Match* match_text_cells(ByteSpan text, Match* matches) {
  constexpr size_t kMinLongCellBytes = 34;
  const uint8_t* const bytes = text.data();
  thread_local std::vector<uint16_t> tab_storage(0x10000 + 4);
  uint16_t* const tab_offsets = tab_storage.data();
  const size_t tab_count = find_tabs(text, tab_offsets);
  OffsetTable word_table(4 * tab_count);
  OffsetTable pair_table(4 * tab_count);
  OffsetTable value_table(text.size());
  for (size_t index = 1; index + 1 < tab_count;) {
    const size_t offset = tab_offsets[index++];
    const uint64_t word = load_word(bytes + offset);
    const uint64_t second_word = load_word(bytes + offset + kWordBytes);
    const size_t word_source = word_table.exchange_offset(word, offset);
    const size_t pair_source =
        pair_table.exchange_offset(word ^ std::rotl(second_word * kHashMultiplier, 32), offset);
    const bool has_pair = (load_word(bytes + pair_source + kWordBytes) == second_word) &
                          (offset - pair_source <= kMaxDistance);
    const size_t source = __builtin_unpredictable(has_pair) ? pair_source : word_source;
    Match match = make_match(offset, count_equal_prefix_bytes(bytes + source, bytes + offset),
                             offset - source);
    const bool is_match = match.length >= kMinTextMatchBytes && offset - source <= kMaxDistance;
    if (const size_t end = tab_offsets[index]; end - offset >= kMinLongCellBytes) {
      if (is_match) *matches++ = measure_match(text.first(end), source, offset);
      matches = match_cell_remainder(text.first(end), offset + (is_match ? matches[-1].length : 0),
                                     value_table, matches);
      continue;
    }
    if (!is_match) continue;
    if (match.length == kInputPaddingBytes) match = measure_match(text, source, offset);
    // A match that enters another cell ends with the last whole one.
    while (index + 1 < tab_count && tab_offsets[index + 1] <= offset + match.length) ++index;
    match.length = std::min<size_t>(match.length, tab_offsets[index] - offset);
    *matches = match;
    matches += match.length >= kMinMatchBytes ? 1 : 0;
  }
  return matches;
}

}  // namespace

Match* find_cell_matches(ByteSpan cells, size_t cell_size, Match* matches) {
  if (cell_size == kTextCellSize) return match_text_cells(cells, matches);
  return cell_size >= kMinMatchBytes && cell_size <= kWordBytes
             ? match_single_cells(cells, cell_size, matches)
             : match_sequences(cells, cell_size, matches);
}

}  // namespace fidelis::cell_deflate
