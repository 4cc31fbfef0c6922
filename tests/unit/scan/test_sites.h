#pragma once

#include <memory>
#include <string>
#include <vector>

#include "codec/site_block.h"

namespace fidelis {

struct TestSite {
  int64_t position = 0;
  std::string alleles = "A,C";
  uint32_t reference_length = 1;
  std::string sv_length;

  auto operator<=>(const TestSite&) const = default;
};

/// Has the columns of the row key. Field 0 of each site is two bytes per sample.
inline std::shared_ptr<const SiteBlock> make_site_block(const std::vector<TestSite>& sites) {
  auto block = std::make_shared<SiteBlock>();
  block->formats = {{{0, {ValueType::kInt8, 2}}}};
  for (const TestSite& site : sites) {
    block->positions.push_back(site.position);
    block->reference_lengths.push_back(site.reference_length);
    block->allele_counts.push_back(2);
    block->format_indexes.push_back(0);
    block->alleles.append_value(view_as_bytes(site.alleles));
    block->sv_lengths.append_value(view_as_bytes(site.sv_length));
  }
  return block;
}

}  // namespace fidelis
