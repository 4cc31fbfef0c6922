#include "codec/sparse/sparse_writer.h"

#include <algorithm>
#include <utility>

#include "base/byte_io.h"

namespace fidelis {

Status SparseSectionWriter::add_page(size_t extent_index, uint32_t first_site_index,
                                     uint32_t site_count, ByteSpan payload) {
  constexpr size_t kMaxPendingBytes = 1 << 20;
  Extent& extent = extents_[extent_index];
  FIDELIS_CHECK(site_count > 0 && first_site_index >= extent.end_site_index);
  if (payload.size() > INT32_MAX) {
    return make_error(ErrorCode::kResourceExhausted, "sparse page is too large: size_bytes={}",
                      payload.size());
  }
  append_varint(extent.index_entries, first_site_index - extent.end_site_index);
  append_varint(extent.index_entries, site_count);
  append_varint(extent.index_entries, payload.size());
  ++extent.page_count;
  extent.end_site_index = first_site_index + site_count;
  append_bytes(extent.pending_pages, payload);
  append_fixed(extent.pending_pages, compute_crc32c(payload, first_site_index));
  page_bytes_ += payload.size() + sizeof(uint32_t);
  if (extent.pending_pages.size() >= kMaxPendingBytes) {
    extent.stored_pages.push_back(FIDELIS_TRY(store_copy(storage_, extent.pending_pages)));
    extent.pending_pages.clear();
  }
  return {};
}

void SparseSectionWriter::clear_extent(size_t extent_index) {
  const Extent extent = std::exchange(extents_[extent_index], {});
  page_bytes_ -= extent.pending_pages.size();
  for (const ByteSource& stored : extent.stored_pages) page_bytes_ -= stored.get_size();
}

void SparseSectionWriter::append_index(Bytes& index) const {
  append_varint(index, static_cast<uint8_t>(kind_));
  append_varint(index, version_);
  append_varint(index, header_.size());
  append_bytes(index, header_);
  append_varint(index, extents_.size());
  for (const Extent& extent : extents_) {
    append_varint(index, extent.page_count);
    append_bytes(index, extent.index_entries);
  }
}

Status SparseSectionWriter::drain_pages(const ByteSink& write) {
  for (Extent& extent : extents_) {
    for (ByteSource& stored : extent.stored_pages) {
      const Buffer pages = FIDELIS_TRY(std::exchange(stored, {}).load_all());
      FIDELIS_TRY(write(pages.get_span()));
    }
    if (!extent.pending_pages.empty()) FIDELIS_TRY(write(std::exchange(extent.pending_pages, {})));
  }
  return {};
}

Result<EncodedChunk> build_sparse_chunk(const SparseGeometry& geometry,
                                        std::vector<SparseSectionWriter> sections,
                                        const ByteStorage& storage) {
  std::ranges::sort(sections, {}, &SparseSectionWriter::kind_);
  Bytes index;
  append_fixed(index, kSparseMagicNumber);
  append_fixed(index, kSparseFormatVersion);
  index.resize(kSparsePrefixBytes);
  append_varint(index, geometry.site_group_index);
  append_varint(index, geometry.site_count);
  append_varint(index, geometry.first_sample_group_index);
  append_varint(index, geometry.tile_sample_counts.size());
  for (const uint32_t sample_count : geometry.tile_sample_counts)
    append_varint(index, sample_count);
  append_varint(index, sections.size());
  uint64_t page_bytes = 0;
  for (const SparseSectionWriter& section : sections) {
    section.append_index(index);
    page_bytes += section.page_bytes_;
  }
  const auto index_size_bytes = static_cast<uint32_t>(index.size());
  store_unaligned(&index[kSparseIndexSizeOffset], index_size_bytes);
  store_unaligned(&index[kSparseChecksumOffset],
                  compute_crc32c(ByteSpan(index).subspan(kSparseIndexSizeOffset)));

  DigestBuilder digest;
  const uint64_t size_bytes = index_size_bytes + page_bytes;
  ByteSource bytes = FIDELIS_TRY(storage(size_bytes, [&](const ByteSink& write) -> Status {
    const ByteSink write_and_hash = [&](ByteSpan part) {
      digest.add_bytes(part);
      return write(part);
    };
    FIDELIS_TRY(write_and_hash(index));
    for (SparseSectionWriter& section : sections) FIDELIS_TRY(section.drain_pages(write_and_hash));
    return {};
  }));
  return EncodedChunk{std::move(bytes), {size_bytes, index_size_bytes, digest.get_digest()}};
}

}  // namespace fidelis
