#include "query/rows/count_completion.h"

#include <algorithm>

#include "query/rows/computed_info.h"

namespace fidelis {
namespace {

bool has_info_key(const InfoColumn& info, uint32_t site_index, int32_t key_index) {
  if (info.is_by_key()) {
    const auto column = std::ranges::find(info.keys, key_index, &InfoKeyColumn::key_index);
    return column != info.keys.end() && column->pairs.has_value(site_index);
  }
  bool has_key = false;
  visit_info_pairs(info.pairs.get_value(site_index),
                   [&](const InfoPair& pair) { has_key |= pair.key_index == key_index; });
  return has_key;
}

bool is_in_every_site(const InfoColumn& info, int32_t key_index) {
  const auto column = std::ranges::find(info.keys, key_index, &InfoKeyColumn::key_index);
  return column != info.keys.end() &&
         std::ranges::adjacent_find(column->pairs.offsets) == column->pairs.offsets.end();
}

bool lacks_key(const ViewPlan& plan, const SiteBlock& sites, uint32_t site_index,
               const NamedCountKey& key) {
  if (has_info_key(sites.info, site_index, key.key_index)) return false;
  if (key.action != InfoAction::kAlleleNumber && sites.allele_counts[site_index] < 2) return false;
  return Record{sites, site_index, plan.matrix->batches[0].schema}.has_genotypes();
}

}  // namespace

bool lacks_named_count(const ViewPlan& plan, const SiteBlock& sites, uint32_t site_index) {
  return std::ranges::any_of(plan.named_count_keys, [&](const NamedCountKey& key) {
    return lacks_key(plan, sites, site_index, key);
  });
}

bool lacks_named_count(const ViewPlan& plan, const SiteBlock& sites) {
  for (const NamedCountKey& key : plan.named_count_keys) {
    if (is_in_every_site(sites.info, key.key_index)) continue;
    for (uint32_t site = 0; site < sites.get_site_count(); ++site) {
      if (lacks_key(plan, sites, site, key)) return true;
    }
  }
  return false;
}

Result<std::shared_ptr<const SiteBlock>> complete_named_counts(const ViewPlan& plan,
                                                               const SiteBlock& sites,
                                                               const AlleleCountTable& counts) {
  InfoColumn info{.pair_counts = sites.info.pair_counts};
  Bytes pair;
  for (uint32_t site = 0; site < sites.get_site_count(); ++site) {
    sites.info.visit_site(site, [&](ByteSpan pairs) { append_bytes(info.pairs.bytes, pairs); });
    const uint32_t entry_index = counts.entry_indexes[site];
    for (const NamedCountKey& key : plan.named_count_keys) {
      if (!lacks_key(plan, sites, site, key)) continue;
      if (!key.has_computed_type) {
        return plan.matrix->batches[0].add_batch_name(make_error(
            ErrorCode::kInvalidArgument,
            "the record at POS={} lacks INFO/{}, whose Type in the header is not that of a "
            "computed "
            "value; do not name the key, or give --split-alleles to compute it in every record",
            sites.positions[site] + 1, plan.header.key_names[key.key_index]));
      }
      pair.resize(get_max_pair_size(sites.allele_counts[site]));
      uint8_t* end = pair.data();
      info.pair_counts[site] +=
          write_computed_pair(end, key.key_index, key.action, counts.get_entry(entry_index),
                              counts.defines_frequency(entry_index));
      append_bytes(info.pairs.bytes, {pair.data(), end});
    }
    info.pairs.finish_value();
  }
  const auto completed = std::make_shared<SiteBlock>(sites);
  completed->info = std::move(info);
  return std::shared_ptr<const SiteBlock>(completed);
}

}  // namespace fidelis
