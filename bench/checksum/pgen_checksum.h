#pragma once

#include <bit>
#include <filesystem>
#include <fstream>
#include <stdexcept>

#include "bench/checksum/table_checksum.h"

namespace fidelis::bench {

/// `category` is the call's number of ALT alleles, or 3 if it is missing. 0 adds nothing.
inline uint64_t hash_pgen_call(uint64_t allele_key, uint64_t sample_key, uint64_t category) {
  return category == 0 ? 0 : hash_number(allele_key + sample_key, category);
}

/// Decodes the two record types that `fidelis view --split-alleles` writes for unphased calls.
class PgenDecoder {
 public:
  explicit PgenDecoder(std::filesystem::path path) : bytes_(std::filesystem::file_size(path), 0) {
    std::ifstream(path).read(bytes_.data(), std::ssize(bytes_));
    std::ifstream samples(path.replace_extension(".psam"));
    size_t name_column_index = 0;
    for (std::string line; std::getline(samples, line);) {
      if (line.starts_with("#FID")) name_column_index = 1;
      if (line.starts_with('#')) continue;
      sample_keys_.push_back(hash_bytes(0, split_columns<2>(line)[name_column_index]));
    }
    std::ifstream variants(path.replace_extension(".pvar"));
    for (std::string line; std::getline(variants, line);) {
      if (line.starts_with('#')) continue;
      const auto columns = split_columns<5>(line);
      const uint64_t key = hash_position(columns[0], parse_column<int64_t>(columns[1]) - 1);
      allele_keys_.push_back(hash_bytes(hash_bytes(key, columns[3]), columns[4]));
    }
  }

  /// Throws std::exception for a malformed file.
  uint64_t compute_checksum() {
    constexpr size_t kBlockRecordCount = 1 << 16;
    const size_t record_count = allele_keys_.size();
    if (take_integer(3) != 0x101b6c || take_integer(4) != record_count ||
        take_integer(4) != sample_keys_.size()) {
      throw std::runtime_error("the header does not match the .pvar and the .psam");
    }
    const size_t length_size = (take_integer(1) & 3) + 1;
    offset_ += sizeof(uint64_t) * ((record_count + kBlockRecordCount - 1) / kBlockRecordCount);
    std::vector<uint8_t> types;
    std::vector<size_t> sizes;
    while (types.size() < record_count) {
      const size_t end = std::min(types.size() + kBlockRecordCount, record_count);
      while (types.size() < end) types.push_back(take_integer(1));
      while (sizes.size() < end) sizes.push_back(take_integer(length_size));
    }
    uint64_t checksum = 0;
    for (size_t index = 0; index < record_count; ++index) {
      const size_t end_offset = offset_ + sizes[index];
      checksum += allele_keys_[index] + hash_record(allele_keys_[index], types[index]);
      if (offset_ != end_offset) throw std::runtime_error("a record differs from its listed size");
    }
    return checksum;
  }

 private:
  uint64_t take_integer(size_t size_bytes) {
    uint64_t value = 0;
    for (size_t index = 0; index < size_bytes; ++index) {
      value |= uint64_t{static_cast<uint8_t>(bytes_.at(offset_++))} << (8 * index);
    }
    return value;
  }

  uint64_t take_varint() {
    const uint64_t byte = take_integer(1);
    return byte < 0x80 ? byte : (byte & 0x7f) | (take_varint() << 7);
  }

  uint64_t get_category(size_t offset, size_t index) const {
    return (bytes_.at(offset + (index / 4)) >> (2 * (index % 4))) & 3;
  }

  uint64_t hash_record(uint64_t key, uint8_t type) {
    uint64_t checksum = 0;
    if (type == 0) {
      for (size_t index = 0; index < sample_keys_.size(); ++index) {
        checksum += hash_pgen_call(key, sample_keys_[index], get_category(offset_, index));
      }
      offset_ += (sample_keys_.size() + 3) / 4;
      return checksum;
    }
    if (type / 4 != 1) throw std::runtime_error("unknown record type=" + std::to_string(type));
    const uint64_t common_category = type % 4;
    if (common_category != 0) {
      for (const uint64_t sample : sample_keys_)
        checksum += hash_pgen_call(key, sample, common_category);
    }
    return checksum + hash_differences(key, common_category);
  }

  uint64_t hash_differences(uint64_t key, uint64_t common_category) {
    constexpr size_t kGroupLength = 64;
    const size_t length = take_varint();
    if (length == 0) return 0;
    std::vector<size_t> first_samples((length + kGroupLength - 1) / kGroupLength);
    for (size_t& sample : first_samples) {
      sample = take_integer((std::bit_width(sample_keys_.size()) + 7) / 8);
    }
    const size_t categories_offset = offset_ + first_samples.size() - 1;
    offset_ = categories_offset + ((length + 3) / 4);
    uint64_t checksum = 0;
    for (size_t index = 0, sample = 0; index < length; ++index) {
      sample =
          index % kGroupLength == 0 ? first_samples[index / kGroupLength] : sample + take_varint();
      const uint64_t sample_key = sample_keys_.at(sample);
      checksum += hash_pgen_call(key, sample_key, get_category(categories_offset, index)) -
                  hash_pgen_call(key, sample_key, common_category);
    }
    return checksum;
  }

  std::string bytes_;
  size_t offset_ = 0;
  std::vector<uint64_t> sample_keys_;
  std::vector<uint64_t> allele_keys_;
};

inline Result<uint64_t> compute_pgen_checksum(const std::filesystem::path& path) try {
  return PgenDecoder(path).compute_checksum();
} catch (const std::exception& error) {
  return Error{ErrorCode::kCorruption, std::string("wrong answer: PGEN: ") + error.what()};
}

}  // namespace fidelis::bench
