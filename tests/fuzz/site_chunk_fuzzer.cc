// Decodes arbitrary bytes as a site chunk. The checksums are repaired first, so that mutations
// reach the parsers behind them.
#include "base/byte_io.h"
#include "base/digest.h"
#include "codec/site_page.h"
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

void seal_page(const Buffer& chunk, const SiteChunkReader& reader, uint32_t page_index) {
  const ByteRange core = reader.plan_ranges({&page_index, 1}, kSiteCore)[0];
  seal_part(chunk, core);
  for (size_t column = 1; column < kSiteColumnCount; ++column) {
    ByteRange range = reader.plan_ranges({&page_index, 1}, get_site_column(column)).back();
    // Every plan includes the core column, which may be adjacent.
    if (range.offset == core.offset) range = {core.offset + core.size, range.size - core.size};
    seal_part(chunk, range);
  }
}

void decode_chunk(const Buffer& chunk) {
  if (chunk.size() >= kHeaderSizeBytes)
    seal_part(chunk, {0, load_unaligned<uint32_t>(chunk.data() + kIndexSizeOffset)});
  const auto reader = SiteChunkReader::open_index(chunk);
  if (!reader) return;
  for (uint32_t index = 0; index < (*reader)->get_pages().size(); ++index)
    seal_page(chunk, **reader, index);
  auto pages = decode_site_chunk(chunk);
  FIDELIS_CHECK(pages.is_ok() || pages.has_code(ErrorCode::kCorruption));
  if (!pages) return;
  for (SiteBlock& page : *pages) extend_symbolic_spans(page);
}

}  // namespace
}  // namespace fidelis

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fidelis::decode_chunk(fidelis::Buffer::copy_from({data, size}));
  return 0;
}
