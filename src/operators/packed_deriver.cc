#include "operators/packed_deriver.h"

#include <algorithm>

namespace fidelis {

PackedDeriver::PackedDeriver(std::span<const Derivation> derivations, uint32_t sample_count)
    : sample_count_(sample_count) {
  append_word_sample_counts(sample_count, word_sample_counts_);
  std::vector<uint64_t> keys;
  for (const Derivation& derivation : derivations) {
    for (const Evidence& evidence : derivation.evidence) keys.push_back(evidence.site_key);
  }
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  sites_.reserve(keys.size());
  for (const uint64_t key : keys) sites_.push_back({key});
}

void PackedDeriver::add_site(uint32_t site_index, const PackedRow& row) {
  while (next_site_index_ < sites_.size() && sites_[next_site_index_].key < site_index)
    ++next_site_index_;
  if (next_site_index_ == sites_.size() || sites_[next_site_index_].key != site_index) return;
  sites_[next_site_index_] = {site_index, words_.size(), row.words.size(), listed_codes_.size(),
                              row.listed_codes.size()};
  words_.reserve(sites_.size() * row.words.size());
  words_.insert(words_.end(), row.words.begin(), row.words.end());
  listed_codes_.insert(listed_codes_.end(), row.listed_codes.begin(), row.listed_codes.end());
}

PackedDerivation PackedDeriver::derive_row(const Derivation& derivation) {
  evidence_.clear();
  for (const Evidence& evidence : derivation.evidence) {
    const Site& site = *std::ranges::lower_bound(sites_, evidence.site_key, {}, &Site::key);
    evidence_.push_back(
        {{std::span(words_).subspan(site.first_word_index, site.word_count), word_sample_counts_,
          std::span(listed_codes_).subspan(site.first_code_index, site.code_count)}});
  }
  return derive_packed_calls(derivation, evidence_, sample_count_, storage_);
}

}  // namespace fidelis
