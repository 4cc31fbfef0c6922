// A checksum is a sum of hashes, so that the checksums of disjoint sites or samples add up.
// fidelis-client is also compiled for other versions, so these headers use only the installed API.
#pragma once

#include <isa-l/crc.h>

#include <cstdint>
#include <cstring>
#include <string_view>

namespace fidelis::bench {

/// A genome query checks the ID, QUAL, FILTER and INFO of the rows with one residue of POS.
inline constexpr int64_t kSiteResidueCount = 8;

enum class SiteValue : uint8_t { kId, kQuality, kFilter, kFirstInfoKey };

template <typename Value>
Value load_value(const char* data) {
  Value value;
  std::memcpy(&value, data, sizeof(value));
  return value;
}

inline std::string_view view_bytes(const void* data, size_t size_bytes) {
  return {static_cast<const char*>(data), size_bytes};
}

inline uint64_t hash_number(uint64_t seed, uint64_t number) {
  const __uint128_t product =
      __uint128_t{seed + ((number + 1) * 0x9e3779b97f4a7c15)} * 0xbf58476d1ce4e5b9;
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

inline uint64_t hash_bytes(uint64_t seed, std::string_view bytes) {
  const size_t size = bytes.size();
  const char* const data = bytes.begin();
  uint64_t word = 0;
  // A cell has a few bytes, for which a call of the CRC would dominate a genome's scan.
  if (size > 8) {
    word = crc32_iscsi(reinterpret_cast<uint8_t*>(const_cast<char*>(data)), static_cast<int>(size),
                       UINT32_MAX);
  } else if (size >= 4) {
    word = (uint64_t{load_value<uint32_t>(data)} << 32) | load_value<uint32_t>(data + size - 4);
  } else if (size > 0) {
    word = (load_value<uint8_t>(data) << 16) | (load_value<uint8_t>(data + (size / 2)) << 8) |
           load_value<uint8_t>(data + size - 1);
  }
  return hash_number(seed + size, word);
}

/// A site's key is this, followed by hash_bytes() of each allele. `position` is zero-based.
inline uint64_t hash_position(std::string_view contig, int64_t position) {
  return hash_bytes(hash_number(0, position), contig);
}

/// Hashes one field of all samples of batch `index`, or of sample `index` of the cohort.
inline uint64_t hash_cells(uint64_t site_key, uint64_t index, size_t field_index,
                           std::string_view cells) {
  return hash_bytes(site_key + (index << 32) + (field_index << 28), cells);
}

inline uint64_t hash_site_value(uint64_t site_key, SiteValue kind, std::string_view value,
                                int32_t key_index = 0) {
  return hash_bytes(hash_number(site_key, static_cast<int32_t>(kind) + key_index), value);
}

}  // namespace fidelis::bench
