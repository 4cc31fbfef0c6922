#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/text.h"
#include "codec/site_block.h"
#include "codec/typed_value.h"

namespace fidelis {

struct TestSite {
  int64_t position = 0;
  std::string alleles = "A,C";
  uint32_t reference_length = 1;
  std::optional<int32_t> sv_length;

  auto operator<=>(const TestSite&) const = default;
};

/// Has the columns of the row key. Field 0 of each site is two bytes per sample.
inline std::shared_ptr<const SiteBlock> make_site_block(const std::vector<TestSite>& sites) {
  auto block = std::make_shared<SiteBlock>();
  block->formats = {{{0, {ValueType::kInt8, 2}}}};
  for (const TestSite& site : sites) {
    block->positions.push_back(site.position);
    block->reference_lengths.push_back(site.reference_length);
    block->format_indexes.push_back(0);
    const std::vector<std::string_view> alleles = split_text(site.alleles, ',');
    block->allele_counts.push_back(alleles.size());
    for (const auto allele : alleles)
      append_typed_string(block->alleles.bytes, view_as_bytes(allele));
    block->alleles.finish_value();
    if (site.sv_length) append_fixed(block->sv_lengths.bytes, *site.sv_length);
    block->sv_lengths.finish_value();
  }
  return block;
}

}  // namespace fidelis
