#include "query/count/allele_group.h"

#include <algorithm>

namespace fidelis {
namespace {

std::vector<uint64_t> list_site_keys(const BatchRows& rows) {
  std::vector<uint64_t> keys;
  keys.reserve(rows.sites->get_site_count());
  for (const SiteRun& run : rows.site_runs) {
    for (uint32_t offset = 0; offset < run.site_count; ++offset) {
      keys.push_back(make_site_key(run.site_group_index, run.first_site_index + offset));
    }
  }
  return keys;
}

}  // namespace

Result<AlleleGroup> AlleleGroup::count_alleles(const MatrixPlan& plan, const ScanSnapshot& snapshot,
                                               const CountedGroups& groups, NodeCounter& counter,
                                               Options options, std::vector<BlockAlleles> parts) {
  AlleleGroup group;
  group.groups_ = &groups;
  group.snapshot_ = &snapshot;
  group.options_ = options;
  group.queries_.resize(plan.batches.size());
  group.derivation_indexes_.resize(plan.batches.size());
  group.length_record_indexes_.resize(plan.batches.size());
  group.parts_ = std::move(parts);
  size_t source_count = 0;
  for (const BlockAlleles& part : group.parts_) {
    for (const AlleleRow& row : part.rows) source_count += row.sources.size();
  }
  group.sources_.reserve(source_count);
  for (BlockAlleles& part : group.parts_) {
    group.add_alleles(plan, part);
    part.block.reset();
  }
  group.finish_queries();
  group.counts_ = FIDELIS_TRY(counter.count_batches(group.queries_));
  std::vector<SiteTally> group_calls;
  for (const DerivedTerm& term : group.derived_terms_) {
    const BatchCounts& counts = group.counts_[term.batch_index];
    group_calls.clear();
    for (const BatchCounts& subset : counts.groups) {
      group_calls.push_back(subset.derivations[*term.derivation_index]);
    }
    group.add_absent_samples(term.row_index, term.batch_index, term.absence,
                             plan.batches[term.batch_index].sample_count,
                             counts.derivations[*term.derivation_index], group_calls);
  }
  group.sum_totals();
  return group;
}

void AlleleGroup::add_alleles(const MatrixPlan& plan, BlockAlleles& part) {
  const RowBlock& block = *part.block;
  std::vector<std::vector<uint64_t>> site_keys;
  std::ranges::transform(block.batches, std::back_inserter(site_keys), list_site_keys);
  const auto request_site = [&](uint32_t batch_index, size_t site_index) {
    const SiteBlock& sites = *block.batches[batch_index].sites;
    const uint64_t key = site_keys[batch_index][site_index];
    queries_[batch_index].sites.push_back({key, sites.allele_counts[site_index]});
    return key;
  };
  AbsenceResolver resolver(plan, block);
  // By batch, the resolver's length records before this index are already in the query.
  std::vector<size_t> next_length_indexes(plan.batches.size());
  const auto request_length_records = [&](uint32_t batch_index, LengthRange& range) {
    const std::span<const Evidence> records = resolver.get_length_records(batch_index);
    std::vector<Evidence>& requested = queries_[batch_index].length_records;
    // The context of a block repeats records of the earlier blocks.
    const auto request_record = [&](Evidence record) {
      const auto [entry, is_new] = length_record_indexes_[batch_index].try_emplace(
          site_keys[batch_index][record.site_key], requested.size());
      if (is_new) {
        record.site_key = request_site(batch_index, record.site_key);
        requested.push_back(record);
      }
      return entry->second;
    };
    size_t& index = next_length_indexes[batch_index];
    for (index = std::max(index, range.first_index); index < range.end_index; ++index)
      request_record(records[index]);
    range.first_index = request_record(records[range.first_index]);
    range.end_index = request_record(records[range.end_index - 1]) + 1;
  };
  const auto add_derived_term = [&](uint32_t batch_index, Absence absence) {
    Derivation derivation = resolver.get_derivation();
    if (derivation.length_range) request_length_records(batch_index, *derivation.length_range);
    for (Evidence& evidence : derivation.evidence) {
      evidence.site_key = request_site(batch_index, evidence.site_key);
    }
    derived_terms_.push_back({static_cast<uint32_t>(rows_.size() - 1), batch_index, absence,
                              &derivation_indexes_[batch_index][std::move(derivation)]});
  };
  const auto add_absent_batch = [&](uint32_t batch_index) {
    const Absence absence = resolver.resolve_batch(batch_index);
    const uint32_t sample_count = plan.batches[batch_index].sample_count;
    const size_t row_index = rows_.size() - 1;
    if (!has_derivation(absence)) {
      return add_absent_samples(row_index, batch_index, absence, sample_count);
    }
    if (absence == Absence::kAssumed) report_unknown_ploidies(resolver, batch_index);
    if (resolver.get_derivation().evidence.empty()) {
      const auto& calls = resolver.get_derivation().reference_calls;
      return add_absent_samples(row_index, batch_index, absence, sample_count, calls->tally,
                                tally_reference_groups(batch_index, calls));
    }
    add_derived_term(batch_index, absence);
  };
  for (AlleleRow& row : part.rows) {
    for (const auto [batch_index, site_index, allele_index] : row.sources) {
      const SiteBlock& sites = *block.batches[batch_index].sites;
      CarrierRecord record{batch_index, request_site(batch_index, site_index), allele_index,
                           sites.allele_counts[site_index], sites.reference_lengths[site_index]};
      for (const RecordField& field : sites.get_format(site_index)) {
        record.cell_size_bytes += field.shape.get_cell_size();
      }
      sources_.push_back({record});
    }
    group_absent_samples_.resize(group_absent_samples_.size() + groups_->names.size());
    rows_.push_back(
        {plan.contigs[block.contig_index].name(), &row, sources_.size() - row.sources.size()});
    if (!options_.counts_absent_samples) continue;
    if (row.sources.size() == plan.batches.size() && !resolver.resolves_sources()) continue;
    resolver.start_row(row.sources, &row.allele);
    plan.visit_absent_batches(row.sources, add_absent_batch);
    for (const AlleleSource& source : row.sources) {
      const auto absence = resolver.resolve_source(source.batch_index, source.site_index);
      if (absence == Absence::kInsideBlocks)
        add_derived_term(source.batch_index, Absence::kInsideBlocks);
      if (absence == Absence::kUnknownOverlap) report_unknown_overlap(source.batch_index);
    }
  }
}

void AlleleGroup::report_unknown_ploidies(const AbsenceResolver& resolver, uint32_t batch_index) {
  const auto& calls = resolver.get_derivation().reference_calls;
  if (!resolver.lacks_ploidies(batch_index, calls->calls.size(), calls->tally)) return;
  rows_.back().absent_samples.add_batch(Absence::kUnknownPloidy, 0);
  const std::span<const SiteTally> tallies = tally_reference_groups(batch_index, calls);
  const std::span groups = std::span(group_absent_samples_).last(tallies.size());
  for (size_t index = 0; index < groups.size(); ++index) {
    const size_t sample_count = groups_->batches[batch_index][index].size();
    if (resolver.lacks_ploidies(batch_index, sample_count, tallies[index]))
      groups[index].add_batch(Absence::kUnknownPloidy, 0);
  }
}

void AlleleGroup::report_unknown_overlap(uint32_t batch_index) {
  rows_.back().absent_samples.add_batch(Absence::kUnknownOverlap, 0);
  const std::span groups = std::span(group_absent_samples_).last(groups_->names.size());
  for (size_t index = 0; index < groups.size(); ++index) {
    if (!groups_->batches[batch_index][index].empty())
      groups[index].add_batch(Absence::kUnknownOverlap, 0);
  }
}

void AlleleGroup::finish_queries() {
  for (size_t batch_index = 0; batch_index < queries_.size(); ++batch_index) {
    auto& [sites, derivations, length_records] = queries_[batch_index];
    if (!std::ranges::is_sorted(sites, {}, &CountedSite::key)) {
      std::ranges::sort(sites, {}, &CountedSite::key);
    }
    sites.erase(std::ranges::unique(sites, {}, &CountedSite::key).begin(), sites.end());
    for (auto& [derivation, index] : derivation_indexes_[batch_index]) {
      index = derivations.size();
      derivations.push_back(derivation);
    }
  }
}

void AlleleGroup::add_absent_samples(size_t row_index, uint32_t batch_index, Absence absence,
                                     uint32_t sample_count, SiteTally calls,
                                     std::span<const SiteTally> group_calls) {
  rows_[row_index].absent_samples.add_batch(absence, sample_count, calls);
  const SampleSubsets& subsets = groups_->batches[batch_index];
  for (size_t index = 0; index < subsets.size(); ++index) {
    if (subsets[index].empty()) continue;
    group_absent_samples_[(row_index * subsets.size()) + index].add_batch(
        absence, subsets[index].size(), group_calls.empty() ? SiteTally() : group_calls[index]);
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

void AlleleGroup::sum_totals() {
  std::vector<size_t> latest_site_indexes(queries_.size());
  for (auto& [record, site_index] : sources_) {
    size_t& latest_index = latest_site_indexes[record.batch_index];
    latest_index = queries_[record.batch_index].find_site_index(record.site_key, latest_index + 1);
    site_index = latest_index;
  }
  totals_.reserve(rows_.size());
  for (size_t row_index = 0; row_index < rows_.size(); ++row_index)
    totals_.push_back(sum_counts(row_index, std::nullopt));
}

std::span<const AlleleGroup::Source> AlleleGroup::get_sources(size_t row_index) const {
  const Row& row = rows_[row_index];
  return std::span(sources_).subspan(row.first_source_index, row.listed->sources.size());
}

const GenotypeCounts& AlleleGroup::get_counts(uint32_t batch_index,
                                              std::optional<size_t> group_index) const {
  const BatchCounts& total = counts_[batch_index];
  return group_index ? total.groups[*group_index].sites : total.sites;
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
                    .missing_count = absent.missing_count,
                    .unlisted_count = absent.unlisted_count,
                    .absent_samples = absent};
  if (group_index) count.group = groups_->names[*group_index];
  if (options_.locates_calls) count.records.reserve(row.listed->sources.size());
  for (const auto& [record, site_index] : get_sources(row_index)) {
    const GenotypeCounts& counts = get_counts(record.batch_index, group_index);
    const size_t sample_count = group_index
                                    ? groups_->batches[record.batch_index][*group_index].size()
                                    : snapshot_->batches[record.batch_index].sample_indexes.size();
    const SiteTally& site = counts.sites[site_index];
    const AlleleTally& tally =
        counts.alleles[counts.allele_offsets[site_index] + record.allele_index - 1];
    count.tally.add_tally(tally);
    count.called_allele_count += site.called_allele_count;
    count.non_carrier_count += site.called_sample_count - tally.count_carriers();
    count.missing_count += sample_count - site.called_sample_count;
    if (options_.locates_calls && tally.count_carriers() > 0)
      count.records.emplace_back(record).carrier_count = tally.count_carriers();
  }
  count.missing_count -= absent.inside_block_count;
  return count;
}

void AlleleGroup::name_carriers(size_t row_index, std::optional<size_t> group_index,
                                AlleleCount& count) const {
  for (const auto& [record, site_index] : get_sources(row_index)) {
    const GenotypeCounts& counts = get_counts(record.batch_index, group_index);
    if (counts.carriers.empty()) return;
    const SampleNames& names = snapshot_->batches[record.batch_index].sample_names;
    for (const uint32_t carrier :
         counts.carriers[counts.allele_offsets[site_index] + record.allele_index - 1]) {
      count.carriers.push_back(
          names[group_index ? groups_->batches[record.batch_index][*group_index][carrier]
                            : carrier]);
    }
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
