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

Result<AlleleGroup> AlleleGroup::count_alleles(const MatrixPlan& plan, NodeCounter& counter,
                                               std::vector<BlockAlleles> parts) {
  AlleleGroup group;
  group.queries_.resize(plan.batches.size());
  group.derivation_indexes_.resize(plan.batches.size());
  for (BlockAlleles& part : parts) group.add_alleles(plan, part);
  parts.clear();
  group.finish_queries();
  group.counts_ = FIDELIS_TRY(counter.count_batches(group.queries_));
  group.add_counts(plan);
  return group;
}

void AlleleGroup::add_alleles(const MatrixPlan& plan, BlockAlleles& part) {
  const RowBlock& block = *part.block;
  std::vector<std::vector<uint64_t>> site_keys;
  std::ranges::transform(block.batches, std::back_inserter(site_keys), list_site_keys);
  const auto request_site = [&](uint32_t batch_index, size_t site_index) {
    const SiteBlock& sites = *block.batches[batch_index].sites;
    const uint64_t key = site_keys[batch_index][site_index];
    queries_[batch_index].sites.push_back(
        {key, sites.positions[site_index], block.contig_index, sites.allele_counts[site_index]});
    return key;
  };
  AbsenceResolver resolver(plan, block);
  const auto add_absent_batch = [&](uint32_t batch_index) {
    const Absence absence = resolver.resolve_batch(batch_index);
    const uint32_t sample_count = plan.batches[batch_index].sample_count;
    AbsentSamples& samples = alleles_.back().absent_samples;
    if (!has_derivation(absence)) return samples.add_batch(absence, sample_count);
    if (resolver.get_derivation().evidence.empty()) {
      return samples.add_batch(absence, sample_count,
                               resolver.get_derivation().reference_calls->tally);
    }
    Derivation derivation = resolver.get_derivation();
    for (Evidence& evidence : derivation.evidence) {
      evidence.site_key = request_site(batch_index, evidence.site_key);
    }
    derived_terms_.push_back({static_cast<uint32_t>(alleles_.size() - 1), batch_index, absence,
                              &derivation_indexes_[batch_index][std::move(derivation)]});
  };
  for (AlleleRow& row : part.rows) {
    for (const auto& [batch_index, site_index, allele_index] : row.sources) {
      listed_terms_.push_back({static_cast<uint32_t>(alleles_.size()), batch_index,
                               request_site(batch_index, site_index), allele_index - 1});
    }
    alleles_.push_back({plan.contigs[block.contig_index].name(), std::move(row.allele)});
    if (row.sources.size() == plan.batches.size()) continue;
    resolver.start_row(row.sources, &alleles_.back().allele);
    plan.visit_absent_batches(row.sources, add_absent_batch);
  }
}

void AlleleGroup::finish_queries() {
  for (size_t batch_index = 0; batch_index < queries_.size(); ++batch_index) {
    auto& [sites, derivations] = queries_[batch_index];
    std::ranges::sort(sites, {}, &CountedSite::key);
    sites.erase(std::ranges::unique(sites, {}, &CountedSite::key).begin(), sites.end());
    for (auto& [derivation, index] : derivation_indexes_[batch_index]) {
      index = derivations.size();
      derivations.push_back(derivation);
    }
  }
}

void AlleleGroup::add_counts(const MatrixPlan& plan) {
  for (ListedTerm& term : listed_terms_) {
    const GenotypeCounts& counts = counts_[term.batch_index].sites;
    const size_t site_index = queries_[term.batch_index].find_site_index(term.site_key);
    term.allele_offset += counts.allele_offsets[site_index];
    const SiteTally& site = counts.sites[site_index];
    const AlleleTally& tally = counts.alleles[term.allele_offset];
    AlleleCount& count = alleles_[term.row_index];
    count.tally.add_tally(tally);
    count.called_allele_count += site.called_allele_count;
    count.non_carrier_count += site.called_sample_count - tally.count_carriers();
    count.missing_count += plan.batches[term.batch_index].sample_count - site.called_sample_count;
  }
  for (const DerivedTerm& term : derived_terms_) {
    alleles_[term.row_index].absent_samples.add_batch(
        term.absence, plan.batches[term.batch_index].sample_count,
        counts_[term.batch_index].derivations[*term.derivation_index]);
  }
  for (AlleleCount& count : alleles_) {
    const AbsentSamples& absent = count.absent_samples;
    count.called_allele_count += absent.called_allele_count;
    count.non_carrier_count += absent.derived_count + absent.assumed_count;
    count.missing_count += absent.missing_count;
    count.unlisted_count = absent.unlisted_count;
  }
}

AlleleCount AlleleGroup::take_allele(const ScanSnapshot& snapshot) {
  AlleleCount count = std::move(alleles_[next_allele_index_]);
  for (; next_term_index_ < listed_terms_.size(); ++next_term_index_) {
    const ListedTerm& term = listed_terms_[next_term_index_];
    if (term.row_index != next_allele_index_) break;
    const GenotypeCounts& counts = counts_[term.batch_index].sites;
    if (counts.carriers.empty()) continue;
    for (const uint32_t carrier : counts.carriers[term.allele_offset]) {
      count.carriers.push_back(snapshot.batches[term.batch_index].sample_names[carrier]);
    }
  }
  ++next_allele_index_;
  return count;
}

}  // namespace fidelis
