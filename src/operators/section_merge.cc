#include "operators/section_merge.h"

#include <algorithm>

namespace fidelis {

Result<OptionalSection> merge_aligned_sections(std::span<const SparseSource> parts,
                                               SparseSectionKind kind, uint32_t version,
                                               PageMerger merge_pages, const ByteStorage& storage) {
  const auto get_sites = [](const SparsePage& page) {
    return std::pair(page.first_site_index, page.site_count);
  };
  std::vector<std::span<const SparsePage>> extents;
  for (const SparseSource& part : parts) {
    const SparseSection* const section = part.index->find_section(kind, version);
    if (section == nullptr) return OptionalSection();
    if (section->extents.size() == 1) extents.emplace_back(section->extents[0].pages);
    if (section->extents.size() != 1 ||
        !std::ranges::equal(extents.front(), extents.back(), {}, get_sites, get_sites)) {
      return make_error(ErrorCode::kCorruption,
                        "the pages of part_index={} are not those of the first part",
                        &part - parts.data());
    }
  }
  SparseSectionWriter writer(kind, version, /*extent_count=*/1, storage);
  std::vector<Buffer> buffers(parts.size());
  std::vector<ByteSpan> pages(parts.size());
  for (size_t page_index = 0; page_index < extents[0].size(); ++page_index) {
    for (size_t index = 0; index < parts.size(); ++index) {
      buffers[index] = FIDELIS_TRY(parts[index].load_page(extents[index][page_index]));
      pages[index] = buffers[index].get_span();
    }
    const auto [first_site_index, site_count] = get_sites(extents[0][page_index]);
    const Bytes merged = FIDELIS_TRY(merge_pages(pages));
    FIDELIS_TRY(writer.add_page(0, first_site_index, site_count, merged));
  }
  return OptionalSection(std::move(writer));
}

}  // namespace fidelis
