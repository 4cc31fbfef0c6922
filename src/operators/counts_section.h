#pragma once

#include "operators/sparse_chunk.h"

/// The counts section of a sparse part or a counts chunk: one extent of counts pages.
namespace fidelis {

inline constexpr uint32_t kCountsSectionVersion = 1;

/// Returns null for a batch without GT and LGT.
Result<std::unique_ptr<SparseSectionEncoder>> create_counts_encoder(const SparsePartInput& input,
                                                                    const ByteStorage& storage);

/// Errors: kCorruption; those of the arguments.
Result<OptionalSection> merge_counts_sections(std::span<const SparseSource> parts,
                                              const ByteStorage& storage);

}  // namespace fidelis
