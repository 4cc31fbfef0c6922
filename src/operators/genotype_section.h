#pragma once

#include "matrix/matrix_options.h"
#include "operators/sparse_chunk.h"

/// The GT section of a sparse part or chunk: one extent of the pages of
/// codec/sparse/genotype_page.h.
namespace fidelis {

/// Returns the flags of the listed calls that fail `mask`, or nothing if the lists cannot tell.
/// No call is listed for a field that its record lacks.
std::optional<uint8_t> find_failure_flags(const CallMask& mask);

/// Returns null for a batch without GT.
Result<std::unique_ptr<SparseSectionEncoder>> create_genotype_encoder(const SparsePartInput& input,
                                                                      const ByteStorage& storage);

Result<OptionalSection> merge_genotype_sections(std::span<const SparseSource> parts,
                                                const ByteStorage& storage);

}  // namespace fidelis
