#include "operators/counts_section.h"

#include <algorithm>

#include "operators/counts_page_builder.h"
#include "operators/section_merge.h"
#include "proto/manifest.pb.h"

namespace fidelis {
namespace {

/// A query reads and decodes whole pages, about 1,000 sites of a batch at a time.
constexpr uint32_t kPageSiteCount = 512;

class CountsEncoder : public SparseSectionEncoder {
 public:
  CountsEncoder(const proto::Manifest& manifest, const ByteStorage& storage)
      : builder_(std::bind_front(find_field_id, std::cref(manifest)),
                 *manifest.sample_group_starts().rbegin()),
        writer_(SparseSectionKind::kCounts, kCountsSectionVersion, /*extent_count=*/1, storage) {}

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
  return merge_aligned_sections(parts, SparseSectionKind::kCounts, kCountsSectionVersion,
                                merge_counts_pages, storage);
}

}  // namespace fidelis
