#include "query/exec/pipeline/packed_rows.h"

#include <algorithm>
#include <numeric>

#include "matrix/field_cells.h"

namespace fidelis {

PackedRows::PackedRows(const BatchPlan& plan, std::span<const SiteSlice> sites,
                       std::span<const size_t> part_sample_counts) {
  uint32_t sample_count = 0;
  for (const size_t part_sample_count : part_sample_counts) {
    parts_.push_back({word_sample_counts_.size(), sample_count});
    append_word_sample_counts(part_sample_count, word_sample_counts_);
    sample_count += part_sample_count;
  }
  size_t site_count = 0;
  for (const SiteSlice& slice : sites) site_count += slice.range.count;
  const size_t word_count = word_sample_counts_.size();
  storage_ = Buffer::allocate_recycled(site_count * word_count * sizeof(GenotypeWord));
  const auto* words = reinterpret_cast<const GenotypeWord*>(storage_.data());
  size_t column_index = 0;
  if (plan.mask_fields) {
    const std::vector<FieldId>& field_ids = plan.batch->field_ids;
    column_index = std::ranges::find(field_ids, plan.mask_fields->genotype) - field_ids.begin();
    mask_failures_.resize(site_count * word_count);
  }
  rows_.reserve(site_count);
  for (const auto& [page, range] : sites) {
    for (uint32_t site = range.first; site < range.get_end(); ++site, words += word_count) {
      const FieldCells cells{page->format_shapes[(column_index * page->sites->formats.size()) +
                                                 page->sites->format_indexes[site]]};
      rows_.push_back({{words, cells.has_integers() ? word_count : 0}, word_sample_counts_});
      if (!plan.mask_fields) continue;
      rows_.back().mask_failures =
          std::span(mask_failures_)
              .subspan((rows_.size() - 1) * word_count, rows_.back().words.size());
    }
  }
}

PackedRows::PackedRows(const PackedRow& row)
    : word_sample_counts_(row.word_sample_counts.begin(), row.word_sample_counts.end()),
      storage_(Buffer::allocate(row.words.size_bytes())),
      listed_codes_(row.listed_codes.begin(), row.listed_codes.end()),
      mask_failures_(row.mask_failures.begin(), row.mask_failures.end()) {
  const std::span words(reinterpret_cast<GenotypeWord*>(storage_.data()), row.words.size());
  std::ranges::copy(row.words, words.begin());
  rows_.push_back({words, word_sample_counts_, listed_codes_, mask_failures_});
}

PackedDestination PackedRows::get_destination(size_t part_index) {
  Part& part = parts_[part_index];
  return {reinterpret_cast<GenotypeWord*>(storage_.data()) + part.first_word_index,
          word_sample_counts_.size(),
          &part.listed_codes,
          part.first_sample_index,
          nullptr,
          mask_failures_.empty() ? nullptr : &mask_failures_[part.first_word_index]};
}

void PackedRows::join_parts() {
  // A counting sort by site, which keeps the order of the samples.
  std::vector<size_t> offsets(rows_.size() + 1);
  for (const Part& part : parts_) {
    for (const ListedCode& code : part.listed_codes) ++offsets[code.site_index + 1];
  }
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  listed_codes_.resize(offsets.back());
  for (size_t site = 0; site < rows_.size(); ++site) {
    rows_[site].listed_codes =
        std::span(listed_codes_).first(offsets[site + 1]).subspan(offsets[site]);
  }
  for (const Part& part : parts_) {
    for (const ListedCode& code : part.listed_codes)
      listed_codes_[offsets[code.site_index]++] = code;
  }
  parts_.clear();
}

}  // namespace fidelis
