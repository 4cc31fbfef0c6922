#pragma once

#include "operators/sparse_chunk.h"

namespace fidelis {

/// Takes the page of each part for one range of sites.
using PageMerger = Result<Bytes> (*)(std::span<const ByteSpan> pages);

/// Merges sections of one extent whose pages have the same sites in all `parts`. The result is
/// omitted if a part lacks the section. Errors: kCorruption; those of the arguments.
Result<OptionalSection> merge_aligned_sections(std::span<const SparseSource> parts,
                                               SparseSectionKind kind, uint32_t version,
                                               PageMerger merge_pages, const ByteStorage& storage);

}  // namespace fidelis
