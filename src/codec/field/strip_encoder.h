#pragma once

#include "codec/field/call_planes.h"
#include "codec/field/plane_recorder.h"

namespace fidelis::codec {

/// Returns the rows of a strip: as many as keep the planes of all fields in the L2 cache.
uint32_t choose_strip_row_count(const Grid& grid);

/// Encodes the numeric rows of `fields`, which have their shapes and row counts, one strip of rows
/// at a time. The planes of a whole sample-major block take 35 MB, and with many threads every pass
/// over them waits for memory. The source of each field must be among `fields`.
/// Returns a recording by field, which is empty for one without numeric rows.
std::vector<PlaneRecorder> record_strips(const Grid& grid, const SiteOrder& order,
                                         GenotypeSource genotypes,
                                         std::span<const FieldPlanes> fields);

}  // namespace fidelis::codec
