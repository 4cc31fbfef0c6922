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
  group.latest_site_indexes_.resize(plan.batches.size());
  group.parts_ = std::move(parts);
  for (BlockAlleles& part : group.parts_) {
    group.add_alleles(plan, part);
    part.block.reset();
  }
  group.finish_queries();
  group.counts_ = FIDELIS_TRY(counter.count_batches(group.queries_));
  for (const DerivedTerm& term : group.derived_terms_) {
    group.rows_[term.row_index].absent_samples.add_batch(
        term.absence, plan.batches[term.batch_index].sample_count,
        group.counts_[term.batch_index].derivations[*term.derivation_index]);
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
    AbsentSamples& samples = rows_.back().absent_samples;
    if (!has_derivation(absence)) return samples.add_batch(absence, sample_count);
    if (resolver.get_derivation().evidence.empty()) {
      return samples.add_batch(absence, sample_count,
                               resolver.get_derivation().reference_calls->tally);
    }
    Derivation derivation = resolver.get_derivation();
    for (Evidence& evidence : derivation.evidence) {
      evidence.site_key = request_site(batch_index, evidence.site_key);
    }
    derived_terms_.push_back({static_cast<uint32_t>(rows_.size() - 1), batch_index, absence,
                              &derivation_indexes_[batch_index][std::move(derivation)]});
  };
  for (AlleleRow& row : part.rows) {
    for (const AlleleSource& source : row.sources) {
      source_keys_.push_back(request_site(source.batch_index, source.site_index));
    }
    rows_.push_back({plan.contigs[block.contig_index].name(), &row});
    if (row.sources.size() == plan.batches.size()) continue;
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

void AlleleGroup::take_allele(const ScanSnapshot& snapshot, AlleleCount& count) {
  const auto& [contig, listed, absent] = rows_[next_allele_index_++];
  count.contig = contig;
  count.allele = std::move(listed->allele);
  count.absent_samples = absent;
  count.called_allele_count = absent.called_allele_count;
  count.non_carrier_count = absent.derived_count + absent.assumed_count;
  count.missing_count = absent.missing_count;
  count.unlisted_count = absent.unlisted_count;
  for (const AlleleSource& source : listed->sources) {
    const ScanBatch& batch = snapshot.batches[source.batch_index];
    const GenotypeCounts& counts = counts_[source.batch_index].sites;
    size_t& site_index = latest_site_indexes_[source.batch_index];
    site_index = queries_[source.batch_index].find_site_index(source_keys_[next_source_index_++],
                                                              site_index + 1);
    const uint32_t allele_offset = counts.allele_offsets[site_index] + source.allele_index - 1;
    const SiteTally& site = counts.sites[site_index];
    const AlleleTally& tally = counts.alleles[allele_offset];
    count.tally.add_tally(tally);
    count.called_allele_count += site.called_allele_count;
    count.non_carrier_count += site.called_sample_count - tally.count_carriers();
    count.missing_count += batch.sample_indexes.size() - site.called_sample_count;
    if (counts.carriers.empty()) continue;
    for (const uint32_t carrier : counts.carriers[allele_offset]) {
      count.carriers.push_back(batch.sample_names[carrier]);
    }
  }
}

}  // namespace fidelis
