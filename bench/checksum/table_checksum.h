#pragma once

#include <unistd.h>

#include <array>
#include <charconv>
#include <cmath>
#include <string>
#include <vector>

#include "bench/checksum/checksum.h"
#include "fidelis/result.h"

namespace fidelis::bench {

/// Returns the first columns of a line; those that it lacks are empty.
template <size_t kColumnCount>
std::array<std::string_view, kColumnCount> split_columns(std::string_view line) {
  std::array<std::string_view, kColumnCount> columns;
  for (std::string_view& column : columns) {
    column = line.substr(0, line.find('\t'));
    line.remove_prefix(std::min(line.size(), column.size() + 1));
  }
  return columns;
}

/// Returns -1 for text that is no number.
template <typename Number>
Number parse_column(std::string_view text) {
  Number number = -1;
  std::from_chars(text.begin(), text.end(), number);
  return number;
}

/// Hashes a line of `count` without a defined AF, which must be AC / AN to six digits.
inline Result<uint64_t> hash_count_line(std::string_view line) {
  const auto columns = split_columns<7>(line);
  if (columns[6] == ".") return hash_bytes(0, line);
  const double frequency = parse_column<double>(columns[4]) / parse_column<double>(columns[5]);
  if (std::abs(parse_column<double>(columns[6]) - frequency) > 1e-5 * frequency) {
    return Error{ErrorCode::kCorruption, "wrong answer: AF is not AC / AN: " + std::string(line)};
  }
  return hash_bytes(0,
                    std::string(line).erase(columns[6].begin() - line.begin(), columns[6].size()));
}

/// Reads the output of `calls -H` or `count -H` for one contig until its end.
inline Result<uint64_t> compute_table_checksum(int descriptor, bool is_count) {
  std::vector<char> buffer(1 << 20);
  uint64_t checksum = 0;
  int64_t previous_position = 0;
  size_t size = 0;
  for (ssize_t count = 0; (count = read(descriptor, &buffer[size], buffer.size() - size)) > 0;) {
    std::string_view text(buffer.data(), size + count);
    for (size_t end = 0; (end = text.find('\n')) != text.npos; text.remove_prefix(end + 1)) {
      const std::string_view line = text.substr(0, end);
      const auto position = parse_column<int64_t>(line.substr(line.find('\t') + 1));
      if (position < previous_position) {
        return Error{ErrorCode::kCorruption, "wrong answer: POS descends: " + std::string(line)};
      }
      previous_position = position;
      checksum += is_count ? FIDELIS_TRY(hash_count_line(line)) : hash_bytes(0, line);
    }
    size = text.size();
    std::memmove(buffer.data(), text.data(), text.size());
  }
  if (size > 0) return Error{ErrorCode::kCorruption, "wrong answer: the last line is incomplete"};
  return checksum;
}

}  // namespace fidelis::bench
