#include "matrix/reference_conflict.h"

#include <algorithm>
#include <cctype>

#include "codec/typed_value.h"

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

}  // namespace fidelis
