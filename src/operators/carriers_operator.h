#pragma once

#include <vector>

#include "operators/task_selection.h"

namespace fidelis {

/// Returns the selected sites for which may_have_carrier() holds among the selected samples: per
/// site a varint, its index in the tile minus that of the previous one.
Result<Bytes> run_carriers_operator(const proto::CarriersOperator& request,
                                    const SelectedTile& tile);

/// Sets the bit of each site of `result` in `site_bits`. Errors: kCorruption for one outside them.
Status mark_carrier_sites(ByteSpan result, std::span<uint64_t> site_bits);

}  // namespace fidelis
