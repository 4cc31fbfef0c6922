#pragma once

#include <vector>

#include "codec/sparse/sparse_index.h"
#include "codec/tile_encoder.h"

namespace fidelis {

/// Collects the pages of one section. Outside `storage` it holds about 1 MiB per extent. Not
/// thread-safe.
class SparseSectionWriter {
 public:
  SparseSectionWriter(SparseSectionKind kind, uint32_t version, size_t extent_count,
                      ByteStorage storage = store_in_memory)
      : kind_(kind), version_(version), extents_(extent_count), storage_(std::move(storage)) {}

  /// The header is part of the chunk's index, which every query reads.
  void set_header(Bytes header) { header_ = std::move(header); }
  /// The page has at least one site, and follows the previous page of its extent in site order.
  /// Errors: kResourceExhausted for a payload of 2 GiB; those of `storage`.
  Status add_page(size_t extent_index, uint32_t first_site_index, uint32_t site_count,
                  ByteSpan payload);
  /// Removes the pages of an extent.
  void clear_extent(size_t extent_index);

  /// As SparseSection::count_bytes().
  uint64_t count_bytes() const { return header_.size() + page_bytes_; }

 private:
  friend Result<EncodedChunk> build_sparse_chunk(const SparseGeometry& geometry,
                                                 std::vector<SparseSectionWriter> sections,
                                                 const ByteStorage& storage);

  struct Extent {
    uint32_t page_count = 0;
    uint32_t end_site_index = 0;
    Bytes index_entries;
    std::vector<ByteSource> stored_pages;
    Bytes pending_pages;
  };

  void append_index(Bytes& index) const;
  /// Releases the pages as it writes them.
  Status drain_pages(const ByteSink& write);

  SparseSectionKind kind_;
  uint32_t version_;
  Bytes header_;
  std::vector<Extent> extents_;
  ByteStorage storage_;
  uint64_t page_bytes_ = 0;
};

/// Joins `sections`, which have distinct kinds and may be none. Errors: those of the storages.
Result<EncodedChunk> build_sparse_chunk(const SparseGeometry& geometry,
                                        std::vector<SparseSectionWriter> sections,
                                        const ByteStorage& storage);

}  // namespace fidelis
