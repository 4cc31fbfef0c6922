// Decodes arbitrary bytes as a site chunk. The checksums are repaired first, so that mutations
// reach the parsers behind them.
#include "base/byte_io.h"
#include "base/digest.h"
#include "codec/site_chunk.h"
#include "model/record_span.h"

namespace fidelis {
namespace {

constexpr size_t kIndexSizeOffset = 8;
constexpr size_t kHeaderSizeBytes = 16;

void seal_part(const Buffer& chunk, ByteRange range) {
  if (range.size < sizeof(uint32_t) || range.offset + range.size > chunk.size()) return;
  const MutableByteSpan content =
      chunk.get_span().subspan(range.offset, range.size - sizeof(uint32_t));
  store_unaligned(content.data() + content.size(),
                  compute_crc32c(content, static_cast<uint32_t>(range.offset)));
}

/// Selects some rows and keys, as a node does, and decodes the result.
void select_rows(const SiteChunkReader& reader, uint32_t page_index, const Buffer& chunk) {
  const SiteProjection projection{kAllSiteColumns, {{4}, false, {2}}};
  const Result<StoredPage> stored = reader.open_page(page_index, projection, ChunkFragments(chunk));
  if (!stored) return;
  std::vector<uint32_t> rows;
  for (uint32_t row = 0; row < stored->page.site_count; row += 3 + page_index * 7)
    rows.push_back(row);
  Bytes wire;
  if (!stored->append_rows(wire, projection, rows)) return;
  const auto sites = decode_site_rows(wire, stored->page, rows.size(), projection);
  FIDELIS_CHECK(sites ? sites->get_site_count() == rows.size()
                      : sites.has_code(ErrorCode::kCorruption));
}

void decode_chunk(const Buffer& chunk) {
  if (chunk.size() >= kHeaderSizeBytes)
    seal_part(chunk, {0, load_unaligned<uint32_t>(chunk.data() + kIndexSizeOffset)});
  const auto reader = SiteChunkReader::open_index(chunk);
  if (!reader) return;
  for (uint32_t index = 0; index < (*reader)->get_pages().size(); ++index) {
    for (size_t column = 0; column < kStoredColumnCount; ++column)
      seal_part(chunk, (*reader)->get_column_range(index, column));
    select_rows(**reader, index, chunk);
  }
  auto pages = decode_site_chunk(chunk);
  FIDELIS_CHECK(pages.is_ok() || pages.has_code(ErrorCode::kCorruption));
  if (!pages) return;
  for (SiteBlock& page : *pages) correct_spans(page, {.end_key_index = 1});
}

}  // namespace
}  // namespace fidelis

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fidelis::decode_chunk(fidelis::Buffer::copy_from({data, size}));
  return 0;
}
