// Decodes arbitrary bytes as a counts page, counts its sites, and merges it.
#include "codec/sparse/counts_page.h"
#include "operators/page_counter.h"

namespace fidelis {
namespace {

void count_sites(const CountsPage& page) {
  const uint16_t allele_count = 3;
  GenotypeCounts counts({&allele_count, 1}, false);
  CallFields fields;
  if (!page.get_grid().min_depths.empty()) fields.mask.min_depth = page.get_grid().min_depths[0];
  PageCounter counter(page, fields);
  const Derivation derivation{.record_count = 1, .evidence = {{.end = 1}}};
  for (uint32_t site = 0; site < std::min(page.get_site_count(), 256U); ++site) {
    counter.add_site(site, 0, counts);
    const SiteTally tally = counter.tally_derivation(derivation, site, page.get_sample_count());
    FIDELIS_CHECK(tally.called_sample_count <= page.get_sample_count());
  }
}

void decode_page(ByteSpan bytes) {
  const Result<CountsPage> page = CountsPage::decode_page(bytes);
  FIDELIS_CHECK(page.is_ok() || page.has_code(ErrorCode::kCorruption));
  if (!page) return;
  if (page->has_histograms()) count_sites(*page);
  const Result<Bytes> merged = merge_counts_pages({&bytes, 1});
  FIDELIS_CHECK(merged.is_ok());
  const ByteSpan canonical = *merged;
  const Result<Bytes> repeated = merge_counts_pages({&canonical, 1});
  FIDELIS_CHECK(repeated.is_ok() && *repeated == *merged);
}

}  // namespace
}  // namespace fidelis

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fidelis::decode_page({data, size});
  return 0;
}
