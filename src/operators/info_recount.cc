#include "operators/info_recount.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "matrix/record_schema.h"

namespace fidelis {
namespace {

constexpr uint32_t kMissingFloatBits = 0x7f800001;
constexpr uint8_t kMissingInt8Bits = 0x80;

/// Uses the narrowest type, as htslib does.
void append_integers(std::span<const double> values, Bytes& output) {
  const double maximum = std::ranges::max(values);
  ValueType type = ValueType::kInt32;
  if (maximum <= INT16_MAX) type = maximum <= INT8_MAX ? ValueType::kInt8 : ValueType::kInt16;
  append_type_descriptor(output, {type, static_cast<uint32_t>(values.size())});
  for (const double value : values) {
    const auto integer = static_cast<uint32_t>(value);
    append_bytes(output, {reinterpret_cast<const uint8_t*>(&integer), get_value_size(type)});
  }
}

/// In these two, NaN is a missing value.
void append_floats(std::span<const double> values, Bytes& output) {
  append_type_descriptor(output, {ValueType::kFloat, static_cast<uint32_t>(values.size())});
  for (const double value : values) {
    append_fixed(output, std::isnan(value) ? kMissingFloatBits
                                           : std::bit_cast<uint32_t>(static_cast<float>(value)));
  }
}

void append_decimal_text(std::span<const double> values, Bytes& output) {
  std::string text;
  for (const double value : values) text += std::isnan(value) ? ".," : fmt::format("{},", value);
  text.pop_back();
  append_type_descriptor(output, {ValueType::kChar, static_cast<uint32_t>(text.size())});
  append_bytes(output, view_as_bytes(text));
}

struct SiteCounts {
  bool has_genotypes;
  bool defines_frequency;
  uint32_t called_allele_count;
  std::span<const AlleleTally> alleles;

  std::vector<double> list_values(bool is_number, bool is_frequency) const {
    if (is_number) return {static_cast<double>(called_allele_count)};
    const double divisor = is_frequency ? called_allele_count : 1;
    std::vector<double> values(alleles.size());
    std::ranges::transform(alleles, values.begin(), [&](const AlleleTally& allele) {
      return divisor == 0 || (is_frequency && !defines_frequency) ? NAN
                                                                  : allele.copy_count / divisor;
    });
    return values;
  }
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
  if (!site.has_genotypes || (!is_number && site.alleles.empty())) return false;
  if (pair.value.data.empty()) {
    append_bytes(output, pair.bytes);
    return true;
  }
  append_typed_integer(output, pair.key_index);
  const std::vector<double> values = site.list_values(is_number, is_frequency);
  if (pair.value.shape.type == ValueType::kFloat) {
    append_floats(values, output);
  } else if (pair.value.shape.type == ValueType::kChar) {
    append_decimal_text(values, output);
  } else if (is_frequency) {
    append_type_descriptor(output, {ValueType::kInt8, static_cast<uint32_t>(values.size())});
    output.insert(output.end(), values.size(), kMissingInt8Bits);
  } else {
    append_integers(values, output);
  }
  return true;
}

}  // namespace

proto::CountKeys find_count_keys(const proto::Manifest& manifest) {
  proto::CountKeys keys;
  keys.set_allele_count_key(find_dictionary_index(manifest, "INFO", "AC").value_or(-1));
  keys.set_allele_number_key(find_dictionary_index(manifest, "INFO", "AN").value_or(-1));
  keys.set_allele_frequency_key(find_dictionary_index(manifest, "INFO", "AF").value_or(-1));
  const CallFields fields = make_record_schema(manifest).fields;
  keys.set_genotype_field_id(fields.genotype ? *fields.genotype : -1);
  keys.set_local_genotype_field_id(fields.local_genotype ? *fields.local_genotype : -1);
  return keys;
}

bool has_count_key(const proto::CountKeys& keys) {
  return std::max(
             {keys.allele_count_key(), keys.allele_number_key(), keys.allele_frequency_key()}) >= 0;
}

uint32_t count_required_calls(const proto::Manifest& manifest, uint32_t sample_count) {
  return make_record_schema(manifest).fields.block_length ? sample_count : 0;
}

void recount_info(const proto::CountKeys& keys, const GenotypeCounts& counts,
                  uint32_t first_count_index, uint32_t required_call_count, SiteBlock& sites) {
  const auto is_genotype = [&](const RecordField& field) {
    return field.field_id == keys.genotype_field_id() ||
           field.field_id == keys.local_genotype_field_id();
  };
  InfoColumn info;
  for (uint32_t site_index = 0; site_index < sites.get_site_count(); ++site_index) {
    const uint32_t count_index = first_count_index + site_index;
    const SiteCounts site{
        .has_genotypes = std::ranges::any_of(sites.get_format(site_index), is_genotype),
        .defines_frequency = counts.sites[count_index].called_sample_count >= required_call_count,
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
