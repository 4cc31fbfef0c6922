#include "coordinator/planning/sample_table.h"

#include <algorithm>
#include <bit>

namespace fidelis {
namespace {

uint32_t hash_name(std::string_view name) {
  return static_cast<uint32_t>(std::hash<std::string_view>()(name));
}

}  // namespace

std::shared_ptr<const SampleTable> SampleTable::build_table(
    const Manifests& manifests, std::shared_ptr<const SampleTable> base) {
  if (base && base->manifests_ == manifests) return base;
  auto table = std::make_shared<SampleTable>();
  table->manifests_ = manifests;
  uint32_t end_number = 1;
  for (const auto& manifest : manifests) {
    table->first_sample_numbers_.push_back(end_number);
    end_number += manifest->sample_names_size();
  }
  table->entries_.resize(std::bit_ceil(size_t{end_number} * 3 / 2));

  size_t manifest_index = 0;
  if (base && std::ranges::mismatch(base->manifests_, manifests).in1 == base->manifests_.end()) {
    manifest_index = base->manifests_.size();
    for (const Entry entry : base->entries_) {
      if (entry.sample_number != 0) table->insert_entry(entry);
    }
  }
  for (; manifest_index < manifests.size(); ++manifest_index) {
    uint32_t sample_number = table->first_sample_numbers_[manifest_index];
    for (const std::string& name : manifests[manifest_index]->sample_names()) {
      table->insert_entry({hash_name(name), sample_number++});
    }
  }
  return table;
}

void SampleTable::insert_entry(Entry entry) {
  const size_t mask = entries_.size() - 1;
  size_t position = entry.hash;
  while (entries_[position & mask].sample_number != 0) ++position;
  entries_[position & mask] = entry;
}

void SampleTable::visit_matches(std::string_view sample_name, const Visitor& visit_match) const {
  const uint32_t hash = hash_name(sample_name);
  for (size_t position = hash;; ++position) {
    const Entry entry = entries_[position & (entries_.size() - 1)];
    if (entry.sample_number == 0) return;
    if (entry.hash != hash) continue;
    const auto first_number =
        std::ranges::upper_bound(first_sample_numbers_, entry.sample_number) - 1;
    const size_t manifest_index = first_number - first_sample_numbers_.begin();
    const uint32_t sample_index = entry.sample_number - *first_number;
    if (manifests_[manifest_index]->sample_names(static_cast<int>(sample_index)) == sample_name) {
      visit_match(manifest_index, sample_index);
    }
  }
}

}  // namespace fidelis
