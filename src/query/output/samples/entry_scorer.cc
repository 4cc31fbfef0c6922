#include "query/output/samples/entry_scorer.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>
#include <set>

#include "matrix/ploidy_zones.h"

namespace fidelis {
namespace {

/// Below this, the rounding of a double does not change the digits of its integer.
constexpr long double kMaxScaledWeight = 0x1p50L;
/// A call scores up to 4 times its weight's integer, and the sum must fit in 63 bits.
constexpr long double kMaxScaledTotal = 0x1p60L;

/// Removes and returns the leading `elements` for which `get_key` is equal.
template <typename Element>
std::span<const Element> take_run(std::span<const Element>& elements, const auto& get_key) {
  size_t count = 1;
  while (count < elements.size() &&
         std::invoke(get_key, elements[count]) == std::invoke(get_key, elements[0]))
    ++count;
  return std::exchange(elements, elements.subspan(count)).first(count);
}

/// plink2 scales each call of chrY and chrM to one allele, and any other to two.
uint32_t get_scored_ploidy(const proto::Contig& contig, const MatrixPlan& plan) {
  const PloidyZones zones(contig.name(), contig.length(), plan.contigs);
  return zones.is_autosome() || zones.is_chromosome_x() ? 2 : 1;
}

/// A row counts once in ALLELE_CT, even if both of its alleles have a weight.
void add_weight(const RowWeight& added, RowWeight& weight) {
  weight.call_weight = std::max(weight.call_weight, added.call_weight);
  weight.reference_score += added.reference_score;
  weight.alternate_score += added.alternate_score;
}

void add_common_weight(const RowWeight& added, RowWeights& weights) {
  add_weight(added, weights.common);
  for (RowWeight& batch_weight : weights.by_batch) add_weight(added, batch_weight);
}

}  // namespace

ScoreScale::ScoreScale(std::span<const double> weights) {
  long double maximum = 0;
  long double total = 0;
  for (const double weight : weights) {
    maximum = std::max<long double>(maximum, std::abs(weight));
    total += std::abs(weight);
  }
  if (total == 0) return;
  const long double factor = std::min(kMaxScaledWeight / maximum, kMaxScaledTotal / total);
  factor_ = std::pow(10.0L, std::floor(std::log10(factor)));
}

int64_t ScoreScale::convert_weight(double weight) const { return std::llround(weight * factor_); }

double ScoreScale::convert_sum(int64_t sum) const {
  return static_cast<double>(static_cast<long double>(sum) / 2 / factor_);
}

EntryScorer::EntryScorer(std::span<const double> weights, const VariantMatches& matches,
                         bool filters_rows)
    : weights_(weights),
      matches_(matches),
      scale_(weights),
      filters_rows_(filters_rows),
      states_(weights.size()),
      has_shifted_row_(weights.size()) {
  for (const auto& [contig, contig_matches] : matches.get_matches()) {
    for (std::span<const VariantMatch> remaining = contig_matches; !remaining.empty();)
      check_position(take_run(remaining, &VariantMatch::position));
  }
  for (const uint32_t entry_index : matches.ambiguous_entries)
    refuse_entry(entry_index, EntryState::kAmbiguous);
}

void EntryScorer::refuse_entry(uint32_t entry_index, EntryState state) {
  states_[entry_index] = std::max(states_[entry_index], state);
  has_refused_entry_ = true;
}

void EntryScorer::check_position(std::span<const VariantMatch> matches) {
  std::map<std::pair<uint64_t, bool>, uint32_t> effect_entries;
  for (const VariantMatch& match : matches) {
    if (match.role == MatchRole::kSibling) continue;
    if (match.role == MatchRole::kShifted) has_shifted_row_[match.entry_index] = true;
    // The filter could drop the row at another position in which the variant counts.
    if (filters_rows_ && (states_[match.entry_index] != EntryState::kUnmatched ||
                          match.variant_number == kCountedVariantNumber))
      refuse_entry(match.entry_index, EntryState::kAmbiguous);
    states_[match.entry_index] = std::max(states_[match.entry_index], EntryState::kMatched);
    const auto [effect, is_new] =
        effect_entries.try_emplace({match.allele_hash, match.is_swapped}, match.entry_index);
    if (is_new) continue;
    refuse_entry(effect->second, EntryState::kRepeated);
    refuse_entry(match.entry_index, EntryState::kRepeated);
  }
}

Result<std::vector<RowWeights>> EntryScorer::score_rows(const MatrixPlan& plan,
                                                        const RowBlock& block,
                                                        std::span<const AlleleRow> rows,
                                                        const RowFilter& filter_rows) {
  const proto::Contig& contig = plan.contigs[block.contig_index];
  std::vector<EntryRow> entry_rows;
  for (uint32_t index = 0; index < rows.size(); ++index) {
    for (const VariantMatch& match : matches_.find_matches(contig.name(), rows[index].allele)) {
      const EntryState state = states_[match.entry_index];
      if (state == EntryState::kMatched ||
          (state == EntryState::kScored && match.role == MatchRole::kShifted)) {
        entry_rows.push_back(
            {match.entry_index, index, match.is_swapped, match.role, match.variant_number});
      }
    }
  }
  if (!entry_rows.empty()) FIDELIS_TRY(plan.check_contig_code(contig.name(), "a score"));
  std::ranges::sort(entry_rows);
  find_failed_batches(plan, block);
  const bool is_filtered = filters_rows_ && has_dependent_rows(entry_rows, rows);
  if (is_filtered) FIDELIS_TRY(filter_entries(rows, filter_rows, entry_rows));
  std::vector<RowWeights> row_weights(rows.size(), {.is_filtered = is_filtered});
  const uint32_t ploidy = get_scored_ploidy(contig, plan);
  std::vector<EntryRow> scored_rows;
  for (std::span<const EntryRow> remaining = entry_rows; !remaining.empty();) {
    const std::span<const EntryRow> run = take_run(remaining, &EntryRow::entry_index);
    if (!score_entry(run, rows, ploidy, plan.batches.size(), row_weights)) continue;
    if (matches_.counts_reference[run[0].entry_index])
      subtract_unmatched_alleles(plan, block, run, rows, ploidy, row_weights);
    scored_rows.insert(scored_rows.end(), run.begin(), run.end());
  }
  count_calls(std::move(scored_rows), rows, ploidy, plan.batches.size(), row_weights);
  return row_weights;
}

void EntryScorer::find_failed_batches(const MatrixPlan& plan, const RowBlock& block) {
  failed_batches_.clear();
  std::vector<NormalizedAllele> alleles;
  for (uint32_t batch_index = 0; batch_index < plan.batches.size(); ++batch_index) {
    const SiteBlock& sites = *block.batches[batch_index].sites;
    for (uint32_t site_index = 0; site_index < sites.get_site_count(); ++site_index) {
      if (plan.batches[batch_index].passes_filters(sites, site_index)) continue;
      plan.get_record(block, batch_index, site_index).normalize_alleles(alleles);
      for (const NormalizedAllele& allele : alleles) {
        for (const VariantMatch& match :
             matches_.find_matches(plan.contigs[block.contig_index].name(), allele)) {
          if (matches_.counts_reference[match.entry_index])
            failed_batches_.emplace(match.entry_index, batch_index);
        }
      }
    }
  }
}

bool EntryScorer::has_failed_batch(const EntryRow& row) const {
  const auto found = failed_batches_.lower_bound({row.entry_index, 0});
  return found != failed_batches_.end() && found->first == row.entry_index;
}

bool EntryScorer::has_dependent_rows(std::span<const EntryRow> entry_rows,
                                     std::span<const AlleleRow> rows) {
  std::map<std::pair<int64_t, uint16_t>, uint32_t> variant_rows;
  return std::ranges::any_of(entry_rows, [&](const EntryRow& row) {
    const std::pair variant(rows[row.row_index].allele.position, row.variant_number);
    return row.role == MatchRole::kSibling ||
           (row.variant_number != 0 &&
            variant_rows.try_emplace(variant, row.row_index).first->second != row.row_index);
  });
}

Status EntryScorer::filter_entries(std::span<const AlleleRow> rows, const RowFilter& filter_rows,
                                   std::vector<EntryRow>& entry_rows) {
  // By row index, the index in `own_rows`.
  std::map<uint32_t, size_t> own_indexes;
  for (const EntryRow& row : entry_rows) {
    if (row.role == MatchRole::kOwn) own_indexes.try_emplace(row.row_index);
  }
  std::vector<AlleleRow> own_rows;
  for (auto& [row_index, own_index] : own_indexes) {
    own_index = own_rows.size();
    own_rows.push_back(rows[row_index]);
  }
  const std::vector<bool> verdicts = FIDELIS_TRY(filter_rows(std::move(own_rows)));
  filtered_row_count_ += std::ranges::count(verdicts, false);
  const auto is_rejected = [&](const EntryRow& row) {
    return row.role == MatchRole::kOwn && !verdicts[own_indexes.at(row.row_index)];
  };
  std::vector<EntryRow> kept_rows;
  for (std::span<const EntryRow> remaining = entry_rows; !remaining.empty();) {
    const std::span<const EntryRow> run = take_run(remaining, &EntryRow::entry_index);
    // Several own rows are those of an allele that a batch lists twice, which is refused later.
    if (std::ranges::count(run, MatchRole::kOwn, &EntryRow::role) == 1 &&
        std::ranges::any_of(run, is_rejected)) {
      states_[run[0].entry_index] = EntryState::kScored;
    } else {
      kept_rows.insert(kept_rows.end(), run.begin(), run.end());
    }
  }
  entry_rows = std::move(kept_rows);
  return {};
}

bool EntryScorer::may_join_records(std::span<const EntryRow> entry_rows,
                                   std::span<const AlleleRow> rows) const {
  if (!entry_rows[0].is_swapped) return false;
  // By batch index and site index, the number of the entry's own rows in a record.
  std::map<std::pair<uint32_t, uint32_t>, ptrdiff_t> row_counts;
  for (const EntryRow& row : entry_rows) {
    if (row.role != MatchRole::kOwn) continue;
    for (const AlleleSource& source : rows[row.row_index].sources)
      ++row_counts[{source.batch_index, source.site_index}];
  }
  const auto get_batch_index = [](const auto& record) { return record.first.first; };
  if (std::ranges::adjacent_find(row_counts, {}, get_batch_index) == row_counts.end()) return true;
  // Another batch has them in one record. A shifted row would be subtracted on its own.
  const auto counts = std::views::values(row_counts);
  return !has_shifted_row_[entry_rows[0].entry_index] &&
         std::ranges::max(counts) ==
             std::ranges::count(entry_rows, MatchRole::kOwn, &EntryRow::role);
}

bool EntryScorer::score_entry(std::span<const EntryRow> entry_rows, std::span<const AlleleRow> rows,
                              uint32_t ploidy, size_t batch_count,
                              std::span<RowWeights> row_weights) {
  const EntryRow& first_row = entry_rows[0];
  EntryState& state = states_[first_row.entry_index];
  // The filters have removed the entry's own records.
  if (state != EntryState::kScored &&
      std::ranges::count(entry_rows, MatchRole::kOwn, &EntryRow::role) == 0)
    return false;
  const int64_t score = scale_.convert_weight(weights_[first_row.entry_index]) * ploidy;
  const RowWeight weight{.reference_score = first_row.is_swapped ? 2 * score : 0,
                         .alternate_score = first_row.is_swapped ? -score : score};
  state = EntryState::kScored;
  if (entry_rows.size() == 1 && first_row.role == MatchRole::kOwn && !has_failed_batch(first_row)) {
    add_common_weight(weight, row_weights[first_row.row_index]);
    return true;
  }
  // The copies of REF are those that no ALT allele takes. So in each batch one row gives the
  // reference score, and the others only subtract. That needs the same samples to be called in all
  // of them, as they are in one record. A batch with several records gets a JointWeight instead.
  std::map<uint32_t, JointWeight> joint_weights;
  std::vector<const AlleleSource*> first_sources(batch_count);
  std::vector<uint32_t> reference_rows(batch_count, first_row.row_index);
  for (const EntryRow& entry_row : entry_rows) {
    if (entry_row.role == MatchRole::kShifted) continue;
    for (const AlleleSource& source : rows[entry_row.row_index].sources) {
      const AlleleSource*& first = first_sources[source.batch_index];
      if (first == nullptr) {
        first = &source;
        reference_rows[source.batch_index] = entry_row.row_index;
      } else if (!first_row.is_swapped || first->site_index != source.site_index) {
        joint_weights.try_emplace(source.batch_index,
                                  JointWeight{source.batch_index, first_row.entry_index,
                                              first_row.variant_number, weight});
      }
    }
  }
  if (!joint_weights.empty() && !may_join_records(entry_rows, rows)) {
    refuse_entry(first_row.entry_index, EntryState::kAmbiguous);
    return false;
  }
  for (auto& [batch_index, joint] : joint_weights) {
    if (failed_batches_.contains({first_row.entry_index, batch_index})) continue;
    std::map<uint64_t, std::vector<AlleleSource>> sources_by_allele;
    for (const EntryRow& entry_row : entry_rows) {
      const AlleleRow& row = rows[entry_row.row_index];
      for (const AlleleSource& source :
           std::ranges::equal_range(row.sources, batch_index, {}, &AlleleSource::batch_index))
        sources_by_allele[row.allele.compute_hash()].push_back(source);
    }
    std::ranges::move(std::views::values(sources_by_allele), std::back_inserter(joint.alleles));
    row_weights[reference_rows[batch_index]].joint_weights.push_back(std::move(joint));
  }
  for (const EntryRow& entry_row : entry_rows) {
    RowWeights& weights = row_weights[entry_row.row_index];
    weights.by_batch.resize(batch_count, weights.common);
    for (size_t index = 0; index < batch_count; ++index) {
      if (joint_weights.contains(index) || failed_batches_.contains({first_row.entry_index, index}))
        continue;
      const bool is_reference_row =
          entry_row.role != MatchRole::kShifted && reference_rows[index] == entry_row.row_index;
      add_weight(is_reference_row ? weight : RowWeight{.alternate_score = -score},
                 weights.by_batch[index]);
    }
  }
  return true;
}

void EntryScorer::subtract_unmatched_alleles(const MatrixPlan& plan, const RowBlock& block,
                                             std::span<const EntryRow> entry_rows,
                                             std::span<const AlleleRow> rows, uint32_t ploidy,
                                             std::span<RowWeights> row_weights) const {
  const auto own_row = std::ranges::find(entry_rows, MatchRole::kOwn, &EntryRow::role);
  if (own_row == entry_rows.end()) return;
  const NormalizedAllele& own = rows[own_row->row_index].allele;
  const auto is_unmatched = [&](const NormalizedAllele& allele) {
    if (allele.kind == AlleleKind::kUnspecified) return true;
    // SiblingSearch has decided the others at that position.
    return (allele.position != own.position || allele.is_symbolic()) && allele.position < own.end &&
           own.position < allele.end &&
           std::ranges::count(
               matches_.find_matches(plan.contigs[block.contig_index].name(), allele),
               own_row->entry_index, &VariantMatch::entry_index) == 0;
  };
  const RowWeight weight{.alternate_score =
                             -scale_.convert_weight(weights_[own_row->entry_index]) * ploidy};
  std::set<std::pair<uint32_t, uint32_t>> records;
  // By batch index, the weights of its first row, which have its JointWeight if it has one.
  std::map<uint32_t, RowWeights*> first_weights;
  std::vector<NormalizedAllele> alleles;
  for (const EntryRow& entry_row : entry_rows) {
    if (entry_row.role == MatchRole::kShifted) continue;
    for (const auto [batch_index, site_index, allele_index] : rows[entry_row.row_index].sources) {
      RowWeights& weights =
          *first_weights.try_emplace(batch_index, &row_weights[entry_row.row_index]).first->second;
      if (block.batches[batch_index].sites->allele_counts[site_index] <= 2 ||
          failed_batches_.contains({entry_row.entry_index, batch_index}) ||
          !records.emplace(batch_index, site_index).second)
        continue;
      const auto joint = std::ranges::find_if(weights.joint_weights, [&](const JointWeight& other) {
        return other.batch_index == batch_index && other.entry_index == entry_row.entry_index;
      });
      plan.get_record(block, batch_index, site_index).normalize_alleles(alleles);
      for (uint32_t index = 0; index < alleles.size(); ++index) {
        if (!is_unmatched(alleles[index])) continue;
        const AlleleSource source{batch_index, site_index, index + 1};
        if (joint == weights.joint_weights.end()) {
          weights.allele_weights.emplace_back(source, weight);
        } else {
          joint->alleles.push_back({source});
        }
      }
    }
  }
}

void EntryScorer::count_calls(std::vector<EntryRow> entry_rows, std::span<const AlleleRow> rows,
                              uint32_t ploidy, size_t batch_count,
                              std::span<RowWeights> row_weights) const {
  const auto get_variant = [&](const EntryRow& row) {
    return std::tuple(rows[row.row_index].allele.position, row.variant_number,
                      row.variant_number == 0 ? row.row_index : 0);
  };
  std::ranges::sort(entry_rows, {}, [&](const EntryRow& row) {
    return std::pair(get_variant(row), row.row_index);
  });
  // The row of a sibling may also count a variant of its own.
  std::vector<RowWeight*> sibling_weights;
  for (std::span<const EntryRow> remaining = entry_rows; !remaining.empty();) {
    const std::span<const EntryRow> variant_rows = take_run(remaining, get_variant);
    const uint32_t first_index = variant_rows.front().row_index;
    const bool is_counted = variant_rows.front().variant_number != kCountedVariantNumber;
    if (is_counted && first_index == variant_rows.back().row_index &&
        !has_failed_batch(variant_rows[0])) {
      add_common_weight({.call_weight = ploidy}, row_weights[first_index]);
      continue;
    }
    // In each batch, the first row that it lists has its calls.
    std::vector<uint32_t> counted_rows(batch_count, first_index);
    for (const EntryRow& row : std::views::reverse(variant_rows)) {
      RowWeights& weights = row_weights[row.row_index];
      weights.by_batch.resize(batch_count, weights.common);
      weights.common.call_weight = ploidy;
      for (const AlleleSource& source : rows[row.row_index].sources)
        counted_rows[source.batch_index] = row.row_index;
    }
    for (size_t index = 0; is_counted && index < batch_count; ++index) {
      const auto lacks_calls = [&](const EntryRow& row) {
        return failed_batches_.contains({row.entry_index, index});
      };
      if (std::ranges::all_of(variant_rows, lacks_calls)) continue;
      RowWeights& weights = row_weights[counted_rows[index]];
      const auto joint = std::ranges::find_if(weights.joint_weights, [&](const JointWeight& other) {
        return other.batch_index == index && other.variant_number == variant_rows[0].variant_number;
      });
      const auto is_own_row = [&](const EntryRow& row) {
        return row.row_index == counted_rows[index] && row.role != MatchRole::kSibling;
      };
      if (joint != weights.joint_weights.end()) {
        joint->weight.call_weight = ploidy;
      } else if (std::ranges::any_of(variant_rows, is_own_row)) {
        weights.by_batch[index].call_weight = ploidy;
      } else {
        sibling_weights.push_back(&weights.by_batch[index]);
      }
    }
  }
  for (RowWeight* weight : sibling_weights) weight->call_weight += ploidy;
}

}  // namespace fidelis
