#include "matrix/allele_merge.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "matrix/allele_list.h"

namespace fidelis {
namespace {

struct PendingSite {
  SiteSource source;
  AlleleList alleles;
  uint8_t classes = 0;
  /// Up to Record::get_variant_end().
  uint32_t reference_length = 0;
  bool has_end = false;
  bool is_private = false;
  /// The qualifiers of its symbolic alleles, and their ends where these differ from its own.
  std::string qualifiers;

  /// Whether INFO gives the record an extent, which another REF would contradict.
  bool has_explicit_extent() const {
    return has_end || !qualifiers.empty() || reference_length != alleles[0].size();
  }
};

/// The records of the position that may enter the next row, and the union of their alleles.
struct Candidates {
  /// Their allele maps refer to `alleles`.
  std::vector<PendingSite*> sites;
  AlleleList alleles;
  /// Of all pending records.
  uint8_t classes = 0;
  /// A record of one of these classes joins a row whose leading allele it lacks.
  uint8_t joining_classes = kSnp | kIndel;
};

PendingSite read_site(const Record& record, const SiteSource& source) {
  const SiteBlock& sites = record.sites;
  PendingSite site{
      .source = source,
      .reference_length = static_cast<uint32_t>(record.get_variant_end() - record.get_position()),
      .has_end = record.has_variant_end()};
  std::vector<NormalizedAllele> normalized_alleles;
  record.normalize_alleles(normalized_alleles);
  const bool has_several_symbolic_alleles =
      std::ranges::count(normalized_alleles, AlleleKind::kSymbolic, &NormalizedAllele::kind) > 1;
  const bool has_extents = std::ranges::any_of(normalized_alleles, [&](const auto& allele) {
    return allele.kind == AlleleKind::kSymbolic &&
           (allele.end != record.get_variant_end() ||
            (has_several_symbolic_alleles && !allele.qualifier.empty()));
  });
  for (const NormalizedAllele& allele : normalized_alleles) {
    // Alleles are joined by their text, so each must have one extent in all joined records.
    if (has_extents && allele.kind == AlleleKind::kSymbolic)
      site.qualifiers += "," + allele.alternate + std::to_string(allele.end) + ":";
    site.qualifiers += allele.qualifier;
  }
  ByteReader reader(sites.alleles.get_value(source.site_index));
  while (const std::optional<TypedValue> allele = read_typed_value(reader)) {
    site.alleles.emplace_back(view_as_text(allele->data));
  }
  if (site.alleles.empty()) site.alleles.emplace_back();
  site.classes = classify_alleles(site.alleles);
  return site;
}

Candidates find_candidates(std::vector<PendingSite>& pending) {
  Candidates candidates;
  for (const PendingSite& site : pending) {
    candidates.classes |= site.classes;
    if (site.classes == 0) candidates.joining_classes |= kOtherVariant;
  }
  constexpr uint8_t kSubstitution = kSnp | kMnp;
  for (PendingSite& site : pending) {
    site.source.allele_map.clear();
    const bool waits_for_substitutions = (site.classes & (kIndel | kSubstitution)) == kIndel &&
                                         (candidates.classes & kSubstitution) != 0;
    if (waits_for_substitutions) continue;
    site.source.allele_map = merge_allele_lists(site.alleles, candidates.alleles);
    if (!site.source.allele_map.empty()) candidates.sites.push_back(&site);
  }
  return candidates;
}

/// Returns the ALT allele that the most candidates list, or 0 when they list none. As in bcftools
/// 1.16, `counts` carries over from the previous row of the position, which affects only the order
/// and grouping of three or more records.
uint32_t find_leading_allele(const Candidates& candidates, std::vector<uint32_t>& counts) {
  if (candidates.alleles.size() == 1) return 0;
  counts.resize(std::max(counts.size(), candidates.alleles.size()));
  for (const PendingSite* site : candidates.sites) {
    for (const uint32_t index : site->source.allele_map) {
      counts[index] = site == candidates.sites[0] ? 1 : counts[index] + 1;
    }
  }
  return std::max_element(counts.data() + 1, counts.data() + candidates.alleles.size()) -
         counts.data();
}

bool has_same_extent(const PendingSite& left, const PendingSite& right) {
  return (!left.has_explicit_extent() && !right.has_explicit_extent()) ||
         (left.reference_length == right.reference_length && left.qualifiers == right.qualifiers);
}

/// Chooses per batch its first record with the leading allele, or else of a class that may join.
std::map<uint32_t, const PendingSite*> choose_sites(const Candidates& candidates,
                                                    uint32_t leading_allele) {
  const auto has_leading_allele = [&](const PendingSite* site) {
    return std::ranges::count(site->source.allele_map, leading_allele) > 0;
  };
  const PendingSite& leader = **std::ranges::find_if(candidates.sites, has_leading_allele);
  std::map<uint32_t, const PendingSite*> chosen;
  for (const bool requires_leading_allele : {true, false}) {
    for (const PendingSite* site : candidates.sites) {
      const bool may_join = site->classes == 0 || (site->classes & candidates.joining_classes) != 0;
      // Two records that each fit the leader need not fit each other.
      const auto fits_site = [&](const auto& other) {
        return has_same_extent(*site, *other.second);
      };
      if ((requires_leading_allele ? has_leading_allele(site) : may_join) &&
          has_same_extent(*site, leader) && std::ranges::all_of(chosen, fits_site)) {
        chosen.try_emplace(site->source.batch_index, site);
      }
    }
  }
  return chosen;
}

/// Returns the size of the longest REF of those of `sites` that are not private.
size_t find_reference_size(const auto& sites) {
  size_t reference_size = 0;
  for (const PendingSite* site : sites) {
    if (!site->is_private) reference_size = std::max(reference_size, site->alleles[0].size());
  }
  return reference_size;
}

/// Returns nothing if all of `chosen` are private.
std::optional<MatrixRow> build_row(const Candidates& candidates,
                                   const std::map<uint32_t, const PendingSite*>& chosen) {
  std::vector<const PendingSite*> listing_sites;
  std::map<uint32_t, uint32_t> output_indexes;
  for (const auto& [batch_index, site] : chosen) {
    if (site->is_private) continue;
    listing_sites.push_back(site);
    for (const uint32_t index : site->source.allele_map) output_indexes[index] = 0;
  }
  if (listing_sites.empty()) return std::nullopt;
  AlleleList alleles;
  for (auto& [index, output_index] : output_indexes) {
    output_index = alleles.size();
    alleles.push_back(candidates.alleles[index]);
  }
  const PendingSite& first = *listing_sites[0];
  // A private candidate may have extended the alleles, and one that is not in the row beyond END.
  const size_t reference_size =
      std::ranges::any_of(listing_sites, &PendingSite::has_explicit_extent)
          ? find_reference_size(listing_sites)
          : find_reference_size(candidates.sites);
  const size_t suffix_size = alleles[0].size() - std::min(reference_size, alleles[0].size());
  for (std::string& allele : alleles) {
    if (get_allele_kind(allele) == AlleleKind::kSequence && allele.size() > suffix_size)
      allele.resize(allele.size() - suffix_size);
  }
  trim_alleles(alleles, /*max_prefix_size=*/0);
  MatrixRow row{.allele_count = static_cast<uint32_t>(alleles.size()),
                .reference_length = first.has_explicit_extent()
                                        ? first.reference_length
                                        : static_cast<uint32_t>(alleles[0].size())};
  for (const std::string& allele : alleles) append_typed_string(row.alleles, view_as_bytes(allele));
  for (const auto& [batch_index, site] : chosen) {
    // Without an ALT allele, the row's cells are those that a batch without the record derives.
    if (site->is_private && alleles.size() == 1) continue;
    std::vector<uint32_t>& allele_map = row.sources.emplace_back(site->source).allele_map;
    for (uint32_t& index : allele_map)
      index = output_indexes.contains(index) ? output_indexes[index] : kDroppedAllele;
    const auto is_listed_allele = [&](uint32_t index) {
      return index != 0 && index != kDroppedAllele &&
             get_allele_kind(alleles[index]) != AlleleKind::kUnspecified;
    };
    if (site->is_private && std::ranges::none_of(allele_map, is_listed_allele))
      row.hidden_batch_indexes.push_back(batch_index);
    if (allele_map.size() == alleles.size() && std::ranges::is_sorted(allele_map) &&
        allele_map.back() != kDroppedAllele)
      allele_map.clear();
  }
  return row;
}

}  // namespace

std::vector<MatrixRow> merge_position_alleles(const MatrixPlan& plan, const RowBlock& block,
                                              const std::vector<MatrixRow>& rows) {
  std::vector<PendingSite> pending;
  for (const MatrixRow& row : rows) {
    for (const SiteSource& source : row.sources) {
      pending.push_back(
          read_site(plan.get_record(block, source.batch_index, source.site_index), source));
      pending.back().is_private = block.batches[source.batch_index].is_private(source.site_index);
    }
  }
  std::ranges::sort(pending, {}, [](const PendingSite& site) {
    return std::pair(site.source.batch_index, site.source.site_index);
  });
  std::vector<MatrixRow> merged_rows;
  std::vector<uint32_t> allele_counts;
  while (!pending.empty()) {
    const Candidates candidates = find_candidates(pending);
    const auto chosen = choose_sites(candidates, find_leading_allele(candidates, allele_counts));
    if (std::optional<MatrixRow> row = build_row(candidates, chosen))
      merged_rows.emplace_back(std::move(*row)).position = rows[0].position;
    // By batch and site, so each erasure moves only sites that are later than the remaining ones.
    for (const auto& [batch_index, site] : chosen | std::views::reverse)
      pending.erase(pending.begin() + (site - pending.data()));
  }
  return merged_rows;
}

}  // namespace fidelis
