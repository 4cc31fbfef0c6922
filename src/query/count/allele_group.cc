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

Result<AlleleGroup> AlleleGroup::count_alleles(const MatrixPlan& plan, const CountedGroups& groups,
                                               NodeCounter& counter, bool counts_absent_samples,
                                               std::vector<BlockAlleles> parts) {
  AlleleGroup group;
  group.groups_ = &groups;
  group.counts_absent_samples_ = counts_absent_samples;
  group.queries_.resize(plan.batches.size());
  group.derivation_indexes_.resize(plan.batches.size());
  group.latest_site_indexes_.resize(plan.batches.size());
  group.parts_ = std::move(parts);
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
  const auto add_absent_batch = [&](uint32_t batch_index) {
    const Absence absence = resolver.resolve_batch(batch_index);
    const uint32_t sample_count = plan.batches[batch_index].sample_count;
    const size_t row_index = rows_.size() - 1;
    if (!has_derivation(absence)) {
      return add_absent_samples(row_index, batch_index, absence, sample_count);
    }
    if (resolver.get_derivation().evidence.empty()) {
      const auto& calls = resolver.get_derivation().reference_calls;
      return add_absent_samples(row_index, batch_index, absence, sample_count, calls->tally,
                                tally_reference_groups(batch_index, calls));
    }
    Derivation derivation = resolver.get_derivation();
    for (Evidence& evidence : derivation.evidence) {
      evidence.site_key = request_site(batch_index, evidence.site_key);
    }
    derived_terms_.push_back({static_cast<uint32_t>(rows_.size() - 1), batch_index, absence,
                              &derivation_indexes_[batch_index][std::move(derivation)]});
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
    rows_.push_back({plan.contigs[block.contig_index].name(), &row});
    if (!counts_absent_samples_ || row.sources.size() == plan.batches.size()) continue;
    resolver.start_row(row.sources, &row.allele);
    plan.visit_absent_batches(row.sources, add_absent_batch);
  }
}

void AlleleGroup::finish_queries() {
  for (size_t batch_index = 0; batch_index < queries_.size(); ++batch_index) {
    auto& [sites, derivations] = queries_[batch_index];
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

void AlleleGroup::advance_allele() {
  const size_t source_count = rows_[next_allele_index_++].listed->sources.size();
  current_sources_ = std::span(sources_).subspan(next_source_index_, source_count);
  next_source_index_ += source_count;
  for (auto& [record, site_index] : current_sources_) {
    size_t& latest_index = latest_site_indexes_[record.batch_index];
    latest_index = queries_[record.batch_index].find_site_index(record.site_key, latest_index + 1);
    site_index = latest_index;
  }
}

AlleleCount AlleleGroup::make_count(const ScanSnapshot& snapshot,
                                    std::optional<size_t> group_index) const {
  const size_t row_index = next_allele_index_ - 1;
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
  for (const auto& [record, site_index] : current_sources_) {
    const ScanBatch& batch = snapshot.batches[record.batch_index];
    const BatchCounts& total = counts_[record.batch_index];
    const GenotypeCounts& counts = group_index ? total.groups[*group_index].sites : total.sites;
    const std::vector<uint32_t>& samples =
        group_index ? groups_->batches[record.batch_index][*group_index] : batch.sample_indexes;
    const uint32_t allele_offset = counts.allele_offsets[site_index] + record.allele_index - 1;
    const SiteTally& site = counts.sites[site_index];
    const AlleleTally& tally = counts.alleles[allele_offset];
    count.tally.add_tally(tally);
    count.called_allele_count += site.called_allele_count;
    count.non_carrier_count += site.called_sample_count - tally.count_carriers();
    count.missing_count += samples.size() - site.called_sample_count;
    if (counts.carriers.empty()) continue;
    for (const uint32_t carrier : counts.carriers[allele_offset]) {
      count.carriers.push_back(batch.sample_names[group_index ? samples[carrier] : carrier]);
    }
  }
  return count;
}

std::vector<CarrierRecord> AlleleGroup::list_carrier_records() const {
  std::vector<CarrierRecord> records;
  for (auto [record, site_index] : current_sources_) {
    const GenotypeCounts& counts = counts_[record.batch_index].sites;
    record.carrier_count =
        counts.alleles[counts.allele_offsets[site_index] + record.allele_index - 1]
            .count_carriers();
    if (record.carrier_count > 0) records.push_back(record);
  }
  return records;
}

}  // namespace fidelis
