#include "query/exec/batch_query_builder.h"

#include <algorithm>

namespace fidelis {

BatchQueryBuilder::BatchQueryBuilder(const ScanSnapshot& snapshot) {
  for (const ScanBatch& batch : snapshot.batches) {
    batches_.emplace_back().tile_count =
        std::min<uint64_t>(batch.sample_indexes.size(), batch.manifest->sample_group_starts_size());
  }
}

void BatchQueryBuilder::start_block(const RowBlock& block, SiteVisitor visit_site) {
  visit_site_ = std::move(visit_site);
  block_ = &block;
  for (size_t index = 0; Batch & batch : batches_) {
    batch.next_length_index = 0;
    batch.site_keys.clear();
    for (const SiteRun& run : block.batches[index++].site_runs) {
      for (uint32_t offset = 0; offset < run.site_count; ++offset)
        batch.site_keys.push_back(
            make_site_key(run.site_group_index, run.first_site_index + offset));
    }
  }
}

uint64_t BatchQueryBuilder::request_site(uint32_t batch_index, size_t site_index) {
  Batch& batch = batches_[batch_index];
  const uint64_t key = batch.site_keys[site_index];
  batch.query.sites.push_back({key, block_->batches[batch_index].sites->allele_counts[site_index]});
  size_bytes_ += sizeof(CountedSite);
  if (visit_site_) visit_site_(batch_index, site_index, key);
  return key;
}

void BatchQueryBuilder::charge_derivation(const Batch& batch, size_t evidence_count) {
  constexpr uint64_t kCopyCount = 4;
  constexpr uint64_t kEncodedEvidenceBytes = 32;
  size_bytes_ += (kCopyCount * (sizeof(Derivation) + (evidence_count * sizeof(Evidence)))) +
                 (batch.tile_count * (evidence_count + 1) * kEncodedEvidenceBytes);
}

void BatchQueryBuilder::request_length_records(uint32_t batch_index,
                                               std::span<const Evidence> records,
                                               LengthRange& range) {
  Batch& batch = batches_[batch_index];
  // The context of a block repeats records of the earlier blocks.
  const auto request_record = [&](Evidence record) {
    const auto [entry, is_new] = batch.length_record_indexes.try_emplace(
        batch.site_keys[record.site_key], batch.query.length_records.size());
    if (is_new) {
      record.site_key = request_site(batch_index, record.site_key);
      batch.query.length_records.push_back(record);
      charge_derivation(batch, 0);
    }
    return entry->second;
  };
  size_t& index = batch.next_length_index;
  for (index = std::max(index, range.first_index); index < range.end_index; ++index)
    request_record(records[index]);
  range.first_index = request_record(records[range.first_index]);
  range.end_index = request_record(records[range.end_index - 1]) + 1;
}

const uint32_t* BatchQueryBuilder::request_derivation(uint32_t batch_index,
                                                      const AbsenceResolver& resolver,
                                                      Derivation derivation) {
  if (derivation.length_range) {
    request_length_records(batch_index, resolver.get_length_records(batch_index),
                           *derivation.length_range);
  }
  for (Evidence& evidence : derivation.evidence) {
    evidence.is_monomorphic =
        !has_specified_allele(*block_->batches[batch_index].sites, evidence.site_key);
    evidence.site_key = request_site(batch_index, evidence.site_key);
  }
  Batch& batch = batches_[batch_index];
  const auto [entry, is_new] = batch.derivation_indexes.try_emplace(std::move(derivation));
  if (is_new) charge_derivation(batch, entry->first.evidence.size());
  return &entry->second;
}

std::vector<BatchQuery> BatchQueryBuilder::finish_queries() {
  std::vector<BatchQuery> queries;
  for (Batch& batch : batches_) {
    std::vector<CountedSite>& sites = batch.query.sites;
    if (!std::ranges::is_sorted(sites, {}, &CountedSite::key))
      std::ranges::sort(sites, {}, &CountedSite::key);
    sites.erase(std::ranges::unique(sites, {}, &CountedSite::key).begin(), sites.end());
    for (auto& [derivation, index] : batch.derivation_indexes) {
      index = batch.query.derivations.size();
      batch.query.derivations.push_back(derivation);
    }
    queries.push_back(std::move(batch.query));
  }
  return queries;
}

}  // namespace fidelis
