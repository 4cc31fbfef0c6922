#pragma once

#include <span>
#include <utility>

#include "matrix/record.h"

namespace fidelis {

/// Sets the ends and the qualifiers of those ALT `alleles` of `record` that are no sequences, so
/// that they do not depend on its other alleles.
void qualify_symbolic_alleles(const Record& record, std::span<NormalizedAllele> alleles);

/// Whether the record's END is the position of its partner on CHR2, and so no end of its alleles:
/// it has CHR2 without POS2 or END2, and only <TRA>, <CTX>, <BND> or breakends as ALT.
bool has_partner_end(const Record& record);

/// Whether it is <CNV:TR>.
bool is_tandem_repeat(const NormalizedAllele& allele);
/// Whether two <CNV:TR> alleles describe their repeats by the same keys, and with other values.
bool has_different_repeats(const NormalizedAllele& left, const NormalizedAllele& right);

/// Returns the first and the end index of the elements of RUS, RUL, RUC and RB that describe one
/// ALT allele. The record's schema has repeat keys.
std::pair<size_t, size_t> find_repeat_range(const Record& record, size_t alternate_index);

}  // namespace fidelis
