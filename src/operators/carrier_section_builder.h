#pragma once

#include <memory>

#include "operators/sparse_chunk.h"

/// The entries of the carrier section in the table of sparse_chunk.cc. A carrier is a cell whose
/// GT, or else LGT, has an ALT allele of its record.
namespace fidelis {

/// Returns null for a batch without calls, or without any field but GT.
Result<std::unique_ptr<SparseSectionEncoder>> create_carrier_encoder(const SparsePartInput& input,
                                                                     const ByteStorage& storage);

Result<OptionalSection> merge_carrier_sections(std::span<const SparseSource> parts,
                                               const ByteStorage& storage);

}  // namespace fidelis
