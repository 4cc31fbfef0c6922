#include "query/output/count/allele_group.h"

#include <algorithm>

#include "matrix/frequency_filter.h"
#include "matrix/matrix_rows.h"
#include "matrix/reference_conflict.h"
#include "matrix/repeated_sources.h"
#include "matrix/undecided_filter.h"

namespace fidelis {
namespace {

GenotypeCounts convert_estimates(std::span<const CountedSite> sites,
                                 std::span<const uint32_t> estimates) {
  std::vector<uint16_t> allele_counts(sites.size());
  std::ranges::transform(sites, allele_counts.begin(), &CountedSite::allele_count);
  GenotypeCounts counts(allele_counts, /*lists_carriers=*/false);
  for (size_t site = 0; site < sites.size(); ++site) {
    std::fill(counts.alleles.begin() + counts.allele_offsets[site],
              counts.alleles.begin() + counts.allele_offsets[site + 1],
              AlleleTally{.copy_count = estimates[site], .heterozygous_count = estimates[site]});
  }
  return counts;
}

PositionRange find_row_context(const RowBlock& block, const AlleleRow& row) {
  PositionRange context{row.allele.position, std::max(row.allele.end, row.allele.position + 1)};
  for (const AlleleSource& source : row.sources) {
    const SiteBlock& sites = *block.batches[source.batch_index].sites;
    context.start = std::min(context.start, sites.positions[source.site_index]);
    context.end = std::max(
        {context.end, sites.get_end(source.site_index), get_context_end(sites, source.site_index)});
  }
  return context;
}

/// Whether a bound depends on more than AC.
bool tests_called_alleles(const FrequencyFilter& filter) {
  return std::ranges::any_of(kFrequencyOptions, [&](const FrequencyOption& option) {
    const std::optional<FrequencyBound>& bound = filter.*option.bound;
    return bound && (!option.is_count || bound->is_minor);
  });
}

AlleleTally sum_alternate_tallies(const GenotypeCounts& counts, size_t site_index) {
  AlleleTally sum;
  for (size_t index = counts.allele_offsets[site_index];
       index < counts.allele_offsets[site_index + 1]; ++index) {
    sum.copy_count += counts.alleles[index].copy_count;
  }
  return sum;
}

/// An ALT allele of a site of a GenotypeCounts. An `allele_index` of 0 means their sum.
struct CountedAllele {
  size_t site_index;
  uint32_t allele_index;
};

/// Leaves `counts` and its groups one biallelic site for each of `alleles`, and no derivation.
void select_alleles(std::span<const CountedAllele> alleles, BatchCounts& counts) {
  const GenotypeCounts& all = counts.sites;
  GenotypeCounts selected(std::vector<uint16_t>(alleles.size(), 2), !all.carriers.empty());
  for (size_t index = 0; index < alleles.size(); ++index) {
    const auto [site_index, allele_index] = alleles[index];
    selected.sites[index] = all.sites[site_index];
    if (allele_index == 0) {
      selected.alleles[index] = sum_alternate_tallies(all, site_index);
      continue;
    }
    const size_t offset = all.allele_offsets[site_index] + allele_index - 1;
    selected.alleles[index] = all.alleles[offset];
    if (!all.carriers.empty()) selected.carriers[index] = all.carriers[offset];
  }
  counts.sites = std::move(selected);
  counts.derivations = std::vector<SiteTally>();
  for (BatchCounts& group : counts.groups) select_alleles(alleles, group);
}

}  // namespace

uint64_t measure_tallies(const CountedGroups& groups, const RowBlock& block, uint32_t batch_index,
                         size_t site_index) {
  return kAlleleTallyBytes * block.batches[batch_index].sites->allele_counts[site_index] *
         (groups.batches[batch_index].size() + 1);
}

Result<BlockAlleles> list_block_alleles(const MatrixPlan& plan, RowBlock block) {
  BlockAlleles alleles{std::make_shared<RowBlock>(std::move(block))};
  if (plan.row_form == RowForm::kSplit) {
    FIDELIS_TRY(check_block_references(plan, *alleles.block));
    FIDELIS_TRY(check_undecided_filters(plan, *alleles.block));
    alleles.rows = split_alleles(plan, *alleles.block);
    return alleles;
  }
  FIDELIS_TRY(visit_matrix_rows(plan, *alleles.block, [&](const MatrixRow& row) {
    const SiteSource& first = row.sources[0];
    if (row.allele_count < 2 ||
        plan.get_record(*alleles.block, first.batch_index, first.site_index).is_reference_block())
      return Status();
    AlleleRow& added = alleles.rows.emplace_back(
        NormalizedAllele{.position = row.position, .end = row.position + row.reference_length});
    for (const SiteSource& source : row.sources)
      added.sources.push_back({source.batch_index, source.site_index});
    return Status();
  }));
  return alleles;
}

AlleleGroup::AlleleGroup(const ScanSnapshot& snapshot, const CountedGroups& groups, Options options)
    : groups_(&groups),
      snapshot_(&snapshot),
      options_(options),
      builder_(std::make_unique<BatchQueryBuilder>(snapshot)) {}

Result<std::vector<AlleleGroup>> AlleleGroup::count_alleles(
    const MatrixPlan& plan, const ScanSnapshot& snapshot, const CountedGroups& groups,
    NodeCounter& counter, const Options& options, std::vector<BlockAlleles> parts) {
  const std::vector<uint32_t> call_counts = FIDELIS_TRY(
      count_chromosome_y_calls(plan, snapshot, counter, options.max_query_bytes, parts));
  std::vector<AlleleGroup> counted_groups =
      FIDELIS_TRY(count_parts(plan, snapshot, groups, counter, options, std::move(parts)));
  auto call_count = call_counts.begin();
  for (AlleleGroup& group : counted_groups) {
    for (AlleleCount& total : group.totals_) {
      if (call_count != call_counts.end() && tests_chromosome_y_samples(plan, total.contig))
        total.chromosome_y_call_count = *call_count++;
    }
  }
  return counted_groups;
}

Result<std::vector<uint32_t>> AlleleGroup::count_chromosome_y_calls(
    const MatrixPlan& plan, const ScanSnapshot& snapshot, NodeCounter& counter,
    uint64_t max_query_bytes, std::span<const BlockAlleles> parts) {
  std::vector<BlockAlleles> tested_parts;
  std::ranges::copy_if(parts, std::back_inserter(tested_parts), [&](const BlockAlleles& part) {
    return tests_chromosome_y_samples(plan, plan.contigs[part.block->contig_index].name());
  });
  std::vector<uint32_t> call_counts;
  if (tested_parts.empty()) return call_counts;
  CountedGroups samples{.names = {"chrY"}};
  for (const BatchRules& rules : plan.batches) {
    samples.batches.push_back({rules.ploidies.get_chromosome_y_samples()});
    samples.group_indexes.push_back({0});
  }
  const Options options{.max_query_bytes = max_query_bytes,
                        .max_row_count = counter.find_tally_limit(samples).get_max_row_count()};
  const std::vector<AlleleGroup> groups =
      FIDELIS_TRY(count_parts(plan, snapshot, samples, counter, options, std::move(tested_parts)));
  for (const AlleleGroup& group : groups) {
    for (size_t row_index = 0; row_index < group.rows_.size(); ++row_index)
      call_counts.push_back(group.sum_counts(row_index, 0).count_complete_calls());
  }
  return call_counts;
}

Result<std::vector<AlleleGroup>> AlleleGroup::count_parts(
    const MatrixPlan& plan, const ScanSnapshot& snapshot, const CountedGroups& groups,
    NodeCounter& counter, const Options& options, std::vector<BlockAlleles> parts) {
  std::vector<AlleleGroup> counted_groups;
  for (auto part = parts.begin(); part != parts.end();) {
    AlleleGroup group(snapshot, groups, options);
    while (part != parts.end() && !group.is_full()) {
      BlockAlleles& added = group.parts_.emplace_back(std::exchange(*part, {}));
      *part = group.add_alleles(plan, added);
      if (part->rows.empty()) (part++)->block.reset();
    }
    FIDELIS_TRY(group.count_rows(plan, counter));
    counted_groups.push_back(std::move(group));
  }
  return counted_groups;
}

Status AlleleGroup::count_batches(NodeCounter& counter) {
  CarrierEstimates estimates(queries_.size());
  if (options_.estimate_carriers) estimates = options_.estimate_carriers(queries_);
  // Only counts tell whether such a record has a call.
  for (const auto& [site, undecided] : undecided_masks_) estimates[site.first].clear();
  std::vector<BatchQuery> estimated_queries(queries_.size());
  for (size_t index = 0; index < queries_.size(); ++index) {
    has_estimates_.push_back(!estimates[index].empty());
    if (has_estimates_[index]) std::swap(queries_[index], estimated_queries[index]);
  }
  counts_ = FIDELIS_TRY(counter.count_batches(queries_, *groups_));
  for (size_t index = 0; index < queries_.size(); ++index) {
    if (!has_estimates_[index]) continue;
    queries_[index] = std::move(estimated_queries[index]);
    counts_[index].sites = convert_estimates(queries_[index].sites, estimates[index]);
  }
  return {};
}

Status AlleleGroup::count_rows(const MatrixPlan& plan, NodeCounter& counter) {
  FIDELIS_TRY(plan.get_status());
  queries_ = builder_->finish_queries();
  FIDELIS_TRY(count_batches(counter));
  for (const auto& [site, undecided] : std::exchange(undecided_masks_, {})) {
    const size_t site_index = queries_[site.first].find_site_index(site.second);
    if (counts_[site.first].sites.sites[site_index].called_allele_count > 0)
      return undecided.make_record_error(plan);
  }
  std::vector<SiteTally> group_calls;
  for (const DerivedTerm& term : derived_terms_) {
    const BatchCounts& counts = counts_[term.batch_index];
    group_calls.clear();
    for (const BatchCounts& subset : counts.groups) {
      group_calls.push_back(subset.derivations[*term.derivation_index]);
    }
    add_absent_samples(term.row_index, term.batch_index, term.absence,
                       plan.batches[term.batch_index].sample_count,
                       counts.derivations[*term.derivation_index], group_calls);
    if (term.relaxed_index == nullptr) continue;
    const auto add_omitted_alleles = [&](const BatchCounts& subset, AbsentSamples& samples) {
      samples.add_omitted_alleles(subset.derivations[*term.derivation_index],
                                  subset.derivations[*term.relaxed_index],
                                  term.has_respelled_allele);
    };
    add_omitted_alleles(counts, rows_[term.row_index].absent_samples);
    for (size_t index = 0; index < counts.groups.size(); ++index) {
      add_omitted_alleles(counts.groups[index],
                          get_group_samples(term.row_index, term.batch_index, index));
    }
  }
  release_queries();
  totals_.reserve(rows_.size());
  for (size_t row_index = 0; row_index < rows_.size(); ++row_index)
    totals_.push_back(sum_counts(row_index, std::nullopt));
  return {};
}

void AlleleGroup::release_queries() {
  std::vector<std::vector<CountedAllele>> batch_alleles(queries_.size());
  for (auto& [record, site_index, has_genotypes] : sources_) {
    std::vector<CountedAllele>& alleles = batch_alleles[record.batch_index];
    const size_t likely_index = alleles.empty() ? 0 : alleles.back().site_index + 1;
    site_index = alleles.size();
    alleles.push_back({queries_[record.batch_index].find_site_index(record.site_key, likely_index),
                       record.allele_index});
  }
  queries_.clear();
  builder_.reset();
  multiallelic_sites_.clear();
  derived_terms_ = std::vector<DerivedTerm>();
  for (size_t batch_index = 0; batch_index < counts_.size(); ++batch_index)
    select_alleles(batch_alleles[batch_index], counts_[batch_index]);
}

BlockAlleles AlleleGroup::add_alleles(const MatrixPlan& plan, BlockAlleles& part) {
  const RowBlock& block = *part.block;
  const auto charge_site = [&](uint32_t batch_index, size_t site_index, uint64_t key) {
    if (const auto undecided = find_undecided_mask(plan, block, batch_index, site_index))
      undecided_masks_.try_emplace({batch_index, key}, *undecided);
    if (block.batches[batch_index].sites->allele_counts[site_index] > 2 &&
        !multiallelic_sites_.emplace(batch_index, key).second)
      return;
    // The first row's records are counted at any limit, and so must not end the group.
    if (rows_.size() > 1) tally_bytes_ += measure_tallies(*groups_, block, batch_index, site_index);
  };
  builder_->start_block(block, charge_site);
  AbsenceResolver resolver(plan, block);
  RepeatedSourceIndex repeats(plan, block);
  const size_t first_row_index = rows_.size();
  for (AlleleRow& row : part.rows) {
    if (is_full()) break;
    rows_.push_back({plan.contigs[block.contig_index].name(), &row, sources_.size()});
    if (!options_.counts_absent_samples) row.repeated_sources.clear();
    for (const AlleleSource& source : row.sources) add_source(plan, block, source);
    for (const AlleleSource& source : row.repeated_sources) add_source(plan, block, source);
    group_absent_samples_.resize(group_absent_samples_.size() + groups_->names.size());
    if (options_.probes_rows) rows_.back().context = find_row_context(block, row);
    if (!options_.counts_absent_samples) continue;
    const bool is_split = plan.row_form == RowForm::kSplit;
    const bool is_merged = plan.row_form == RowForm::kMerged;
    rows_.back().has_inexact_counts =
        !is_split && std::ranges::any_of(row.sources, [&](const AlleleSource& source) {
          return !repeats.find_sources(source.batch_index, source.site_index).empty();
        });
    const bool may_respell_row = resolver.may_respell_row(row.sources);
    if (row.sources.size() == plan.batches.size() && !resolver.resolves_sources() && !is_merged &&
        !may_respell_row)
      continue;
    resolver.start_row(row.sources, is_split ? &row.allele : nullptr);
    rows_.back().has_inexact_counts |=
        is_merged && std::ranges::any_of(row.sources, [&](const AlleleSource& source) {
          return resolver.lists_allele_elsewhere(source.batch_index, source.site_index) ||
                 resolver.has_untested_allele(source.batch_index, source.site_index) ||
                 (tests_called_alleles(plan.frequency_filter) &&
                  (resolver.needs_source_depths(source.batch_index, source.site_index) ||
                   resolver.resolve_further_bases(source.batch_index, source.site_index)));
        });
    plan.visit_absent_batches(
        row.sources, [&](uint32_t batch_index) { add_absent_batch(plan, resolver, batch_index); });
    for (const AlleleSource& source : row.sources) {
      if (may_respell_row && resolver.lists_respelled_allele(source.batch_index))
        report_respelled_source(resolver, source.batch_index);
      const auto absence = resolver.resolve_source(source.batch_index, source.site_index);
      if (absence == Absence::kInsideBlocks && is_split)
        add_derived_term(resolver, source.batch_index, Absence::kInsideBlocks);
      rows_.back().has_inexact_counts |= absence == Absence::kInsideBlocks && !is_split;
      if (absence == Absence::kUnknownOverlap) report_unknown_overlap(resolver, source.batch_index);
    }
    if (options_.probes_rows) resolver.extend_over_shifts(rows_.back().context);
  }
  const std::span added_rows = std::span(rows_).subspan(first_row_index);
  const std::span other_rows = std::span(part.rows).subspan(added_rows.size());
  BlockAlleles remainder{
      std::move(part.block),
      {std::make_move_iterator(other_rows.begin()), std::make_move_iterator(other_rows.end())}};
  part.rows.resize(added_rows.size());
  part.rows.shrink_to_fit();
  for (size_t index = 0; index < added_rows.size(); ++index)
    added_rows[index].listed = &part.rows[index];
  return remainder;
}

void AlleleGroup::add_source(const MatrixPlan& plan, const RowBlock& block,
                             const AlleleSource& source) {
  const auto [batch_index, site_index, allele_index] = source;
  const SiteBlock& sites = *block.batches[batch_index].sites;
  CarrierRecord record{batch_index, builder_->request_site(batch_index, site_index), allele_index,
                       sites.allele_counts[site_index], sites.reference_lengths[site_index]};
  for (const RecordField& field : sites.get_format(site_index))
    record.cell_size_bytes += field.shape.get_cell_size();
  sources_.push_back(
      {.record = record,
       .has_genotypes = plan.get_record(block, batch_index, site_index).has_genotypes()});
}

void AlleleGroup::add_absent_batch(const MatrixPlan& plan, AbsenceResolver& resolver,
                                   uint32_t batch_index) {
  const Absence absence = resolver.resolve_batch(batch_index);
  const uint32_t sample_count = plan.batches[batch_index].sample_count;
  const size_t row_index = rows_.size() - 1;
  if (omits_non_carriers(absence))
    rows_.back().absent_samples.omitted_allele_count += resolver.count_batch_alleles(batch_index);
  if (!has_derivation(absence))
    return add_absent_samples(row_index, batch_index, absence, sample_count);
  if (absence == Absence::kAssumed) report_unknown_ploidies(resolver, batch_index);
  if (!resolver.get_derivation().evidence.empty())
    return add_derived_term(resolver, batch_index, absence);
  const std::shared_ptr<const ReferenceCalls>& calls = resolver.get_derivation().reference_calls;
  add_absent_samples(row_index, batch_index, absence, sample_count, calls->tally,
                     tally_reference_groups(batch_index, calls));
  const std::optional<Derivation> relaxed = resolver.find_relaxed_derivation();
  if (!relaxed) return;
  const ReferenceCalls& relaxed_calls = *relaxed->reference_calls;
  rows_.back().absent_samples.add_omitted_alleles(calls->tally, relaxed_calls.tally,
                                                  resolver.has_respelled_allele());
  for (size_t index = 0; const std::vector<uint32_t>& samples : groups_->batches[batch_index]) {
    AbsentSamples& group = get_group_samples(row_index, batch_index, index++);
    group.add_omitted_alleles(tally_calls(calls->calls, samples),
                              tally_calls(relaxed_calls.calls, samples),
                              resolver.has_respelled_allele());
  }
}

void AlleleGroup::add_derived_term(const AbsenceResolver& resolver, uint32_t batch_index,
                                   Absence absence) {
  DerivedTerm& term = derived_terms_.emplace_back(
      rows_.size() - 1, batch_index, absence, builder_->request_derivation(batch_index, resolver));
  tally_bytes_ += sizeof(DerivedTerm);
  if (absence == Absence::kInsideBlocks) return;
  term.has_respelled_allele = resolver.has_respelled_allele();
  if (std::optional<Derivation> relaxed = resolver.find_relaxed_derivation())
    term.relaxed_index = builder_->request_derivation(batch_index, resolver, std::move(*relaxed));
}

AbsentSamples& AlleleGroup::get_group_samples(size_t row_index, uint32_t batch_index,
                                              size_t subset_index) {
  return group_absent_samples_[(row_index * groups_->names.size()) +
                               groups_->group_indexes[batch_index][subset_index]];
}

void AlleleGroup::report_unknown_ploidies(const AbsenceResolver& resolver, uint32_t batch_index) {
  const auto& calls = resolver.get_assumed_calls(batch_index);
  if (!resolver.lacks_ploidies(batch_index, calls->calls.size(), calls->tally)) return;
  rows_.back().absent_samples.add_batch(Absence::kUnknownPloidy, 0);
  const std::span<const SiteTally> tallies = tally_reference_groups(batch_index, calls);
  for (size_t index = 0; index < tallies.size(); ++index) {
    const size_t sample_count = groups_->batches[batch_index][index].size();
    if (resolver.lacks_ploidies(batch_index, sample_count, tallies[index]))
      get_group_samples(rows_.size() - 1, batch_index, index).add_batch(Absence::kUnknownPloidy, 0);
  }
}

void AlleleGroup::report_unknown_overlap(AbsenceResolver& resolver, uint32_t batch_index) {
  rows_.back().absent_samples.omitted_allele_count += resolver.count_batch_alleles(batch_index);
  rows_.back().absent_samples.add_batch(Absence::kUnknownOverlap, 0);
  for (size_t index = 0; index < groups_->batches[batch_index].size(); ++index) {
    if (!groups_->batches[batch_index][index].empty())
      get_group_samples(rows_.size() - 1, batch_index, index)
          .add_batch(Absence::kUnknownOverlap, 0);
  }
}

void AlleleGroup::report_respelled_source(AbsenceResolver& resolver, uint32_t batch_index) {
  rows_.back().absent_samples.add_respelled_source(resolver.count_batch_alleles(batch_index));
  for (size_t index = 0; index < groups_->batches[batch_index].size(); ++index) {
    if (!groups_->batches[batch_index][index].empty())
      get_group_samples(rows_.size() - 1, batch_index, index).add_respelled_source(0);
  }
}

void AlleleGroup::add_absent_samples(size_t row_index, uint32_t batch_index, Absence absence,
                                     uint32_t sample_count, SiteTally calls,
                                     std::span<const SiteTally> group_calls) {
  rows_[row_index].absent_samples.add_batch(absence, sample_count, calls);
  const SampleSubsets& subsets = groups_->batches[batch_index];
  for (size_t index = 0; index < subsets.size(); ++index) {
    if (subsets[index].empty()) continue;
    get_group_samples(row_index, batch_index, index)
        .add_batch(absence, subsets[index].size(),
                   group_calls.empty() ? SiteTally() : group_calls[index]);
  }
}

std::span<const SiteTally> AlleleGroup::tally_reference_groups(
    uint32_t batch_index, const std::shared_ptr<const ReferenceCalls>& calls) {
  if (groups_->names.empty()) return {};
  const auto [entry, is_new] = reference_group_tallies_.try_emplace(calls);
  if (!is_new) return entry->second;
  for (const std::vector<uint32_t>& samples : groups_->batches[batch_index]) {
    entry->second.push_back(tally_calls(calls->calls, samples));
  }
  return entry->second;
}

std::span<const AlleleGroup::Source> AlleleGroup::get_sources(size_t row_index) const {
  const Row& row = rows_[row_index];
  return std::span(sources_).subspan(row.first_source_index, row.listed->sources.size());
}

AlleleGroup::SourceCounts AlleleGroup::get_counts(const Source& source,
                                                  std::optional<size_t> group_index) const {
  const uint32_t batch_index = source.record.batch_index;
  const BatchCounts* counts = &counts_[batch_index];
  SourceCounts result;
  if (group_index) {
    const std::optional<size_t> index = groups_->find_subset_index(batch_index, *group_index);
    if (!index) return result;
    counts = &counts->groups[*index];
    result.subset = groups_->batches[batch_index][*index];
  }
  result.sample_count =
      group_index ? result.subset.size() : snapshot_->batches[batch_index].sample_indexes.size();
  result.site = counts->sites.sites[source.site_index];
  result.tally = counts->sites.alleles[source.site_index];
  if (!counts->sites.carriers.empty()) result.carriers = counts->sites.carriers[source.site_index];
  return result;
}

AlleleCount AlleleGroup::sum_counts(size_t row_index, std::optional<size_t> group_index) const {
  const Row& row = rows_[row_index];
  const AbsentSamples& absent =
      group_index ? group_absent_samples_[(row_index * groups_->names.size()) + *group_index]
                  : row.absent_samples;
  AlleleCount count{.contig = row.contig,
                    .allele = row.listed->allele,
                    .called_allele_count = absent.called_allele_count,
                    .non_carrier_count = absent.derived_count + absent.assumed_count,
                    .partial_call_count = absent.partial_call_count,
                    .missing_count = absent.missing_count,
                    .unlisted_count = absent.unlisted_count,
                    .absent_samples = absent,
                    .context = row.context,
                    .has_inexact_counts = row.has_inexact_counts};
  if (group_index) count.group = groups_->names[*group_index];
  if (options_.locates_calls) count.records.reserve(row.listed->sources.size());
  for (const Source& source : get_sources(row_index)) {
    const CarrierRecord& record = source.record;
    const auto [sample_count, site, tally, carriers, subset] = get_counts(source, group_index);
    if (sample_count > 0) {
      ++count.record_count;
      count.ungenotyped_record_count += source.has_genotypes ? 0 : 1;
    }
    count.tally.add_tally(tally);
    count.called_allele_count += site.called_allele_count;
    count.non_carrier_count += site.called_sample_count - tally.count_carriers();
    count.partial_call_count += site.partial_call_count;
    count.missing_count += sample_count - site.called_sample_count;
    if (options_.locates_calls && tally.count_carriers() > 0) {
      count.records.emplace_back(record).carrier_count = tally.count_carriers();
      count.records.back().has_estimated_count = has_estimates_[record.batch_index];
    }
  }
  count.missing_count -= absent.inside_block_count;
  if (!row.listed->repeated_sources.empty()) add_repeated_sources(row_index, group_index, count);
  return count;
}

void AlleleGroup::add_repeated_sources(size_t row_index, std::optional<size_t> group_index,
                                       AlleleCount& count) const {
  const Row& row = rows_[row_index];
  const size_t source_count = row.listed->sources.size() + row.listed->repeated_sources.size();
  std::vector<RepeatedAllele::Tally> tallies;
  for (const Source& source : std::span(sources_).subspan(row.first_source_index, source_count)) {
    const auto [sample_count, site, tally, carriers, subset] = get_counts(source, group_index);
    tallies.push_back({source.record.batch_index, tally.copy_count, site.called_allele_count,
                       sample_count - site.called_sample_count + site.partial_call_count});
  }
  const RepeatedAllele repeated = RepeatedAllele::sum_tallies(tallies, row.listed->sources.size());
  count.absent_samples.defines_frequency &= !repeated.has_other_calls;
  if (!group_index) count.repeated_allele = repeated;
}

void AlleleGroup::name_carriers(size_t row_index, std::optional<size_t> group_index,
                                AlleleCount& count) const {
  for (const Source& source : get_sources(row_index)) {
    const SourceCounts counts = get_counts(source, group_index);
    const SampleNames& names = snapshot_->batches[source.record.batch_index].sample_names;
    for (const uint32_t carrier : counts.carriers)
      count.carriers.push_back(names[group_index ? counts.subset[carrier] : carrier]);
  }
}

AlleleCount AlleleGroup::take_total_count() {
  AlleleCount count = std::move(totals_[next_allele_index_ - 1]);
  name_carriers(next_allele_index_ - 1, std::nullopt, count);
  return count;
}

AlleleCount AlleleGroup::make_group_count(size_t group_index) const {
  AlleleCount count = sum_counts(next_allele_index_ - 1, group_index);
  name_carriers(next_allele_index_ - 1, group_index, count);
  return count;
}

}  // namespace fidelis
