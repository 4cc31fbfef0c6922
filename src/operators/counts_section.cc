#include "operators/counts_section.h"

#include <algorithm>

#include "operators/counts_page_builder.h"
#include "proto/manifest.pb.h"

namespace fidelis {
namespace {

/// A query reads and decodes whole pages, about 1,000 sites of a batch at a time.
constexpr uint32_t kPageSiteCount = 512;

SparseSectionWriter make_section_writer(const ByteStorage& storage) {
  return {SparseSectionKind::kCounts, kCountsSectionVersion, /*extent_count=*/1, storage};
}

class CountsEncoder : public SparseSectionEncoder {
 public:
  CountsEncoder(const proto::Manifest& manifest, const ByteStorage& storage)
      : builder_(std::bind_front(find_field_id, std::cref(manifest)),
                 *manifest.sample_group_starts().rbegin()),
        writer_(make_section_writer(storage)) {}

  Status add_segment(uint32_t first_site_index, const CellBlock& cells) override {
    for (uint32_t first = 0; first < cells.site_count; first += kPageSiteCount) {
      const uint32_t site_count = std::min(kPageSiteCount, cells.site_count - first);
      FIDELIS_TRY(writer_.add_page(0, first_site_index + first, site_count,
                                   builder_.build_page(cells, first, site_count)));
    }
    return {};
  }

  Result<OptionalSection> finish_section() override { return OptionalSection(std::move(writer_)); }

 private:
  CountsPageBuilder builder_;
  SparseSectionWriter writer_;
};

}  // namespace

Result<std::unique_ptr<SparseSectionEncoder>> create_counts_encoder(const SparsePartInput& input,
                                                                    const ByteStorage& storage) {
  std::unique_ptr<SparseSectionEncoder> encoder;
  if (find_call_fields(std::bind_front(find_field_id, std::cref(input.manifest))).has_genotypes())
    encoder = std::make_unique<CountsEncoder>(input.manifest, storage);
  return encoder;
}

Result<OptionalSection> merge_counts_sections(std::span<const SparseSource> parts,
                                              const ByteStorage& storage) {
  const auto get_sites = [](const SparsePage& page) {
    return std::pair(page.first_site_index, page.site_count);
  };
  std::vector<std::span<const SparsePage>> extents;
  for (const SparseSource& part : parts) {
    const SparseSection* const section =
        part.index->find_section(SparseSectionKind::kCounts, kCountsSectionVersion);
    if (section == nullptr) return OptionalSection();
    if (section->extents.size() == 1) extents.emplace_back(section->extents[0].pages);
    if (section->extents.size() != 1 ||
        !std::ranges::equal(extents.front(), extents.back(), {}, get_sites, get_sites)) {
      return make_error(ErrorCode::kCorruption,
                        "the counts pages of part_index={} are not those of the first part",
                        &part - parts.data());
    }
  }
  SparseSectionWriter writer = make_section_writer(storage);
  std::vector<Buffer> buffers(parts.size());
  std::vector<ByteSpan> pages(parts.size());
  for (size_t page_index = 0; page_index < extents[0].size(); ++page_index) {
    for (size_t index = 0; index < parts.size(); ++index) {
      buffers[index] = FIDELIS_TRY(parts[index].load_page(extents[index][page_index]));
      pages[index] = buffers[index].get_span();
    }
    const auto [first_site_index, site_count] = get_sites(extents[0][page_index]);
    const Bytes merged = FIDELIS_TRY(merge_counts_pages(pages));
    FIDELIS_TRY(writer.add_page(0, first_site_index, site_count, merged));
  }
  return OptionalSection(std::move(writer));
}

}  // namespace fidelis
