#include "matrix/reference_conflict.h"

#include <algorithm>
#include <cctype>

#include "codec/typed_value.h"
#include "matrix/matrix_plan.h"

namespace fidelis {
namespace {

std::string_view get_reference(const SiteBlock& sites, size_t site_index) {
  ByteReader reader(sites.alleles.get_value(site_index));
  return view_as_text(read_typed_value(reader).value_or(TypedValue()).data);
}

bool are_references_compatible(std::string_view left, std::string_view right) {
  const size_t size = std::min(left.size(), right.size());
  return std::ranges::equal(left.substr(0, size), right.substr(0, size), [](uint8_t a, uint8_t b) {
    return a == b || std::toupper(a) == std::toupper(b) || std::toupper(a) == 'N' ||
           std::toupper(b) == 'N';
  });
}

}  // namespace

std::optional<ReferenceConflict> find_reference_conflict(const SiteBlock& own,
                                                         const SiteBlock& other) {
  size_t first_own =
      std::ranges::lower_bound(own.positions, other.positions.front()) - own.positions.begin();
  for (size_t site = 0; site < other.get_site_count(); ++site) {
    const int64_t position = other.positions[site];
    while (first_own < own.get_site_count() && own.positions[first_own] < position) ++first_own;
    for (size_t own_site = first_own;
         own_site < own.get_site_count() && own.positions[own_site] == position; ++own_site) {
      if (!are_references_compatible(get_reference(own, own_site), get_reference(other, site))) {
        return ReferenceConflict{position, get_reference(own, own_site),
                                 get_reference(other, site)};
      }
    }
  }
  return std::nullopt;
}

Status check_block_references(const MatrixPlan& plan, const RowBlock& block) {
  if (!plan.derives_cells()) return {};
  // The first record of each of the current position's rows, whose other records have its REF.
  std::vector<std::pair<uint32_t, std::string_view>> references;
  int64_t current_position = 0;
  for (uint32_t row_index = 0; row_index < block.row_count; ++row_index) {
    uint32_t batch_index = 0;
    while (block.batches[batch_index].site_indexes[row_index] == kNoSite) ++batch_index;
    const BatchRows& rows = block.batches[batch_index];
    const int64_t position = rows.sites->positions[rows.site_indexes[row_index]];
    const std::string_view reference = get_reference(*rows.sites, rows.site_indexes[row_index]);
    if (std::exchange(current_position, position) != position) references.clear();
    for (const auto& [other_index, other_reference] : references) {
      if (other_index == batch_index || are_references_compatible(reference, other_reference) ||
          !block.owns_position(position))
        continue;
      return make_error(
          ErrorCode::kFailedPrecondition,
          "{}:{} has REF={:.20} in batch \"{}\" and REF={:.20} in batch \"{}\", so they "
          "were called on different references; select only one of them, and withdraw the wrong "
          "one",
          plan.contigs[block.contig_index].name(), position + 1, other_reference,
          plan.batches[other_index].get_name(), reference, plan.batches[batch_index].get_name());
    }
    references.emplace_back(batch_index, reference);
  }
  return {};
}

}  // namespace fidelis
