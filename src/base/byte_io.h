#pragma once

#include <bit>
#include <cstring>
#include <type_traits>

#include "base/bytes.h"

namespace fidelis {

static_assert(std::endian::native == std::endian::little, "all formats are little-endian");

template <typename T>
T load_unaligned(const uint8_t* source) {
  T value;
  std::memcpy(&value, source, sizeof(T));
  return value;
}

template <typename T>
void store_unaligned(uint8_t* destination, T value) {
  std::memcpy(destination, &value, sizeof(T));
}

inline void append_bytes(Bytes& output, ByteSpan bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}

template <typename T>
void append_fixed(Bytes& output, T value) {
  static_assert(std::is_trivially_copyable_v<T>);
  append_bytes(output, {reinterpret_cast<const uint8_t*>(&value), sizeof(T)});
}

/// Appends unsigned LEB128.
inline void append_varint(Bytes& output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<uint8_t>(value | 0x80));
  output.push_back(static_cast<uint8_t>(value));
}

inline uint64_t encode_zigzag(int64_t value) {
  return (static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63);
}
inline int64_t decode_zigzag(uint64_t value) {
  return static_cast<int64_t>((value >> 1) ^ (0 - (value & 1)));
}

/// Parses untrusted bytes. A read past the end returns zero or an empty span and sets a flag that
/// stays set, so a parser checks has_failed() once per structure.
class ByteReader {
 public:
  explicit ByteReader(ByteSpan bytes) : remaining_(bytes) {}

  ByteSpan read_bytes(uint64_t size_bytes) {
    if (size_bytes > remaining_.size()) {
      has_failed_ = true;
      remaining_ = {};
      return {};
    }
    const ByteSpan bytes = remaining_.first(size_bytes);
    remaining_ = remaining_.subspan(size_bytes);
    return bytes;
  }

  template <typename T>
  T read_fixed() {
    const ByteSpan bytes = read_bytes(sizeof(T));
    return bytes.empty() ? T{} : load_unaligned<T>(bytes.data());
  }

  uint64_t read_varint() {
    uint64_t value = 0;
    for (unsigned shift = 0; shift < 64; shift += 7) {
      const auto byte = read_fixed<uint8_t>();
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    has_failed_ = true;
    return 0;
  }

  ByteSpan get_remaining() const { return remaining_; }
  bool has_failed() const { return has_failed_; }

 private:
  ByteSpan remaining_;
  bool has_failed_ = false;
};

}  // namespace fidelis
