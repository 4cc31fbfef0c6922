#include "query/rows/site_merger.h"

#include <algorithm>

#include "base/text.h"
#include "query/rows/computed_info.h"

namespace fidelis {
namespace {

constexpr uint32_t kPassKeyIndex = 0;

/// Grows `buffer` to at least `size_bytes`, and returns its start.
uint8_t* reserve_bytes(Bytes& buffer, size_t size_bytes) {
  if (buffer.size() < size_bytes) buffer.resize(size_bytes);
  return buffer.data();
}

}  // namespace

void SiteMerger::merge_site(const MatrixRow& row, std::span<const SiteSource> sampled_sources,
                            OutputSite& site) {
  const SiteSource& source = row.sources[0];
  const SiteBlock& sites = get_sites(block_, source);
  const uint32_t index = source.site_index;
  site = {.contig_index = plan_.contig_indexes[block_.contig_index],
          .position = row.position,
          .reference_length = row.reference_length,
          .quality_bits = kMissingFloatBits,
          .allele_count = row.allele_count,
          .id = sites.ids.get_value(index),
          .alleles = row.alleles.empty() ? sites.alleles.get_value(index) : ByteSpan(row.alleles)};
  merge_ids(row, site);
  if (plan_.id_format) {
    formatted_id_.clear();
    plan_.id_format->append_id(plan_.header.contig_names[site.contig_index], site.position,
                               site.reference_length, site.id, site.alleles, formatted_id_);
    site.id = formatted_id_;
  }
  merge_qualities(sampled_sources, site);
  merge_filters(sampled_sources, site);
}

void SiteMerger::merge_ids(const MatrixRow& row, OutputSite& site) {
  const auto get_id = [&](const SiteSource& source) {
    return get_sites(block_, source).ids.get_value(source.site_index);
  };
  const auto has_same_id = [&](const SiteSource& source) {
    return std::ranges::equal(get_id(source), site.id);
  };
  if (std::all_of(row.sources.begin() + 1, row.sources.end(), has_same_id)) return;
  std::vector<std::string_view> names;
  std::string text;
  for (const SiteSource& source : row.sources) {
    for (const auto name : split_text(view_as_text(parse_typed_value(get_id(source)).data), ';')) {
      if (name.empty() || name == "." || std::ranges::find(names, name) != names.end()) continue;
      text.append(names.empty() ? "" : ";").append(name);
      names.push_back(name);
    }
  }
  id_.clear();
  append_typed_string(id_, view_as_bytes(text));
  site.id = id_;
}

void SiteMerger::merge_qualities(std::span<const SiteSource> sources, OutputSite& site) const {
  for (const SiteSource& source : sources) {
    const uint32_t bits = get_sites(block_, source).quality_bits[source.site_index];
    if (site.quality_bits == kMissingFloatBits ||
        std::bit_cast<float>(bits) > std::bit_cast<float>(site.quality_bits)) {
      site.quality_bits = bits;
    }
  }
}

void SiteMerger::merge_filters(std::span<const SiteSource> sources, OutputSite& site) {
  filter_indexes_.clear();
  for (const SiteSource& source : sources) {
    const TypedValue filters =
        parse_typed_value(get_sites(block_, source).filters.get_value(source.site_index));
    for (uint32_t index = 0; filters.is_integer() && index < filters.shape.value_count; ++index) {
      const int32_t key =
          plan_.batches[source.batch_index].map_key_index(filters.get_integer(index));
      if (key != kNoKey && std::ranges::count(filter_indexes_, static_cast<uint32_t>(key)) == 0) {
        filter_indexes_.push_back(key);
      }
    }
  }
  if (filter_indexes_.size() > 1) std::erase(filter_indexes_, kPassKeyIndex);
  uint8_t* const start = reserve_bytes(filters_, get_max_pair_size(filter_indexes_.size()));
  site.filters = {start, write_typed_indexes(start, filter_indexes_)};
}

}  // namespace fidelis
