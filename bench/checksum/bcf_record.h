#pragma once

#include <utility>
#include <vector>

#include "bench/checksum/checksum.h"
#include "fidelis/data_types.h"

namespace fidelis::bench {

/// The parts of an uncompressed BCF record whose vectors have fewer than 15 elements, as the
/// cohort's do. A truncated record throws std::out_of_range.
class BcfRecord {
 public:
  /// Removes the record from the start of `bytes`.
  explicit BcfRecord(std::string_view& bytes) : bytes_(bytes) {
    const char* const fixed = take_bytes(32).begin();
    contig_index = load_value<uint32_t>(fixed + 8);
    position = load_value<int32_t>(fixed + 12);
    quality = {fixed + 20, sizeof(float)};
    sample_count = load_value<uint32_t>(fixed + 28) & 0xffffff;
    id = take_vectors(1);
    alleles.resize(load_value<uint16_t>(fixed + 26));
    for (std::string_view& allele : alleles) allele = take_vectors(1);
    filters = take_vectors(1);
    info.resize(load_value<uint16_t>(fixed + 24));
    for (auto& [key_index, value] : info) {
      key_index = static_cast<uint8_t>(take_vectors(1).at(0));
      value = take_vectors(1);
    }
    fields.resize(load_value<uint8_t>(fixed + 31));
    for (std::string_view& field : fields) {
      take_vectors(1);
      field = take_vectors(sample_count);
    }
    bytes = bytes_;
  }

  uint64_t get_site_key(std::string_view contig) const {
    uint64_t key = hash_position(contig, position);
    for (const std::string_view allele : alleles) key = hash_bytes(key, allele);
    return key;
  }

  uint32_t contig_index;
  int64_t position;
  uint32_t sample_count;
  std::string_view quality;
  std::string_view id;
  std::vector<std::string_view> alleles;
  std::string_view filters;
  std::vector<std::pair<int32_t, std::string_view>> info;
  std::vector<std::string_view> fields;

 private:
  std::string_view take_bytes(size_t size) {
    return std::exchange(bytes_, bytes_.substr(size)).substr(0, size);
  }

  std::string_view take_vectors(size_t vector_count) {
    const auto descriptor = static_cast<uint8_t>(take_bytes(1)[0]);
    return take_bytes(vector_count * (descriptor >> 4) *
                      get_value_size(static_cast<ValueType>(descriptor & 7)));
  }

  std::string_view bytes_;
};

}  // namespace fidelis::bench
