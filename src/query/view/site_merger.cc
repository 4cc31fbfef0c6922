#include "query/view/site_merger.h"

#include <algorithm>

#include "base/text.h"
#include "query/view/computed_info.h"

namespace fidelis {
namespace {

constexpr uint32_t kPassKeyIndex = 0;

/// Grows `buffer` to at least `size_bytes`, and returns its start.
uint8_t* reserve_bytes(Bytes& buffer, size_t size_bytes) {
  if (buffer.size() < size_bytes) buffer.resize(size_bytes);
  return buffer.data();
}

}  // namespace

SiteMerger::SiteMerger(const ViewPlan& plan, const RowBlock& block)
    : plan_(plan),
      block_(block),
      copies_pairs_(std::ranges::any_of(plan.info_actions, [](InfoAction action) {
        return action != InfoAction::kDrop && action < InfoAction::kAlleleCounts;
      })) {}

void SiteMerger::merge_site(const MergedRow& row, std::span<const uint32_t> allele_counts,
                            OutputSite& site) {
  const SiteSource& source = row.sources[0];
  const SiteBlock& sites = get_sites(block_, source);
  const uint32_t index = source.site_index;
  site = {.contig_index = plan_.contig_indexes[block_.contig_index],
          .position = sites.positions[index],
          .reference_length = row.reference_length,
          .quality_bits = sites.quality_bits[index],
          .allele_count = row.allele_count,
          .id = sites.ids.get_value(index),
          .alleles = row.alleles.empty() ? sites.alleles.get_value(index) : ByteSpan(row.alleles)};
  merge_ids(row, site);
  merge_qualities(row, site);
  merge_filters(row, site);
  merge_info(row, allele_counts, site);
}

void SiteMerger::merge_ids(const MergedRow& row, OutputSite& site) {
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

void SiteMerger::merge_qualities(const MergedRow& row, OutputSite& site) const {
  for (const SiteSource& source : row.sources) {
    const uint32_t bits = get_sites(block_, source).quality_bits[source.site_index];
    if (site.quality_bits == kMissingFloatBits ||
        std::bit_cast<float>(bits) > std::bit_cast<float>(site.quality_bits)) {
      site.quality_bits = bits;
    }
  }
}

void SiteMerger::merge_filters(const MergedRow& row, OutputSite& site) {
  filter_indexes_.clear();
  for (const SiteSource& source : row.sources) {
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

void SiteMerger::collect_candidates(const SiteSource& source, bool is_first_source) {
  visit_info_pairs(
      plan_.options.get_info_column(get_sites(block_, source)).pairs.get_value(source.site_index),
      [&](const InfoPair& pair) {
        const int32_t key_index = plan_.batches[source.batch_index].map_key_index(pair.key_index);
        const InfoAction action = plan_.get_info_action(key_index);
        const bool is_candidate =
            action == InfoAction::kCopy || action == InfoAction::kCopyIfAgreed ||
            (action == InfoAction::kCopyIfSameAlleles && source.allele_map.empty());
        if (!is_candidate) return;
        const auto found = std::ranges::find(candidates_, key_index, &Candidate::key_index);
        if (found != candidates_.end()) {
          found->source_count +=
              !is_first_source && std::ranges::equal(found->value.data, pair.value.data);
        } else if (is_first_source || action == InfoAction::kCopy) {
          candidates_.push_back({key_index, pair.value, 1});
        }
      });
}

void SiteMerger::merge_info(const MergedRow& row, std::span<const uint32_t> allele_counts,
                            OutputSite& site) {
  candidates_.clear();
  uint32_t unlisted_count = plan_.sample_count;
  for (const SiteSource& source : row.sources) {
    if (copies_pairs_) collect_candidates(source, &source == row.sources.data());
    unlisted_count -= plan_.batches[source.batch_index].sample_count;
  }
  size_t max_size_bytes = 3 * get_max_pair_size(row.allele_count);
  for (const Candidate& candidate : candidates_)
    max_size_bytes += kMaxKeyPrefixBytes + candidate.value.data.size();
  uint8_t* const start = reserve_bytes(info_, max_size_bytes);
  uint8_t* end = start;
  site.info_pair_count = 0;
  for (const Candidate& candidate : candidates_) {
    const bool is_agreed = candidate.source_count >= row.sources.size();
    if (!is_agreed && plan_.get_info_action(candidate.key_index) != InfoAction::kCopy) continue;
    end = write_type_descriptor(write_typed_index(end, candidate.key_index), candidate.value.shape);
    end = copy_bytes(candidate.value.data, end);
    ++site.info_pair_count;
  }
  if (plan_.counts_alleles) {
    site.info_pair_count += write_computed_pair(end, plan_.allele_counts_key_index,
                                                InfoAction::kAlleleCounts, allele_counts);
    site.info_pair_count += write_computed_pair(end, plan_.allele_number_key_index,
                                                InfoAction::kAlleleNumber, allele_counts);
    end = write_typed_index(write_typed_index(end, plan_.unlisted_count_key_index), unlisted_count);
    ++site.info_pair_count;
  }
  site.info = {start, end};
}

}  // namespace fidelis
