#pragma once

#include <span>

#include "matrix/record.h"

namespace fidelis {

/// Sets the ends and the qualifiers of those ALT `alleles` of `record` that are no sequences, so
/// that they do not depend on its other alleles.
void qualify_symbolic_alleles(const Record& record, std::span<NormalizedAllele> alleles);

}  // namespace fidelis
