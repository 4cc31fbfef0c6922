#pragma once

#include "query/output/arrays/array.h"
#include "query/output/arrays/measured_block.h"

namespace fidelis {

/// The positions of the arrays that every set has. One per ArraySchema::keys follows, the masks of
/// those that need one, and then,
/// with GT, call_genotype_mask and call_genotype_phased.
enum SiteArrayIndex : uint8_t {
  kContigArray,
  kPositionArray,
  kLengthArray,
  kIdArray,
  kIdMaskArray,
  kAlleleArray,
  kQualityArray,
  kFilterArray,
  kFirstKeyArray,
};

size_t get_element_size(ElementType type);

/// Returns the memory of allocate_arrays(), with a pointer for each element of a string array.
uint64_t estimate_array_bytes(const ArraySchema& schema, const ArrayExtents& extents);

/// Returns the arrays that have a row per variant, uninitialized, with `part_count` empty parts in
/// each string array.
ArraySet allocate_arrays(const ArraySchema& schema, const ArrayExtents& extents, size_t part_count);

/// Returns sample_id, contig_id, contig_length and filter_id.
ArraySet make_header_arrays(const ArraySchema& schema);

}  // namespace fidelis
