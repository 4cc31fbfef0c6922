#include "node/info_recount.h"

#include <algorithm>

namespace fidelis {
namespace {

constexpr uint32_t kMissingFloatBits = 0x7f800001;

/// Uses the narrowest type, as htslib does.
void append_copy_counts(std::span<const AlleleTally> alleles, Bytes& output) {
  const uint32_t maximum = std::ranges::max(alleles, {}, &AlleleTally::copy_count).copy_count;
  ValueType type = ValueType::kInt32;
  if (maximum <= INT16_MAX) type = maximum <= INT8_MAX ? ValueType::kInt8 : ValueType::kInt16;
  append_type_descriptor(output, {type, static_cast<uint32_t>(alleles.size())});
  for (const AlleleTally& allele : alleles) {
    append_bytes(output,
                 {reinterpret_cast<const uint8_t*>(&allele.copy_count), get_value_size(type)});
  }
}

void append_frequencies(std::span<const AlleleTally> alleles, uint32_t called_allele_count,
                        Bytes& output) {
  append_type_descriptor(output, {ValueType::kFloat, static_cast<uint32_t>(alleles.size())});
  for (const AlleleTally& allele : alleles) {
    if (called_allele_count == 0) {
      append_fixed(output, kMissingFloatBits);
    } else {
      append_fixed(
          output, static_cast<float>(static_cast<double>(allele.copy_count) / called_allele_count));
    }
  }
}

struct SiteCounts {
  bool has_genotypes;
  uint32_t called_allele_count;
  std::span<const AlleleTally> alleles;
};

/// Returns whether the pair was kept.
bool append_pair(const proto::CountKeys& keys, const SiteCounts& site, const InfoPair& pair,
                 Bytes& output) {
  const bool is_number = pair.key_index == keys.allele_number_key();
  const bool is_frequency = pair.key_index == keys.allele_frequency_key();
  if (!is_number && !is_frequency && pair.key_index != keys.allele_count_key()) {
    append_bytes(output, pair.bytes);
    return true;
  }
  const bool has_usual_type =
      is_frequency ? pair.value.shape.type == ValueType::kFloat : pair.value.is_integer();
  if (!site.has_genotypes || !has_usual_type || (!is_number && site.alleles.empty())) return false;
  append_typed_integer(output, pair.key_index);
  if (is_number) {
    append_typed_integer(output, static_cast<int32_t>(site.called_allele_count));
  } else if (is_frequency) {
    append_frequencies(site.alleles, site.called_allele_count, output);
  } else {
    append_copy_counts(site.alleles, output);
  }
  return true;
}

}  // namespace

void recount_info(const proto::CountKeys& keys, const GenotypeCounts& counts,
                  uint32_t first_count_index, SiteBlock& sites) {
  InfoColumn info;
  for (uint32_t site_index = 0; site_index < sites.get_site_count(); ++site_index) {
    const uint32_t count_index = first_count_index + site_index;
    const SiteCounts site{
        .has_genotypes = std::ranges::count(sites.get_format(site_index), keys.genotype_field_id(),
                                            &RecordField::field_id) != 0,
        .called_allele_count = counts.sites[count_index].called_allele_count,
        .alleles = {counts.alleles.begin() + counts.allele_offsets[count_index],
                    counts.alleles.begin() + counts.allele_offsets[count_index + 1]}};
    uint16_t pair_count = 0;
    ByteReader reader(sites.info.pairs.get_value(site_index));
    while (const std::optional<InfoPair> pair = read_info_pair(reader)) {
      pair_count += append_pair(keys, site, *pair, info.pairs.bytes) ? 1 : 0;
    }
    info.pair_counts.push_back(pair_count);
    info.pairs.finish_value();
  }
  sites.info = std::move(info);
}

}  // namespace fidelis
